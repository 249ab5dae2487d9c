package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a shard, as bulk work, for a derived group: a new one becomes owed, and a discarded
 * one is cleared. It keeps its place in the control group, so that it runs once for each model and
 * resumes after a crash.
 */
public final class Rederivation {
  private static final int PAGE = 1000;
  private static final int PAGES_BETWEEN_CHECKPOINTS = 20;

  /** Up to release 0.3.0 a pass could miss items, so the places that it kept count for nothing. */
  private static final String FORMER_KEYS = "sources/derived/";

  private static final String KEYS = "sources/derivation-pass/";
  private static final String CLEARING_KEYS = KEYS + "clearing/";

  /**
   * @param next in hex, since a parent's is no text: the id at which the pass goes on; null before
   *     the first page and after the last
   */
  private record Checkpoint(long model, @Nullable String next, boolean done) {}

  private final Context context;
  private final GroupSpec group;
  private final GroupSpec.Derivation derivation;
  private final int shard;
  private final Activity activity;
  private final boolean clears;

  private Rederivation(Context context, GroupSpec group, int shard, Activity activity) {
    this.context = context;
    this.group = group;
    this.derivation = requireNonNull(group.derive());
    this.shard = shard;
    this.activity = activity;
    this.clears = context.configuration().group(group.id()) == null;
  }

  public static Running start(Context context, GroupSpec group, int shard, Activity activity) {
    return Task.light("rederive", activity, new Rederivation(context, group, shard, activity)::run);
  }

  /** Whether every item of the shard has the group's value or owes it. */
  static boolean isDone(Context context, GroupSpec group, int shard) throws InterruptedException {
    Checkpoint at = checkpoint(context, KEYS, group, shard).get();
    return at != null && at.done();
  }

  private void run() throws InterruptedException {
    Stored<Checkpoint> stored = checkpoint(context, clears ? CLEARING_KEYS : KEYS, group, shard);
    Checkpoint at = stored.get();
    if (at == null || at.model() < derivation.model()) {
      checkpoint(context, FORMER_KEYS, group, shard).delete();
      at = new Checkpoint(derivation.model(), null, false);
    }
    if (at.done() || at.model() > derivation.model()) {
      return;
    }
    awaitConfiguration();
    ItemId next = at.next() == null ? null : ItemId.fromUtf8(HexFormat.of().parseHex(at.next()));
    int pages = 0;
    do {
      Staging.Page page = Task.await(context.staging().scan(shard, 0, next, PAGE));
      rederive(page.items());
      next = page.next();
      if (next == null || ++pages % PAGES_BETWEEN_CHECKPOINTS == 0) {
        Checkpoint reached =
            new Checkpoint(
                derivation.model(),
                next == null ? null : HexFormat.of().formatHex(next.utf8()),
                next == null);
        stored.update(old -> old != null && old.model() > reached.model() ? old : reached);
      }
    } while (next != null);
  }

  private static Stored<Checkpoint> checkpoint(
      Context context, String keys, GroupSpec group, int shard) {
    return new Stored<>(context.metadata(), keys + group.id() + "/" + shard, Checkpoint.class);
  }

  /** Until the shard has the configuration, a row written behind the scan would be missed. */
  private void awaitConfiguration() throws InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
    while (Task.await(context.staging().status(shard)).configuration()
        < context.configuration().version()) {
      backoff.sleep();
    }
  }

  private void rederive(List<Staging.Item> items) throws InterruptedException {
    List<Change.Rederive> changes =
        items.stream()
            .filter(item -> isOutOfDate(item.row()))
            .map(item -> new Change.Rederive(item.id(), group.id()))
            .toList();
    for (WriteResult result : context.deliver(Origin.bulk(group.name()), changes, activity)) {
      if (result.outcome().isFailure()) {
        throw new UnavailableException("cannot derive again: " + result.reason());
      }
    }
  }

  private boolean isOutOfDate(Row row) {
    Cell cell = row.cell(group.id());
    Version latest = cell.latest();
    if (clears) {
      return latest != null;
    }
    return derivation.versionOfInputs(row) != null
        && (latest == null || latest.lastPart() < derivation.model());
  }
}
