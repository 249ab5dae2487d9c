package io.freshet.client.rotation;

/** The end of one attempt, with or without a reply. */
public interface Answer {
  Verdict verdict();
}
