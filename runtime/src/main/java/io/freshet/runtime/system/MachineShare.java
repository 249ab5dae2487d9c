package io.freshet.runtime.system;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/**
 * This process's part of its machine or container. That is all of it, unless {@code --processes}
 * has started several nodes there, which then have equal parts.
 */
public final class MachineShare {
  /** The system property that says among how many nodes the machine is divided. */
  public static final String PROPERTY = "freshet.processes";

  /** The folder in the first node's data folder that holds those of the other nodes. */
  public static final String OTHER_NODES = "processes";

  private static final int NODES = Integer.getInteger(PROPERTY, 1);

  private MachineShare() {}

  public static long memoryBytes() {
    return of(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  public static long freeDiskBytes(Path folder) {
    return of(folder.toFile().getUsableSpace());
  }

  public static long of(long wholeMachine) {
    return wholeMachine / NODES;
  }
}
