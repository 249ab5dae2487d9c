package io.freshet.sources.kafka;

import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.resolve.LookupReload;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.FirstReads.Word;
import io.freshet.sources.support.ReadScope;
import java.time.Duration;
import java.util.Objects;
import org.apache.kafka.common.KafkaException;

/**
 * A Kafka source's part in the {@link FirstReads}, as topics have no order among each other.
 *
 * @param group the one that it fills, as items have it
 */
record FirstRead(KafkaSource source, GroupSpec group, Context context, Activity activity) {

  /** Returns once the source may read its topics. */
  void awaitTurn() throws InterruptedException {
    noteEarlierReleasesRead();
    if (group.id() == context.configuration().owner()
        && checkpoints().load(context.clusterId()).offsets().isEmpty()) {
      reads().await(awaited -> activity.enter("starting", awaited));
    }
  }

  /** Only its checkpoint shows that, and the reader soon replaces it. */
  private void noteEarlierReleasesRead() throws InterruptedException {
    if (canHide() && checkpoints().isOfEarlierRelease()) {
      reads().noteBelieved(source.name, group);
    }
  }

  /** Notes when the group has been read to its end. */
  void follow(Sweeper sweeper) throws InterruptedException {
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

  FirstReads reads() {
    return new FirstReads(context);
  }

  private CheckpointStore checkpoints() {
    return new CheckpointStore(context.metadata(), source.name);
  }
}
