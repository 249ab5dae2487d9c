package io.freshet.sources.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.staging.rules.LogOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Debezium sometimes sends an id that its row does not have: one that it has {@linkplain
 * RowFacts#hasMadeUpKey made up}, or {@linkplain ShiftedUuids shifted}. Such an event goes to the
 * row that staging shows it to be about, and to no other. Staging must have every earlier event.
 */
public record DoubtfulIds(Context context, String source, int group, Events events) {
  /** Other readings of the same events. */
  public interface Events {
    Reading under(Reading reading, ItemId id);

    Reading asDeleteOf(Reading reading, ItemId id);

    /** The old row of a delete as a value; null if it cannot be read as one. */
    @Nullable Change oldRowOf(Reading delete);

    /** Where the row has gone, if the delete is half of an update of its key; else null. */
    @Nullable ItemId nextIdOf(Reading delete);
  }

  public static boolean concerns(Reading reading) {
    RowFacts row = RowEvent.factsOf(reading);
    return reading.target() != null && (row.hasMadeUpKey() || !row.spellings().isEmpty());
  }

  /** What to stage in the place of a reading that this {@link #concerns}. */
  public List<Reading> judge(Reading reading) throws InterruptedException {
    return RowEvent.factsOf(reading).hasMadeUpKey() ? ofMadeUpKey(reading) : respelled(reading);
  }

  private List<Reading> ofMadeUpKey(Reading delete) throws InterruptedException {
    ItemId named = requireNonNull(delete.target()).id();
    ItemId next = events.nextIdOf(delete);
    Map<Target, Row> rows = read(Stream.concat(Stream.of(named), Stream.ofNullable(next)).toList());
    Cell cell = rowOf(named, rows).cell(group);
    LogOrder order = delete.event().orderIn(cell);
    boolean isItsOldRow =
        cell.hasRow()
            && events.oldRowOf(delete) instanceof Change.Valued old
            && old.fields().equals(cell.fields());
    if (isItsOldRow || (order != null && order.wasSeen())) {
      return List.of(delete);
    }
    // An update of the identity's columns looks like one of the key, from the made-up to the true.
    if (next == null || !rowOf(next, rows).cell(group).hasRow()) {
      context
          .gaps()
          .open(
              Doubt.LOSS,
              source,
              group,
              "made-up-key:" + delete.event().position(),
              ("the delete at %s does not name its row, as the table's replica identity lacks the"
                      + " key. Give the table REPLICA IDENTITY DEFAULT or FULL, and have Debezium"
                      + " take a snapshot")
                  .formatted(delete.event().position()));
    }
    return List.of();
  }

  private List<Reading> respelled(Reading reading) throws InterruptedException {
    RowFacts facts = RowEvent.factsOf(reading);
    Map<Target, Row> rows = read(facts.spellings());
    List<ItemId> known = facts.spellings().stream().filter(id -> isKnown(rowOf(id, rows))).toList();
    if (known.isEmpty()) {
      String doubt = ShiftedUuids.doubtAbout(facts.spellings().getLast().toString());
      return List.of(
          facts.isIdInDoubt()
              ? Reading.refused(reading.event(), new Rejection(null, group, null, doubt))
              : reading);
    }
    List<Reading> readings = new ArrayList<>();
    // Release 0.6.0 kept a second item under the id as it was streamed.
    for (ItemId copy : known.subList(1, known.size())) {
      if (rowOf(copy, rows).cell(group).hasRow()) {
        readings.add(events.asDeleteOf(reading, copy));
      }
    }
    readings.add(events.under(reading, known.getFirst()));
    return readings;
  }

  private boolean isKnown(Row row) {
    return row.isDeleted()
        || row.cell(group).latest() != null
        || row.cell(context.configuration().owner()).latest() != null;
  }

  private Map<Target, Row> read(List<ItemId> ids) throws InterruptedException {
    return Target.read(
        context, ids.stream().map(id -> new Target(id, group)).toList(), cell -> cell);
  }

  private Row rowOf(ItemId id, Map<Target, Row> rows) {
    return requireNonNull(rows.get(new Target(id, group)));
  }
}
