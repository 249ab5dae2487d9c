package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Cell;
import io.freshet.model.LifeVersion;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.VersionUnit;
import io.freshet.runtime.UnavailableException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a lookup's reply out unless it is at or after what was announced, by life and then version.
 * If only one of the two names a life, the item's row must say the rest.
 *
 * @param isCaughtUp whether the copy that answers cannot still hold an earlier life
 */
record ReplyFence(int group, int owner, LifeVersion announced, boolean isCaughtUp) {
  /**
   * Gives the announcement with all that is known of its life, or fails if the reply is too old.
   */
  CompletableFuture<LifeVersion> pass(LifeVersion reply, Supplier<CompletableFuture<Row>> row) {
    CompletableFuture<LifeVersion> asked =
        (announced.life() == null) == (reply.life() == null)
            ? completedFuture(announced)
            : row.get().thenApply(this::announcedIn);
    return asked.thenApply(least -> {
      requireOneUnit(reply, least);
      if (least.isAfter(reply)) {
        throw new UnavailableException("the source is still at version " + reply);
      }
      return least;
    });
  }

  static void requireOneUnit(LifeVersion reply, LifeVersion known) {
    String mixed = VersionUnit.whyMixed(reply.version(), known.version());
    if (mixed != null) {
      throw new UnavailableException(mixed);
    }
  }

  private LifeVersion announcedIn(Row row) {
    if (announced.life() == null) {
      return new LifeVersion(row.cell(owner).life(), announced.version());
    }
    if (!isCaughtUp && (mayHaveReached(row.cell(group)) || hasStartedAgain(row.cell(owner)))) {
      throw new UnavailableException(
          "the reply names no life, so until lag_ms has passed it may be of the id's earlier item;"
              + " have the lookup give the life");
    }
    return announced;
  }

  /** Whether the cell's versions are still below those of an earlier life. */
  static boolean hasStartedAgain(Cell cell) {
    return !Objects.equals(cell.highestShown(), cell.latest());
  }

  /** Whether an earlier life may have reached the announced version too. */
  private boolean mayHaveReached(Cell cell) {
    Version version = announced.version();
    return !version.isAfter(Version.max(cell.version(), cell.marks().shown()))
        || (!Objects.equals(cell.life(), announced.life()) && !version.isAfter(cell.owed()));
  }
}
