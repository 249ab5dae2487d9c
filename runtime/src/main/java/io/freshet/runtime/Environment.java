package io.freshet.runtime;

import io.freshet.runtime.level.Level;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.MemoryBudget;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Set;

/**
 * What one node is given.
 *
 * @param memory the heap that the node may fill, and what its clients hold of it
 */
public record Environment(
    Loop loop,
    Workers workers,
    Rpc rpc,
    Disk disk,
    MemoryBudget memory,
    MeterRegistry meters,
    Set<Defence> defences,
    Level level) {
  public NodeId self() {
    return rpc.self();
  }

  public long heapBytes() {
    return memory.heapBytes();
  }

  public long bytesFor(HeapShare share) {
    return share.of(heapBytes());
  }

  /** Whether a later recovery has shut out the control group that this recovery founded. */
  public boolean hasShutOut(long recovery) {
    return recovery < rpc.recovery() && has(Defence.RECOVERY_FENCE);
  }

  public boolean has(Defence defence) {
    return defences.contains(defence);
  }
}
