package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Debezium's deletes beside an event that could not be read, which may be the other half of {@link
 * MovedRows one update}. Each waits as a dead letter, with its item hidden. A replay sends it after
 * its row's other letters, and so judges it as the stream does a delete that its insert has
 * overtaken.
 */
public record ReplayedDeletes(KafkaSettings source) {
  /** The delete, or its tombstone, as a letter that waits for the event beside it. */
  public static Reading keptBack(Reading delete) {
    Target target = requireNonNull(delete.target());
    return Reading.refused(
        delete.event(),
        new Rejection(
            target.id(),
            target.group(),
            null,
            "it may be half of an update whose other event could not be read; replay them together"));
  }

  public boolean mayBeHalf(Reading reading) {
    return isTombstone(reading) || new MovedRows(source, 0).mayBeHalf(reading);
  }

  private static boolean isTombstone(Reading reading) {
    return reading.change() != null
        && reading.event() instanceof ReadEvent read
        && read.is(Trait.LONE_TOMBSTONE);
  }

  /** The readings in their order, with nothing to do for a delete whose row has gone on. */
  public List<Reading> passed(Context context, List<Reading> readings) throws InterruptedException {
    Map<Target, Row> rows =
        Target.read(
            context,
            readings.stream()
                .filter(this::mayBeHalf)
                .map(each -> requireNonNull(each.target()))
                .toList(),
            cell -> cell);
    List<Reading> passed = new ArrayList<>(readings.size());
    for (Reading reading : readings) {
      boolean isVoid =
          mayBeHalf(reading) && !stands(reading, requireNonNull(rows.get(reading.target())));
      passed.add(isVoid ? Reading.skipped(reading.event()) : reading);
    }
    return passed;
  }

  private boolean stands(Reading delete, Row row) {
    Target target = requireNonNull(delete.target());
    Change.Place place = requireNonNull(delete.event().inStream());
    Change.Place value = row.cell(target.group()).marks().rowAt();
    if (isTombstone(delete)) {
      return !place.liesBefore(value);
    }
    // The later row is the same item's, or else its life has ended the earlier item.
    if (value != null && value.wasMadeAfter(place)) {
      return false;
    }
    MovedRows pairs = new MovedRows(source, Long.MAX_VALUE);
    Map<Target, Row> stored = Map.of(target, row);
    return !pairs.passed(List.of(delete), stored, 0).isEmpty()
        || (pairs.hasWaiting(target) && !pairs.release(stored).isEmpty());
  }
}
