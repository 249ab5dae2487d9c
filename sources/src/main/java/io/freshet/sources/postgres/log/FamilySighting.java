package io.freshet.sources.postgres.log;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.FieldsReader;
import io.freshet.sources.postgres.query.TableReader.Line;
import io.freshet.sources.postgres.slot.Visibility;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * An item's children as their table showed them. Commits of different rows may show in any order,
 * so a row stands for a change of the very transaction that wrote it. One that was written in a
 * savepoint names none, and stands for its last change that showed.
 *
 * @param rows by their keys
 */
record FamilySighting(Map<String, Line> rows, Visibility visibility) implements Sighting {

  static FamilySighting of(Collection<Line> lines, Visibility visibility) {
    Map<String, Line> rows = new HashMap<>();
    for (Line line : lines) {
      try {
        rows.put(line.row().childKey(), line);
      } catch (InvalidInputException unnamed) {
        // Its own change has become a dead letter.
      }
    }
    return new FamilySighting(rows, visibility);
  }

  @Override
  public long weight() {
    return rows.values().stream().mapToLong(line -> line.row().weight()).sum();
  }

  @Override
  public boolean completes(LoggedRow logged) {
    return !complete(logged).mustBeRead();
  }

  @Override
  public LoggedRow complete(LoggedRow logged) {
    return complete(logged, key -> requireNonNull(rows.get(key)).writer() == logged.xid());
  }

  /**
   * Completes the last change of each child.
   *
   * @param shown the item's changes in their order; those of this group have all showed
   * @param isOver whether a child has no later change that showed
   */
  void completeLast(List<LoggedRow> shown, int group, Predicate<String> isOver) {
    Set<String> later = new HashSet<>();
    for (int i = shown.size() - 1; i >= 0; i--) {
      if (shown.get(i).group() == group) {
        shown.set(i, complete(shown.get(i), isOver.and(key -> !later.contains(key))));
        later.addAll(keysIn(shown.get(i)));
      }
    }
  }

  static Set<String> keysIn(LoggedRow logged) {
    return logged.given() instanceof Change.Children some
        ? some.children().stream().map(Child::key).collect(Collectors.toSet())
        : Set.of();
  }

  private LoggedRow complete(LoggedRow logged, Predicate<String> isAsItLeftIt) {
    if (!logged.mustBeRead() || !(logged.given() instanceof Change.Children some)) {
      return logged;
    }
    Change.Children filled =
        some.with(some.children().stream().map(child -> asRead(child, isAsItLeftIt)).toList());

    return filled.valueBytes() > FieldsReader.MAX_GROUP_BYTES
        ? logged
        : new LoggedRow(logged.row(), logged.xid(), LoggedChildren.owesAChild(filled), filled);
  }

  private Child asRead(Child child, Predicate<String> isAsItLeftIt) {
    Line line = child.state() == Child.State.OWED ? rows.get(child.key()) : null;
    return line == null || !isAsItLeftIt.test(child.key())
        ? child
        : line.row().asChild(child.key(), child.version());
  }
}
