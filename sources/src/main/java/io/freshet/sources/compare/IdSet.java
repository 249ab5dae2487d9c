package io.freshet.sources.compare;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.freshet.model.ItemId;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The ids that a pass has met, as hashes of 64 bits in a mapped file, since they may outgrow the
 * heap. Each set has a salt of its own, so two ids that collide do so in one pass only.
 */
final class IdSet implements AutoCloseable {
  private static final long FIRST_SLOTS = 1 << 12;

  private final Path folder;
  private final HashFunction hashing = Hashing.murmur3_128(ThreadLocalRandom.current().nextInt());
  private Arena arena;
  private MemorySegment slots;
  private long size;

  @SuppressWarnings("MustBeClosedChecker") // As in grow.
  IdSet(Path folder) throws IOException {
    this.folder = folder;
    arena = Arena.ofConfined();
    slots = mapped(FIRST_SLOTS, arena);
  }

  /** The file is written out first, since a mapping has no way to report a full disk. */
  private MemorySegment mapped(long count, Arena owner) throws IOException {
    try (FileChannel file =
        FileChannel.open(
            folder.resolve(UUID.randomUUID().toString()),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      ByteBuffer zeros = ByteBuffer.allocate(Math.toIntExact(FIRST_SLOTS * Long.BYTES));
      while (file.position() < count * Long.BYTES) {
        file.write(zeros.clear());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, count * Long.BYTES, owner);
    }
  }

  /** Says whether the id is new. */
  boolean add(ItemId id) throws IOException {
    long hash = hashOf(id);
    if (contains(hash)) {
      return false;
    }
    put(slots, hash);
    if (++size > countOf(slots) / 4 * 3) {
      grow();
    }
    return true;
  }

  boolean contains(ItemId id) {
    return contains(hashOf(id));
  }

  private boolean contains(long hash) {
    return slots.getAtIndex(ValueLayout.JAVA_LONG, slotOf(slots, hash)) == hash;
  }

  @SuppressWarnings("MustBeClosedChecker") // The next growth closes it, or else this set's close.
  private void grow() throws IOException {
    Arena next = Arena.ofConfined();
    MemorySegment larger = mapped(2 * countOf(slots), next);
    for (long slot = 0; slot < countOf(slots); slot++) {
      long hash = slots.getAtIndex(ValueLayout.JAVA_LONG, slot);
      if (hash != 0) {
        put(larger, hash);
      }
    }
    arena.close();
    arena = next;
    slots = larger;
  }

  private static void put(MemorySegment table, long hash) {
    table.setAtIndex(ValueLayout.JAVA_LONG, slotOf(table, hash), hash);
  }

  /** The slot that has the hash, or else the empty one that would. */
  private static long slotOf(MemorySegment table, long hash) {
    long mask = countOf(table) - 1;
    for (long slot = hash >>> 1 & mask; ; slot = (slot + 1) & mask) {
      long held = table.getAtIndex(ValueLayout.JAVA_LONG, slot);
      if (held == 0 || held == hash) {
        return slot;
      }
    }
  }

  private static long countOf(MemorySegment table) {
    return table.byteSize() / Long.BYTES;
  }

  /** It is never 0, which marks an empty slot. */
  private long hashOf(ItemId id) {
    return hashing.hashBytes(id.utf8()).asLong() | 1;
  }

  @Override
  public void close() {
    arena.close();
  }
}
