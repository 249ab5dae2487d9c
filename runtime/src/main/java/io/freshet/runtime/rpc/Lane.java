package io.freshet.runtime.rpc;

/** One of the two connections between a pair of nodes. */
public enum Lane {
  LIVE,
  /** For transfers that would hold up live traffic. */
  LARGE
}
