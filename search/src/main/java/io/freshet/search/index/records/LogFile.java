package io.freshet.search.index.records;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.search.index.upkeep.Buffers;
import io.freshet.search.index.upkeep.MappedFiles;
import io.freshet.search.index.upkeep.Retired;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MemorySegmentAccessInput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * One file of a log. It is filled in a buffer, and read through a mapping once it is on the disk.
 * An entry is four ints (checksum of the rest, length of the whole, slot, ordinal) and a payload.
 *
 * <p>The buffer then goes to another file, so a reader checks afterwards that it was still this
 * one's. The writer need not: only it gives buffers back.
 */
final class LogFile implements Retired.Stored {
  static final int HEADER_BYTES = 16;

  private static final int LENGTH = 4;
  private static final int SLOT = 8;
  private static final int ORDINAL = 12;
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final long id;

  /** The bytes written, and those of them that a column still points to. Both are the writer's. */
  int size;

  int liveBytes;

  /** How much less room its items would take if its entries were written anew. */
  int outdatedBytes;

  private final Path path;
  private volatile MemorySegment content;
  private @Nullable IndexInput mapping;
  private boolean closed;
  private int durable;
  private volatile boolean wasLoaded;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  private LogFile(Path folder, long id, MemorySegment content) {
    this.id = id;
    this.path = folder.resolve(Long.toString(id));
    this.content = content;
  }

  /** The buffer is one of {@link Buffers}. */
  static LogFile create(Path folder, long id, MemorySegment buffer) {
    return new LogFile(folder, id, buffer);
  }

  static LogFile open(Path folder, long id, int size, int liveBytes) throws IOException {
    LogFile file = new LogFile(folder, id, MemorySegment.NULL);
    file.size = size;
    file.durable = size;
    file.liveBytes = liveBytes;
    file.map();
    return file;
  }

  /** Makes an entry of a payload that has {@link #HEADER_BYTES} of room before it. */
  static void writeHeader(byte[] entry, int length, int slot, int ordinal) {
    BitUtil.VH_LE_INT.set(entry, LENGTH, length);
    BitUtil.VH_LE_INT.set(entry, SLOT, slot);
    BitUtil.VH_LE_INT.set(entry, ORDINAL, ordinal);
    BitUtil.VH_LE_INT.set(entry, 0, checksum(entry, length));
  }

  static ByteReader payloadOf(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    in.skip(HEADER_BYTES);
    return in;
  }

  boolean hasRoomFor(int bytes) {
    return bytes <= content.byteSize() - size;
  }

  /** Returns the entry's offset. */
  int append(byte[] entry, int length) {
    MemorySegment.copy(entry, 0, content, ValueLayout.JAVA_BYTE, size, length);
    return grow(length);
  }

  /** Appends another file's entry as it is. Damage in it shows when it is read. */
  int appendFrom(LogFile from, int offset, int length) {
    MemorySegment.copy(from.content, offset, content, size, length);
    return grow(length);
  }

  private int grow(int length) {
    size += length;
    liveBytes += length;
    return size - length;
  }

  /**
   * The whole entry at an offset, checked against its checksum and its owner, since the file may
   * once have held other entries. Any thread may call.
   */
  byte[] read(int offset, int slot, int ordinal) {
    MemorySegment bytes = content;
    int length = bytes.get(INT, (long) offset + LENGTH);
    LargeReads.willTake(length);
    byte[] entry = new byte[fits(bytes, offset, length) ? length : 0];
    MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, entry, 0, entry.length);
    VarHandle.loadLoadFence();
    if (!bytes.equals(content)) {
      return read(offset, slot, ordinal);
    }
    if (!isSound(entry, slot, ordinal)) {
      throw damaged(offset);
    }
    return entry;
  }

  static boolean isSound(byte[] entry, int slot, int ordinal) {
    return entry.length > 0
        && intAt(entry, 0) == checksum(entry, entry.length)
        && intAt(entry, SLOT) == slot
        && intAt(entry, ORDINAL) == ordinal;
  }

  /** Whether it is full, and nobody has loaded it. Any thread may call. */
  boolean isOnlyOnDisk() {
    return content.isMapped() && !wasLoaded;
  }

  private static int intAt(byte[] entry, int offset) {
    return (int) BitUtil.VH_LE_INT.get(entry, offset);
  }

  int length(int offset) {
    MemorySegment bytes = content;
    int length = bytes.get(INT, (long) offset + LENGTH);
    if (!fits(bytes, offset, length)) {
      throw damaged(offset);
    }
    return length;
  }

  private static boolean fits(MemorySegment bytes, int offset, int length) {
    return length >= HEADER_BYTES && length <= bytes.byteSize() - offset;
  }

  /** For reads that only fill the cache. */
  MemorySegment content() {
    return content;
  }

  /** Brings a range into the cache, far faster than following its entries' lengths would. */
  void prefetch(int offset, int length) {
    MemorySegment bytes = content;
    int sum = 0;
    for (long at = offset; at < Math.min(size, offset + length); at += Prefetcher.LINE_BYTES) {
      sum += bytes.get(ValueLayout.JAVA_BYTE, at);
    }
    touched = sum;
  }

  int slot(int offset) {
    return content.get(INT, (long) offset + SLOT);
  }

  int ordinal(int offset) {
    return content.get(INT, (long) offset + ORDINAL);
  }

  UncheckedIOException damaged(int offset) {
    return new UncheckedIOException(
        new CorruptIndexException("it is damaged at byte " + offset, path.toString()));
  }

  /** Makes the first bytes durable. Any thread may call. */
  synchronized void save(int bytes, SpareFiles spares) throws IOException {
    if (bytes > durable && !closed) {
      if (durable == 0) {
        spares.moveOneTo(path);
      }
      try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
        ByteBuffer rest = content.asSlice(durable, bytes - durable).asByteBuffer();
        file.position(durable);
        while (rest.hasRemaining()) {
          file.write(rest);
        }
        file.force(false);
      }
      durable = bytes;
    }
  }

  /** Moves a full file to the disk, and returns its buffer. Any thread may call. */
  synchronized MemorySegment seal(int bytes, SpareFiles spares) throws IOException {
    MemorySegment buffer = content;
    if (closed) {
      content = MemorySegment.NULL;
    } else {
      save(bytes, spares);
      map();
    }
    return buffer;
  }

  /** Brings the whole file into memory, for one who will read all of it. Any thread may call. */
  synchronized LogFile load() throws IOException {
    if (!closed && content.isMapped() && !content.isLoaded()) {
      MappedFiles.load(path);
    }
    wasLoaded = true;
    return this;
  }

  private synchronized void map() throws IOException {
    try (Directory folder = MappedFiles.in(requireNonNull(path.getParent()))) {
      mapping = folder.openInput(Long.toString(id), IOContext.DEFAULT);
    }
    if (mapping.length() < durable) {
      close();
      throw new IOException(path + " is shorter than " + durable + " bytes");
    }
    content = ((MemorySegmentAccessInput) mapping).segmentSliceOrNull(0, durable);
  }

  private static int checksum(byte[] entry, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry, LENGTH, length - LENGTH);
    return (int) checksum.getValue();
  }

  @Override
  public Path path() {
    return path;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    IOUtils.close(mapping);
  }
}
