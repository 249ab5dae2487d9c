package io.freshet.runtime.scope;

import io.freshet.runtime.Environment;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.List;

/** A view of a node's {@link Environment} in which all names have a prefix. Use it on the loop. */
public final class Scope {
  /**
   * How long the timers of an ended scope go on, so that the work under way fails and does not
   * hang.
   */
  private static final Duration TIME_TO_END = Duration.ofSeconds(60);

  private final Environment whole;
  private final Environment environment;
  private final ScopedLoop loop;
  private final ScopedRpc rpc;
  private final CompositeMeterRegistry meters = new CompositeMeterRegistry();
  private final Tag label;

  /**
   * @param folder within the data folder. It is also the prefix of the calls
   * @param label what all its meters carry
   */
  public Scope(Environment whole, String folder, Tag label) {
    this.whole = whole;
    this.label = label;
    loop = new ScopedLoop(whole.loop());
    rpc = new ScopedRpc(whole.rpc(), whole.loop(), folder + "/");
    meters.config().commonTags(List.of(label));
    meters.add(whole.meters());
    environment =
        new Environment(
            loop,
            whole.workers(),
            rpc,
            new ScopedDisk(whole.disk(), folder + "/"),
            whole.memory(),
            meters,
            whole.defences(),
            whole.level());
  }

  public Environment environment() {
    return environment;
  }

  /** From now on the scope answers no call, makes none, and shows no meter. */
  public void end() {
    rpc.end();
    loop.endAfter(TIME_TO_END);
    meters.remove(whole.meters());
    whole.meters().getMeters().stream()
        .filter(meter -> label.getValue().equals(meter.getId().getTag(label.getKey())))
        .forEach(whole.meters()::remove);
  }
}
