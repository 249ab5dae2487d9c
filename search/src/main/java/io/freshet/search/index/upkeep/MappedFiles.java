package io.freshet.search.index.upkeep;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.ReadAdvice;
import org.jspecify.annotations.Nullable;

/** Maps the files that are read at random. */
public final class MappedFiles {
  /** Each file is read as one segment, and Lucene would cut it at 16 GiB. */
  private static final long MAX_PIECE_BYTES = 1L << 40;

  private static final Path NOWHERE = Path.of("/dev/null");

  private static final int MADV_WILLNEED = 3;
  private static final int READ_BYTES = 256 << 10;

  /** Where pages are larger, the advice is refused unless it happens to start one. */
  private static final int PAGE_BYTES = 4096;

  private static final @Nullable MethodHandle MADVISE = findMadvise();

  private MappedFiles() {}

  @SuppressWarnings("restricted") // the launcher enables native access
  private static @Nullable MethodHandle findMadvise() {
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor signature = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    return linker
        .defaultLookup()
        .find("madvise")
        .map(function -> linker.downcallHandle(function, signature))
        .orElse(null);
  }

  /** Has the kernel start to read a range of a mapped file, and does not wait for it. */
  public static void willNeed(MemorySegment file, int offset, int length) {
    if (MADVISE != null) {
      int start = offset - offset % PAGE_BYTES;
      try {
        int _ =
            (int)
                MADVISE.invokeExact(
                    file.asSlice(start), (long) offset - start + length, MADV_WILLNEED);
      } catch (Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        throw new IllegalStateException(failure);
      }
    }
  }

  /**
   * Without the advice, Linux reads up to megabytes around each page that is not in memory, and
   * pushes as much out of the page cache.
   */
  public static MMapDirectory in(Path folder) throws IOException {
    return in(folder, ReadAdvice.RANDOM);
  }

  public static MMapDirectory readInOrder(Path folder) throws IOException {
    return in(folder, ReadAdvice.SEQUENTIAL);
  }

  private static MMapDirectory in(Path folder, ReadAdvice advice) throws IOException {
    MMapDirectory directory = new MMapDirectory(folder, NoLockFactory.INSTANCE, MAX_PIECE_BYTES);
    directory.setReadAdvice((_, _) -> Optional.of(advice));
    return directory;
  }

  /** Brings a file, or a folder's files, into the page cache faster than a mapping would. */
  public static void load(Path path) throws IOException {
    try (Stream<Path> found = Files.walk(path)) {
      for (Path file : found.filter(Files::isRegularFile).toList()) {
        Files.copy(file, OutputStream.nullOutputStream());
      }
    }
  }

  /**
   * Maps a file's pages, which spares searches a fault for each. It takes a piece at a time: the
   * JVM cannot pause a thread that is in a long run of faults, and every other thread then waits
   * for it.
   */
  public static void mapPages(Path path, MemorySegment whole) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      for (long at = 0; at < whole.byteSize(); at += READ_BYTES) {
        pass(file, at, at + READ_BYTES);
        whole.asSlice(at, Math.min(READ_BYTES, whole.byteSize() - at)).load();
      }
    }
  }

  /**
   * Reads a range without copying it. Unlike a read through a mapping, that marks its pages as
   * used, and brings in missing ones as huge pages.
   */
  static void pass(FileChannel file, long from, long to) throws IOException {
    try (FileChannel nowhere = FileChannel.open(NOWHERE, StandardOpenOption.WRITE)) {
      for (long at = from, step = 1; at < to && step > 0; at += step) {
        step = file.transferTo(at, to - at, nowhere);
      }
    }
  }

  /** Checks a file against the checksum that ends it, which brings it into the page cache too. */
  public static void check(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path);
        Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(READ_BYTES).asByteBuffer();
      CRC32 actual = new CRC32();
      for (long left = file.size() - Long.BYTES; left > 0; left -= READ_BYTES) {
        actual.update(read(file, buffer, (int) Math.min(left, READ_BYTES)));
        PoliteThread.giveWay();
      }
      if (read(file, buffer, Long.BYTES).getLong() != actual.getValue()) {
        throw new CorruptIndexException("checksum failed", path.toString());
      }
    }
  }

  private static ByteBuffer read(FileChannel file, ByteBuffer buffer, int bytes)
      throws IOException {
    buffer.clear().limit(bytes);
    while (buffer.hasRemaining()) {
      if (file.read(buffer) < 0) {
        throw new EOFException("a file of the index is cut short");
      }
    }
    return buffer.flip();
  }
}
