package io.freshet.sources.postgres.session;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.Slots;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Judges the changes that lose. One that loses to a version from elsewhere, such as an earlier
 * import's, would lose for ever and in silence, so the next epoch must start above that rival.
 */
public final class Rivals implements WriteStep {
  private final Context context;
  private final Epoch epoch;
  private final AtomicReference<@Nullable Version> highest = new AtomicReference<>();

  public Rivals(Context context, Epoch epoch) {
    this.context = context;
    this.epoch = epoch;
  }

  /** The highest rival that this epoch is not above; null if there is none. */
  public @Nullable Version highest() {
    return highest.get();
  }

  public void note(Version rival) {
    highest.accumulateAndGet(rival, Version::max);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    List<WriteResult> results =
        new ArrayList<>(Task.await(WriteStep.send(context, origin, changes)));
    Map<Integer, Change> again = new LinkedHashMap<>();
    Map<Integer, Change.Versioned> ties = new LinkedHashMap<>();
    for (int i = 0; i < changes.size(); i++) {
      WriteResult result = results.get(i);
      Version winner = result.version();
      if (!(changes.get(i) instanceof Change.Versioned change) || winner == null) {
        continue;
      }
      if (requireNonNull(context.configuration().group(change.group())).many()) {
        // Some children may lose while others apply, and the group's version tells of the highest.
        if (result.outcome() != Outcome.DELETED
            && winner.part(0) > epoch.number()
            && winner.part(0) <= Slots.HIGHEST_RIVAL) {
          highest.accumulateAndGet(winner, Version::max);
        }
        continue;
      }
      if (result.outcome() == Outcome.CONFLICT && !change.version().isAfter(winner)) {
        ties.put(i, change);
      }
      if (!losesToRival(change, result.outcome(), winner)) {
        continue;
      }
      if (winner.part(0) < epoch.number()) {
        again.put(i, above(winner, change));
      } else if (winner.part(0) <= Slots.HIGHEST_RIVAL) {
        note(winner);
      } else if (!(change.deletes() && result.outcome() == Outcome.DELETED)) {
        String reason = "no epoch can start above version " + winner + ", from another writer";
        results.set(i, WriteResult.refused(Outcome.INVALID, reason));
      }
    }
    Iterator<WriteResult> answers =
        Task.await(WriteStep.send(context, origin, List.copyOf(again.values()))).iterator();
    again.keySet().forEach(i -> results.set(i, answers.next()));
    forgiveTies(ties, results);
    return results;
  }

  /** A tombstone's version is the owner's, and does not compare with another group's. */
  private boolean losesToRival(Change.Versioned change, Outcome outcome, Version winner) {
    boolean compares =
        outcome == Outcome.SUPERSEDED
            || (outcome == Outcome.DELETED && change.group() == context.configuration().owner());
    return compares && winner.isAfter(change.version()) && !epoch.gave(winner);
  }

  /**
   * An inherited change keeps its own epoch's number, and so loses again. No snapshot would make up
   * for a delete or a creation. So it goes just above the rival, below this epoch, and in the log's
   * order among its like, which keeps a replay harmless.
   */
  private Change above(Version rival, Change.Versioned change) {
    Version own = change.version();
    Version version =
        Version.of(
            rival.part(0),
            Long.MAX_VALUE,
            own.part(1),
            own.part(Epoch.XID_PART),
            own.part(Epoch.ORDINAL_PART),
            epoch.number());
    ItemId id = change.id();
    int group = change.group();
    if (change.equals(Context.removal(context.configuration(), id, group, own))) {
      return Context.removal(context.configuration(), id, group, version);
    }
    return switch (change) {
      case Change.Put put -> new Change.Put(id, group, version, put.fields());
      case Change.Create create -> new Change.Create(id, group, version, create.fields());
      case Change.AnnounceCreation _ -> new Change.AnnounceCreation(id, group, version, null);
      default -> new Change.Announce(id, group, version);
    };
  }

  /**
   * A row that was read from its table may be newer than its version, so two readings may differ.
   * The log then has a higher version: one that is owed already or, for a row that was read ahead
   * of the stream, one that is still to come.
   */
  private void forgiveTies(Map<Integer, Change.Versioned> ties, List<WriteResult> results)
      throws InterruptedException {
    Map<Target, Row> rows = Target.read(context, ties.values().stream().map(Target::of).toList());
    ties.forEach((i, change) -> {
      Version latest = requireNonNull(rows.get(Target.of(change))).cell(change.group()).latest();
      if (change.version().size() > Epoch.XID_PART
          || (latest != null && latest.isAfter(change.version()))) {
        WriteResult tie = results.get(i);
        results.set(
            i,
            new WriteResult(Outcome.SUPERSEDED, latest, tie.shard(), tie.sequence(), null, null));
      }
    });
  }
}
