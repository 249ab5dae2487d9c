package io.freshet.search.vector;

/** One search's progress through a run, a sorted log or a block. It visits a cluster only once. */
final class Part {
  /** A cluster's few outliers come first, so the first read is short: it may be the only one. */
  private static final int FIRST_READ = 8;

  static final int LONGEST_READ = 256;

  /** Reaching a cluster in memory costs as much as scanning so many slots. */
  private static final int SLOTS_PER_VISIT = 32;

  final int number;
  final ShardScan shard;
  final Slots slots;
  private final Probe probe;
  private final Extents extents;
  private final int words;
  private final boolean[] done;

  Part(int number, ShardScan shard, Slots slots, Probe probe) {
    this.number = number;
    this.shard = shard;
    this.slots = slots;
    this.probe = probe;
    extents = slots.extents();
    words = Sketch.words(slots.clusters().width());
    done = new boolean[slots.clusters().count()];
  }

  /** By cluster, what the target's cosine with its centre is very unlikely to exceed. */
  float[] highestCosines() {
    return probe.highestCosines();
  }

  /** Adds the clusters that have slots, and whose centres may be at least so near. */
  void offerNear(float least, Pool clusters) {
    float[] highest = probe.highestCosines();
    for (int cluster = 0; cluster < highest.length; cluster++) {
      if (highest[cluster] >= least && extents.size(cluster) > 0) {
        clusters.add(probe.cosine(cluster), number, cluster);
      }
    }
  }

  /**
   * Adds the clusters that are left and may hold a vector of this cosine.
   *
   * @return about what visiting them costs, in slots
   */
  long offerRest(float wanted, Pool clusters) {
    Clusters all = slots.clusters();
    float[] highest = probe.highestCosines();
    float[] loosest = extents.loosest();
    float[] sines = extents.sines();
    float slack = probe.slack(wanted);
    long cost = 0;
    for (int cluster = 0; cluster < highest.length; cluster++) {
      if (Clusters.mayHold(highest[cluster], loosest[cluster], sines[cluster], wanted, slack)
          && !done[cluster]
          && extents.size(cluster) > 0
          && mayHold(cluster, loosest[cluster], wanted)) {
        clusters.add(probe.cosine(cluster), number, cluster);
        boolean whole =
            slots instanceof Block || mayHold(cluster, all.table().lengths()[cluster], wanted);
        cost += SLOTS_PER_VISIT + (whole ? extents.size(cluster) : 0);
      }
    }
    return cost;
  }

  private boolean mayHold(int cluster, float closeness, float wanted) {
    return Clusters.mayHold(probe.cosine(cluster), closeness, wanted, probe.slack(wanted));
  }

  /**
   * Adds the cluster's slots that may have this cosine.
   *
   * @param sketches room for {@link #LONGEST_READ} of them
   * @return how many slots it read
   */
  int visit(int cluster, float wanted, long[] sketches, Pool hopeful) {
    if (done[cluster]) {
      return 0;
    }
    done[cluster] = true;
    float closeness = extents.loosest()[cluster];
    int start = extents.starts()[cluster];
    int end = extents.starts()[cluster + 1];
    int from = start;
    for (int read = FIRST_READ; from < end && mayHold(cluster, closeness, wanted); ) {
      int count = Math.min(read, end - from);
      slots.sketches(from, count, sketches, 0);
      keepHopeful(cluster, wanted, sketches, from, count, hopeful);
      closeness = Sketch.closeness(sketches[count * words - 1]);
      from += count;
      read = Math.min(LONGEST_READ, read * FIRST_READ);
    }
    return from - start;
  }

  private void keepHopeful(
      int cluster, float wanted, long[] sketches, int from, int count, Pool hopeful) {
    float base = probe.base(cluster);
    float agreeing = probe.agreeing(cluster);
    long[] accepted = shard.accepted();
    hopeful.reserve(count);
    if (accepted == null) {
      for (int i = 0; i < count; i++) {
        float highest = probe.highest(sketches, i * words, base, agreeing);
        hopeful.addIf(highest >= wanted, highest, number, from + i);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      if (ShardScan.has(accepted, Sketch.ordinal(sketches[(i + 1) * words - 1]))) {
        float highest = probe.highest(sketches, i * words, base, agreeing);
        hopeful.addIf(highest >= wanted, highest, number, from + i);
      }
    }
  }

  /** Adds one slot if it may have this cosine, unless its cluster has been visited. */
  void visitSlot(int slot, float wanted, long[] sketches, int at, Pool hopeful) {
    int cluster = Sketch.cluster(sketches[at + words - 1]);
    if (!done[cluster]) {
      float highest = probe.highest(sketches, at, probe.base(cluster), probe.agreeing(cluster));
      hopeful.addIf(highest >= wanted, highest, number, slot);
    }
  }
}
