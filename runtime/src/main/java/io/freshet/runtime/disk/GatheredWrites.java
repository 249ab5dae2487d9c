package io.freshet.runtime.disk;

import static com.google.common.base.Verify.verify;

import com.google.common.primitives.Longs;
import io.freshet.runtime.KeyValueStore.Write;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes that wait outside the heap to become one sorted table. One thread uses it at a time.
 *
 * <p>A write is the lengths of its key and of its value, and then their bytes.
 */
final class GatheredWrites implements AutoCloseable {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int REMOVAL = -1;

  /** Few keys share so many first bytes, since most start with a letter and a hash. */
  private static final int PREFIX_BYTES = 4;

  private static final int NUMBER_BITS = Integer.SIZE - 1;

  @SuppressWarnings("MustBeClosedChecker") // It is closed with this.
  private final Arena arena = Arena.ofShared();

  private final List<ByteBuffer> chunks = new ArrayList<>();
  private ByteBuffer filling = ByteBuffer.allocate(0);

  /** By a write's number: its chunk, followed by its offset there. */
  private long[] places = {};

  /** For each write: the prefix of its key, followed by its number. */
  private long[] order = {};

  private int count;

  void add(Write write) {
    byte[] key = write.key();
    byte[] value = write.value();
    int bytes = HEADER_BYTES + key.length + (value == null ? 0 : value.length);
    if (filling.remaining() < bytes) {
      filling =
          arena
              .allocate(Math.max(bytes, CHUNK_BYTES))
              .asByteBuffer()
              .order(ByteOrder.nativeOrder());
      chunks.add(filling);
    }
    verify(count < Integer.MAX_VALUE, "a batch has too many writes");
    places = Longs.ensureCapacity(places, count + 1, count);
    order = Longs.ensureCapacity(order, count + 1, count);
    places[count] = (long) (chunks.size() - 1) << Integer.SIZE | filling.position();
    order[count] = prefixOf(key) << NUMBER_BITS | count;
    count++;
    filling.putInt(key.length).putInt(value == null ? REMOVAL : value.length).put(key);
    if (value != null) {
      filling.put(value);
    }
  }

  private static long prefixOf(byte[] key) {
    long prefix = 0;
    for (int at = 0; at < PREFIX_BYTES; at++) {
      prefix = prefix << Byte.SIZE | (at < key.length ? Byte.toUnsignedInt(key[at]) : 0);
    }
    return prefix;
  }

  int count() {
    return count;
  }

  /** Gives a table the last write of each key, in the order of the keys. It may be called again. */
  void writeTo(SstFileWriter table) throws RocksDBException {
    Arrays.sort(order, 0, count);
    for (int from = 0, to; from < count; from = to) {
      to = from + 1;
      while (to < count && order[to] >>> NUMBER_BITS == order[from] >>> NUMBER_BITS) {
        to++;
      }
      if (isRising(from, to)) {
        for (int at = from; at < to; at++) {
          write(order[at], table);
        }
      } else {
        sortAndWrite(Longs.asList(order).subList(from, to), table);
      }
    }
  }

  private boolean isRising(int from, int to) {
    for (int at = from + 1; at < to; at++) {
      if (Arrays.compareUnsigned(keyOf(order[at - 1]), keyOf(order[at])) >= 0) {
        return false;
      }
    }
    return true;
  }

  /** The sort is stable, so the last of equal keys is the newest. */
  private void sortAndWrite(List<Long> alike, SstFileWriter table) throws RocksDBException {
    alike.sort(Comparator.comparing(this::keyOf, Arrays::compareUnsigned));
    for (int at = 0; at < alike.size(); at++) {
      if (at + 1 == alike.size()
          || !Arrays.equals(keyOf(alike.get(at)), keyOf(alike.get(at + 1)))) {
        write(alike.get(at), table);
      }
    }
  }

  private byte[] keyOf(long ordered) {
    long place = placeOf(ordered);
    ByteBuffer chunk = chunkOf(place);
    byte[] key = new byte[chunk.getInt((int) place)];
    chunk.get((int) place + HEADER_BYTES, key);
    return key;
  }

  private void write(long ordered, SstFileWriter table) throws RocksDBException {
    long place = placeOf(ordered);
    ByteBuffer chunk = chunkOf(place);
    int keyAt = (int) place + HEADER_BYTES;
    int keyBytes = chunk.getInt((int) place);
    int valueBytes = chunk.getInt((int) place + Integer.BYTES);
    if (valueBytes == REMOVAL) {
      table.delete(keyOf(ordered));
    } else {
      table.put(chunk.slice(keyAt, keyBytes), chunk.slice(keyAt + keyBytes, valueBytes));
    }
  }

  private long placeOf(long ordered) {
    return places[(int) ordered & Integer.MAX_VALUE];
  }

  private ByteBuffer chunkOf(long place) {
    return chunks.get((int) (place >>> Integer.SIZE));
  }

  /** It may be called twice. */
  @Override
  public void close() {
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }
}
