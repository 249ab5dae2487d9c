package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.freshet.model.config.FieldRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongToDoubleFunction;
import org.apache.lucene.util.hnsw.FloatHeap;

/**
 * One search for the vectors nearest to a target, over any number of views, which share one
 * threshold. It gives candidates; the caller ranks them by their exact values.
 *
 * <p>It starts with the nearest clusters, which usually hold the answer and lift the threshold
 * above most others. They also show what share of the items the filter accepts. Then it takes the
 * cheapest way to the end: through the clusters that are left, through all slots in order, or
 * through the items that are accepted.
 */
public final class VectorScan {
  /** A search of no more slots compares every code. */
  private static final int FEW_SLOTS = 4096;

  /** So does one whose filter can accept no more items. */
  private static final int FEW_ACCEPTED = 256;

  /** Finding more of the nearest slots would save nothing. */
  private static final int MOST_REACH = 4096;

  /** With more wanted slots in the nearest clusters, those are all but sure to give a floor. */
  private static final int MOST_TOO_FEW_FOR_A_FLOOR = 16;

  /** With this margin, a second floor hardly adds to the chance that one is too high. */
  private static final double MARGIN_OF_A_SECOND_FLOOR = 1.5;

  /** The search begins with about so many centres. */
  private static final int NEAREST_CENTRES = 24;

  /** Centres within this of the nearest are visited together: one topic's, in all the shards. */
  private static final float FIRST_MARGIN = 0.1f;

  private static final int SECOND_BAND = 2;

  /** The threshold is raised once so many slots have been read, and then ever more seldom. */
  private static final int FIRST_ROUND = 8192;

  private static final int LONGEST_ROUND = 1 << 16;

  private static final int MOST_FROM_ACCEPTED = 1024;

  /** Finding every accepted item costs as much for each as scanning so many slots. */
  private static final int SLOTS_PER_ACCEPTED = 2;

  /** Going from an item to its slot does. */
  private static final int SLOTS_PER_LOOKUP = 24;

  /** Comparing one code and testing its item in the sieve do. */
  private static final int SLOTS_PER_TEST = 24;

  /** Passing over so many rejected items, as bits, costs as much as scanning one slot. */
  private static final int ITEMS_PER_SLOT = 64;

  /**
   * Under a narrow filter, the codes that a sweep of copies leaves make it so many times dearer.
   */
  private static final int SWEEP_WITH_CODES = 6;

  /** Tests many items at once, which a filter does far faster than one at a time. */
  public interface Sieve {
    /** Which of these items may be returned. The answer is asked only about them. */
    IntPredicate among(int[] ordinals) throws IOException;

    /** Gives the ordinal of each item that may be returned, once. */
    void forEachAccepted(IntConsumer action) throws IOException;

    /** About how many items may be returned, or more. It decides only how they are found. */
    long mostAccepted();
  }

  /**
   * @param source the number under which its view was added
   * @param score by the cosine of its code
   * @param highestScore what its exact score is very unlikely to exceed
   */
  public record Candidate(int source, int ordinal, float score, float highestScore) {}

  private final VectorIndex.Kind kind;
  private final int dimensions;
  private final Code target;
  private final Shortlist shortlist;
  private final List<ShardScan> shards = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();
  private final long[] sketches;
  private final Pool clusters = new Pool();
  private long size;
  private long inSections;
  private long costOfAll;
  private long costWithCopies;
  private long mostAccepted;
  private int round = FIRST_ROUND;
  private int unsettled;
  private boolean missesNone;
  private SectionSketches.Shelf shelf = SectionSketches.Shelf.NONE;
  private double reachInAnySection = Double.POSITIVE_INFINITY;

  /**
   * @param vector not all zeros; it is compared only with vectors of its own length
   */
  public VectorScan(FieldRef field, float[] vector, int wanted, Boosting boosting) {
    kind = new VectorIndex.Kind(field, Code.widthFor(vector.length));
    dimensions = vector.length;
    target = requireNonNull(Code.of(vector));
    shortlist = new Shortlist(target, wanted, boosting);
    sketches = ScanRoom.ofThisThread().sketches(kind.width());
  }

  /** How far a candidate's score is very unlikely to be from its exact cosine with a vector. */
  public static float rounding(float[] vector) {
    return Shortlist.roundingOf(requireNonNull(Code.of(vector)));
  }

  /**
   * @param sections as bits; the sieve accepts no item of any other
   */
  public void add(int source, VectorIndex.View view, long sections, Sieve sieve) {
    VectorIndex.Held held = view.kinds.get(kind);
    if (held != null) {
      int known = parts.size();
      shards.add(
          new ShardScan(
              source,
              held.store(),
              held.locations().at(view.snapshot),
              view.snapshot.items(),
              dimensions,
              sieve,
              of -> new Probe(target, of),
              view.sections.ofRuns(),
              sections,
              parts));
      for (Part part : parts.subList(known, parts.size())) {
        inSections += part.inSections();
        costOfAll += part.costOfASweep();
        costWithCopies += part.costWithCopies();
      }
      size += held.store().size();
      mostAccepted += sieve.mostAccepted();
    }
  }

