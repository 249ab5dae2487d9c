package io.freshet.sources.compare;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.freshet.model.ItemId;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A number for each of many ids. It is kept by their hashes of 63 bits in a mapped file, since they
 * may outgrow the heap. Each has a salt of its own, so two ids that collide do so in one pass only.
 */
final class IdDigests implements AutoCloseable {
  static final long ABSENT = -2;

  private static final int FIRST_SLOTS = 1 << 11;

  /** A hash, and its number. */
  private static final int SLOT_BYTES = 2 * Long.BYTES;

  private final Path folder;
  private final HashFunction hashing = Hashing.murmur3_128(ThreadLocalRandom.current().nextInt());
  private Arena arena;
  private MemorySegment slots;
  private long size;

  @SuppressWarnings("MustBeClosedChecker") // As in grow.
  IdDigests(Path folder) throws IOException {
    this.folder = folder;
    arena = Arena.ofConfined();
    slots = mapped(FIRST_SLOTS * SLOT_BYTES, arena);
  }

  /** The file is written out first, since a mapping has no way to report a full disk. */
  private MemorySegment mapped(long bytes, Arena owner) throws IOException {
    try (FileChannel file =
        FileChannel.open(
            folder.resolve(UUID.randomUUID().toString()),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      ByteBuffer zeros = ByteBuffer.allocate(FIRST_SLOTS * SLOT_BYTES);
      while (file.position() < bytes) {
        file.write(zeros.clear());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, owner);
    }
  }

  long get(ItemId id) {
    long place = placeOf(slots, hashOf(id));
    return slots.get(JAVA_LONG, place) == 0 ? ABSENT : slots.get(JAVA_LONG, place + Long.BYTES);
  }

  void put(ItemId id, long digest) throws IOException {
    if (put(slots, hashOf(id), digest) && ++size > slots.byteSize() / SLOT_BYTES / 4 * 3) {
      grow();
    }
  }

  /** Says whether the hash is new. */
  private static boolean put(MemorySegment table, long hash, long digest) {
    long place = placeOf(table, hash);
    boolean isNew = table.get(JAVA_LONG, place) == 0;
    table.set(JAVA_LONG, place, hash);
    table.set(JAVA_LONG, place + Long.BYTES, digest);
    return isNew;
  }

  @SuppressWarnings("MustBeClosedChecker") // The next growth closes it, or else the call of close.
  private void grow() throws IOException {
    Arena next = Arena.ofConfined();
    MemorySegment larger = mapped(2 * slots.byteSize(), next);
    for (long place = 0; place < slots.byteSize(); place += SLOT_BYTES) {
      long hash = slots.get(JAVA_LONG, place);
      if (hash != 0) {
        var _ = put(larger, hash, slots.get(JAVA_LONG, place + Long.BYTES));
      }
    }
    arena.close();
    arena = next;
    slots = larger;
  }

  /** That of the slot which has the hash, or else of the empty one that would. */
  private static long placeOf(MemorySegment table, long hash) {
    long mask = table.byteSize() - SLOT_BYTES;
    for (long place = hash & mask; ; place = (place + SLOT_BYTES) & mask) {
      long held = table.get(JAVA_LONG, place);
      if (held == 0 || held == hash) {
        return place;
      }
    }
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
