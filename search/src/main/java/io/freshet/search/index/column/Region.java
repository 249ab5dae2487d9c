package io.freshet.search.index.column;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import org.apache.lucene.util.Constants;

/** Addresses from the kernel, which take memory only once they are written. */
record Region(long address, long bytes) {
  private static final int READ_AND_WRITE = 3;
  private static final int PRIVATE_AND_ANONYMOUS = Constants.MAC_OS_X ? 0x1002 : 0x22;
  private static final int FIXED = 0x10;
  private static final int MADV_HUGEPAGE = 14;
  private static final long LEAST_FOR_HUGE_PAGES = 2 << 20;

  private static final MethodHandle MMAP =
      find("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = find("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MADVISE =
      find("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  /** Columns are read at random, so they get huge pages whenever the heap does. */
  private static final boolean HUGE_PAGES =
      Constants.LINUX
          && Boolean.parseBoolean(
              ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                  .getVMOption("UseTransparentHugePages")
                  .getValue());

  static Region of(long bytes) {
    long address = map(0, bytes, PRIVATE_AND_ANONYMOUS);
    if (HUGE_PAGES && bytes >= LEAST_FOR_HUGE_PAGES) {
      call(MADVISE, address, bytes, MADV_HUGEPAGE);
    }
    return new Region(address, bytes);
  }

  /** Gives the memory back, and leaves zeros at its addresses. */
  void clear() {
    map(address, bytes, PRIVATE_AND_ANONYMOUS | FIXED);
  }

  void unmap() {
    call(MUNMAP, address, bytes);
  }

  private static long map(long at, long bytes, int flags) {
    long address = call(MMAP, at, bytes, READ_AND_WRITE, flags, -1, 0L);
    if (address == -1) {
      throw new OutOfMemoryError("the system refused " + bytes + " bytes for an index's items");
    }
    return address;
  }

  @SuppressWarnings("restricted") // the launcher enables native access
  private static MethodHandle find(String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }

  private static long call(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable failure) {
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException(failure);
    }
  }
}
