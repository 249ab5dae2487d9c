package io.freshet.testbed.workload;

/** Which groups and items the changes go to. */
public enum Mix {
  /** All 12 groups in their shares. Half the items are drawn by Zipf's law, and half evenly. */
  QUILLMARKET,
  /** Only the catalog's text, spread evenly: nothing to merge, and every change is reindexed. */
  TEXT,
  /** All 12 groups in their shares, spread evenly over items that have long texts. */
  LONG,
  /** The same, with the texts written as {@link Prose}. */
  PROSE
}
