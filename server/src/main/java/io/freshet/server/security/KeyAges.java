package io.freshet.server.security;

import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long ago the control group was last known to hold each key, by digest. An age is never too
 * low: it counts from before the question that proved it, so nodes that pass it back and forth only
 * make it older. None outlasts a restart, so no wall clock is trusted. Any thread may call.
 */
final class KeyAges {
  private final Loop loop;
  private final Map<String, Long> inForceAtNanos = new ConcurrentHashMap<>();

  KeyAges(Loop loop) {
    this.loop = loop;
  }

  /** Notes all the keys that a read of the control group found. */
  void noteRead(Set<String> digests, long beganAtNanos) {
    inForceAtNanos.keySet().retainAll(digests);
    digests.forEach(digest -> noteInForce(digest, beganAtNanos));
  }

  void noteInForce(String digest, long atNanos) {
    inForceAtNanos.merge(digest, atNanos, (known, told) -> told - known > 0 ? told : known);
  }

  Optional<Duration> of(String digest) {
    return Optional.ofNullable(inForceAtNanos.get(digest))
        .map(at -> Duration.ofNanos(loop.nanoTime() - at));
  }
}
