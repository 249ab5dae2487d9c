package io.freshet.runtime.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads short ranges of files past the page cache, with one request to the disk and one wait for
 * all of them. It uses Linux's asynchronous I/O, which containers allow. Any thread may call.
 */
public final class DirectReads {
  public static final int MOST_RANGES = 64;
  public static final int LONGEST_RANGE = 4096;

  public record Range(Path file, long offset, int length) {}

  /** Every disk takes reads that are aligned to it. */
  private static final int BLOCK = 4096;

  private static final int BUFFER_BYTES = LONGEST_RANGE + BLOCK;

  private static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");
  private static final int OPENAT = IS_ARM ? 56 : 257;
  private static final int CLOSE = IS_ARM ? 57 : 3;
  private static final int IO_SETUP = IS_ARM ? 0 : 206;
  private static final int IO_SUBMIT = IS_ARM ? 2 : 209;
  private static final int IO_GETEVENTS = IS_ARM ? 4 : 208;
  private static final int O_DIRECT = IS_ARM ? 0x10000 : 0x4000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int PATH_MAX = 4096;
  private static final int AT_FDCWD = -100;

  // The kernel's struct iocb. It starts with a number of the caller's, and zeros make it a read.
  private static final int REQUEST_BYTES = 64;
  private static final int REQUEST_FILE = 20;
  private static final int REQUEST_BUFFER = 24;
  private static final int REQUEST_LENGTH = 32;
  private static final int REQUEST_OFFSET = 40;

  // Its struct io_event, which starts with the same number.
  private static final int EVENT_BYTES = 32;
  private static final int EVENT_RESULT = 16;

  private static final MethodHandle SYSCALL = findSyscall();

  /** As many are made as threads have ever read at once. */
  private static final Deque<DirectReads> IDLE = new ConcurrentLinkedDeque<>();

  private static volatile boolean isOffered =
      System.getProperty("os.name").equals("Linux")
          && (IS_ARM || System.getProperty("os.arch").equals("amd64"));

  private final long context;
  private final MemorySegment name = Arena.global().allocate(PATH_MAX);
  private final MemorySegment buffers = allocate(BUFFER_BYTES);
  private final MemorySegment requests = allocate(REQUEST_BYTES);
  private final MemorySegment queue = allocate(Long.BYTES);
  private final MemorySegment events = allocate(EVENT_BYTES);

  private DirectReads(long context) {
    this.context = context;
  }

  private static MemorySegment allocate(long bytesForEach) {
    return Arena.global().allocate(MOST_RANGES * bytesForEach, BLOCK);
  }

  /** Each range's bytes, or null if it could not be read in this way, for whatever reason. */
  public static List<byte @Nullable []> read(List<Range> ranges) {
    DirectReads idle = IDLE.poll();
    DirectReads reader = idle != null ? idle : create();
    byte[][] found = new byte[ranges.size()][];
    if (reader != null) {
      reader.await(reader.submit(ranges), ranges, found);
      IDLE.push(reader);
    }
    return Arrays.asList(found);
  }

  private static @Nullable DirectReads create() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment context = arena.allocate(JAVA_LONG);
      if (isOffered && call(IO_SETUP, MOST_RANGES, context.address(), 0, 0) == 0) {
        return new DirectReads(context.get(JAVA_LONG, 0));
      }
      isOffered = false;
      return null;
    }
  }

  /** Returns how many reads have begun. The kernel keeps their files open. */
  private int submit(List<Range> ranges) {
    long[] files = new long[ranges.size()];
    int opened = 0;
    try {
      for (int i = 0; i < ranges.size(); i++) {
        Range range = ranges.get(i);
        MemorySegment buffer = buffers.asSlice((long) i * BUFFER_BYTES, BUFFER_BYTES);
        MemorySegment blocks = buffer.asSlice(0, (long) Math.ceilDiv(end(range), BLOCK) * BLOCK);
        name.setString(0, range.file().toString());
        long file = call(OPENAT, AT_FDCWD, name.address(), O_DIRECT | O_CLOEXEC, 0);
        if (file >= 0) {
          MemorySegment request = requests.asSlice((long) i * REQUEST_BYTES);
          request.set(JAVA_LONG, 0, i);
          request.set(JAVA_INT, REQUEST_FILE, (int) file);
          request.set(JAVA_LONG, REQUEST_BUFFER, blocks.address());
          request.set(JAVA_LONG, REQUEST_LENGTH, blocks.byteSize());
          request.set(JAVA_LONG, REQUEST_OFFSET, range.offset() - start(range));
          queue.setAtIndex(JAVA_LONG, opened, request.address());
          files[opened++] = file;
        }
      }
      return (int) Math.max(0, call(IO_SUBMIT, context, opened, queue.address(), 0));
    } finally {
      for (int i = 0; i < opened; i++) {
        long _ = call(CLOSE, files[i], 0, 0, 0);
      }
    }
  }

  private void await(int begun, List<Range> ranges, byte[][] into) {
    for (long left = begun; left > 0; ) {
      // With these arguments it fails only if a signal comes.
      long ended = Math.max(0, call(IO_GETEVENTS, context, left, left, events.address()));
      for (long at = 0; at < ended * EVENT_BYTES; at += EVENT_BYTES) {
        int i = (int) events.get(JAVA_LONG, at);
        Range range = ranges.get(i);
        if (events.get(JAVA_LONG, at + EVENT_RESULT) >= end(range)) {
          into[i] =
              buffers
                  .asSlice((long) i * BUFFER_BYTES + start(range), range.length())
                  .toArray(JAVA_BYTE);
        }
      }
      left -= ended;
    }
  }

  /** Within its buffer. */
  private static int start(Range range) {
    return (int) (range.offset() % BLOCK);
  }

  private static int end(Range range) {
    return start(range) + range.length();
  }

  @SuppressWarnings("restricted") // the launcher enables native access
  private static MethodHandle findSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            JAVA_LONG, Collections.nCopies(6, JAVA_LONG).toArray(MemoryLayout[]::new)),
        Linker.Option.firstVariadicArg(1));
  }

  private static long call(long number, long first, long second, long third, long fourth) {
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L);
    } catch (Throwable failure) {
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException(failure);
    }
  }
}
