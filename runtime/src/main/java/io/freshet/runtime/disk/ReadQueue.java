package io.freshet.runtime.disk;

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
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads that the disk is told of all at once, by Linux's asynchronous I/O, which containers allow.
 * One thread borrows a queue, and closes it to give it back.
 */
final class ReadQueue implements AutoCloseable {
  static final int MOST_READS = 64;

  /** Every disk takes reads that are aligned to it. */
  static final int BLOCK = 4096;

  static final int LONGEST_READ = 2 * BLOCK;

  /** Has a read through the page cache ask the disk for what is missing, and then fail. */
  static final int RWF_NOWAIT = 8;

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
  private static final int REQUEST_FLAGS = 12;
  private static final int REQUEST_FILE = 20;
  private static final int REQUEST_BUFFER = 24;
  private static final int REQUEST_LENGTH = 32;
  private static final int REQUEST_OFFSET = 40;

  // Its struct io_event, which starts with the same number.
  private static final int EVENT_BYTES = 32;
  private static final int EVENT_RESULT = 16;

  private static final MethodHandle SYSCALL = findSyscall();

  /** As many are made as threads have ever read at once. */
  private static final Deque<ReadQueue> IDLE = new ConcurrentLinkedDeque<>();

  private static volatile boolean isOffered =
      System.getProperty("os.name").equals("Linux")
          && (IS_ARM || System.getProperty("os.arch").equals("amd64"));

  private final long context;
  private final MemorySegment name = Arena.global().allocate(PATH_MAX);
  private final MemorySegment buffers = allocate(LONGEST_READ);
  private final MemorySegment requests = allocate(REQUEST_BYTES);
  private final MemorySegment queue = allocate(Long.BYTES);
  private final MemorySegment events = allocate(EVENT_BYTES);
  private int added;

  private ReadQueue(long context) {
    this.context = context;
  }

  private static MemorySegment allocate(long bytesForEach) {
    return Arena.global().allocate(MOST_READS * bytesForEach, BLOCK);
  }

  /** Null if the system offers none. */
  static @Nullable ReadQueue borrow() {
    ReadQueue idle = IDLE.poll();
    if (idle != null) {
      return idle;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment context = arena.allocate(JAVA_LONG);
      if (isOffered && call(IO_SETUP, MOST_READS, context.address(), 0, 0) == 0) {
        return new ReadQueue(context.get(JAVA_LONG, 0));
      }
      isOffered = false;
      return null;
    }
  }

  /** Negative if that fails. */
  int openPastTheCache(Path file) {
    name.setString(0, file.toString());
    return (int) call(OPENAT, AT_FDCWD, name.address(), O_DIRECT | O_CLOEXEC, 0);
  }

  static void closeFile(int file) {
    long _ = call(CLOSE, file, 0, 0, 0);
  }

  /** The file must stay open until the reads have run. */
  void add(int file, long offset, int length, int flags) {
    MemorySegment request = requests.asSlice((long) added * REQUEST_BYTES, REQUEST_BYTES);
    request.set(JAVA_LONG, 0, added);
    request.set(JAVA_INT, REQUEST_FLAGS, flags);
    request.set(JAVA_INT, REQUEST_FILE, file);
    request.set(JAVA_LONG, REQUEST_BUFFER, buffer(added).asSlice(0, length).address());
    request.set(JAVA_LONG, REQUEST_LENGTH, length);
    request.set(JAVA_LONG, REQUEST_OFFSET, offset);
    queue.setAtIndex(JAVA_LONG, added++, request.address());
  }

  MemorySegment buffer(int read) {
    return buffers.asSlice((long) read * LONGEST_READ, LONGEST_READ);
  }

  /**
   * Gives how many bytes each read got, or a negative number. It leaves out the reads from the
   * first that the kernel refused.
   */
  long[] run() {
    long[] bytes = new long[(int) Math.max(0, call(IO_SUBMIT, context, added, queue.address(), 0))];
    added = 0;
    for (long left = bytes.length; left > 0; ) {
      // With these arguments it fails only if a signal comes.
      long ended = Math.max(0, call(IO_GETEVENTS, context, left, left, events.address()));
      for (long at = 0; at < ended * EVENT_BYTES; at += EVENT_BYTES) {
        bytes[(int) events.get(JAVA_LONG, at)] = events.get(JAVA_LONG, at + EVENT_RESULT);
      }
      left -= ended;
    }
    return bytes;
  }

  @Override
  public void close() {
    added = 0;
    IDLE.push(this);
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
