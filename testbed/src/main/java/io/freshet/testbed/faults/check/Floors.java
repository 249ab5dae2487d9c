package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.history.Event;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * How far things are known to have come, during a sweep over requests in the order of their starts.
 * What a request proves binds only the requests that start after its end.
 */
final class Floors<K> {
  /**
   * @param proof the request that showed it
   */
  record Floor(long position, @Nullable Event proof) {
    String source() {
      return switch (proof) {
        case Event.Read read -> read.toString();
        case Event.Write write ->
            "a write answered by node " + write.node() + " at " + Event.seconds(write.end());
        case null, default -> "its token";
      };
    }
  }

  private record Due<K>(long time, K key, Floor floor) {}

  static final Floor NONE = new Floor(0, null);

  private final Map<K, Floor> floors = new HashMap<>();
  private final PriorityQueue<Due<K>> due =
      new PriorityQueue<>(Comparator.comparingLong(Due::time));

  void advanceTo(long time) {
    while (!due.isEmpty() && due.element().time() < time) {
      Due<K> next = due.remove();
      if (next.floor().position() > get(next.key()).position()) {
        floors.put(next.key(), next.floor());
      }
    }
  }

  Floor get(K key) {
    return floors.getOrDefault(key, NONE);
  }

  void raise(K key, long position, Event proof) {
    if (position > get(key).position()) {
      due.add(new Due<>(proof.end(), key, new Floor(position, proof)));
    }
  }
}
