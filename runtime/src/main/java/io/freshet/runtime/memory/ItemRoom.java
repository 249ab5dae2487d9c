package io.freshet.runtime.memory;

import io.freshet.runtime.system.MachineShare;

/** The most memory that a node's search replicas may hold for their items, beside its heap. */
public final class ItemRoom {
  private static final long MACHINE_BYTES = MachineShare.memoryBytes();

  /** Compiled code, classes, threads and the least page cache. */
  private static final long FIXED_BYTES = 512 << 20;

  private ItemRoom() {}

  /** With its reserve. */
  public static long bytes(long heapBytes) {
    return bytes(heapBytes, MACHINE_BYTES);
  }

  /** Half as much again as the heap, unless the heap and its stores leave less of the machine. */
  static long bytes(long heapBytes, long machineBytes) {
    long left = machineBytes - heapBytes - HeapShare.STORES.of(heapBytes) - FIXED_BYTES;
    return Math.clamp(left, heapBytes / 4, heapBytes / 2 * 3);
  }
}
