package io.freshet.testbed.simulate;

import io.freshet.control.Role;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A cluster's settings. Each seed draws its own, so that no bug hides behind one default.
 *
 * @param splitRoles whether staging and search live on different nodes
 */
record Shape(
    int nodes,
    int shards,
    int stagingCopies,
    int searchCopies,
    boolean splitRoles,
    long heapBytes,
    Duration replaceAfter) {
  private static final int MAX_DRAWN_SHARDS = 40;

  static final long TINY_HEAP = 256 << 10;
  static final long AMPLE_HEAP = 64 << 20;

  static Shape draw(int nodes, RandomGenerator random) {
    boolean split = nodes >= 6 && random.nextInt(3) == 0;
    return new Shape(
        nodes,
        Math.clamp(nodes / 4, random.nextInt(1, 4), MAX_DRAWN_SHARDS),
        nodes >= 5 && !split && random.nextInt(4) == 0 ? 5 : 3,
        random.nextInt(4) == 0 ? random.nextInt(1, 3) : 3,
        split,
        random.nextInt(3) == 0 ? AMPLE_HEAP : TINY_HEAP << random.nextInt(3),
        Duration.ofSeconds(random.nextBoolean() ? 2 : 20));
  }

  /** Three copies of everything, and every role on every node. */
  static Shape plain(int nodes, int shards, long heapBytes) {
    return new Shape(nodes, shards, 3, 3, false, heapBytes, Duration.ofSeconds(20));
  }

  /** Three shards, on nodes with shared or with separate roles. */
  static Shape withRoles(int nodes, boolean separate, int searchCopies) {
    return new Shape(nodes, 3, 3, searchCopies, separate, AMPLE_HEAP, Duration.ofSeconds(20));
  }

  /** The cluster chooses its search copies, and its shards too if their number is 0. */
  static Shape growing(int nodes, int shards) {
    return new Shape(nodes, shards, 3, 0, false, 16 * TINY_HEAP, Duration.ofSeconds(20));
  }

  Set<Role> rolesOf(int node) {
    if (!splitRoles) {
      return EnumSet.allOf(Role.class);
    }
    Set<Role> roles = EnumSet.of(Role.CONTROL, Role.GATEWAY);
    roles.addAll(node % 2 == 0 ? List.of(Role.STAGING) : List.of(Role.ASSEMBLER, Role.SEARCH));
    return roles;
  }

  @Override
  public String toString() {
    return "%d nodes%s, %d shards, %d staging and %d search copies, %d KiB of heap"
        .formatted(
            nodes,
            splitRoles ? " with split roles" : "",
            shards,
            stagingCopies,
            searchCopies,
            heapBytes >> 10);
  }
}
