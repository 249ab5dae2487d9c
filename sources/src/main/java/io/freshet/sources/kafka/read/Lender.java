package io.freshet.sources.kafka.read;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.read.PartitionErrands.Order;
import io.freshet.sources.kafka.read.PartitionErrands.Receipt;
import io.freshet.sources.kafka.read.PartitionErrands.Spot;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lends a reader's partitions to {@linkplain PartitionErrands other readers}, a turn at a time,
 * while there is more to read than one can take. A lent partition stands still in the reader's own
 * consumer, and moves on only with the receipt. So its offsets and its lag count it as unread until
 * then. The consumer's thread uses it.
 */
final class Lender implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Lender.class);

  /** A backlog of about a second's work for one reader. */
  private static final long BACKLOG = 100_000;

  /** If all turns together bring fewer events, one reader is enough again. */
  private static final long BUSY_TURN = 50_000;

  private static final long LOOK_GAP_NANOS = Duration.ofMillis(250).toNanos();

  /** The reader passes an event that was left to it within this. */
  private static final long SHORT_REST_NANOS = Duration.ofMillis(250).toNanos();

  /** After a failure, or a turn that found few plain events. */
  private static final long LONG_REST_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long FEW_EVENTS = 1000;

  /** Partitions that go to one node together. */
  private static final class Share {
    final String name = UUID.randomUUID().toString();
    final List<TopicPartition> partitions = new ArrayList<>();
    final NodeId node;
    long lastEvents;

    Share(NodeId node) {
      this.node = node;
    }
  }

  private record Loan(List<Spot> spots, Future<Receipt> receipt) {}

  private final KafkaSettings source;
  private final Context context;
  private final Activity activity;
  private final Errands errands;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Map<TopicPartition, Progress> progress;
  private final Map<Share, Loan> loans = new HashMap<>();
  private final Map<TopicPartition, Long> restsUntil = new HashMap<>();
  private final Map<NodeId, Long> failedAt = new HashMap<>();
  private List<Share> shares = List.of();
  private long lookedAt = System.nanoTime();

  Lender(
      KafkaSettings source,
      Context context,
      Activity activity,
      Errands errands,
      KafkaConsumer<byte[], byte[]> consumer,
      Map<TopicPartition, Progress> progress) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    this.errands = errands;
    this.consumer = consumer;
    this.progress = progress;
  }

  boolean hasLent() {
    return !loans.isEmpty();
  }

  /**
   * Takes back what is done, and lends what is due.
   *
   * @param sink has the reader's own events, which must be durable before any later one
   * @param mayLend whether nothing that the reader holds must come before a partition's next event
   */
  void tend(Topics topics, Sink sink, boolean mayLend) throws InterruptedException {
    boolean isDue = System.nanoTime() - lookedAt > LOOK_GAP_NANOS;
    for (Share share : List.copyOf(loans.keySet())) {
      if (requireNonNull(loans.get(share)).receipt().isDone()) {
        takeBack(share, requireNonNull(loans.remove(share)));
        isDue = true;
      }
    }
    if (!isDue || !mayLend) {
      return;
    }
    lookedAt = System.nanoTime();
    failedAt.values().removeIf(time -> lookedAt - time > LONG_REST_NANOS);
    restsUntil.values().removeIf(time -> lookedAt - time > 0);
    if (!isBusy()) {
      shares.forEach(share -> share.lastEvents = 0);
      return;
    }
    List<NodeId> readers =
        errands.readers(Math.min(source.readers, progress.size()), failedAt.keySet());
    if (!readers.equals(shares.stream().map(share -> share.node).toList())) {
      if (hasLent()) {
        return;
      }
      shares = divide(readers);
    }
    for (Share share : shares) {
      if (shares.size() > 1 && !loans.containsKey(share)) {
        lend(share, topics, sink);
      }
    }
  }

  private boolean isBusy() {
    return shares.stream().mapToLong(share -> share.lastEvents).sum() >= BUSY_TURN
        || progress.values().stream().mapToLong(Progress::backlog).sum() >= BACKLOG;
  }

  private List<Share> divide(List<NodeId> readers) {
    List<Share> divided = readers.stream().map(Share::new).toList();
    List<TopicPartition> partitions = new ArrayList<>(progress.keySet());
    partitions.sort(
        Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition));
    for (int i = 0; i < partitions.size() && !divided.isEmpty(); i++) {
      divided.get(i % divided.size()).partitions.add(partitions.get(i));
    }
    return divided;
  }

  private void lend(Share share, Topics topics, Sink sink) throws InterruptedException {
    List<Spot> spots = new ArrayList<>();
    boolean wasRead = false;
    for (TopicPartition partition : share.partitions) {
      Progress at = requireNonNull(progress.get(partition));
      if (!restsUntil.containsKey(partition) && at.isPastAnyHole()) {
        boolean isNeverCompacted = topics.tombstoneMillis(partition.topic()) == Long.MAX_VALUE;
        spots.add(Spot.of(partition, at.offset(false), isNeverCompacted, false));
        wasRead |= at.takeWasRead();
      }
    }
    if (spots.isEmpty()) {
      share.lastEvents = 0;
      return;
    }
    if (wasRead) {
      sink.flush();
    }
    consumer.pause(spots.stream().map(Spot::at).toList());
    FutureTask<Receipt> receipt =
        new FutureTask<>(() ->
            errands.send(
                share.node,
                context,
                source.name,
                new Order(share.name, spots),
                _ -> {},
                Receipt.class));
    Thread.startVirtualThread(receipt);
    loans.put(share, new Loan(spots, receipt));
  }

  private void takeBack(Share share, Loan loan) throws InterruptedException {
    share.lastEvents = 0;
    try {
      Receipt receipt = Task.await(loan.receipt());
      activity.count(Math.toIntExact(receipt.changes()));
      for (Spot spot : receipt.spots()) {
        Progress at = requireNonNull(progress.get(spot.at()));
        long events = spot.next() - at.next();
        share.lastEvents += events;
        at.adopt(spot.offset());
        consumer.seek(spot.at(), spot.offset());
        if (spot.isLeft()) {
          rest(spot, events < FEW_EVENTS ? LONG_REST_NANOS : SHORT_REST_NANOS);
        }
      }
    } catch (UnavailableException e) {
      LOG.warn(
          "source {} reads some partitions itself again: {}", source.name, Activity.describe(e));
      failedAt.put(share.node, System.nanoTime());
      loan.spots().forEach(spot -> rest(spot, SHORT_REST_NANOS));
    }
    consumer.resume(loan.spots().stream().map(Spot::at).toList());
  }

  private void rest(Spot spot, long nanos) {
    restsUntil.put(spot.at(), System.nanoTime() + nanos);
  }

  /** The other readers stop, and what they have staged will be read again. */
  @Override
  public void close() {
    loans.values().forEach(loan -> loan.receipt().cancel(true));
  }
}
