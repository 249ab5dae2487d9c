package io.freshet.sources.kafka.sweep;

import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Proof;
import io.freshet.sources.compare.Comparisons;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.connect.CapturedTables;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.SnapshotTime;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Failovers;
import io.freshet.sources.kafka.snapshot.Snapshot;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.reload.Evidence;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.resolve.LookupReload;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.StandingTakedowns;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ways in which a Kafka source learns all the rows that it should have: from its compacted
 * topics, from a snapshot of Debezium's, or from its group's lookup. Each ends in a sweep, and then
 * ends the gaps that it has made up for. The {@link Sweeper}'s thread uses it.
 */
record Reloads(
    KafkaSettings source,
    Context context,
    Activity activity,
    Questions questions,
    StandingTakedowns takedowns) {
  private static final Logger LOG = LoggerFactory.getLogger(Reloads.class);
  private static final String COMPACTION_GAP = "compacted:";

  private static final String COMPACTED = "deletes may have been compacted away unread";
  private static final String UNTRACED =
      COMPACTED
          + ". Freshet cannot find them, as some values' events have expired, or came from elsewhere";
  private static final String LOOKUP = "lookup:";

  /** A compacted topic is known to be whole, so it may lose so many without a question. */
  private static final int FEW_ROWS = 100;

  /** How far a reload is believed. */
  private enum Trust {
    /** It may be partial, so it withdraws nothing without a yes. */
    NONE,
    UNLESS_MOST_ARE_GONE,
    UNLESS_MANY_AND_MOST_ARE_GONE,
    APPROVED
  }

  private enum Result {
    NOTHING_DONE,
    OTHER_WRITERS_LEFT,
    DONE
  }

  void openCompactionGap(TopicPartition partition, long offset) throws InterruptedException {
    openCompactionGap(KafkaEvent.position(partition.topic(), partition.partition(), offset));
  }

  private void openCompactionGap(String position) throws InterruptedException {
    context
        .gaps()
        .open(Doubt.LOSS, source.name, source.group.id(), COMPACTION_GAP + position, COMPACTED);
  }

  boolean canEndACompactionGap() throws InterruptedException {
    return !openGaps(COMPACTION_GAP).isEmpty() && isWholeInTopics();
  }

  /**
   * A source with a database need not infer from its topics which rows are gone, and asks nobody.
   * This names it until it was compared, and says whether it is such a source.
   */
  boolean leavesToComparison(String doubt) throws InterruptedException {
    if (source.comparisons != null) {
      Comparisons.doubt(
          context, source.name, source.group.id(), UUID.randomUUID().toString(), doubt);
    }
    return source.comparisons != null;
  }

  /** Each reads its rows again, since a yes may come long after its question. */
  void settleApproved(SnapshotLog log) throws InterruptedException {
    if (questions.isOpen(source.group.name())) {
      fromCompactedTopics(true);
    }
    for (Snapshot snapshot : log.judged()) {
      if (questions.isOpen(snapshot.name())) {
        var _ = fromSnapshot(snapshot, log, true, false);
      }
    }
    if (questions.isOpen(LOOKUP) && source.group.lookup() != null) {
      fromLookup(Trust.APPROVED);
    }
    questions.closeThoseOnReloads();
  }

  void fromCompactedTopics(boolean approved) throws InterruptedException {
    if (leavesToComparison(COMPACTED)) {
      return;
    }
    List<Gap> mended = openGaps(COMPACTION_GAP);
    try (TopicReload topics = new TopicReload(source, context, activity)) {
      AtomicBoolean hasUntraced = new AtomicBoolean();
      Result result =
          settle(
              isWholeInTopics()
                  ? topics.ofAllEvents()
                  : topics.ofStoredValues(() -> hasUntraced.set(true)),
              approved ? Trust.APPROVED : Trust.UNLESS_MANY_AND_MOST_ARE_GONE,
              source.group.name(),
              "the topics");
      boolean mayLackDeletes = result == Result.NOTHING_DONE;
      boolean hasGap = !mended.isEmpty() || (mayLackDeletes && context.isSince06());
      if (hasGap && mended.isEmpty()) {
        openCompactionGap(source.group.name());
      }
      if (hasUntraced.get()) {
        questions
            .gaps()
            .report(
                "compacted-" + source.group.name() + (hasGap ? ":gap" : ""),
                UNTRACED
                    + (hasGap
                        ? Letter.NOTICE
                        : ". Run import --complete, and discard this letter"));
      } else {
        end(mended, result);
      }
    }
  }

  /**
   * Until PostgreSQL's connector has streamed a commit, the rows that a signal asks for look like
   * those of its start. One that copies no rows at its start can have sent only the former.
   */
  private boolean mayBeOnDemand(Snapshot snapshot) {
    try {
      return source.connectCheck != null
          && source.connectCheck.writersOf(activity.secrets(), snapshot.topic()).stream()
              .noneMatch(CapturedTables::copiesRows);
    } catch (IOException | InvalidInputException _) {
      return false;
    }
  }

  private boolean isWholeInTopics() {
    try (Topics topics = source.topics(activity)) {
      return source.isOnlyWriter && topics.keepEveryKey();
    }
  }

  /**
   * @param isEarly whether some of its rows may still be on their way to other partitions
   * @return false if it may lack rows that are yet to come, and so nothing was done
   */
  boolean fromSnapshot(Snapshot snapshot, SnapshotLog log, boolean approved, boolean isEarly)
      throws InterruptedException {
    if (source.comparisons != null) {
      // An open gap has started a comparison already.
      if (openGaps("").stream().noneMatch(gap -> gap.kind().isEndedBy(Proof.RELOAD))) {
        Comparisons.callFor(context, source.name);
      }
      log.noteSettled(snapshot);
      log.noteSwept(snapshot);
      return true;
    }
    List<Gap> open =
        openGaps("").stream()
            .filter(gap ->
                (gap.kind().isEndedBy(Proof.RELOAD) || gap.kind().isEndedBy(Proof.CLEAN_SCAN))
                    && gap.kind() != Doubt.STARTED_OVER)
            .filter(
                gap -> gap.kind() != Doubt.FAILOVER || Failovers.callsFor(snapshot, gap, source))
            .toList();
    // It may be filtered, and then asks about most of the table for no reason.
    if (snapshot.isOnDemand() && open.isEmpty() && !approved) {
      return true;
    }
    try (TopicReload topic = new TopicReload(source, context, activity)) {
      TopicReload.Extent extent = topic.extentOf(snapshot);
      if (extent == null) {
        LOG.warn(
            "source {} skips the sweep of a snapshot, as {} may have dropped some of its rows",
            source.name,
            snapshot.topic());
        if (approved) {
          new UnendedSnapshot(source, context, log).openAfterSkippedSweep();
        }
        return true;
      }
      boolean isWhole =
          !snapshot.isOnDemand()
              && open.stream()
                  .filter(gap -> !extent.isKnownWhole() || gap.cause().startsWith(Gaps.AMID))
                  .noneMatch(snapshot::mayHaveLostRowsIn);
      Trust trust = approved ? Trust.APPROVED : isWhole ? Trust.UNLESS_MOST_ARE_GONE : Trust.NONE;
      Evidence evidence =
          topic.ofSnapshot(snapshot, extent, extent.beginsTheTopic() && open.isEmpty());
      Sweep sweep = takedowns.sweep(evidence);
      Sweep.Tally tally = approved ? null : sweep.run(Sweep.Scope.NOTHING);
      // A takedown that the gap has lost has no stored row that could be missed.
      boolean mayLackTakedowns =
          FirstReadGaps.canHide(context.configuration(), source.group)
              && openGaps("").stream().anyMatch(gap -> gap.kind().isEndedBy(Proof.RELOAD));
      if (isEarly
          && extent.starts().size() > 1
          && tally != null
          && (tally.missing() > 0 || mayLackTakedowns)) {
        return false;
      }
      if (tally != null
          && tally.gone() > 0
          && (log.mayBeATail(snapshot) || mayBeOnDemand(snapshot))) {
        trust = Trust.NONE;
      }
      for (Snapshot earlier : log.judged()) {
        if (source.tables.isEmpty() && !approved && earlier.isEarlierPartOf(snapshot)) {
          // Its question was also about the rows that have come since.
          questions.close(earlier.name());
        }
      }
      Result result = settle(sweep, tally, trust, snapshot.name(), "Debezium's snapshot");
      log.noteSettled(snapshot);
      if (result != Result.NOTHING_DONE) {
        log.noteSwept(snapshot);
        end(log.mendedAmong(open), result);
      }
      return true;
    }
  }

  /** Sweeps the rows of a table that was empty when its connector took a snapshot. */
  void fromEmptyTable(String topic, SnapshotTime taken, String question, boolean approved)
      throws InterruptedException {
    Set<Long> streams;
    try (Topics topics = source.topics(activity)) {
      streams = topics.streams(topic::equals).keySet();
    }
    Evidence earlierRows =
        (_, cell, _) -> {
          Change.Place value = cell.marks().rowAt();
          return value != null
                  && streams.contains(value.stream())
                  && value.latestMillis() < taken.millis()
              ? Evidence.Verdict.GONE
              : Evidence.Verdict.KEPT;
        };
    var _ =
        settle(
            earlierRows,
            approved ? Trust.APPROVED : Trust.UNLESS_MOST_ARE_GONE,
            question,
            "Debezium's snapshot");
  }

  /** Says whether there was a gap to make up for. */
  boolean fromLookup() throws InterruptedException {
    if (source.group.lookup() == null || source.comparisons != null) {
      return false;
    }
    long newest = losses().stream().mapToLong(Gap::openedAtMillis).max().orElse(0);
    // A no to its question must not start it again.
    Stored<Long> answered =
        new Stored<>(context.metadata(), "sources/looked-up/" + source.name, Long.class);
    if (newest == 0 || Objects.equals(answered.get(), newest)) {
      return false;
    }
    fromLookup(Trust.UNLESS_MOST_ARE_GONE);
    answered.update(_ -> newest);
    return true;
  }

  private void fromLookup(Trust trust) throws InterruptedException {
    List<Gap> mended = losses();
    Result result =
        settle(LookupReload.run(context, source.group, activity), trust, LOOKUP, "the lookup");
    boolean namesItsOwnIds =
        source.group.id() == context.configuration().owner() || source.group.link() != null;
    if (result != Result.NOTHING_DONE && namesItsOwnIds && !mended.isEmpty()) {
      context.awaitSearchable(source.group.id());
      context
          .gaps()
          .replace(
              Proof.RELOAD,
              mended,
              left(
                  Doubt.UNKNOWN_IDS,
                  "the lookup has brought every known id up to date, but cannot list the ids that only lost events named. To add those, run import --complete"));
    } else {
      end(mended, result);
    }
  }

  private List<Gap> losses() throws InterruptedException {
    return openGaps("").stream()
        .filter(gap -> Set.of(Doubt.LOSS, Doubt.UNFILLED, Doubt.RECOVERED).contains(gap.kind()))
        .toList();
  }

  private Result settle(Evidence evidence, Trust trust, String name, String where)
      throws InterruptedException {
    Sweep sweep = takedowns.sweep(evidence);
    return settle(
        sweep, trust == Trust.APPROVED ? null : sweep.run(Sweep.Scope.NOTHING), trust, name, where);
  }

  /**
   * @param tally what the sweep would withdraw; null if that was approved
   */
  private Result settle(
      Sweep sweep, Sweep.@Nullable Tally tally, Trust trust, String name, String where)
      throws InterruptedException {
    if (tally == null) {
      var _ = sweep.run(Sweep.Scope.GONE_AND_UNSURE);
      return Result.DONE;
    }
    questions.close(name);
    if (trust == Trust.NONE) {
      questions.askAboutReload(
          name,
          "%s may be partial, and ends the gap only with your yes. It lacks %d items, which were kept"
              .formatted(where, tally.missing()));
      return Result.NOTHING_DONE;
    }
    if (tally.isMostlyGone() && (trust == Trust.UNLESS_MOST_ARE_GONE || tally.gone() > FEW_ROWS)) {
      questions.askAboutReload(
          name, "Most of the group's items are no longer in " + where + ", and were kept");
      return Result.NOTHING_DONE;
    }
    if (tally.gone() > 0) {
      var _ = sweep.run(Sweep.Scope.GONE);
    }
    if (tally.unsure() == 0) {
      return Result.DONE;
    }
    questions.askAboutReload(
        name,
        "Some items that an import, a request, another table or an earlier release wrote are not in "
            + where
            + ", and were kept");
    return Result.OTHER_WRITERS_LEFT;
  }

  /**
   * While other writers' values await a decision, viewers are served, and replies name the source.
   */
  private void end(List<Gap> mended, Result result) throws InterruptedException {
    if (mended.isEmpty() || result == Result.NOTHING_DONE) {
      return;
    }
    context.awaitSearchable(source.group.id());
    if (result == Result.DONE) {
      context.gaps().end(Proof.RELOAD, source.group.id(), mended);
    } else {
      context
          .gaps()
          .replace(
              Proof.RELOAD,
              mended,
              left(
                  Doubt.UNDECIDED,
                  "values of other writers may have lost their rows; see the source's dead letters"));
    }
  }

  void endUndecidedGap() throws InterruptedException {
    context
        .gaps()
        .end(
            Proof.OPERATORS_WORD,
            source.group.id(),
            context.gaps().of(source.name, Doubt.UNDECIDED));
  }

  private Gap left(Doubt kind, String reason) {
    return Gap.of(kind, source.name, source.group.id(), "", reason);
  }

  private List<Gap> openGaps(String cause) throws InterruptedException {
    return context.gaps().ofSource(source.name).stream()
        .filter(gap -> gap.group() == source.group.id() && gap.cause().startsWith(cause))
        .toList();
  }
}
