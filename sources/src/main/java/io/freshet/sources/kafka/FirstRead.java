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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * A Kafka source's part in the {@link FirstReads}, as topics have no order among each other.
 *
 * @param group the one that it fills, as items have it
 */
record FirstRead(KafkaSource source, GroupSpec group, Context context, Activity activity) {
  private static final Duration LOOK_PERIOD = Duration.ofMillis(100);

  /** Returns once the source may read its topics. */
  void awaitTurn() throws InterruptedException {
    noteEarlierReleasesRead();
    if (group.id() == context.configuration().owner() && isNew(source.name)) {
      new FirstReads(context).await(awaited -> activity.enter("starting", awaited));
    }
  }

  /** Only its checkpoint shows that, and the reader soon replaces it. */
  private void noteEarlierReleasesRead() throws InterruptedException {
    if (FirstReads.canHide(context.configuration(), group)
        && new CheckpointStore(context.metadata(), source.name).isOfEarlierRelease()) {
      new FirstReads(context).note(source.name, group);
    }
  }

  /** Notes when a group that can hide has been read to its end. */
  void follow(SnapshotLog snapshots) throws InterruptedException {
    UnprovenRead unproven = new UnprovenRead(source, group, context);
    if (!FirstReads.canHide(context.configuration(), group)) {
      unproven.end();
      return;
    }
    noteEarlierReleasesRead();
    FirstReads reads = new FirstReads(context);
    // A group that a rollback brings back has had its snapshot.
    boolean wasProven = reads.readersOf(group.id()).contains(source.name) && !unproven.isOpen();
    if (wasProven && reads.hasEnded(source.name, group)) {
      return;
    }
    if (FirstReads.needsGap(group) && reads.readersOf(group.id()).isEmpty()) {
      context.gaps().add(FirstReads.gap(source.name, group));
    }
    try (TopicTails tails = new TopicTails(context.configuration(), activity.secrets())) {
      if (source.isDebezium && !wasProven) {
        awaitProof(tails, snapshots, unproven);
      }
      awaitPresentEnds(tails);
    }
    unproven.end();
    reads.end(source.name, group);
  }

  /**
   * Returns once the topics are known to have every row, or an operator has said so. Replies name
   * the source until then, and so new items go on where there is nothing to wait for.
   */
  private void awaitProof(TopicTails tails, SnapshotLog snapshots, UnprovenRead unproven)
      throws InterruptedException {
    FirstReads reads = new FirstReads(context);
    Map<Snapshot, SnapshotArrival> arrivals = new HashMap<>();
    boolean mayEndEarly = source.connectCheck == null;
    Backoff backoff = new Backoff(LOOK_PERIOD, Duration.ofSeconds(1));
    Map<String, Snapshot.Taken> eventsAtStart =
        source.connectCheck == null ? Map.of() : tails.newestTimes();
    for (; !unproven.isVouchedFor() && !isAcceptedAsEmpty(tails); backoff.sleep()) {
      boolean looksPast = tails.isEveryPartitionPastSnapshot(source);
      if (looksPast) {
        awaitPresentEnds(tails);
      }
      // Without a snapshot's row, changes may be flowing beside an incremental snapshot.
      boolean isPast =
          snapshots.hasShownEveryTable()
              ? looksPast || isDelivered(tails)
              : isDelivered(tails) && isOnlyStreamingSince(eventsAtStart);
      if (isPast && haveArrived(tails, snapshots, arrivals)) {
        return;
      }
      unproven.open();
      if (mayEndEarly
          && !isUnderWay(tails, snapshots)
          && (haveArrived(tails, snapshots, arrivals)
              || arrivals.values().stream().allMatch(SnapshotArrival::isSilent))) {
        awaitPresentEnds(tails);
        reads.end(source.name, group);
        mayEndEarly = false;
      }
    }
  }

  private void awaitPresentEnds(TopicTails tails) throws InterruptedException {
    if (tails.isEmpty(source.name)) {
      return;
    }
    long now = System.nanoTime();
    while (activity.wholeAsOfNanos().orElse(now) - now <= 0) {
      Thread.sleep(LOOK_PERIOD);
    }
  }

  /** Takes one more look at each snapshot whose last row the topics have. */
  private boolean haveArrived(
      TopicTails tails, SnapshotLog snapshots, Map<Snapshot, SnapshotArrival> arrivals)
      throws InterruptedException {
    awaitPresentEnds(tails);
    // In this order, one that is judged meanwhile is not missed.
    List<Snapshot> ended = new ArrayList<>(snapshots.endingAt(snapshots.unjudgedEnds()));
    ended.addAll(snapshots.judged());
    arrivals.keySet().retainAll(ended);
    boolean all = true;
    for (Snapshot snapshot : ended) {
      all &=
          arrivals
              .computeIfAbsent(snapshot, _ -> new SnapshotArrival(source, activity, snapshot))
              .isComplete();
    }
    return all;
  }

  private boolean isAcceptedAsEmpty(TopicTails tails) throws InterruptedException {
    List<Gap> gaps = new FirstReads(context).gapsOf(source.name, group);
    return !gaps.isEmpty() && gaps.stream().allMatch(Gap::accepted) && tails.isEmpty(source.name);
  }

  /** Whether more rows of Debezium's first snapshot must be expected. */
  private boolean isUnderWay(TopicTails tails, SnapshotLog snapshots) throws InterruptedException {
    if (!tails.isEmpty(source.name)) {
      awaitPresentEnds(tails);
      return !snapshots.hasEndedFirst()
          && (!tails.isPastSnapshot(source.name)
              || (tails.endsAmidRows(source.name) && snapshots.hasMarkedStart()));
    }
    // An empty table and one whose turn in the snapshot is still to come look the same.
    List<String> owners = waitingOwners().stream().filter(tails::isDebezium).toList();
    if (owners.stream().anyMatch(tails::isPastSnapshot)) {
      return false;
    }
    if (new FirstReads(context).gapsOf(source.name, group).isEmpty()) {
      return !owners.isEmpty();
    }
    activity.problem(
        "its topic is empty. If the table is empty too, run `freshet sources accept-gap %s`"
            .formatted(source.name));
    return true;
  }

  /** An offset from before a snapshot that other topics show says nothing of that snapshot. */
  private boolean isDelivered(TopicTails tails) {
    return source.connectCheck != null && hasCommitted(tails.snapshotTimes(), _ -> true);
  }

  /** An offset from before those events may be from before an incremental snapshot's signal. */
  private boolean isOnlyStreamingSince(Map<String, Snapshot.Taken> events) {
    return hasCommitted(events, ConnectCheck::hasNoIncrementalSnapshot);
  }

  private boolean hasCommitted(Map<String, Snapshot.Taken> taken, Predicate<JsonNode> counts) {
    ConnectCheck connect = requireNonNull(source.connectCheck);
    try {
      for (String topic : source.topics) {
        if (!connect.hasCommitted(
            activity.secrets(),
            topic,
            name -> taken.getOrDefault(name, Snapshot.Taken.UNKNOWN),
            counts)) {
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
