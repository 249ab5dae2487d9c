package io.freshet.search.vector;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One search's progress through a run, a sorted log or a block. It visits a cluster only once. */
final class Part {
  /** A cluster's few outliers come first, so the first read is short: it may be the only one. */
  private static final int FIRST_READ = 8;

  static final int LONGEST_READ = 256;

  private static final int CENTRES_AT_ONCE = 32;

  /** Reaching a cluster in memory costs as much as scanning so many slots. */
  private static final int SLOTS_PER_VISIT = 96;

  /** Reading a slot apart from its neighbours does. */
  private static final int SLOTS_PER_PICK = 3;

  /** Scanning one slot costs as much as so many in {@link SectionSketches}. */
  private static final int COPIES_PER_SLOT = 2;

  /** And as passing over so many of other sections. */
  private static final int PASSED_PER_SLOT = 32;

  final int number;
  final ShardScan shard;
  final Slots slots;
  private final Probe probe;
  private final Extents extents;
  private final int words;
  private final ScanRoom room = ScanRoom.ofThisThread();
  private final BitSet done = new BitSet();

  /** Null if every slot is read. */
  private final @Nullable SlotSections sections;

  private final long wantedSections;
  private final int inSections;
  private final float costOfASlot;
  private int swept;

  /** What a sweep has left of the sections' copies; null if it reads the run itself. */
  private @Nullable Iterator<SectionSketches.Piece> copied;

  Part(
      int number,
      ShardScan shard,
      Slots slots,
      Probe probe,
      @Nullable SlotSections sections,
      long wantedSections) {
    int wanted = sections == null ? slots.size() : sections.count(wantedSections);
    boolean picks = (long) SLOTS_PER_PICK * wanted < slots.size();
    this.sections = picks ? sections : null;
    this.wantedSections = wantedSections;
    inSections = picks ? wanted : slots.size();
    costOfASlot = picks ? (float) SLOTS_PER_PICK * wanted / slots.size() + 1f / PASSED_PER_SLOT : 1;
    this.number = number;
    this.shard = shard;
    this.slots = slots;
    this.probe = probe;
    extents = slots.extents();
    words = Sketch.words(slots.clusters().width());
  }

  /** About how many of its slots a search of every cluster would read. */
  int inSections() {
    return inSections;
  }

  /** What going through so many of its slots costs, in slots that are scanned. */
  long costOf(int count) {
    return (long) (costOfASlot * count);
  }

  long costOfASweep() {
    return costOf(slots.size());
  }

  long costWithCopies() {
    return slots instanceof Block ? costOfASweep() : inSections / COPIES_PER_SLOT;
  }

  /** By cluster, what the target's cosine with its centre is very unlikely to exceed. */
  float[] highestCosines() {
    return probe.highestCosines();
  }

  /** Adds the clusters that have slots, and whose centres may be at least so near. */
  void offerNear(float least, Pool clusters) {
    for (int cluster : probe.clustersFrom(least)) {
      if (extents.size(cluster) > 0) {
        clusters.add(probe.cosine(cluster), number, cluster);
      }
    }
  }

  /**
   * Adds the clusters that are left and may hold a vector of this cosine, until they cost too much.
   *
   * @return about what visiting them costs, in slots
   */
  long offerRest(float wanted, long mostCost, Pool clusters) {
    Clusters all = slots.clusters();
    float[] highest = probe.highestCosines();
    float[] loosest = extents.loosest();
    float[] sines = extents.sines();
    float slack = probe.slack(wanted);
    float[] margins = room.floats(highest.length);
    Clusters.margins(highest, loosest, sines, wanted, slack, margins);
    long cost = 0;
    int[] left = room.picked;
    for (int next = 0; next < highest.length && cost <= mostCost; ) {
      int count = 0;
      for (; next < highest.length && count < CENTRES_AT_ONCE; next++) {
        next = firstNotNegative(margins, next, highest.length);
        left[count] = next;
        count += next < highest.length && !done.get(next) ? 1 : 0;
      }
      probe.touch(left, count);
      for (int i = 0; i < count; i++) {
        int cluster = left[i];
        if (extents.size(cluster) > 0
            && Clusters.mayHold(probe.cosine(cluster), loosest[cluster], wanted, slack)) {
          clusters.add(probe.cosine(cluster), number, cluster);
          boolean whole =
              slots instanceof Block || mayHold(cluster, all.table().lengths()[cluster], wanted);
          cost += SLOTS_PER_VISIT + (whole ? costOf(extents.size(cluster)) : 0);
        }
      }
    }
    return cost;
  }

  /** Or the end. A loop of its own, so that the compiler unrolls it. */
  private static int firstNotNegative(float[] values, int from, int end) {
    for (int i = from; i < end; i++) {
      if (values[i] >= 0) {
        return i;
      }
    }
    return end;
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
    if (done.get(cluster)) {
      return 0;
    }
    done.set(cluster);
    float closeness = extents.loosest()[cluster];
    int start = extents.starts()[cluster];
    int end = extents.starts()[cluster + 1];
    int[] picked = room.picked;
    int all = 0;
    for (int from = start, read = sections == null ? FIRST_READ : 1;
        from < end && mayHold(cluster, closeness, wanted);
        read = Math.min(LONGEST_READ, read * FIRST_READ)) {
      int count = read(from, end, read, picked, sketches);
      if (count == 0) {
        break;
      }
      keepHopeful(cluster, wanted, sketches, 0, count, hopeful);
      closeness = Sketch.closeness(sketches[count * words - 1]);
      from = count < read ? end : picked[count - 1] + 1;
      all += count;
    }
    return all;
  }

