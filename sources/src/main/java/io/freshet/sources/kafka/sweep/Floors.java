package io.freshet.sources.kafka.sweep;

import io.freshet.model.Change;
import io.freshet.model.LogEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last truncation of each table that fills a group, as the control group keeps it. A producer
 * writes its partitions in no common order, so an earlier event may come at any time after.
 */
public record Floors(List<Floor> tables) {
  public static final Floors NONE = new Floors(List.of());

  /**
   * Where a truncation stands in its database's log.
   *
   * @param sentAt Kafka Connect's time in its event; null from release 0.5.0
   */
  public record Floor(String source, String topic, Change.Place place, @Nullable Long sentAt) {
    long endedBy(long epoch) {
      return Truncation.endOf(place, Objects.requireNonNullElse(sentAt, 0L), epoch);
    }

    private boolean isOfTable(KafkaSettings reader, ReadEvent event) {
      return source.equals(reader.name)
          && topic.equals(event.event().topic())
          && place.table() == event.inStream().table();
    }
  }

  public static Stored<Floors> stored(Context context, int group) {
    return new Stored<>(context.metadata(), "sources/floors/" + group, Floors.class);
  }

  public static Floors load(Context context, KafkaSettings source) throws InterruptedException {
    return Objects.requireNonNullElse(stored(context, source.group.id()).get(), NONE);
  }

  /** Returns once the floor is durable. A copy of an earlier truncation lowers none. */
  static Floors raise(Context context, KafkaSettings source, ReadEvent truncation)
      throws InterruptedException {
    return stored(context, source.group.id())
        .update(now -> Objects.requireNonNullElse(now, NONE).with(source, truncation));
  }

  private Floors with(KafkaSettings source, ReadEvent truncation) {
    Floor raised =
        new Floor(
            source.name, truncation.event().topic(), truncation.inStream(), truncation.sentAt());
    boolean isEarlier =
        tables.stream()
            .filter(floor -> floor.isOfTable(source, truncation))
            .anyMatch(floor -> floor.place.followsInLogOrTime(raised.place));
    Stream<Floor> others = tables.stream().filter(floor -> !floor.isOfTable(source, truncation));
    return isEarlier ? this : new Floors(Stream.concat(others, Stream.of(raised)).toList());
  }

  /** The floor that the event lies under; null if its row may still be there. */
  public @Nullable Floor above(KafkaSettings source, ReadEvent event, long epoch) {
    LogEvent log = event.log();
    // Positions start again in a new database, and only a time tells its events from late ones.
    if (log == null || event.inStream().sourceMillis() == 0) {
      return null;
    }
    for (Floor floor : tables) {
      if (floor.isOfTable(source, event)
          && Truncation.against(floor.place, floor.endedBy(epoch), event.inStream())
              .wasMadeAfter(latest(event, log))) {
        return floor;
      }
    }
    return null;
  }

  /** The place of a snapshot's row has no position, and perhaps a rounded time. */
  private static Change.Place latest(ReadEvent event, LogEvent log) {
    Change.Place place = event.inStream();
    return log.isOfSnapshot() ? place.madeAt(place.latestMillis(), log.position()) : place;
  }
}
