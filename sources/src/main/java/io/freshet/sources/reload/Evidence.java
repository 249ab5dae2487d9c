package io.freshet.sources.reload;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;

/** Shows which rows of one group their source no longer has. */
public interface Evidence {
  enum Verdict {
    /** The source has the row, or the value is newer than the evidence. */
    KEPT,
    GONE,
    /** The source may never have had the row, so only an operator can say that it is gone. */
    UNSURE
  }

  /**
   * @param cell one with a row or a debt, and without its large value
   */
  Verdict judge(ItemId id, Cell cell, int shard);

  /** The change to send for a row that is gone. It may say more, to keep older writes out. */
  default Change stating(Change.Withdraw withdrawal, Cell cell) {
    return withdrawal;
  }

  /** Whether the cell has a debt that counts as a takedown, and so is not withdrawn at all. */
  default boolean owesTakedown(Cell cell) {
    return false;
  }
}
