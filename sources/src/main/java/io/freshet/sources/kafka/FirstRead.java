package io.freshet.sources.kafka;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A Kafka source's part in the {@link FirstReads}, as topics have no order among each other.
 *
 * @param group the one that it fills, as items have it
 */
record FirstRead(KafkaSource source, GroupSpec group, Context context, Activity activity) {
  private static final Duration LOOK_PERIOD = Duration.ofMillis(100);

  /** Returns once the source may read its topics. */
  void awaitTurn() throws InterruptedException {
    if (group.id() == context.configuration().owner() && isNew(source.name)) {
      new FirstReads(context).await(awaited -> activity.enter("starting", awaited));
    }
  }

  /** Notes when a group that can hide has been read to its end. */
  void follow(SnapshotLog snapshots) throws InterruptedException {
    if (!FirstReads.canHide(context.configuration(), group)) {
      return;
    }
    FirstReads reads = new FirstReads(context);
    if (reads.hasEnded(source.name, group)) {
      return;
    }
    if (FirstReads.needsGap(group) && reads.readersOf(group.id()).isEmpty()) {
      context.gaps().add(FirstReads.gap(source.name, group));
    }
    try (TopicTails tails = new TopicTails(context.configuration(), activity.secrets())) {
      Backoff backoff = new Backoff(LOOK_PERIOD, Duration.ofSeconds(1));
      // A group that a rollback brings back has had its snapshot.
      boolean wasRead = reads.readersOf(group.id()).contains(source.name);
      while (!wasRead && !hasEveryRow(tails, snapshots)) {
        backoff.sleep();
      }
      if (!tails.isEmpty(source.name)) {
        awaitPresentEnds();
        awaitLatePartitions(snapshots);
      }
    }
    reads.end(source.name, group);
  }

  private void awaitPresentEnds() throws InterruptedException {
    long now = System.nanoTime();
    while (activity.wholeAsOfNanos().orElse(now) - now <= 0) {
      Thread.sleep(LOOK_PERIOD);
    }
  }

  private void awaitLatePartitions(SnapshotLog snapshots) throws InterruptedException {
    // In this order, one that is judged meanwhile is not missed.
    List<Snapshot> ended = new ArrayList<>(snapshots.endingAt(snapshots.unjudgedEnds()));
    ended.addAll(snapshots.judged());
    for (SnapshotArrival arrival :
        ended.stream().map(each -> new SnapshotArrival(source, activity, each)).toList()) {
      while (!arrival.isComplete() && !arrival.isSilent()) {
        Thread.sleep(Duration.ofSeconds(1));
      }
      awaitPresentEnds();
    }
  }

  /** Whether Debezium is known to have sent every row of its first snapshot. */
  private boolean hasEveryRow(TopicTails tails, SnapshotLog snapshots) throws InterruptedException {
    if (!tails.isDebezium(source.name)) {
      return true;
    }
    List<Gap> gaps = new FirstReads(context).gapsOf(source.name, group);
    boolean isEmpty = tails.isEmpty(source.name);
    if (isEmpty && !gaps.isEmpty() && gaps.stream().allMatch(Gap::accepted)) {
      return true;
    }
    if (source.connectCheck != null) {
      return tails.isEveryPartitionPastSnapshot(source) || isDelivered(source.connectCheck, tails);
    }
    if (!isEmpty) {
      awaitPresentEnds();
      return snapshots.hasEndedFirst()
          || (tails.isPastSnapshot(source.name)
              && !(tails.endsAmidRows(source.name) && snapshots.hasMarkedStart()));
    }
    // An empty table and one whose turn in the snapshot is still to come look the same.
    List<String> owners = waitingOwners().stream().filter(tails::isDebezium).toList();
    if (owners.stream().anyMatch(tails::isPastSnapshot)) {
      return true;
    }
    if (gaps.isEmpty()) {
      return owners.isEmpty();
    }
    activity.problem(
        "its topic is empty. If the table is empty too, run `freshet sources accept-gap %s`"
            .formatted(source.name));
    return false;
  }

  /** An offset from before a snapshot that other topics show says nothing of that snapshot. */
  private boolean isDelivered(ConnectCheck connect, TopicTails tails) {
    Map<String, Snapshot.Taken> taken = tails.snapshotTimes();
    try {
      for (String topic : source.topics) {
        if (!connect.hasCommitted(
            activity.secrets(), topic, name -> taken.getOrDefault(name, Snapshot.Taken.UNKNOWN))) {
          activity.problem(
              "waiting for Kafka Connect to commit the end of its snapshot. If all the connector's"
                  + " tables are empty, give it a heartbeat.interval.ms");
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      activity.problem(ConnectCheck.unanswered(e));
      return false;
    }
  }

  private List<String> waitingOwners() throws InterruptedException {
    Configuration configuration = context.configuration();
    List<String> waiting = new ArrayList<>();
    for (String name :
        configuration.sourcesOf(requireNonNull(configuration.group(configuration.owner())))) {
      if (isNew(name)) {
        waiting.add(name);
      }
    }
    return waiting;
  }

  private boolean isNew(String name) throws InterruptedException {
    return new CheckpointStore(context.metadata(), name)
        .load(context.clusterId())
        .offsets()
        .isEmpty();
  }
}
