package io.freshet.sources.kafka.read;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.sources.kafka.client.KafkaClients;
import io.freshet.sources.kafka.client.PollLimit;
import io.freshet.sources.kafka.decode.ClockLead;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.position.Gtids;
import io.freshet.sources.kafka.rows.BehindSnapshot;
import io.freshet.sources.kafka.rows.ChildKeys;
import io.freshet.sources.kafka.rows.FormerIds;
import io.freshet.sources.kafka.rows.MovedRows;
import io.freshet.sources.kafka.rows.RowChecks;
import io.freshet.sources.kafka.rows.StoredCheck;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Epochs;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.kafka.sweep.Floors;
import io.freshet.sources.rows.DoubtfulIds;
import io.freshet.sources.rows.RowEvent;
import io.freshet.sources.rows.SecondRows;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads the partitions that a connector has {@linkplain Lender lent} to this node, for one turn.
 *
 * <p>It stages only plain events: those that say all by themselves, and that nothing else waits
 * for. At any other it leaves the partition to the connector. So holes, gaps, truncations, the ends
 * of snapshots and epochs, all of which span partitions, are still judged in one place.
 */
public final class PartitionErrands {
  private static final long TURN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration IDLE = Duration.ofSeconds(10);

  /**
   * A partition, and how far it is staged.
   *
   * @param mayHaveHoles whether its offsets may skip for harmless reasons only
   * @param isLeft whether the next event is for the connector
   */
  record Spot(
      String topic,
      int partition,
      long next,
      @Nullable Integer leaderEpoch,
      String bookmark,
      boolean mayHaveHoles,
      boolean isLeft) {
    static Spot of(
        TopicPartition at, OffsetAndMetadata offset, boolean mayHaveHoles, boolean isLeft) {
      return new Spot(
          at.topic(),
          at.partition(),
          offset.offset(),
          offset.leaderEpoch().orElse(null),
          offset.metadata(),
          mayHaveHoles,
          isLeft);
    }

    TopicPartition at() {
      return new TopicPartition(topic, partition);
    }

    OffsetAndMetadata offset() {
      return new OffsetAndMetadata(next, Optional.ofNullable(leaderEpoch), bookmark);
    }
  }

  /**
   * @param share the same for the same partitions, while one reader of the connector lives
   */
  public record Order(String share, List<Spot> spots) {}

  public record Receipt(List<Spot> spots, long changes) {}

  /** A consumer between two turns, with what it has fetched ahead. */
  private record Resting(KafkaConsumer<byte[], byte[]> consumer, PollLimit limit) {}

  private final KafkaSettings source;
  private final Map<String, Resting> resting = new ConcurrentHashMap<>();

  public PartitionErrands(KafkaSettings source) {
    this.source = source;
  }

