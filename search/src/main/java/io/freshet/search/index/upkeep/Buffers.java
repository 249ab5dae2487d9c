package io.freshet.search.index.upkeep;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.IntSupplier;

/**
 * The memory in which a node's log files are filled. It is off the heap and used again, since each
 * new array of this size would cost the collector a region and may start it marking. Any thread may
 * call.
 */
public final class Buffers {
  private static final int MAX_SPARE = 6;

  private final IntSupplier size;
  private final BlockingQueue<MemorySegment> spare = new ArrayBlockingQueue<>(MAX_SPARE);

  /**
   * @param size the usual one, which falls as the node's logs become many
   */
  public Buffers(IntSupplier size) {
    this.size = size;
  }

  /** The usual size. */
  public int bytes() {
    return size.getAsInt();
  }

  /** A buffer with any content. */
  public MemorySegment take(int leastBytes) {
    int bytes = bytes();
    if (leastBytes > bytes) {
      return MemorySegment.ofArray(new byte[leastBytes]);
    }
    MemorySegment used = spare.poll();
    return used != null && used.byteSize() == bytes
        ? used
        : MemorySegment.ofBuffer(ByteBuffer.allocateDirect(bytes));
  }

  public void giveBack(MemorySegment buffer) {
    if (buffer.byteSize() == bytes()) {
      spare.offer(buffer);
    }
  }
}
