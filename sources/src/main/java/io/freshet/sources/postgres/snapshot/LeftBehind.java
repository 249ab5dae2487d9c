package io.freshet.sources.postgres.snapshot;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.postgres.session.ReusedIds;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.reload.Evidence;

/**
 * A snapshot marks each row that it finds by its version, and the log gives higher ones. So a value
 * below the floor has lost its row.
 *
 * @param floor the version of the table's last snapshot or truncation
 * @param mayHide whether a debt may be a takedown
 */
record LeftBehind(Version floor, boolean mayHide) implements Evidence {
  @Override
  public Verdict judge(ItemId id, Cell cell, int shard) {
    Version latest = requireNonNull(cell.latest());
    return latest.size() >= Epoch.PARTS_OF_A_VERSION && floor.isAfter(latest)
        ? Verdict.GONE
        : Verdict.KEPT;
  }

  @Override
  public Change stating(Change.Withdraw withdrawal, Cell cell) {
    return new Change.Withdraw(withdrawal.id(), cell.group(), cell.version(), floor);
  }

  /** A debt that only asks for a new item's row stands for none. In a tombstone nothing pays it. */
  @Override
  public boolean owesTakedown(Cell cell) {
    return mayHide && cell.owed() != null && !ReusedIds.asked(cell.owed());
  }

  Change pardon(ItemId id, Cell takedown) {
    boolean wasWithdrawn = takedown.isWithdrawn() && takedown.owed() == null;
    Version held = wasWithdrawn ? requireNonNull(takedown.latest()) : floor;
    return new Change.Remove(id, takedown.group(), held.append(Version.of(1)), true);
  }
}
