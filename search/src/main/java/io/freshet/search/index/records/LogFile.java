package io.freshet.search.index.records;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.search.index.upkeep.Retired;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * One file of a log. It is filled on the heap, and read through a mapping once it is on the disk.
 * An entry is four ints (checksum of the rest, length of the whole, slot, ordinal) and a payload.
 */
final class LogFile implements Retired.Stored {
  static final int HEADER_BYTES = 16;
  private static final int LINE_BYTES = 64;
  private static final int TOUCHED_LINES = 4;
  private static final int LENGTH = 4;
  private static final int SLOT = 8;
  private static final int ORDINAL = 12;
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final long id;

  /** The bytes written, and those of them that a column still points to. Both are the writer's. */
  int size;

  int liveBytes;

  private final Path path;
  private final Arena arena = Arena.ofShared();
  private volatile MemorySegment content;
  private int durable;

  private LogFile(Path folder, long id, MemorySegment content) {
    this.id = id;
    this.path = folder.resolve(Long.toString(id));
    this.content = content;
  }

  static LogFile create(Path folder, long id, int capacity) {
    return new LogFile(folder, id, MemorySegment.ofArray(new byte[capacity]));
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
  static void writeHeader(byte[] entry, int slot, int ordinal) {
    ByteBuffer header = ByteBuffer.wrap(entry).order(ByteOrder.LITTLE_ENDIAN);
    header.putInt(LENGTH, entry.length).putInt(SLOT, slot).putInt(ORDINAL, ordinal);
    header.putInt(0, checksum(entry));
  }

  boolean hasRoomFor(int bytes) {
    return bytes <= content.byteSize() - size;
  }

  /** Returns the entry's offset. */
  int append(byte[] entry) {
    MemorySegment.copy(entry, 0, content, ValueLayout.JAVA_BYTE, size, entry.length);
    size += entry.length;
    liveBytes += entry.length;
    return size - entry.length;
  }

  /** The whole entry at an offset, checked against its checksum. */
  byte[] read(int offset) {
    byte[] entry = new byte[length(offset)];
    MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset, entry, 0, entry.length);
    if (checksum(entry) != content.get(INT, offset)) {
      throw damaged(offset);
    }
    return entry;
  }

  int length(int offset) {
    int length = content.get(INT, (long) offset + LENGTH);
    if (length < HEADER_BYTES || length > content.byteSize() - offset) {
      throw damaged(offset);
    }
    return length;
  }

  /** Reads a byte from each cache line of a typical head, and returns their sum. */
  int touch(int offset) {
    MemorySegment bytes = content;
    long last = bytes.byteSize() - 1;
    int sum = 0;
    for (int line = 0; line < TOUCHED_LINES; line++) {
      sum += bytes.get(ValueLayout.JAVA_BYTE, Math.min(last, offset + (long) line * LINE_BYTES));
    }
    return sum;
  }

  int slot(int offset) {
    return content.get(INT, (long) offset + SLOT);
  }

  int ordinal(int offset) {
    return content.get(INT, (long) offset + ORDINAL);
  }

  UncheckedIOException damaged(int offset) {
    return new UncheckedIOException(new IOException(path + " is damaged at byte " + offset));
  }

  /** Makes the first bytes durable. Any thread may call. */
  synchronized void save(int bytes) throws IOException {
    if (bytes > durable) {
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

  /** Moves a full file from the heap to the disk. Any thread may call. */
  synchronized LogFile seal(int bytes) throws IOException {
    if (arena.scope().isAlive()) {
      save(bytes);
      map();
    }
    return this;
  }

  private synchronized void map() throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      if (file.size() < durable) {
        throw new IOException(path + " is shorter than " + durable + " bytes");
      }
      content = file.map(FileChannel.MapMode.READ_ONLY, 0, durable, arena);
    }
  }

  private static int checksum(byte[] entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry, LENGTH, entry.length - LENGTH);
    return (int) checksum.getValue();
  }

  @Override
  public Path path() {
    return path;
  }

  @Override
  public synchronized void close() {
    arena.close();
  }
}
