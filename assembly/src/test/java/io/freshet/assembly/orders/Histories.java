package io.freshet.assembly.orders;

import io.freshet.assembly.orders.Line.Kind;
import io.freshet.assembly.orders.Line.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Makes up what the sources of one id said during its two or three lives. Every line names its
 * life, a version has one content, and no owner's line lies above its life's delete. Any part of
 * such a history is such a history too.
 */
final class Histories {
  private final Way way;
  private final boolean hasLookups;
  private final Random random;
  private final boolean namesLives;
  private final boolean restartsVersions;
  private final int[] versions = new int[Way.SECOND_HOP + 1];
  private final List<Line> lines = new ArrayList<>();

  private Histories(Way way, boolean hasLookups, boolean namesLives, Random random) {
    this.way = way;
    this.hasLookups = hasLookups;
    this.random = random;
    this.namesLives = namesLives;
    this.restartsVersions = namesLives && random.nextBoolean();
  }

  /**
   * The lines in the order in which their sources said them.
   *
   * @param namesLives false if the lines will be sent without their lives. Versions then go on,
   *     each life has its creation and its delete, and no parent changes
   */
  static List<Line> draw(Way way, boolean hasLookups, boolean namesLives, Random random) {
    Histories history = new Histories(way, hasLookups, namesLives, random);
    for (int life = 1, lives = 2 + random.nextInt(2); life <= lives; life++) {
      history.live(life, life == lives);
    }
    return history.lines;
  }

  /** The same lines in another order, in which some come twice and some by an import. */
  static List<Line> shuffled(List<Line> history, Random random) {
    List<Line> lines = new ArrayList<>();
    for (Line line : history) {
      for (int copies = random.nextInt(4) == 0 ? 2 : 1; copies > 0; copies--) {
        boolean isImported = line.kind() == Kind.PUT && line.life() > 0 && random.nextInt(8) == 0;
        lines.add(isImported ? line.as(Kind.BULK) : line);
      }
    }
    Collections.shuffle(lines, random);
    return lines;
  }

  private void live(int life, boolean isLast) {
    if (restartsVersions) {
      versions[Way.CATALOG] = versions[Way.NOTE] = versions[Way.SUBJECT] = 0;
    }
    Line first = Line.put(Way.CATALOG, life, ++versions[Way.CATALOG], Value.FINE);
    lines.add((namesLives && random.nextBoolean()) ? first : first.as(Kind.CREATE));
    for (int group = Way.CATALOG; group <= Way.SUBJECT; group++) {
      for (int count = random.nextInt(group == Way.SUBJECT ? 4 : 2); count > 0; count--) {
        change(group, life, isLast);
      }
    }
    // A 404 keeps a link only if its parent hides the item at that time.
    if (isLast
        && namesLives
        && way.hasLink()
        && lines.stream().noneMatch(line -> isMissed(line, life))) {
      for (int count = random.nextInt(3); count > 0; count--) {
        lines.add(Line.put(Way.FIRST_HOP, 0, ++versions[Way.FIRST_HOP], parentsValue()));
      }
    }
    if (random.nextInt(isLast ? 10 : 2) == 0 || !(isLast || namesLives)) {
      lines.add(Line.of(Kind.DELETE, Way.CATALOG, life, ++versions[Way.CATALOG]));
    }
  }

  private static boolean isMissed(Line line, int life) {
    return line.kind() == Kind.NOT_FOUND && line.group() == Way.SUBJECT && line.life() == life;
  }

  private void change(int group, int life, boolean isLast) {
    int version = ++versions[group];
    Value value = group == Way.SUBJECT ? subjectsValue(isLast) : Value.FINE;
    if (group == Way.SUBJECT && way.hasChildren()) {
      Kind kind = oneOf(Kind.PUT, Kind.PUT, Kind.PUT, Kind.COMPLETE, Kind.REMOVE);
      lines.add(
          new Line(
              kind, group, life, version, oneOf("x", "y"), kind == Kind.REMOVE ? null : value));
      return;
    }
    if (hasLookups && random.nextInt(3) == 0) {
      // The value of this version is never read.
      lines.add(Line.of(oneOf(Kind.ANNOUNCE, Kind.NOT_FOUND), group, life, version));
      return;
    }
    if (random.nextInt(4) == 0) {
      lines.add(Line.of(Kind.ANNOUNCE, group, life, version));
    }
    lines.add(
        group != Way.CATALOG && random.nextInt(6) == 0
            ? Line.of(Kind.REMOVE, group, life, version)
            : Line.put(group, life, version, value));
  }

  private Value subjectsValue(boolean isLast) {
    if (isLast && way.hasLink() && random.nextInt(4) == 0) {
      return Value.CHANGING;
    }
    return random.nextInt(4) == 0 ? Value.NOTHING : parentsValue();
  }

  private Value parentsValue() {
    return way == Way.TWO_HOPS
        ? oneOf(Value.FINE, Value.FINE, Value.DOWN, Value.IN_FINE, Value.IN_DOWN)
        : oneOf(Value.FINE, Value.FINE, Value.DOWN);
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
