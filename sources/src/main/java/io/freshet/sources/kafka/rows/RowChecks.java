package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.sources.kafka.decode.ChildEvents;
import io.freshet.sources.kafka.decode.Envelope;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.RecordKeys;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.rows.DoubtfulIds;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Context;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the checks of {@link io.freshet.sources.rows} on a Kafka source's events. */
public record RowChecks(KafkaSettings source, Context context) implements DoubtfulIds.Events {
  /** Divides the readings so that only the first of each part may need all before it staged. */
  public static List<List<Reading>> parts(List<Reading> readings) {
    List<List<Reading>> parts = new ArrayList<>();
    int from = 0;
    for (int i = 1; i < readings.size(); i++) {
      if (DoubtfulIds.concerns(readings.get(i))) {
        parts.add(readings.subList(from, i));
        from = i;
      }
    }
    parts.add(readings.subList(from, readings.size()));
    return parts;
  }

  /** The last checks before staging. Each gives one reading for each that it takes. */
  public List<Reading> passed(List<Reading> readings) throws InterruptedException {
    return PaddedIds.of(source)
        .passed(
            context, source.reader.image.vanishedColumns.passed(context, source.name, readings));
  }

  /** The same for dead letters that are read again. */
  public List<Reading> replayed(List<Reading> readings) throws InterruptedException {
    List<Reading> named = new ArrayList<>();
    for (Reading reading : readings) {
      List<Reading> found = withTrueIds(List.of(reading));
      named.add(found.isEmpty() ? Reading.skipped(reading.event()) : found.getLast());
    }
    return passed(named);
  }

  /** The readings, each under the id that its row has. */
  public List<Reading> withTrueIds(List<Reading> readings) throws InterruptedException {
    if (readings.stream().noneMatch(DoubtfulIds::concerns)) {
      return readings;
    }
    DoubtfulIds ids = new DoubtfulIds(context, source.name, source.group.id(), this);
    List<Reading> passed = new ArrayList<>(readings.size());
    for (Reading reading : readings) {
      passed.addAll(DoubtfulIds.concerns(reading) ? ids.judge(reading) : List.of(reading));
    }
    return passed;
  }

  @Override
  public Reading under(Reading reading, ItemId id) {
    return requireNonNull(reading.target()).id().equals(id)
        ? reading
        : source.reader.read(eventOf(reading), id);
  }

  @Override
  public Reading asDeleteOf(Reading reading, ItemId id) {
    return source.reader.readAsDelete(eventOf(reading), id);
  }

  @Override
  public @Nullable Change oldRowOf(Reading delete) {
    KafkaEvent event = eventOf(delete);
    return source
        .reader
        .read(event.withValue(Envelope.asRow(requireNonNull(event.value()))))
        .change();
  }

  @Override
  public @Nullable ItemId nextIdOf(Reading delete) {
    KafkaEvent event = eventOf(delete);
    if (!event.keyChanged() || !RecordKeys.columns(event.otherKey()).isObject()) {
      return null;
    }
    return source.reader.children != null
        ? ChildEvents.keyOf(RecordKeys.columns(event.otherKey()).valueStream())
        : source.reader.idInKey(event.otherKey());
  }

  private static KafkaEvent eventOf(Reading reading) {
    return ((ReadEvent) reading.event()).event();
  }
}
