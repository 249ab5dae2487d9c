package io.freshet.consensus;

/** How little free disk an entry may be written to. A disk that takes one kind takes the later. */
public enum Urgency {
  ORDINARY,
  /** It hides or deletes. */
  URGENT,
  /** Without it the cluster could neither answer nor be mended. */
  VITAL
}
