package io.freshet.testbed.simulate;

import io.freshet.control.Role;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A cluster's settings. Each seed draws its own, so that no bug hides behind one default. */
record Shape(
    int nodes,
    int shards,
    int stagingCopies,
    int searchCopies,
    Roles roles,
    long heapBytes,
    Duration replaceAfter) {
  enum Roles {
    SHARED,
    /** Staging and search live on different nodes. */
    SPLIT,
    /** One node only assembles, one only searches, and the rest hold staging. */
    LONE,
    /** Only the first three nodes have the control role, and they hold no data. */
    CONTROL_APART,
    /** The first four have it, and search too. Only the others hold staging. */
    CONTROL_WITH_SEARCH
  }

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
        split ? Roles.SPLIT : Roles.SHARED,
        random.nextInt(3) == 0 ? AMPLE_HEAP : TINY_HEAP << random.nextInt(3),
        Duration.ofSeconds(random.nextBoolean() ? 2 : 20));
  }

  /** Three copies of everything, and every role on every node. */
  static Shape plain(int nodes, int shards, long heapBytes) {
    return new Shape(nodes, shards, 3, 3, Roles.SHARED, heapBytes, Duration.ofSeconds(20));
  }

  /** Three shards, on nodes with shared or with separate roles. */
  static Shape withRoles(int nodes, Roles roles, int searchCopies) {
    return new Shape(nodes, 3, 3, searchCopies, roles, AMPLE_HEAP, Duration.ofSeconds(20));
  }

  /** A cluster that can lose most of its control group, and often no shard with it. */
  static Shape toRecover(int nodes, RandomGenerator random) {
    List<Roles> kinds = List.of(Roles.CONTROL_APART, Roles.CONTROL_WITH_SEARCH, Roles.SHARED);
    Roles roles = kinds.get(random.nextInt(kinds.size()));
    return new Shape(
        nodes,
        Math.clamp(nodes / 4, random.nextInt(1, 4), MAX_DRAWN_SHARDS),
        3,
        3,
        roles,
        random.nextBoolean() ? AMPLE_HEAP : 4 * TINY_HEAP,
        Duration.ofSeconds(random.nextBoolean() ? 2 : 20));
  }

  /** The cluster chooses its search copies, and its shards too if their number is 0. */
  static Shape growing(int nodes, int shards) {
    return new Shape(nodes, shards, 3, 0, Roles.SHARED, 16 * TINY_HEAP, Duration.ofSeconds(20));
  }

  boolean splitRoles() {
    return roles != Roles.SHARED;
  }

  Set<Role> rolesOf(int node) {
    if (!splitRoles()) {
      return EnumSet.allOf(Role.class);
    }
    Set<Role> own = EnumSet.of(Role.CONTROL, Role.GATEWAY);
    if (roles == Roles.CONTROL_APART) {
      return node < 3 ? own : EnumSet.complementOf(EnumSet.of(Role.CONTROL));
    }
    if (roles == Roles.CONTROL_WITH_SEARCH) {
      return node < 4
          ? EnumSet.of(Role.CONTROL, Role.GATEWAY, Role.SEARCH)
          : EnumSet.of(Role.STAGING, Role.ASSEMBLER, Role.GATEWAY);
    }
    if (roles == Roles.LONE) {
      own.add(node == 0 ? Role.ASSEMBLER : node == 1 ? Role.SEARCH : Role.STAGING);
    } else {
      own.addAll(node % 2 == 0 ? List.of(Role.STAGING) : List.of(Role.ASSEMBLER, Role.SEARCH));
    }
    return own;
  }

  @Override
  public String toString() {
    return "%d nodes%s, %d shards, %d staging and %d search copies, %d KiB of heap"
        .formatted(
            nodes,
            splitRoles() ? " with split roles" : "",
            shards,
            stagingCopies,
            searchCopies,
            heapBytes >> 10);
  }
}
