package io.freshet.sources.kafka.proof;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Doubt;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.compare.Comparer;
import io.freshet.sources.compare.Comparisons;
import io.freshet.sources.compare.Subject;
import io.freshet.sources.kafka.position.CheckpointStore;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.sweep.Sweeper;
import io.freshet.sources.resolve.LookupReload;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.FirstReads.Word;
import io.freshet.sources.support.ReadScope;
import io.freshet.sources.support.Running;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka source's part in the {@link FirstReads}, as topics have no order among each other.
 *
 * @param group the one that it fills, as items have it
 * @param comparer null unless the source has a database, whose table is then the only proof
 */
public record FirstRead(
    KafkaSettings source,
    GroupSpec group,
    Context context,
    Activity activity,
    @Nullable Comparer comparer)
    implements Running {
  private static final String UNCOPIED = "uncopied";

  /**
   * @param ofEvents the context in which the source writes
   */
  public static FirstRead start(
      KafkaSettings source,
      GroupSpec group,
      Context cluster,
      Context ofEvents,
      Activity activity,
      Sweeper sweeper) {
    Comparer comparer = null;
    if (source.comparisons != null) {
      Subject subject =
          new Subject(
              cluster,
              ofEvents,
              activity,
              source.group,
              group,
              requireNonNull(source.upstream.login()),
              () -> new ComparedTopics(source, ofEvents, activity, sweeper));
      comparer = new Comparer(subject, source.comparisons, source.topics);
    }
    return new FirstRead(source, group, cluster, activity, comparer);
  }

  /** Returns once the source may read its topics. */
  public void awaitTurn() throws InterruptedException {
    noteEarlierReleasesRead();
    if (comparer != null) {
      comparer.prepare();
    } else if (source.isDebezium) {
      Comparisons.forget(context, activity, group.id());
    }
    if (checkpoints().load(context.clusterId()).offsets().isEmpty()) {
      if (group.id() == context.configuration().owner()) {
        reads().await(awaited -> activity.enter("starting", awaited));
      }
      if (source.isDebezium && comparer == null && !canHide() && context.isSince07()) {
        nameIfUncopied();
      }
    }
  }

  /**
   * Missing rows of a group that cannot hide close nothing, but must not pass for a whole table.
   */
  private void nameIfUncopied() throws InterruptedException {
    try (TopicScan scan = new TopicScan(source, activity.secrets())) {
      String lack = UncopiedTopics.lackIn(source, scan, activity);
      if (lack != null) {
        String reason =
            "%s, so rows may be missing. Give the source `connect` and `database`, have Debezium take a new initial snapshot, or run `freshet import --complete --fence`. %s"
                .formatted(lack, FirstReadGaps.vouching(source.name));
        context.gaps().open(Doubt.UNCOMPARED, source.name, group.id(), UNCOPIED, reason);
      }
    }
  }

  /** The topics may yet show a whole snapshot from before that gap was opened. */
  private void endIfCopied(Sweeper sweeper) throws InterruptedException {
    sweeper.awaitOtherPartitions();
    try (ReadProof proof = new ReadProof(this, sweeper)) {
      for (Backoff backoff = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(1));
          ;
          backoff.sleep()) {
        List<Gap> open =
            context.gaps().of(source.name, Doubt.UNCOMPARED).stream()
                .filter(gap -> gap.cause().endsWith(UNCOPIED))
                .toList();
        if (open.isEmpty()) {
          return;
        }
        if (proof.look() == null) {
          context.awaitSearchable(group.id());
          context.gaps().end(Proof.WHOLE_READ, group.id(), open);
        }
      }
    }
  }

  /** Only its checkpoint shows that, and the reader soon replaces it. */
  private void noteEarlierReleasesRead() throws InterruptedException {
    if (canHide() && checkpoints().isOfEarlierRelease()) {
      reads().noteBelieved(source.name, group);
    }
  }

  /** Notes when the group has been read to its end. */
  public void follow(Sweeper sweeper) throws InterruptedException {
    if (source.isDebezium && comparer == null && !canHide()) {
      endIfCopied(sweeper);
    }
    if (group.id() == context.configuration().owner()) {
      return;
    }
    noteEarlierReleasesRead();
    if (reads().isOnlyBelieved(source.name, group)) {
      lookNowAndThen(sweeper);
    } else if (reads().hasEnded(source.name, group)) {
      return;
    } else if (reads().wasProven(source.name, group)) {
      // A source that a rollback brings back has only to catch up.
      sweeper.awaitOtherPartitions();
    } else if (canHide() || !reads().gapsOf(source.name, group).isEmpty()) {
      awaitProof(sweeper);
    } else {
      lookNowAndThen(sweeper);
    }
    reads().end(source.name, group);
  }

  /** Returns once staging is known to have every row, or an operator has said so. */
  private void awaitProof(Sweeper sweeper) throws InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));
    try (ReadProof proof = new ReadProof(this, sweeper)) {
      for (; !wasSaid(Word.IS_WHOLE); backoff.sleep()) {
        if (reads().gapsOf(source.name, group).isEmpty()) {
          context.gaps().add(FirstReadGaps.of(source.name, group, ""));
        }
        ReadProof.Lack lack = proof.look();
        // For a child table, accepting the gap of an empty topic says that the table is empty.
        if (lack == null || (group.many() && wasSaid(Word.GO_ON) && proof.areTopicsEmpty())) {
          return;
        }
        if (lack.needsReload() && group.lookup() != null) {
          explain(lack.what() + ", and its lookup has yet to be asked about every item");
          var _ = LookupReload.run(context, group, activity);
          return;
        }
        explain(withRemedies(lack));
      }
    }
    sweeper.awaitOtherPartitions();
  }

  /**
   * A proof that is at hand spares a question: when the group comes to hide, or at an upgrade's
   * finish.
   */
  private void lookNowAndThen(Sweeper sweeper) throws InterruptedException {
    Duration longest = canHide() ? Duration.ofSeconds(10) : Duration.ofHours(1);
    ReadScope before = reads().lastScope(source.name, group);
    for (Backoff backoff = new Backoff(Duration.ofSeconds(5), longest);
        Objects.equals(before, reads().lastScope(source.name, group));
        backoff.sleep()) {
      sweeper.awaitOtherPartitions();
      try (ReadProof proof = new ReadProof(this, sweeper)) {
        ReadProof.Lack lack = proof.look();
        if (lack == null) {
          return;
        }
        if (canHide()) {
          reads().lackOfBelieved(source.name).update(_ -> withRemedies(lack));
        }
      } catch (KafkaException | UnavailableException e) {
        // Nothing waits for it, and the reader reports its own troubles.
      }
    }
  }

  private String withRemedies(ReadProof.Lack lack) {
    return "%s. %s. %s".formatted(lack.what(), lack.remedy(), FirstReadGaps.vouching(source.name));
  }

  private void explain(String why) throws InterruptedException {
    for (Gap gap : reads().gapsOf(source.name, group)) {
      context.gaps().explain(gap, activity.secrets().redact(FirstReadGaps.reason(group, why)));
    }
  }

  private boolean wasSaid(Word word) throws InterruptedException {
    return reads().wasSaid(word, source.name, group);
  }

  private boolean canHide() {
    return FirstReadGaps.canHide(context.configuration(), group);
  }

  @Override
  public void close() {
    if (comparer != null) {
      comparer.close();
    }
  }

  FirstReads reads() {
    return new FirstReads(context);
  }

  private CheckpointStore checkpoints() {
    return new CheckpointStore(context.metadata(), source.name);
  }
}
