package io.freshet.sources.kafka;

import io.freshet.model.Gap;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.List;

/**
 * The gap that names a source from a repeated snapshot's first row until its sweep. A connector
 * that starts over has skipped changes, and only the whole snapshot makes up for them. The gap
 * closes nothing.
 */
record UnendedSnapshot(KafkaSource source, Context context, SnapshotLog snapshots) {
  /** Opens or ends the gap. Only the {@link Sweeper}'s thread calls it. */
  void review() throws InterruptedException {
    Long begun = snapshots.unendedSince();
    if (begun != null && !begun.equals(givenUp().get())) {
      String reason =
          ("Debezium has begun a new snapshot, so rows may be outdated or deleted until its last"
                  + " row has come. If that will never come, run `freshet sources resume %s`")
              .formatted(source.name);
      context.gaps().openAccepted(source.name, source.group.id(), Gap.UNENDED_SNAPSHOT, reason);
    } else if (isOpen() && snapshots.endingAt(snapshots.unjudgedEnds()).isEmpty()) {
      context.awaitSearchable(source.group.id());
      context.gaps().end(gaps());
    }
  }

  boolean isOpen() throws InterruptedException {
    return !gaps().isEmpty();
  }

  /** Takes an operator's word that the snapshots begun so far will not end. */
  void giveUp() throws InterruptedException {
    Long begun = snapshots.unendedSince();
    if (begun != null) {
      givenUp().update(_ -> begun);
    }
    context.gaps().end(gaps());
  }

  private Stored<Long> givenUp() {
    String key = "sources/given-up/" + source.name + "/" + source.group.id();
    return new Stored<>(context.metadata(), key, Long.class);
  }

  private List<Gap> gaps() throws InterruptedException {
    return context.gaps().ofSource(source.name).stream()
        .filter(gap -> gap.cause().equals(Gap.UNENDED_SNAPSHOT))
        .toList();
  }
}
