package io.freshet.search.vector;

import io.freshet.search.index.column.Column;
import io.freshet.search.vector.VectorScan.Sieve;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** One shard's part in a {@link VectorScan}. It looks at each slot at most once. */
final class ShardScan {
  /** A cluster's few outliers come first, so the first read is short: it may be the only one. */
  private static final int FIRST_READ = 8;

  private static final int LONGEST_READ = 256;

  /** So many codes are fetched from memory together. */
  private static final int CODES_AT_ONCE = 32;

  /** Reaching a cluster in memory costs as much as scanning so many slots. */
  private static final int SLOTS_PER_VISIT = 32;

  /** So does going from an item to its slot. */
  private static final int SLOTS_PER_ACCEPTED = 24;

  /** A cluster of one part, and how near its centre is. */
  record Cluster(ShardScan shard, int part, int number, float cosine) {}

  private record Part(Slots slots, Probe probe, boolean[] done) {}

  private final int source;
  private final VectorStore.View store;
  private final Column.Reader locations;
  private final int dimensions;
  private final Sieve sieve;
  private final Shortlist shortlist;
  private final Part[] parts;
  private final int words;
  private final long[] sketches;
  private final byte[] components;

  /** A part, a slot and an ordinal for each slot that waits for the sieve. */
  private int[] waiting = {};

  private int waitingCount;
  private @Nullable BitSet allAccepted;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int touched;

  ShardScan(
      int source,
      VectorStore.View store,
      Column.Reader locations,
      int dimensions,
      Sieve sieve,
      Shortlist shortlist) {
    this.source = source;
    this.store = store;
    this.locations = locations;
    this.dimensions = dimensions;
    this.sieve = sieve;
    this.shortlist = shortlist;
    words = Sketch.words(store.width());
    sketches = new long[LONGEST_READ * words];
    components = new byte[store.width()];
    IdentityHashMap<Clusters, Probe> probes = new IdentityHashMap<>();
    parts = new Part[store.parts().size()];
    for (int i = 0; i < parts.length; i++) {
      Slots slots = store.parts().get(i);
      Probe probe = probes.computeIfAbsent(slots.clusters(), of -> new Probe(shortlist.target, of));
      parts[i] = new Part(slots, probe, new boolean[slots.clusters().count()]);
    }
  }

  long size() {
    return store.parts().stream().mapToLong(Slots::size).sum();
  }

  int waiting() {
    return waitingCount;
  }

  /** Offers each cluster whose centre is near enough. The blocks of the log are the farthest. */
  void offerClusters(NearestClusters nearest) {
    for (int part = 0; part < parts.length; part++) {
      boolean isRun = parts[part].slots() instanceof Run;
      for (int cluster = 0; cluster < parts[part].done().length; cluster++) {
        float cosine = isRun ? parts[part].probe().cosine(cluster) : -1;
        if (nearest.admits(cosine)) {
          nearest.add(new Cluster(this, part, cluster, cosine));
        }
      }
    }
  }

  /** Rules out the clusters that are too far by now, and says about how many slots are left. */
  long slotsLeft() {
    long left = 0;
    for (Part part : parts) {
      Slots slots = part.slots();
      for (int cluster = 0; cluster < part.done().length; cluster++) {
        part.done()[cluster] =
            part.done()[cluster] || !mayHold(part, cluster, slots.loosest(cluster));
        if (!part.done()[cluster]) {
          boolean whole =
              slots instanceof Block
                  || mayHold(part, cluster, part.probe().typicalCloseness(cluster));
          left += SLOTS_PER_VISIT + (whole ? slots.start(cluster + 1) - slots.start(cluster) : 0);
        }
      }
    }
    return left;
  }

  private boolean mayHold(Part part, int cluster, float closeness) {
    return part.slots()
        .clusters()
        .mayHold(part.probe().cosine(cluster), closeness, shortlist.threshold());
  }

  /** Makes the cluster's slots that could be near wait for {@link #settle}. */
  void visit(int partNumber, int cluster) {
    Part part = parts[partNumber];
    if (part.done()[cluster]) {
      return;
    }
    part.done()[cluster] = true;
    float closeness = part.slots().loosest(cluster);
    int from = part.slots().start(cluster);
    int end = part.slots().start(cluster + 1);
    for (int read = FIRST_READ; from < end && mayHold(part, cluster, closeness); ) {
      int count = Math.min(read, end - from);
      part.slots().sketches(from, count, sketches, 0);
      keepHopeful(partNumber, cluster, from, count);
      closeness = Sketch.closeness(sketches[count * words - 1]);
      from += count;
      read = Math.min(LONGEST_READ, read * FIRST_READ);
    }
  }

