package io.freshet.runtime;

/**
 * Bytes that do not fit in the heap, and that nobody needs after a crash. Calls block, and fail
 * with {@link java.io.UncheckedIOException}, also once it is closed.
 */
public interface ScratchFile extends AutoCloseable {
  /** Gives the place of the bytes. One thread calls it at a time. */
  long append(byte[] bytes);

  /** What one call has appended. Any thread may call. */
  byte[] read(long place, int length);

  /** Frees its room on the disk. */
  @Override
  void close();
}
