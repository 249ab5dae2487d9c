package io.freshet.search;

import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import org.jspecify.annotations.Nullable;

/** A shard exactly as it was at one sequence. Any thread may read it while holding a reference. */
public interface IndexView {
  long sequence();

  /**
   * The record with every value, also if it is hidden; null if there is none, as after a delete.
   */
  @Nullable ItemRecord get(ItemId id);

  /** Takes a reference, unless the last one is gone or the index is closed. A new view has one. */
  boolean tryRetain();

  /** Gives a reference back. It is cheap enough for the loop. */
  void release();
}