  public Receipt run(Context context, Activity activity, Order order) throws InterruptedException {
    Resting reader = resting.remove(order.share());
    if (reader == null) {
      PollLimit limit = new PollLimit(source.pollsMany());
      reader =
          new Resting(
              source.clients.connectAlone(activity.secrets(), limit.settings(), limit), limit);
    }
    boolean isSound = false;
    try (Sink sink = new Sink(Epochs.follow(context, source), Origin.live(source.name), activity)) {
      List<Spot> reached = new Turn(reader, sink, context, activity, order.spots()).run();
      isSound = true;
      return new Receipt(reached, activity.changes());
    } finally {
      if (isSound) {
        rest(order.share(), new Resting(reader.consumer(), reader.limit()));
      } else {
        KafkaClients.close(reader.consumer());
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A later rest of the same consumer is another object.
  private void rest(String share, Resting reader) {
    if (resting.putIfAbsent(share, reader) != null) {
      KafkaClients.close(reader.consumer());
      return;
    }
    Thread.startVirtualThread(() -> {
      Uninterruptibles.sleepUninterruptibly(IDLE);
      resting.computeIfPresent(
          share,
          (_, now) -> {
            if (now != reader) {
              return now;
            }
            KafkaClients.close(now.consumer());
            return null;
          });
    });
  }

  private final class Turn {
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final PollLimit limit;
    private final Sink sink;
    private final Context context;
    private final Activity activity;
    private final SnapshotLog snapshots;
    private final @Nullable ChildKeys childKeys;
    private final NewItemGate newItems;
    private final MovedRows movedRows = new MovedRows(source, 0);
    private final Map<TopicPartition, Spot> spots = new HashMap<>();
    private final Map<TopicPartition, Progress> progress = new HashMap<>();
    private final Set<TopicPartition> left = new HashSet<>();

    /** Where the partitions were known to end when {@link #floors} was loaded. */
    private final Map<TopicPartition, Long> knownEnds = new HashMap<>();

    private Floors floors = Floors.NONE;

    Turn(Resting reader, Sink sink, Context context, Activity activity, List<Spot> starts) {
      consumer = reader.consumer();
      limit = reader.limit();
      this.sink = sink;
      this.context = context;
      this.activity = activity;
      childKeys = ChildKeys.of(source, context, activity.secrets());
      newItems = new NewItemGate(source, context, activity, 0);
      snapshots = new SnapshotLog(source, context, () -> {});
      starts.forEach(spot -> spots.put(spot.at(), spot));
    }

    List<Spot> run() throws InterruptedException {
      Set<TopicPartition> underWay = new HashSet<>(consumer.assignment());
      underWay.removeAll(consumer.paused());
      consumer.assign(spots.keySet());
      consumer.resume(spots.keySet());
      spots.forEach((partition, spot) -> {
        progress.put(partition, new Progress(partition, spot.offset(), new ClockLead()));
        if (!underWay.contains(partition)
            || consumer.position(partition, KafkaClients.BROKER_PATIENCE) != spot.next()) {
          consumer.seek(partition, spot.offset());
        }
      });
      long began = System.nanoTime();
      while (left.size() < spots.size() && System.nanoTime() - began < TURN_NANOS) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
        if (limit.wasPassed()) {
          spots.keySet().forEach(this::leave);
          break;
        }
        for (var next : records.nextOffsets().entrySet()) {
          read(next.getKey(), records.records(next.getKey()), next.getValue());
        }
        var _ = sink.send();
      }
      sink.flush();
      return spots.values().stream()
          .map(spot ->
              Spot.of(
                  spot.at(),
                  requireNonNull(progress.get(spot.at())).offset(false),
                  spot.mayHaveHoles(),
                  left.contains(spot.at())))
          .toList();
    }

    private void read(
        TopicPartition partition,
        List<ConsumerRecord<byte[], byte[]>> records,
        OffsetAndMetadata reached)
        throws InterruptedException {
      Progress at = requireNonNull(progress.get(partition));
      if (!requireNonNull(spots.get(partition)).mayHaveHoles()
          && reached.offset() - at.next() != records.size()) {
        leave(partition);
        return;
      }
      if (source.isDebezium && reached.offset() > knownEnds.getOrDefault(partition, 0L)) {
        loadFloors(partition, reached.offset());
      }
      Decoder decoder =
          new Decoder(
              source,
              activity.secrets(),
              records,
              record -> at.eventOf(record, false, true, source.group.lookup() != null));
      for (int i = 0; i < records.size(); i++) {
        if (!stageIfPlain(decoder.get(i), records.get(i).timestamp(), at)) {
          leave(partition);
          return;
        }
        at.step(records.get(i));
      }
      at.moveTo(reached);
    }

    /** The sweep of a floor that is raised later waits for all that the partition holds now. */
    private void loadFloors(TopicPartition partition, long reached) throws InterruptedException {
      knownEnds.put(partition, reached + consumer.currentLag(partition).orElse(0));
      floors = Floors.load(context, source);
    }

    private boolean stageIfPlain(Decoder.Decoded decoded, long sentAt, Progress at)
        throws InterruptedException {
      KafkaEvent event = decoded.event();
      if (source.reader.followsADelete(event)) {
        return at.hasJustDeleted(event.key());
      }
      List<Reading> parts = decoded.reading().parts();
      if (!parts.stream().allMatch(PartitionErrands::isPlain)
          || (childKeys != null && !childKeys.arePlain(parts))
          || event.keyChanged()
          || parts.stream()
              .anyMatch(each -> newItems.concerns(each) || SecondRows.concerns(context, each))
          || parts.stream().anyMatch(movedRows::mayBeHalf)) {
        return false;
      }
      ReadEvent read = (ReadEvent) decoded.reading().event();
      Gtids.Gtid gtid = read.gtid();
      if (floors.above(source, read, /* epoch= */ 0) != null
          || (gtid != null && !at.gtids().goOnWith(gtid, read.inStream()))
          || (read.is(ReadEvent.Trait.OF_SNAPSHOT) && !snapshots.knowsAllOf(read, sentAt))) {
        return false;
      }
      at.after(read, event.key());
      for (Reading reading : new RowChecks(source, context).passed(parts)) {
        for (Reading each : reading.parts()) {
          sink.take(each);
        }
      }
      return true;
    }

    private void leave(TopicPartition partition) {
      left.add(partition);
      consumer.pause(Set.of(partition));
    }
  }

  private static boolean isPlain(Reading reading) {
    return reading.change() != null
        && !StoredCheck.isNeeded(reading)
        && !FormerIds.concerns(reading)
        && !DoubtfulIds.concerns(reading)
        && RowEvent.factsOf(reading).absent().isEmpty()
        && !BehindSnapshot.concerns(reading);
  }
}
