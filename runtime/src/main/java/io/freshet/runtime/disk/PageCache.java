package io.freshet.runtime.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import io.freshet.runtime.system.MachineShare;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** The page cache belongs to what ranking reads, so other files give back what they took of it. */
public final class PageCache {
  private static final int POSIX_FADV_WILLNEED = 3;
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final class Linux {
    static final int O_RDONLY = 0;
    static final MethodHandle OPEN = find("open", ADDRESS, JAVA_INT);
    static final MethodHandle CLOSE = find("close", JAVA_INT);
    static final MethodHandle FADVISE =
        find("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    @SuppressWarnings("restricted") // the launcher enables native access
    private static MethodHandle find(String name, MemoryLayout... arguments) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
  }

  private PageCache() {}

  /**
   * How large it can be now, on this machine or in this container. Unlimited if that is unknown.
   */
  public static long mostBytes() {
    long memory = MachineShare.memoryBytes();
    try {
      return Math.min(
          MachineShare.of(figure("/proc/meminfo", "MemAvailable:")),
          memory - figure("/proc/self/status", "RssAnon:"));
    } catch (IOException _) {
      return Long.MAX_VALUE;
    }
  }

  private static long figure(String file, String name) throws IOException {
    for (String line : Files.readAllLines(Path.of(file))) {
      if (line.startsWith(name)) {
        return Long.parseLong(line.replaceAll("\\D", "")) << 10;
      }
    }
    throw new IOException(file + " has no " + name);
  }

  /**
   * Frees the pages among a file's first bytes that are on the disk, and that nobody has read
   * through a mapping. It is only advice, so it never fails.
   */
  public static void release(Path file, long bytes) {
    try (OpenFile open = open(file)) {
      open.advise(0, bytes, POSIX_FADV_DONTNEED);
    }
  }

  /** If that fails, the advice is ignored. */
  static OpenFile open(Path file) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return OpenFile.NONE;
    }
    try (Arena arena = Arena.ofConfined()) {
      return new OpenFile(
          (int) Linux.OPEN.invokeExact(arena.allocateFrom(file.toString()), Linux.O_RDONLY));
    } catch (Throwable failure) {
      throw unchecked(failure);
    }
  }

  /** A file about which advice is given. It must be closed once, and not be used afterwards. */
  record OpenFile(int handle) implements AutoCloseable {
    static final OpenFile NONE = new OpenFile(-1);

    /** Has the kernel start to read a range. */
    void willNeed(long from, long to) {
      advise(from, to - from, POSIX_FADV_WILLNEED);
    }

    private void advise(long from, long bytes, int advice) {
      try {
        int _ = handle < 0 ? 0 : (int) Linux.FADVISE.invokeExact(handle, from, bytes, advice);
      } catch (Throwable failure) {
        throw unchecked(failure);
      }
    }

    @Override
    public void close() {
      try {
        int _ = handle < 0 ? 0 : (int) Linux.CLOSE.invokeExact(handle);
      } catch (Throwable failure) {
        throw unchecked(failure);
      }
    }
  }

  private static RuntimeException unchecked(Throwable failure) {
    Throwables.throwIfUnchecked(failure);
    return new IllegalStateException(failure);
  }
}
