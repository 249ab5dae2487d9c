package io.freshet.search;

/**
 * The sequences that a search replica's records reflect. Each record is as it was at some sequence
 * from {@code oldest} to {@code newest}. Only when they are equal can a view be opened.
 */
public record Progress(long oldest, long newest) {
  public static final Progress EMPTY = new Progress(0, 0);

  public boolean isExact() {
    return oldest == newest;
  }
}
