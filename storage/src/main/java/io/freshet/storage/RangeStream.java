package io.freshet.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Reads a file a range at a time, with the next ones on their way. No connection waits for a slow
 * reader, and one that breaks costs only its range.
 */
final class RangeStream extends InputStream {
  private static final int RANGE_BYTES = 4 << 20;
  private static final int RANGES_AHEAD = 3;

  private final Location file;
  private final long size;
  private final Queue<Future<ByteBuffer>> ahead = new ArrayDeque<>();
  private ByteBuffer range = ByteBuffer.allocate(0);
  private long asked;

  RangeStream(Location file, long size) {
    this.file = file;
    this.size = size;
  }

  @Override
  public int read() throws IOException {
    return hasMore() ? Byte.toUnsignedInt(range.get()) : -1;
  }

  @Override
  public int read(byte[] into, int from, int most) throws IOException {
    if (most > 0 && !hasMore()) {
      return -1;
    }
    int length = Math.min(most, range.remaining());
    range.get(into, from, length);
    return length;
  }

  private boolean hasMore() throws IOException {
    if (range.hasRemaining()) {
      return true;
    }
    while (asked < size && ahead.size() < RANGES_AHEAD) {
      long from = asked;
      int length = (int) Math.min(RANGE_BYTES, size - from);
      FutureTask<ByteBuffer> fetch = new FutureTask<>(() -> file.read(from, length));
      Thread.startVirtualThread(fetch);
      ahead.add(fetch);
      asked += length;
    }
    if (ahead.isEmpty()) {
      return false;
    }
    // A range that failed stays first, so that no later read can skip it.
    range = Buckets.await(file, ahead.element());
    ahead.remove();
    return true;
  }

  @Override
  public void close() {
    ahead.forEach(fetch -> fetch.cancel(true));
  }
}