  /**
   * Has it compare every code, so that its result depends neither on the clusters nor on how many
   * are wanted.
   */
  public void missNone() {
    missesNone = true;
  }

  /**
   * Lets it ignore all but the nearest slots, accepted or not. Not with boosts.
   *
   * @param reachAmong how many of so many slots those are
   */
  public void stayWithin(LongToDoubleFunction reachAmong) {
    double slots = reachAmong.applyAsDouble(inSections);
    if (slots <= MOST_REACH && !isExhaustive()) {
      shortlist.stayWithin((int) Math.ceil(slots));
      if (inSections < size) {
        reachInAnySection = Math.ceil(MARGIN_OF_A_SECOND_FLOOR * reachAmong.applyAsDouble(size));
      }
    }
  }

  /** Lets it keep copies of the sections that it must read whole. */
  public void keepCopiesOn(SectionSketches.Shelf kept) {
    shelf = kept;
  }

  /** Lets it ignore the vectors that have a lower score. */
  public void startFrom(float score) {
    shortlist.raiseTo(score);
  }

  /** After the search, the cosine below which it has ignored vectors for being out of its reach. */
  public float floor() {
    return shortlist.floor();
  }

  /** Whether it has so few vectors to choose from that it compares every code, and misses none. */
  private boolean isExhaustive() {
    return missesNone || size <= FEW_SLOTS || mostAccepted <= FEW_ACCEPTED;
  }

  /** Ends the search. */
  public List<Candidate> bestFirst() throws IOException {
    boolean few = isExhaustive();
    Funnel funnel =
        new Funnel(parts, shortlist, Math.min(1, (mostAccepted + 1.0) / inSections), !few);
    if (size > FEW_SLOTS && !isFilterTooNarrow(funnel)) {
      offerNearest();
      findFloorInAnySection();
      visitClusters(funnel, () -> isFilterTooNarrow(funnel));
      clusters.clear();
    }
    long byCluster = offerRest(funnel, costWithCopies);
    if (byCluster < costWithCopies) {
      finishWithoutCopies(funnel, byCluster);
    } else if (costOfVisitingAccepted(funnel) > SWEEP_WITH_CODES * costWithCopies && takeCopies()) {
      sweep(funnel);
    } else {
      finishWithoutCopies(funnel, offerRest(funnel, costOfAll));
    }
    return shortlist.bestFirst();
  }

  /** False if the copies that the shelf has would hardly shorten a sweep. */
  private boolean takeCopies() {
    if (!hasRoomForCopies(/* areFine= */ false)) {
      return false;
    }
    boolean areFine = hasRoomForCopies(/* areFine= */ true);
    long cost = 0;
    for (Part part : parts) {
      cost += part.takeCopies(shelf, areFine) ? part.costWithCopies() : part.costOfASweep();
    }
    return cost < (costWithCopies + costOfAll) / 2;
  }

  private boolean hasRoomForCopies(boolean areFine) {
    return shelf.hasRoomFor(size * SectionSketches.bytesOfASlot(kind.width(), areFine));
  }

  private void finishWithoutCopies(Funnel funnel, long byCluster) throws IOException {
    long throughClusters = Math.min(byCluster, costOfAll);
    if (2 * likelyAccepted(funnel) < inSections
        && costOfSievingAll(funnel) < throughClusters
        && sieveAll(funnel) < throughClusters) {
      visitAccepted(funnel);
    } else if (byCluster > costOfAll) {
      sweep(funnel);
    } else {
      if (funnel.threshold() <= 0) {
        parts.forEach(part -> part.offerRest(funnel.threshold(), Long.MAX_VALUE, clusters));
      }
      visitClusters(funnel, () -> false);
    }
  }

  /** Blocks have no centre of their own, and are left for later. */
  private void offerNearest() {
    FloatHeap nearest = new FloatHeap(NEAREST_CENTRES);
    float least = Float.NEGATIVE_INFINITY;
    // Runs that share their clusters share this array.
    Set<float[]> seen = Sets.newIdentityHashSet();
    for (Part part : parts) {
      if (part.slots instanceof Run && seen.add(part.highestCosines())) {
        for (float cosine : part.highestCosines()) {
          if (cosine > least) {
            nearest.offer(cosine);
            least = nearest.size() < NEAREST_CENTRES ? least : nearest.peek();
          }
        }
      }
    }
    for (Part part : parts) {
      if (!(part.slots instanceof Block)) {
        part.offerNear(least, clusters);
      }
    }
  }

