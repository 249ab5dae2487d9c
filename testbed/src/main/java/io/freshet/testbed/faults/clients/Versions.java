package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The highest version that a client has drawn for each lane. */
final class Versions {
  private final Map<Lane, AtomicLong> latest = new ConcurrentHashMap<>();

  AtomicLong of(Item item, Group group) {
    return latest.computeIfAbsent(new Lane(item, group), _ -> new AtomicLong());
  }

  /** A write of the lane's next version. */
  Change put(Item item, Group group) {
    return Change.versioned(Change.Kind.PUT, item, group, of(item, group).incrementAndGet());
  }
}
