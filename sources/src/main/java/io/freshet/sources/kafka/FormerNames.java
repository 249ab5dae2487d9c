package io.freshet.sources.kafka;

import com.google.common.collect.Maps;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Marks;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * No event says that a table was renamed. But none comes under the old name after the first under
 * the new one. So a table is known to be another than the truncated one only if it has a later
 * event than one of that table's.
 */
final class FormerNames {
  private record Row(ItemId id, Change.Place place) {}

  private final Map<Integer, Row> lastOfOthers = new TreeMap<>();
  private Change.Place first;

  FormerNames(Change.Place truncation) {
    first = truncation;
  }

  /** Call it for every cell of the group, also of items that are gone. */
  void note(Marks marks) {
    Stream.of(marks.valueAt(), marks.lastCreation(), marks.lastDelete())
        .filter(place -> place != null && place.table() == first.table())
        .forEach(place -> first = precedes(place, first) ? place : first);
  }

  /** Call it for each row that the truncation spares. */
  void noteSpared(ItemId id, Change.Place value) {
    if (value.table() != 0 && value.table() != first.table()) {
      lastOfOthers.merge(
          value.table(),
          new Row(id, value),
          (last, row) -> precedes(last.place(), row.place()) ? row : last);
    }
  }

  /** The tables that may be the truncated one under an earlier name, each with one of its rows. */
  Map<Integer, ItemId> suspects() {
    return Maps.transformValues(
        Maps.filterValues(lastOfOthers, last -> !precedes(first, last.place())), Row::id);
  }

  /** The rows of a snapshot have only a time. */
  private static boolean precedes(Change.Place one, Change.Place other) {
    return one.isBefore(other)
        || (one.sourceMillis() != 0
            && one.sourceMillis() < other.sourceMillis()
            && !other.isBefore(one));
  }
}
