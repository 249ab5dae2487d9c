package io.freshet.assembly.orders;

import io.freshet.assembly.orders.Line.Kind;
import io.freshet.assembly.orders.Line.Value;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the manual promises of a set of lines, whatever their order. It shares no code with the
 * rules. Where the lines leave a doubt, it demands neither that the item is hidden nor that it is
 * served.
 */
final class Oracle {
  private static final List<String> CHILDREN = List.of("x", "y");

  private final Way way;
  private final Collection<Line> lines;

  /** The owner's newest line, whose life is the item's. Null if the owner has said nothing. */
  private final Line owner;

  Oracle(Way way, Collection<Line> lines) {
    this.way = way;
    this.lines = lines;
    this.owner = newest(of(Way.CATALOG)).orElse(null);
  }

  /** Why the item must not be served; null if it may be. */
  String whyHidden() {
    if (owner == null || owner.kind() == Kind.DELETE || owner.kind() == Kind.NOT_FOUND) {
      return "its owner does not have it";
    }
    if (statedInThisLife(Way.CATALOG).isEmpty()) {
      return "its owner has given this life no value";
    }
    return switch (way) {
      case HIDE_WHEN ->
          hasStandingTakedown(_ -> true)
              ? "a takedown stands"
              : isAnnounced(Way.SUBJECT) ? "a value that may be a takedown is owed" : null;
      case CHILDREN ->
          CHILDREN.stream().anyMatch(key -> hasStandingTakedown(line -> touches(line, key)))
              ? "a child's takedown stands"
              : null;
      case REQUIRED ->
          statedInThisLife(Way.SUBJECT).filter(line -> line.value() != null).isEmpty()
              ? "it lacks a required group"
              : null;
      case SERVE, SERVE_BESIDE_HIDE_WHEN, ONE_HOP, TWO_HOPS, PARENTS_TIME ->
          newest(of(Way.SUBJECT).filter(Line::isStated)).filter(this::hides).isPresent()
              ? "the last stated value has expired, or leads to a ban"
              : null;
      case CHILDS_LINK -> decidingChild().filter(this::hides).isPresent() ? "a ban stands" : null;
    };
  }

  /** Whether nothing speaks against the item. */
  boolean mustBeServed() {
    if (whyHidden() != null || !owner.isStated()) {
      return false;
    }
    List<Line> subject = of(Way.SUBJECT).toList();
    if (subject.stream().anyMatch(line -> line.life() > owner.life())) {
      return false;
    }
    if (way == Way.CHILDS_LINK) {
      return decidingChild().isPresent()
          || subject.stream().noneMatch(line -> line.life() < owner.life() && hides(line));
    }
    // A 404 hides nothing by itself, but a value that was announced before it is not known.
    Optional<Line> stated = newest(subject.stream().filter(Line::isStated));
    List<Line> unread = subject.stream().filter(line -> isAbove(line, stated)).toList();
    return unread.isEmpty()
        || (way != Way.REQUIRED
            && unread.stream().map(Line::mark).distinct().count() == 1
            && unread.stream().anyMatch(line -> line.kind() == Kind.NOT_FOUND));
  }

  /** The marks that a served item shows in a group. There are none while the group is pending. */
  List<String> marks(int group) {
    if (group == Way.SUBJECT && way.hasChildren()) {
      return childrenOfThisLife().map(Line::mark).toList();
    }
    Optional<Line> stated = statedInThisLife(group);
    return of(group).anyMatch(line -> isAbove(line, stated))
        ? List.of()
        : stated.filter(line -> line.value() != null).map(Line::mark).stream().toList();
  }

  boolean isOfThisLife(String mark) {
    return mark.startsWith(owner.life() + ".");
  }

  /** Whether a later life than the item's has said anything in a group. */
  boolean hasEarlyLines(int group) {
    return of(group).anyMatch(line -> line.life() > owner.life());
  }

  /** A takedown is lifted by a higher version of its own life or of a later one. */
  private boolean hasStandingTakedown(Predicate<Line> concerns) {
    List<Line> stated = of(Way.SUBJECT).filter(Line::isStated).filter(concerns).toList();
    return stated.stream()
        .filter(line -> line.value() == Value.DOWN && line.life() <= owner.life())
        .filter(line -> line.key().isEmpty() || concerns.test(line.as(Kind.PUT)))
        .anyMatch(down ->
            stated.stream()
                .noneMatch(line -> line.life() >= down.life() && line.version() > down.version()));
  }

  /** The first child that names a parent, of the last life whose children name one. */
  private Optional<Line> decidingChild() {
    Optional<Line> own = childrenOfThisLife().filter(Oracle::namesAParent).findFirst();
    if (own.isPresent()) {
      return own;
    }
    List<Integer> lives = of(Way.SUBJECT).map(Line::life).distinct().toList();
    return lives.size() == 1 && lives.getFirst() < owner.life()
        ? childrenOf(lives.getFirst()).filter(Oracle::namesAParent).findFirst()
        : Optional.empty();
  }

  private Stream<Line> childrenOfThisLife() {
    return childrenOf(owner.life());
  }

  private Stream<Line> childrenOf(int life) {
    return CHILDREN.stream()
        .flatMap(key ->
            newest(of(Way.SUBJECT).filter(line -> line.life() == life && touches(line, key)))
                .filter(line -> line.key().equals(key) && line.value() != null)
                .stream());
  }

  private static boolean namesAParent(Line child) {
    return child.value() != Value.NOTHING;
  }

  private static boolean touches(Line line, String child) {
    return line.key().equals(child) || line.kind() == Kind.COMPLETE;
  }

  private boolean hides(Line line) {
    return line.value() == Value.CHANGING
        ? newest(of(Way.FIRST_HOP)).filter(this::hides).isPresent()
        : line.value() == Value.DOWN || line.value() == Value.IN_DOWN;
  }

  /** Whether the group's newest version, of any life, has only been announced. */
  private boolean isAnnounced(int group) {
    return newest(of(group))
        .filter(last -> last.life() == owner.life())
        .filter(last ->
            of(group)
                .filter(line -> Objects.equals(line.mark(), last.mark()))
                .allMatch(line -> line.kind() == Kind.ANNOUNCE))
        .isPresent();
  }

  private Optional<Line> statedInThisLife(int group) {
    return newest(of(group).filter(line -> line.isStated() && line.life() == owner.life()));
  }

  private static boolean isAbove(Line line, Optional<Line> other) {
    return other.isEmpty() || Line.BY_LIFE_AND_VERSION.compare(line, other.get()) > 0;
  }

  private Stream<Line> of(int group) {
    return lines.stream().filter(line -> line.group() == group);
  }

  /** A value or a 404 says more than the announcement of its version. */
  private static Optional<Line> newest(Stream<Line> lines) {
    return lines.max(Line.BY_LIFE_AND_VERSION.thenComparing(line -> line.kind() != Kind.ANNOUNCE));
  }
}
