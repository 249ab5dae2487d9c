package io.freshet.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.Set;

/**
 * What one node is given.
 *
 * @param heapBytes the heap that the node may fill; each cache and queue takes a stated share
 */
public record Environment(
    Loop loop,
    Workers workers,
    Rpc rpc,
    Disk disk,
    long heapBytes,
    MeterRegistry meters,
    Set<Defence> defences) {
  public NodeId self() {
    return rpc.self();
  }

  public boolean has(Defence defence) {
    return defences.contains(defence);
  }
}
