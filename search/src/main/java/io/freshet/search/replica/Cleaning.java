package io.freshet.search.replica;

/** How far a search replica is with writing its index anew. */
public enum Cleaning {
  DONE,
  UNDER_WAY,
  /** It has yet to catch up, or waits for a change of configuration. */
  BEHIND,
  NO_DISK,
  NO_MEMORY,
  /** The log gives the reason. */
  FAILED
}
