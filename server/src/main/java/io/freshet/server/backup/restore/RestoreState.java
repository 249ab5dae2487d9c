package io.freshet.server.backup.restore;

import io.freshet.control.Placement;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far the restore of a cluster has come.
 *
 * @param point the one that it is restored from; null if none
 * @param loaded whether all its rows and state are in
 * @param configuration its version. A load is done under one version, which its rows must name
 */
public record RestoreState(
    @Nullable String point, boolean loaded, boolean closed, long configuration) {
  static final String POINT = "restore/point";

  public static RestoreState read(Backend backend) throws InterruptedException {
    // The point is stored after the cluster was closed, so it is read before.
    String point =
        Task.await(backend.metadata().get(POINT))
            .map(entry -> entry.value().toStringUtf8())
            .orElse(null);
    Optional<Configuration> present = configuration(backend);
    Restoring step = present.map(Configuration::restoring).orElse(Restoring.NO);
    return new RestoreState(
        point,
        point != null && step != Restoring.LOADING,
        step.isRestore(),
        present.map(Configuration::version).orElse(0L));
  }

  /** The newest; empty if the cluster has none yet. */
  static Optional<Configuration> configuration(Backend backend) throws InterruptedException {
    try {
      return Optional.of(Task.await(backend.admin().configuration()));
    } catch (InvalidInputException none) {
      return Optional.empty();
    }
  }

  /** Whatever is here would keep a backup's cell out, even a delete. */
  public static void requireEmpty(Backend backend) throws InterruptedException {
    Optional<Configuration> present = configuration(backend);
    if (present.isPresent() && (!present.get().sources().isEmpty() || hasRows(backend))) {
      throw new InvalidInputException(
          "this cluster has sources, or has been written to; restore into a new one, or into a new collection with --collection");
    }
  }

  private static boolean hasRows(Backend backend) throws InterruptedException {
    for (Placement at : backend.map().shards()) {
      Staging.Page page = Task.await(backend.staging().scanWithParents(at.shard(), 0, null, 1));
      if (!page.items().isEmpty() || page.next() != null) {
        return true;
      }
    }
    return false;
  }
}
