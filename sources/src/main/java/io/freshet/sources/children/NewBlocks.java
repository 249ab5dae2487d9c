package io.freshet.sources.children;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.control.Metadata;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Proof;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.SourceGaps;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The child tables that a configuration adds or brings back, and that can hide items. Their gaps
 * are opened before it is stored, and close the cluster from the moment at which it has their
 * groups.
 */
public record NewBlocks(
    Staging staging,
    Metadata metadata,
    ClusterMap map,
    @Nullable Configuration present,
    Configuration next) {

  public static boolean hasItems(Staging staging, int shards) throws InterruptedException {
    for (int shard = 0; shard < shards; shard++) {
      if (Task.await(staging.status(shard)).items() > 0) {
        return true;
      }
    }
    return false;
  }

  /** Fails as {@link #openGaps} would, and changes nothing. */
  public CompletableFuture<?> check() {
    return added().isEmpty() ? completedFuture(List.of()) : Task.inBackground(this::dueGaps);
  }

  /** Fails if that would stop a cluster that has items, and the source does not ask for it. */
  public CompletableFuture<?> openGaps() {
    // A change that was never stored has left these, and another group may get their ids.
    List<Gap> left =
        map.gaps().stream().filter(gap -> FirstReads.isGap(gap) && isNew(gap.group())).toList();
    if (added().isEmpty() && left.isEmpty()) {
      return completedFuture(left);
    }
    return Task.inBackground(() -> {
      List<Gap> due = dueGaps();
      SourceGaps gaps = new SourceGaps(metadata);
      for (Gap gap : left) {
        gaps.end(Proof.NEVER_IN_FORCE, gap.group(), left);
      }
      for (Gap gap : due) {
        gaps.add(gap);
      }
      return due;
    });
  }

  private List<GroupSpec> added() {
    return next.groups().stream()
        .filter(group -> FirstReads.needsGap(group) && isNew(group.id()))
        .filter(group -> !next.sourcesOf(group).isEmpty())
        .toList();
  }

  private boolean isNew(int group) {
    Configuration building = present == null ? null : present.building();
    return (present == null || present.group(group) == null)
        && (building == null || building.group(group) == null);
  }

  private List<Gap> dueGaps() throws InterruptedException {
    boolean hasItems = present != null && hasItems(staging, map.shards().size());
    List<String> owners = next.sourcesOf(requireNonNull(next.group(next.owner())));
    List<Gap> due = new ArrayList<>();
    for (GroupSpec group : added()) {
      for (String source : next.sourcesOf(group)) {
        if (hasItems && !requireNonNull(next.sources().get(source)).has("on_gap")) {
          throw new InvalidInputException(
              ("nothing was applied, because the children of %s can hide items, and have yet to be"
                      + " read. Apply a file that gives source %s `on_gap: close` to answer viewers"
                      + " with 503 until then, or `on_gap: serve` to go on serving them")
                  .formatted(group.name(), source));
        }
        if (hasItems || !owners.contains(source)) {
          due.add(FirstReads.gap(source, group));
        }
      }
    }
    return due;
  }
}