  /**
   * A small shard has too few near slots in the wanted sections to give a floor, and without one
   * would read all their slots. Those of the other sections show as well how near is near enough.
   */
  private void findFloorInAnySection() {
    float least = clusters.best() - FIRST_MARGIN;
    int slots = 0;
    for (int i = 0; i < clusters.size(); i++) {
      Extents extents = parts.get(clusters.part(i)).slots.extents();
      slots += clusters.cosine(i) < least ? 0 : extents.size(clusters.number(i));
    }
    if (slots < reachInAnySection || slots * inSections > MOST_TOO_FEW_FOR_A_FLOOR * size) {
      return;
    }
    Pool near = new Pool();
    for (int i = 0; i < clusters.size(); i++) {
      if (clusters.cosine(i) >= least) {
        parts.get(clusters.part(i)).addEverySlot(clusters.number(i), sketches, near);
      }
    }
    int reach = (int) reachInAnySection;
    Pool nearest = new Pool();
    near.moveBest(2 * reach, nearest);
    float[] cosines = new float[nearest.size()];
    byte[] components = new byte[kind.width()];
    for (int i = 0; i < cosines.length; i++) {
      cosines[i] =
          target.cosine(parts.get(nearest.part(i)).slots.code(nearest.number(i), components));
    }
    Arrays.sort(cosines);
    if (cosines.length >= reach) {
      shortlist.raiseFloorTo(cosines[cosines.length - reach]);
    }
  }

  /**
   * Returns about what visiting them costs, in slots, and stops past the most that it may. Without
   * a threshold no cluster can be ruled out, so none is looked at until it must be.
   */
  private long offerRest(Funnel funnel, long mostCost) {
    if (funnel.threshold() <= 0) {
      return costOfAll;
    }
    clusters.clear();
    long cost = 0;
    for (Part part : parts) {
      cost += cost > mostCost ? 0 : part.offerRest(funnel.threshold(), mostCost - cost, clusters);
    }
    return cost;
  }

  /** Visits those of the pool, the nearest first, until none is left or it is told to stop. */
  private void visitClusters(Funnel funnel, BooleanSupplier stop) throws IOException {
    Pool band = new Pool();
    clusters.moveBestWithin(FIRST_MARGIN, band);
    for (int count = SECOND_BAND; band.size() > 0 && !stop.getAsBoolean(); count *= 2) {

      for (int i = 0; i < band.size(); i++) {
        Part part = parts.get(band.part(i));
        settleIfDue(
            part.visit(band.number(i), funnel.threshold(), sketches, funnel.hopeful), funnel);
      }
      funnel.settle();
      unsettled = 0;
      clusters.moveBest(count, band);
    }
  }

  private void sweep(Funnel funnel) throws IOException {
    for (Part part : parts) {
      int read;
      do {
        read = part.sweep(funnel.threshold(), sketches, funnel.hopeful);
        settleIfDue(read, funnel);
      } while (read > 0);
    }
    funnel.settle();
  }

  private void settleIfDue(int read, Funnel funnel) throws IOException {
    unsettled += read;
    if (unsettled >= round) {
      funnel.raiseThreshold();
      unsettled = 0;
      round = Math.min(LONGEST_ROUND, 2 * round);
    }
  }

  /** Whether filling the shortlist from near slots would cost more than visiting all accepted. */
  private boolean isFilterTooNarrow(Funnel funnel) {
    return SLOTS_PER_TEST * shortlist.slotsToFill(funnel.acceptedShare())
        > costOfVisitingAccepted(funnel);
  }

  private double costOfVisitingAccepted(Funnel funnel) {
    return costOfSievingAll(funnel) + SLOTS_PER_LOOKUP * likelyAccepted(funnel);
  }

  private double likelyAccepted(Funnel funnel) {
    return Math.min((double) mostAccepted, inSections * funnel.acceptedShare());
  }

  private double costOfSievingAll(Funnel funnel) {
    return Math.min((double) size / ITEMS_PER_SLOT, (double) SLOTS_PER_ACCEPTED * mostAccepted)
        + SLOTS_PER_ACCEPTED * likelyAccepted(funnel);
  }

  /** Returns what visiting the accepted items would cost, in slots. */
  private long sieveAll(Funnel funnel) throws IOException {
    long accepted = 0;
    for (ShardScan shard : shards) {
      accepted += shard.sieveAll();
    }
    funnel.expectOnlyAccepted();
    return SLOTS_PER_LOOKUP * accepted;
  }

  private void visitAccepted(Funnel funnel) throws IOException {
    for (ShardScan shard : shards) {
      while (shard.visitAccepted(funnel.threshold(), sketches, funnel.hopeful)) {
        if (funnel.hopeful.size() >= MOST_FROM_ACCEPTED) {
          funnel.settle();
        }
      }
    }
    funnel.settle();
  }
}
