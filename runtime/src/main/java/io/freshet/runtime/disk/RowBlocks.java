package io.freshet.runtime.disk;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.TableProperties;

/**
 * Which rows one table probably holds, and in which of its blocks. It takes under three bytes a
 * row, and serves only for advice, so it may be wrong. Any thread may call.
 */
final class RowBlocks {
  static final RowBlocks NONE = new RowBlocks(new long[1], new int[0], new long[1]);

  private static final byte[] FIRST_ROW = {'r'};
  private static final int ROWS_PER_WORD = 4;
  private static final long SPREAD = 0x9E3779B97F4A7C15L;
  private static final int BLOCK_TRAILER_BYTES = 5;
  private static final int KEY_PREFIX_BYTES = 1 + Integer.BYTES;
  private static final int READ_AHEAD_BYTES = 512 << 10;

  /** A row sets five bits of one word. */
  private final long[] filter;

  /** By block, the highest hash that it may hold, with its sign flipped. */
  private final int[] lastHashes;

  /** By block, and then the end of the last. */
  private final long[] offsets;

  private RowBlocks(long[] filter, int[] lastHashes, long[] offsets) {
    this.filter = filter;
    this.lastHashes = lastHashes;
    this.offsets = offsets;
  }

  static RowBlocks read(Path table, Options options) throws IOException, RocksDBException {
    try (SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      ImmutableIntArray hashes = hashesIn(reader);
      long[] filter = new long[hashes.length() / ROWS_PER_WORD + 1];
      hashes.forEach(hash -> filter[wordOf(hash, filter)] |= bitsOf(hash));
      return hashes.isEmpty() ? NONE : withIndex(filter, table, reader.getTableProperties());
    }
  }

  private static ImmutableIntArray hashesIn(SstFileReader table) {
    ImmutableIntArray.Builder hashes = ImmutableIntArray.builder();
    ByteBuffer buffer = ByteBuffer.allocate(KEY_PREFIX_BYTES);
    try (ReadOptions once =
            new ReadOptions().setFillCache(false).setReadaheadSize(READ_AHEAD_BYTES);
        SstFileReaderIterator keys = table.newIterator(once)) {
      for (keys.seek(FIRST_ROW); keys.isValid(); keys.next()) {
        keys.key(buffer.clear());
        if (!isRow(buffer.array())) {
          break;
        }
        hashes.add(hashOf(buffer.array()));
      }
    }
    return hashes.build();
  }

  /**
   * RocksDB's library does not say where blocks lie. Its index follows the blocks and the filter,
   * and gives each block a key at or past its last, its offset and its size.
   */
  private static RowBlocks withIndex(long[] filter, Path table, TableProperties about)
      throws IOException {
    byte[] index = new byte[Math.toIntExact(about.getIndexSize())];
    try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "r")) {
      file.seek(about.getDataSize() + about.getFilterSize() + BLOCK_TRAILER_BYTES);
      file.readFully(index);
    }
    ImmutableIntArray.Builder lastHashes = ImmutableIntArray.builder();
    ImmutableLongArray.Builder offsets = ImmutableLongArray.builder();
    CodedInputStream in = CodedInputStream.newInstance(index);
    long end = 0;
    for (boolean isPastRows = false; end < about.getDataSize() && !isPastRows; ) {
      boolean sharesBytes = in.readUInt64() != 0;
      byte[] key = Arrays.copyOf(in.readByteArray(), KEY_PREFIX_BYTES);
      if (sharesBytes || in.readUInt64() != end) {
        throw new IOException("the index of " + table + " has another layout");
      }
      if (Arrays.compareUnsigned(key, FIRST_ROW) >= 0) {
        isPastRows = !isRow(key);
        lastHashes.add((isPastRows ? -1 : hashOf(key)) ^ Integer.MIN_VALUE);
        offsets.add(end);
      }
      end += in.readUInt64() + BLOCK_TRAILER_BYTES;
    }
    return new RowBlocks(filter, lastHashes.build().toArray(), offsets.add(end).build().toArray());
  }

  private static boolean isRow(byte[] key) {
    return key[0] == FIRST_ROW[0];
  }

  static int hashOf(byte[] key) {
    return ByteBuffer.wrap(key).getInt(1);
  }

  /** A table's hashes may all start alike. */
  private static int wordOf(int hash, long[] filter) {
    return (int) ((Integer.toUnsignedLong(Integer.reverse(hash)) * filter.length) >>> Integer.SIZE);
  }

  private static long bitsOf(int hash) {
    long mixed = hash * SPREAD;
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40)
        | 1L << (mixed >>> 34);
  }

  boolean mayHold(int hash) {
    return (bitsOf(hash) & ~filter[wordOf(hash, filter)]) == 0;
  }

  /** The block that would hold a row, of a table that {@link #mayHold} it. */
  int blockOf(int hash) {
    int found = Arrays.binarySearch(lastHashes, hash ^ Integer.MIN_VALUE);
    return Math.min(found >= 0 ? found : ~found, lastHashes.length - 1);
  }

  long offsetOf(int block) {
    return offsets[block];
  }

  /** What all blocks of rows take. */
  long bytes() {
    return offsets[offsets.length - 1] - offsets[0];
  }
}
