package io.freshet.search.vector;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Takes the slots whose sketches are hopeful through the dearer steps: first their codes, and then
 * the filter. The best go first, and lift the threshold above most of the others.
 */
final class Funnel {
  /** So many codes are fetched from memory together. */
  private static final int CODES_AT_ONCE = 32;

  /** A band of codes is so many times the band that goes on to the filter. */
  private static final int CODES_PER_TEST = 3;

  private static final int MOST_WAITING = 1 << 14;
  private static final int LEAST_BAND = 16;
  private static final int MOST_BAND = 1 << 14;

  /** The share that the filter is said to accept counts as much as so many accepted items. */
  private static final int WEIGHT_OF_GUESS = 2;

  /** The slots that wait for their codes to be compared. */
  final Pool hopeful = new Pool();

  private final Pool compared = new Pool();
  private final Pool band = new Pool();
  private final List<Part> parts;
  private final Shortlist shortlist;
  private final byte[] components;
  private final boolean trustsSketches;
  private double tested;
  private double accepted = WEIGHT_OF_GUESS;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int touched;

  /**
   * @param share of the items, the most that the filter accepts
   * @param trustsSketches false if every slot's code is to be compared
   */
  Funnel(List<Part> parts, Shortlist shortlist, double share, boolean trustsSketches) {
    this.parts = parts;
    this.shortlist = shortlist;
    this.trustsSketches = trustsSketches;
    components = new byte[shortlist.target.components().length];
    tested = WEIGHT_OF_GUESS / share;
  }

  /** What a cluster or a sketch must be able to reach. */
  float threshold() {
    return trustsSketches ? shortlist.threshold() : Float.NEGATIVE_INFINITY;
  }

  /** The share of the near items that the filter has accepted. */
  double acceptedShare() {
    return accepted / tested;
  }

  /** From now on, only slots that the filter accepts are added. */
  void expectOnlyAccepted() {
    tested = accepted;
  }

  /** Leaves no slot waiting. */
  void settle() throws IOException {
    for (int tests = firstBand(); hopeful.size() + compared.size() > 0; ) {
      takeBand(tests);
      tests = Math.min(MOST_BAND, 2 * tests);
    }
  }

  /** Takes only the best slots, unless too many wait. A later threshold spares most others. */
  void raiseThreshold() throws IOException {
    takeBand(firstBand());
    if (hopeful.size() + compared.size() > MOST_WAITING) {
      settle();
    }
  }

  private int firstBand() {
    return Math.clamp((long) shortlist.slotsToFill(acceptedShare()), LEAST_BAND, MOST_BAND);
  }

  private void takeBand(int tests) throws IOException {
    hopeful.moveBest(CODES_PER_TEST * tests, band);
    compareBand();
    compared.dropBelow(shortlist.leastCosine());
    compared.moveBest(tests, band);
    testBand();
    hopeful.dropBelow(threshold());
    compared.dropBelow(shortlist.leastCosine());
  }

  private void compareBand() {
    float least = shortlist.leastCosine();
    compared.reserve(band.size());
    for (int from = 0; from < band.size(); from += CODES_AT_ONCE) {
      int to = Math.min(band.size(), from + CODES_AT_ONCE);
      for (int i = from; i < to; i++) {
        touched += slotsOf(i).touch(band.number(i));
      }
      for (int i = from; i < to; i++) {
        float cosine = shortlist.target.cosine(slotsOf(i).code(band.number(i), components));
        shortlist.noteCompared(cosine);
        compared.addIf(cosine >= least, cosine, band.part(i), band.number(i));
      }
    }
  }

  /** Asks each shard's sieve once. */
  private void testBand() throws IOException {
    long[] byPart = new long[band.size()];
    Arrays.setAll(byPart, i -> (long) band.part(i) << Integer.SIZE | i);
    Arrays.sort(byPart);
    int[] indexes = new int[byPart.length];
    Arrays.setAll(indexes, i -> (int) byPart[i]);
    for (int from = 0, to = 0; from < indexes.length; from = to) {
      ShardScan shard = shardOf(indexes[from]);
      while (to < indexes.length && shardOf(indexes[to]).equals(shard)) {
        to++;
      }
      test(shard, Arrays.copyOfRange(indexes, from, to));
    }
  }

  private void test(ShardScan shard, int[] indexes) throws IOException {
    int[] ordinals = new int[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      ordinals[i] = Sketch.ordinal(slotsOf(indexes[i]).label(band.number(indexes[i])));
    }
    IntPredicate passes = shard.among(ordinals);
    tested += indexes.length;
    for (int i = 0; i < indexes.length; i++) {
      int index = indexes[i];
      if (passes.test(ordinals[i])) {
        accepted++;
        if (band.cosine(index) >= shortlist.leastCosine()
            && shard.isCurrent(slotsOf(index), band.number(index), ordinals[i])) {
          shortlist.add(shard.source, ordinals[i], band.cosine(index));
        }
      }
    }
  }

  private Slots slotsOf(int inBand) {
    return parts.get(band.part(inBand)).slots;
  }

  private ShardScan shardOf(int inBand) {
    return parts.get(band.part(inBand)).shard;
  }
}
