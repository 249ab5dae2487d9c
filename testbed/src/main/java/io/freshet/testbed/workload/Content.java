package io.freshet.testbed.workload;

/**
 * How much an item holds.
 *
 * @param longTexts descriptions of 1 to 5 KB and transcripts of 1 to 60 KB, not a few dozen words
 * @param fullVectors embeddings that use every bit of a float, not four decimals
 */
public record Content(boolean longTexts, boolean fullVectors) {
  public static final Content PLAIN = new Content(false, false);
}
