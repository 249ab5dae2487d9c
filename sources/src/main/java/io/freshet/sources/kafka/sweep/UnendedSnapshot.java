package io.freshet.sources.kafka.sweep;

import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Snapshot;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.List;
import java.util.Objects;

/**
 * The gap that names a source from a repeated snapshot's first row until its sweep. A connector
 * that starts over has skipped changes, and only the whole snapshot makes up for them. The gap ends
 * only on evidence: a snapshot that is no older has been swept or left to an operator, or an
 * operator has given up.
 */
public record UnendedSnapshot(KafkaSettings source, Context context, SnapshotLog snapshots) {
  /** Opens or ends the gap. Only the {@link Sweeper}'s thread calls it. */
  void review(Questions questions, StartOvers others) throws InterruptedException {
    Snapshot.Marker start = snapshots.unendedStart();
    if (start != null && !Objects.equals(givenUp().get(), start.sentAt())) {
      String reason =
          ("Debezium has begun a new snapshot, so rows may be outdated or deleted until it has been"
                  + " read from its first to its last row, and swept. If that will never be, have"
                  + " Debezium take another, or run `freshet sources resume %s`")
              .formatted(source.name);
      int group = source.group.id();
      // It is dated by the row, so that this very snapshot is no older than the gap.
      Gap gap = Gap.of(Doubt.STARTED_OVER, source.name, group, "", reason).datedAt(start.readAt());
      if (ownGaps().stream().noneMatch(gap::isSameAs)) {
        context.gaps().supersede(ownGaps(), List.of(gap));
      }
      others.tell(start);
      // So whatever ends the gap does so for good.
      givenUp().update(_ -> start.sentAt());
    }
    for (Gap gap : start == null && source.comparisons == null ? ownGaps() : List.<Gap>of()) {
      if (snapshots.isSettledSince(gap.openedAtMillis()) && !questions.holdUpASweep(snapshots)) {
        context.awaitSearchable(source.group.id());
        context.gaps().end(Proof.RELOAD, source.group.id(), List.of(gap));
      }
    }
  }

  /** A question names the source only until its yes, so a yes that sweeps nothing leaves this. */
  void openAfterSkippedSweep() throws InterruptedException {
    String reason =
        ("Debezium's snapshot could not be swept, as the broker may have dropped its rows, so"
                + " deleted rows may be served. Have Debezium take another, or run `freshet sources"
                + " resume %s` again to keep them")
            .formatted(source.name);
    context
        .gaps()
        .supersede(
            ownGaps(),
            List.of(Gap.of(Doubt.STARTED_OVER, source.name, source.group.id(), "", reason)));
  }

  public boolean isOpen() throws InterruptedException {
    return !gaps().isEmpty();
  }

  /** Takes an operator's word that the snapshots begun so far will not end. */
  public void giveUp() throws InterruptedException {
    Snapshot.Marker start = snapshots.unendedStart();
    if (start != null) {
      givenUp().update(_ -> start.sentAt());
    }
    for (Gap gap : gaps()) {
      context.gaps().end(Proof.OPERATORS_WORD, gap.group(), List.of(gap));
    }
  }

  private List<Gap> ownGaps() throws InterruptedException {
    return gaps().stream()
        .filter(gap -> gap.group() == source.group.id() && !StartOvers.isTheirGap(gap))
        .toList();
  }

  private Stored<Long> givenUp() {
    return givenUp(context, source.name, source.group.id());
  }

  /** When the first row of the last snapshot that got its gap, or was given up, was sent. */
  public static Stored<Long> givenUp(Context context, String source, int group) {
    return new Stored<>(context.metadata(), "sources/given-up/" + source + "/" + group, Long.class);
  }

  private List<Gap> gaps() throws InterruptedException {
    return context.gaps().of(source.name, Doubt.STARTED_OVER);
  }
}
