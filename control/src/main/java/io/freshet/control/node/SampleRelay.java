package io.freshet.control.node;

import com.google.protobuf.ByteString;
import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Brings each node's latest sample of its own figures to the control leader. Samples ride on the
 * heartbeats, so they cost no message. One may be lost or come twice. Use it on the loop.
 */
public final class SampleRelay {
  /** A sample that has waited longer would pass for the present. */
  private static final Duration KEPT = Duration.ofSeconds(2);

  private record Waiting(ByteString sample, long sinceNanos) {}

  private final Loop loop;
  private final Map<String, Waiting> unsent = new TreeMap<>();
  private BiConsumer<String, ByteString> listener = (_, _) -> {};

  public SampleRelay(Loop loop) {
    this.loop = loop;
  }

  /** It replaces any earlier sample of that node which is still waiting. */
  public void send(String node, ByteString sample) {
    unsent.put(node, new Waiting(sample, loop.nanoTime()));
  }

  /** Says who takes each node's samples while this node leads the control group. */
  public void deliverTo(BiConsumer<String, ByteString> given) {
    listener = given;
  }

  /** Takes the samples of a heartbeat, as the leader or as a deputy. */
  public void heard(Map<String, ByteString> samples, boolean asLeader) {
    samples.forEach(asLeader ? listener : this::send);
  }

  /** What goes with each heartbeat, until one of them is answered. */
  Map<String, ByteString> unsent() {
    unsent.values().removeIf(waiting -> loop.nanoTime() - waiting.sinceNanos() > KEPT.toNanos());
    Map<String, ByteString> samples = new TreeMap<>();
    unsent.forEach((node, waiting) -> samples.put(node, waiting.sample()));
    return samples;
  }

  void answered(Map<String, ByteString> sent) {
    unsent.entrySet().removeIf(entry -> entry.getValue().sample().equals(sent.get(entry.getKey())));
  }
}
