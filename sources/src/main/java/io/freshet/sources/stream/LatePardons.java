package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The parents whose bans a batch may lift. Their changes go after all earlier changes of items, or
 * an item would show what it said before the edit that earned the pardon. They are banned
 * meanwhile, so no ban waits with them.
 */
record LatePardons(Set<Target> parents) {
  static final LatePardons NONE = new LatePardons(Set.of());

  /** The batch may hold takedowns, which must not wait for a parent's shard. */
  private static final long PATIENCE_MILLIS = 200;

  /**
   * @param unbanned the parents of which the batch states no ban. All count if they cannot be read
   */
  static LatePardons among(Set<Target> unbanned, Context context) throws InterruptedException {
    return unbanned.isEmpty()
        ? NONE
        : new LatePardons(
            Task.await(
                Task.inBackground(() -> banned(unbanned, context))
                    .orTimeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> unbanned)));
  }

  private static Set<Target> banned(Set<Target> parents, Context context)
      throws InterruptedException {
    Map<Target, Row> rows = Target.read(context, parents);
    return Set.copyOf(
        Maps.filterEntries(
                rows,
                read -> {
                  GroupSpec group =
                      requireNonNull(context.configuration().group(read.getKey().group()));
                  Cell cell = read.getValue().cell(group.id());
                  return cell.owed() != null
                      || context.hides(group, cell.valueOrEmpty(_ -> Fields.EMPTY));
                })
            .keySet());
  }

  Batch.Wave without(Batch.Wave wave) {
    return parents.isEmpty() ? wave : new Batch.Wave(entries(wave, false), wave.rejections());
  }

  Batch.Wave within(Batch.Wave wave) {
    return new Batch.Wave(entries(wave, true), Map.of());
  }

  private List<Batch.Entry> entries(Batch.Wave wave, boolean areLate) {
    return wave.entries().stream()
        .filter(entry -> parents.contains(Target.of(entry.change())) == areLate)
        .toList();
  }
}
