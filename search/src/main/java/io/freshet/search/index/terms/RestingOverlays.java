package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Full overlays that are not being drained yet. One whose documents are being replaced quickly
 * stays on the heap while there is room, since most of what a drain wrote would soon be garbage.
 */
final class RestingOverlays {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** At this pace an overlay is spent in under a minute. */
  private static final double LEAST_SHARE_REPLACED_IN_A_PERIOD = 0.04;

  /** How many of its documents counted at the start of a period. */
  private record Count(int docs, long atNanos) {}

  /** The oldest is first. */
  private final Map<Segment, Count> overlays = new LinkedHashMap<>();

  void add(Segment overlay, long nowNanos) {
    overlays.put(overlay, new Count(overlay.currentCount(), nowNanos));
  }

  Set<Segment> all() {
    return overlays.keySet();
  }

  long bytes() {
    long bytes = 0;
    for (Segment overlay : all()) {
      bytes += ((Overlay) overlay.contents).bytes(overlay.maxDoc());
    }
    return bytes;
  }

  /** Gives up an overlay that is empty or should be drained now; null if there is none. */
  @Nullable Segment takeDue(long nowNanos, long roomBytes) {
    long bytes = bytes();
    for (Segment overlay : all()) {
      if (bytes > roomBytes || overlay.currentCount() == 0 || hasSettled(overlay, nowNanos)) {
        overlays.remove(overlay);
        return overlay;
      }
    }
    return null;
  }

  private boolean hasSettled(Segment overlay, long nowNanos) {
    Count before = requireNonNull(overlays.get(overlay));
    if (nowNanos - before.atNanos() < PERIOD.toNanos()) {
      return false;
    }
    add(overlay, nowNanos);
    return overlay.currentCount() > (1 - LEAST_SHARE_REPLACED_IN_A_PERIOD) * before.docs();
  }
}
