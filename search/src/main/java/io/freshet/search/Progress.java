package io.freshet.search;

/**
 * The sequences that a search replica's records reflect. Each record is as it was at some sequence
 * from {@code oldest} to {@code newest}. Only when they are equal can a view be opened.
 *
 * @param logHash tells the history that led to {@code newest} from any other
 */
public record Progress(long oldest, long newest, long logHash) {
  /** The hash of sequences from before staging kept one. */
  public static final long UNKNOWN = 0;

  public static final Progress EMPTY = new Progress(0, 0);

  public Progress(long oldest, long newest) {
    this(oldest, newest, UNKNOWN);
  }

  public boolean isExact() {
    return oldest == newest;
  }
}
