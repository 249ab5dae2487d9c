package io.freshet.sources.kafka.snapshot;

import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Activity;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds out when all of a snapshot's rows are in their topic. A producer keeps its order only
 * within a partition, so the last row speaks for its own alone. Another has its rows once it shows
 * a later change, and all have once Kafka Connect has committed the snapshot's end.
 *
 * <p>Without Connect's address, nothing tells a quiet partition from a stalled one: see
 * journal/late-partitions.md. One thread uses it.
 */
public final class SnapshotArrival {
  private static final long SILENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Brokers that leave a look unanswered for so long may have kept the producer waiting too. */
  private static final long OUTAGE_NANOS = Duration.ofSeconds(5).toNanos();

  /** How many of a partition's last offsets a look reads. */
  private static final int TAIL = 16;

  public final Snapshot snapshot;

  private final KafkaSettings source;
  private final Activity activity;
  private final Set<TopicPartition> unproven;
  private final Map<TopicPartition, Long> newestRows = new HashMap<>();
  private long lookedAt = System.nanoTime();
  private long silentSince = lookedAt;

  public SnapshotArrival(KafkaSettings source, Activity activity, Snapshot snapshot) {
    this.source = source;
    this.activity = activity;
    this.snapshot = snapshot;
    try (Topics topics = source.topics(activity)) {
      Map<Long, TopicPartition> streams = topics.streams(snapshot.topic()::equals);
      streams.remove(snapshot.last().place().stream());
      unproven = new HashSet<>(streams.values());
    }
  }

  /** Takes an operator's word that every row is sent. */
  public void vouch() {
    unproven.clear();
  }

  /** Whether the looks so far leave no evidence to expect, other than a change some day. */
  public boolean isSilent() {
    return source.connectCheck == null
        && (unproven.isEmpty() || lookedAt - silentSince >= SILENCE_NANOS);
  }

  /** Takes one more look. Call it about once a second. */
  public boolean isComplete() throws InterruptedException {
    if (!unproven.isEmpty()) {
      readTails();
    }
    if (unproven.isEmpty() || source.connectCheck == null) {
      return unproven.isEmpty();
    }
    try {
      return snapshot.isCommittedBy(source.connectCheck, activity.secrets());
    } catch (IOException e) {
      activity.problem(ConnectCheck.unanswered(e));
      return false;
    }
  }

  private void readTails() throws InterruptedException {
    Map<TopicPartition, Long> before = Map.copyOf(newestRows);
    try (TopicScan scan = new TopicScan(source, activity.secrets())) {
      scan.readTails(
          List.copyOf(unproven),
          TAIL,
          event -> note((ReadEvent) source.reader.read(event).event()));
    }
    long now = System.nanoTime();
    if (!newestRows.equals(before) || now - lookedAt > OUTAGE_NANOS) {
      silentSince = now;
    }
    lookedAt = now;
  }

  /** A later snapshot's row proves nothing: a crash may have lost the rest of this one. */
  private void note(ReadEvent read) {

    TopicPartition partition = new TopicPartition(snapshot.topic(), read.event().partition());
    if (read.is(ReadEvent.Trait.OF_SNAPSHOT)) {
      newestRows.merge(partition, read.event().offset(), Math::max);
    } else if (snapshot.isFollowedBy(read, source)) {
      unproven.remove(partition);
    }
  }
}
