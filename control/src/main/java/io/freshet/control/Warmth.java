package io.freshet.control;

/** How much traffic a node can bear since it started. */
public enum Warmth {
  READY,
  /** It serves what only it can, while its code is being compiled. */
  WARMING,
  /** It has not reached the rest of the cluster yet. */
  COLD
}
