package io.freshet.client.rotation;

/** The end of one attempt, with or without a reply. */
public interface Answer {
  Verdict verdict();

  /** Whether its gateway asks to be spared, as one does that indexes a first load for others. */
  default boolean isBusy() {
    return false;
  }
}