  /** Adds a cluster's slots of all sections. That is no visit. */
  void addEverySlot(int cluster, long[] sketches, Pool into) {
    int end = extents.starts()[cluster + 1];
    for (int from = extents.starts()[cluster]; from < end; from += LONGEST_READ) {
      int count = readAll(from, end, LONGEST_READ, room.picked, sketches);
      keepHopeful(cluster, Float.NEGATIVE_INFINITY, sketches, 0, count, into);
    }
  }

  /** Has the sweep read copies of the wanted slots, if the shelf has them all. */
  boolean takeCopies(SectionSketches.Shelf shelf, boolean areFine) {
    if (slots instanceof Block) {
      return false;
    }
    Map<Object, SectionSketches.Picker> wanted =
        sections == null
            ? SectionSketches.stretchesOf(slots)
            : sections.firstMembersOf(wantedSections);
    List<SectionSketches.Piece> pieces = new ArrayList<>();
    boolean hasAll = true;
    for (Map.Entry<Object, SectionSketches.Picker> some : wanted.entrySet()) {
      SectionSketches copy =
          shelf.take(some.getKey(), () -> new SectionSketches(slots, some.getValue(), areFine));
      hasAll &= copy != null;
      pieces.addAll(copy == null ? List.of() : copy.pieces);
    }
    copied = hasAll ? pieces.iterator() : null;
    return hasAll;
  }

  /**
   * Goes on through the clusters that are left, as they lie. Where few could be skipped, that
   * spares each its own waits for memory.
   *
   * @return how many slots it read; 0 at the end
   */
  int sweep(float wanted, long[] sketches, Pool hopeful) {
    // Copies do not say whose slots they have.
    copied = shard.accepted() == null ? copied : null;
    if (copied != null && (copied.hasNext() || sections == null)) {
      return copied.hasNext() ? sweep(copied.next(), wanted, hopeful) : 0;
    }
    int count = read(swept, slots.size(), LONGEST_READ, room.picked, sketches);
    swept = count < LONGEST_READ ? slots.size() : room.picked[count - 1] + 1;
    for (int from = 0, to = 0; from < count; from = to) {
      int cluster = clusterOf(sketches, from);
      while (to < count && clusterOf(sketches, to) == cluster) {
        to++;
      }
      if (!done.get(cluster)) {
        keepHopeful(cluster, wanted, sketches, from, to, hopeful);
      }
    }
    return count;
  }

  private int sweep(SectionSketches.Piece piece, float wanted, Pool hopeful) {
    int[] found = room.ints(SectionSketches.SLOTS_OF_A_PIECE);
    float[] highest = room.floats(SectionSketches.SLOTS_OF_A_PIECE);
    int count = probe.findHopeful(piece, wanted, found, highest);
    hopeful.reserve(count);
    int[] starts = extents.starts();
    int visited = done.nextSetBit(0);
    for (int i = 0; i < count; i++) {
      int slot = piece.first() + piece.slots()[found[i]];
      while (visited >= 0 && slot >= starts[visited + 1]) {
        visited = done.nextSetBit(visited + 1);
      }
      hopeful.addIf(visited < 0 || slot < starts[visited], highest[found[i]], number, slot);
    }
    return piece.slots().length;
  }

  private int clusterOf(long[] sketches, int index) {
    return Sketch.cluster(sketches[(index + 1) * words - 1]);
  }

  /** Reads the first wanted slots in [from, to), and says how many there were. */
  private int read(int from, int to, int most, int[] picked, long[] sketches) {
    if (sections == null) {
      return readAll(from, to, most, picked, sketches);
    }
    int count =
        copied == null
            ? sections.pick(wantedSections, from, to, most, picked)
            : sections.pickStraysBeside(wantedSections, from, to, most, picked);
    ((Run) slots).sketches(picked, count, sketches);
    return count;
  }

  private int readAll(int from, int to, int most, int[] picked, long[] sketches) {
    int count = Math.min(most, to - from);
    slots.sketches(from, count, sketches, 0);
    for (int i = 0; i < count; i++) {
      picked[i] = from + i;
    }
    return count;
  }

  private void keepHopeful(
      int cluster, float wanted, long[] sketches, int from, int to, Pool hopeful) {
    int[] picked = room.picked;
    float base = probe.base(cluster);
    float agreeing = probe.agreeing(cluster);
    long[] accepted = shard.accepted();
    hopeful.reserve(to - from);
    for (int i = from; i < to; i++) {
      if (accepted == null
          || ShardScan.has(accepted, Sketch.ordinal(sketches[(i + 1) * words - 1]))) {
        float highest = probe.highest(sketches, i * words, base, agreeing);
        hopeful.addIf(highest >= wanted, highest, number, picked[i]);
      }
    }
  }

  /** Adds one slot if it may have this cosine, unless its cluster has been visited. */
  void visitSlot(int slot, float wanted, long[] sketches, int at, Pool hopeful) {
    int cluster = Sketch.cluster(sketches[at + words - 1]);
    if (!done.get(cluster)) {
      float highest = probe.highest(sketches, at, probe.base(cluster), probe.agreeing(cluster));
      hopeful.addIf(highest >= wanted, highest, number, slot);
    }
  }
}
