package io.freshet.client.rotation;

/** The end of one attempt, with or without a reply. */
public interface Answer {
  /** A reply to bulk rows says in this header what percentage of its node's cores is in use. */
  String BUSY_HEADER = "Freshet-Busy-Percent";

  Verdict verdict();

  /** The text of {@link #BUSY_HEADER}; empty if it has none. */
  default String busyPercent() {
    return "";
  }
}
