package io.freshet.testbed.workload;

/**
 * How much an item holds.
 *
 * @param longTexts descriptions of 1 to 5 KB and transcripts of 1 to 60 KB, not a few dozen words
 * @param prose whether those are written as {@link Prose}
 * @param fullVectors embeddings that use every bit of a float, not four decimals
 */
public record Content(boolean longTexts, boolean prose, boolean fullVectors) {
  public static final Content PLAIN = new Content(false, false, false);

  public static Content of(Mix mix, boolean fullVectors) {
    return new Content(mix == Mix.LONG || mix == Mix.PROSE, mix == Mix.PROSE, fullVectors);
  }
}
