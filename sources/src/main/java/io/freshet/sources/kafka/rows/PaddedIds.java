package io.freshet.sources.kafka.rows;

import io.freshet.model.Row;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Debezium pads a {@code char(n)} id, and other writers do not, so their takedowns would name
 * another item. No event says whether the spaces belong to the id. So a new such id is refused, and
 * one that staging holds goes on, as one of the {@link StoredPaddedIds}.
 */
record PaddedIds(String source, boolean areRefused, boolean hasEnvelopes) {
  static final String REMEDY =
      "make the column varchar, or set `padded_ids: true` if every writer pads it";

  private static final String REASON =
      "its id ends in spaces, so a takedown without them would miss it; " + REMEDY;

  static PaddedIds of(KafkaSettings source) {
    return new PaddedIds(source.name, source.refusesPaddedIds, source.isDebezium);
  }

  List<Reading> passed(Context context, List<Reading> readings) throws InterruptedException {
    List<Target> padded =
        areRefused ? readings.stream().flatMap(this::paddedTarget).toList() : List.of();
    if (padded.isEmpty()) {
      return readings;
    }
    Map<Target, Row> rows = Target.read(context, padded);
    if (!rows.values().stream().allMatch(PaddedIds::isNew)) {
      new StoredPaddedIds(context, source, padded.getFirst().group()).report();
    }
    return readings.stream()
        .map(reading -> {
          Target target = reading.target();
          Row row = rows.get(target);
          return target != null && row != null && isNew(row)
              ? Reading.refused(reading.event(), new Rejection(null, target.group(), null, REASON))
              : reading;
        })
        .toList();
  }

  private static boolean isNew(Row row) {
    return row.cells().isEmpty() && !row.isDeleted();
  }

  private Stream<Target> paddedTarget(Reading reading) {
    boolean isDebeziums =
        hasEnvelopes || (reading.event() instanceof ReadEvent read && read.event().fromDebezium());
    Target target = reading.target();
    if (target == null || !isDebeziums || !target.id().toString().endsWith(" ")) {
      return Stream.empty();
    }
    return Stream.of(target);
  }
}
