package io.freshet.sources.kafka;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Marks;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * No event says that a table was renamed, so any other table with rows from before a truncation may
 * be the truncated one. That is unlikely if it has a later event than one of that table's, and no
 * row was sent under both names. The others are suspects.
 */
final class FormerNames {
  /** A truncation, and the other tables that it asked about or found unlikely. */
  record Examined(Change.Place truncation, Set<Integer> tables) {}

  private record Row(ItemId id, Change.Place place) {}

  private final Map<Integer, Row> lastOfOthers = new TreeMap<>();
  private final Map<Integer, ItemId> earlierOfOthers = new TreeMap<>();
  private final Set<Integer> sharingARow = new HashSet<>();
  private final Change.Place truncation;
  private Change.Place first;

  FormerNames(Change.Place truncation) {
    this.truncation = truncation;
    first = truncation;
  }

  /** Call it for every cell of the group, also of items that are gone. */
  void note(Marks marks) {
    Stream.of(marks.valueAt(), marks.lastCreation(), marks.lastDelete())
        .filter(place -> place != null && place.table() == first.table())
        .forEach(place -> first = precedes(place, first) ? place : first);
    Change.Place creation = marks.lastCreation();
    Change.Place value = marks.valueAt();
    // A row that moves to another table is inserted there.
    if (creation != null
        && value != null
        && creation.isBefore(value)
        && !creation.isBefore(marks.lastDelete())) {
      if (creation.table() == truncation.table()) {
        sharingARow.add(value.table());
      } else if (value.table() == truncation.table()) {
        sharingARow.add(creation.table());
      }
    }
  }

  /** Call it for each row that the truncation spares. */
  void noteSpared(ItemId id, Change.Place value) {
    if (value.table() != 0 && value.table() != first.table()) {
      lastOfOthers.merge(
          value.table(),
          new Row(id, value),
          (last, row) -> precedes(last.place(), row.place()) ? row : last);
      if (!truncation.isBefore(value) && !value.wasMadeAfter(truncation)) {
        earlierOfOthers.putIfAbsent(value.table(), id);
      }
    }
  }

  /**
   * The tables that may be the truncated one under an earlier name, each with one of its rows. One
   * that has been idle since an earlier truncation examined it is left out.
   */
  Map<Integer, ItemId> suspects(@Nullable Examined earlier) {
    Map<Integer, ItemId> suspects = new TreeMap<>();
    lastOfOthers.forEach((table, last) -> {
      boolean wasExamined =
          earlier != null
              && earlier.tables().contains(table)
              && precedes(last.place(), earlier.truncation());
      if (!wasExamined && (sharingARow.contains(table) || !precedes(first, last.place()))) {
        suspects.put(table, last.id());
      }
    });
    return suspects;
  }

  /** A row from before the truncation of each other table that is no suspect. */
  List<ItemId> unlikely(@Nullable Examined earlier) {
    Map<Integer, ItemId> unlikely = new TreeMap<>(earlierOfOthers);
    unlikely.keySet().removeAll(suspects(earlier).keySet());
    return List.copyOf(unlikely.values());
  }

  Examined examined() {
    return new Examined(truncation, new TreeSet<>(lastOfOthers.keySet()));
  }

  /** The rows of a snapshot have only a time. */
  private static boolean precedes(Change.Place one, Change.Place other) {
    return one.isBefore(other)
        || (one.sourceMillis() != 0
            && one.sourceMillis() < other.sourceMillis()
            && !other.isBefore(one));
  }
}
