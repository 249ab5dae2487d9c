package io.freshet.search.replica;

/** How far a search replica is with writing its index anew. */
public enum Cleaning {
  DONE,
  UNDER_WAY,
  /** It has yet to catch up, or waits for a change of configuration. */
  BEHIND,
  /** Or its files cannot be written for another reason, which the log gives. */
  NO_ROOM
}
