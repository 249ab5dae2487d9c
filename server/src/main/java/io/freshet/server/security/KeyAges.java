package io.freshet.server.security;

import io.freshet.runtime.AgeClock;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long ago the control group was last known to hold each key, by digest. An age is never too
 * low: it counts from before the question that proved it, so nodes that pass it back and forth only
 * make it older. None outlasts a restart, so no wall clock can lower one. Any thread may call.
 */
final class KeyAges {
  private final AgeClock clock;
  private final Map<String, Long> inForceAtNanos = new ConcurrentHashMap<>();

  KeyAges(AgeClock clock) {
    this.clock = clock;
  }

  /** The present, by the clock of all moments that are noted here. */
  long nowNanos() {
    return clock.nanoTime();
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
        .map(at -> Duration.ofNanos(nowNanos() - at));
  }
}
