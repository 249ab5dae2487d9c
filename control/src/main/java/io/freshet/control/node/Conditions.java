package io.freshet.control.node;

import com.google.common.collect.EvictingQueue;
import io.freshet.control.wire.Condition;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;

/** Describes how well this node's cores, disk and links have lately served it. */
final class Conditions {
  /** It shares no multiple with the timers that write to the log, so no write is always seen. */
  private static final Duration TICK = Duration.ofMillis(700);

  private static final int LOOKS_KEPT = 24;

  /** A disk is slow if a quarter of the looks at it found a write that had lasted so long. */
  private static final Duration SLOW_WRITE = Duration.ofMillis(100);

  private static final int MOST_LINKS = 4;

  private final Environment env;
  private final Supplier<Duration> writeWait;
  private final Queue<Duration> writeWaits = EvictingQueue.create(LOOKS_KEPT);
  private Condition latest = Condition.getDefaultInstance();

  /**
   * @param writeWait for how long the write that is under way has lasted
   */
  Conditions(Environment env, Supplier<Duration> writeWait) {
    this.env = env;
    this.writeWait = writeWait;
    env.loop().repeat(TICK, this::look);
  }

  Condition latest() {
    return latest;
  }

  private void look() {
    writeWaits.add(writeWait.get());
    Condition.Builder now =
        Condition.newBuilder()
            .setLostCpuPercent(percent(1 - env.workers().cpuShare()))
            .setCoresId(env.workers().coresId());
    writeWaits.stream()
        .filter(wait -> wait.compareTo(SLOW_WRITE) >= 0)
        .sorted(Comparator.reverseOrder())
        .skip(LOOKS_KEPT / 4 - 1)
        .findFirst()
        .ifPresent(wait -> now.setSlowWriteMillis((int) wait.toMillis()));
    env.rpc().packetLoss().entrySet().stream()
        .sorted(Map.Entry.<NodeId, Double>comparingByValue().reversed())
        .limit(MOST_LINKS)
        .forEach(
            link -> now.putLostPacketsPercent(link.getKey().address(), percent(link.getValue())));
    latest = now.build();
  }

  private static int percent(double share) {
    return (int) Math.round(100 * share);
  }
}
