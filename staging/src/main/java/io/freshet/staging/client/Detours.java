package io.freshet.staging.client;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.staging.Question;
import io.freshet.staging.wire.Inquiry;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Knows which nodes this one cannot reach, so that calls to a leader behind a cut link go round at
 * once. Without that, each call would first wait out its timeout, and work that makes one call
 * after another, as a fan-out does, would all but stop. It runs on the loop, and costs nothing
 * while calls are answered promptly.
 */
final class Detours {
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(600);

  /** No node leads this shard, so each answers at once. */
  private static final Inquiry PROBE = Inquiry.newBuilder().setShard(-1).build();

  private final Environment env;
  private final Consumer<NodeId> onSilence;
  private final Set<NodeId> silent = new TreeSet<>();
  private final Map<NodeId, Long> probedAtNanos = new HashMap<>();
  private final Map<NodeId, Long> answeredAtNanos = new HashMap<>();

  /**
   * @param onSilence hears of each probe that got no answer
   */
  Detours(Environment env, Consumer<NodeId> onSilence) {
    this.env = env;
    this.onSilence = onSilence;
  }

  boolean isSilent(NodeId node) {
    return silent.contains(node);
  }

  /** Whether a probe of the node is still unanswered. */
  boolean isInDoubt(NodeId node) {
    return probedAtNanos.containsKey(node);
  }

  boolean isInDoubtFor(NodeId node, Duration time) {
    Long at = probedAtNanos.get(node);
    return at != null && env.loop().nanoTime() - at >= time.toNanos();
  }

  boolean hasAnsweredWithin(NodeId node, Duration time) {
    Long at = answeredAtNanos.get(node);
    return at != null && env.loop().nanoTime() - at < time.toNanos();
  }

  /** Tells a node that is slow to answer a call from one that cannot be heard. */
  void probe(NodeId node) {
    if (node.equals(env.self()) || probedAtNanos.putIfAbsent(node, env.loop().nanoTime()) != null) {
      return;
    }
    Futures.guard(
        env.loop(),
        env.rpc()
            .call(node, Question.HEAD.method(), PROBE, PROBE_TIMEOUT)
            .handle((_, failure) -> {
              probedAtNanos.remove(node);
              if (failure == null) {
                answeredAtNanos.put(node, env.loop().nanoTime());
                return silent.remove(node);
              }
              silent.add(node);
              onSilence.accept(node);
              return true;
            }));
  }
}
