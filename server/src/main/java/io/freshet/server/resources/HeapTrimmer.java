package io.freshet.server.resources;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.freshet.runtime.system.MachineShare;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives spare heap to the page cache, on a node whose files do not all fit there. G1 grows to its
 * limit in any load, and would stay there. It shrinks only at the end of a marking cycle, and those
 * that it starts by itself come when the heap is full of garbage.
 */
public final class HeapTrimmer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeapTrimmer.class);

  private static final Duration PERIOD = Duration.ofSeconds(30);

  /** A cycle takes a core for seconds, so frequent ones would set the tail of searches' times. */
  private static final Duration REST_AFTER_A_CYCLE = Duration.ofMinutes(10);

  /** G1 never stops marking once the young generation and what is live leave it no twentieth. */
  private static final int MOST_FREE_PERCENT = 55;

  private static final int LEAST_FREE_PERCENT = 15;

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final Path data;
  private final long cacheBytes;
  private final Thread thread;

  /** Starts trimming. */
  public HeapTrimmer(Path data) {
    this.data = data;
    cacheBytes = MachineShare.memoryBytes() - Runtime.getRuntime().maxMemory();
    thread = Thread.ofPlatform().daemon().name("heap-trimmer").unstarted(this::run);
    // With other options than a node's, asking for a collection would stop the process.
    if (isOn("UseG1GC") && isOn("ExplicitGCInvokesConcurrent")) {
      thread.start();
    }
  }

  private boolean isOn(String option) {
    return Boolean.parseBoolean(jvm.getVMOption(option).getValue());
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(PERIOD);
        if (ResourceWatch.sizeOf(data) > cacheBytes) {
          jvm.setVMOption("MinHeapFreeRatio", Integer.toString(LEAST_FREE_PERCENT));
          jvm.setVMOption("MaxHeapFreeRatio", Integer.toString(MOST_FREE_PERCENT));
          System.gc();
          Thread.sleep(REST_AFTER_A_CYCLE);
        }
      }
    } catch (InterruptedException closed) {
      LOG.debug("The node has stopped");
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