  private void keepHopeful(int part, int cluster, int from, int count) {
    Probe probe = parts[part].probe();
    float base = probe.base(cluster);
    float agreeing = probe.agreeing(cluster);
    float threshold = shortlist.threshold();
    for (int i = 0; i < count; i++) {
      int ordinal = Sketch.ordinal(sketches[(i + 1) * words - 1]);
      if ((allAccepted == null || allAccepted.get(ordinal))
          && probe.highest(sketches, i * words, base, agreeing) >= threshold) {
        keep(part, from + i, ordinal);
      }
    }
  }

  /** Visits every cluster that is left, and settles whenever so many slots wait. */
  void visitRest(int mostWaiting) throws IOException {
    for (int part = 0; part < parts.length; part++) {
      for (int cluster = 0; cluster < parts[part].done().length; cluster++) {
        visit(part, cluster);
        if (waitingCount > mostWaiting) {
          settle();
        }
      }
    }
  }

  /** Compares the codes of the waiting slots that the sieve accepts, and says how many it did. */
  int settle() throws IOException {
    if (waitingCount == 0) {
      return 0;
    }
    int[] ordinals = new int[waitingCount];
    Arrays.setAll(ordinals, i -> waiting[3 * i + 2]);
    IntPredicate accepted = allAccepted == null ? sieve.among(ordinals) : allAccepted::get;
    waitingCount = 0;
    for (int i = 0; i < ordinals.length; i++) {
      if (accepted.test(ordinals[i])) {
        keep(waiting[3 * i], waiting[3 * i + 1], ordinals[i]);
      }
    }
    int passed = waitingCount;
    compareWaiting();
    return passed;
  }

  private void keep(int part, int slot, int ordinal) {
    int at = 3 * waitingCount++;
    waiting = ArrayUtil.grow(waiting, at + 3);
    waiting[at] = part;
    waiting[at + 1] = slot;
    waiting[at + 2] = ordinal;
  }

  private void compareWaiting() {
    for (int from = 0; from < waitingCount; from += CODES_AT_ONCE) {
      int to = Math.min(waitingCount, from + CODES_AT_ONCE);
      for (int i = from; i < to; i++) {
        touched += parts[waiting[3 * i]].slots().touch(waiting[3 * i + 1]);
      }
      for (int i = from; i < to; i++) {
        compare(parts[waiting[3 * i]].slots(), waiting[3 * i + 1], waiting[3 * i + 2]);
      }
    }
    waitingCount = 0;
  }

  private void compare(Slots slots, int slot, int ordinal) {
    float cosine = shortlist.target.cosine(slots.code(slot, components));
    if (shortlist.admits(cosine)) {
      long location = locations.get(ordinal);
      if (Location.dimensions(location) == dimensions
          && slots.isCurrent(slot, Location.position(location))) {
        shortlist.add(source, ordinal, cosine);
      }
    }
  }

  /**
   * Ends the scan with the sieve's answer for every item. If few pass, it goes from them to their
   * slots.
   */
  void finishAmongAccepted() throws IOException {
    BitSet accepted = sieve.amongAll();
    if ((long) SLOTS_PER_ACCEPTED * accepted.cardinality() < slotsLeft()) {
      visitAccepted(accepted);
    } else {
      allAccepted = accepted;
      visitRest(LONGEST_READ);
      settle();
    }
  }

  private void visitAccepted(BitSet accepted) {
    int[] ordinals = new int[LONGEST_READ];
    for (int next = accepted.nextSetBit(0); next >= 0; ) {
      int count = 0;
      for (; next >= 0 && count < ordinals.length; next = accepted.nextSetBit(next + 1)) {
        ordinals[count++] = next;
      }
      visitItems(Arrays.copyOf(ordinals, count));
    }
  }

  /** Each step is a loop of its own, so that its cache misses overlap. */
  private void visitItems(int[] ordinals) {
    long[] found = new long[ordinals.length];
    locations.get(ordinals, ordinals.length, found);
    int[] addresses = new int[ordinals.length];
    int count = 0;
    for (int i = 0; i < ordinals.length; i++) {
      if (Location.dimensions(found[i]) == dimensions) {
        addresses[count++] = store.address(ordinals[i], Location.position(found[i]));
      }
    }
    for (int i = 0; i < count; i++) {
      parts[store.partOf(addresses[i])]
          .slots()
          .sketches(store.slotOf(addresses[i]), 1, sketches, i * words);
    }
    for (int i = 0; i < count; i++) {
      Part part = parts[store.partOf(addresses[i])];
      long label = sketches[(i + 1) * words - 1];
      int cluster = Sketch.cluster(label);
      Probe probe = part.probe();
      if (!part.done()[cluster]
          && probe.highest(sketches, i * words, probe.base(cluster), probe.agreeing(cluster))
              >= shortlist.threshold()) {
        keep(store.partOf(addresses[i]), store.slotOf(addresses[i]), Sketch.ordinal(label));
      }
    }
    compareWaiting();
  }
}
