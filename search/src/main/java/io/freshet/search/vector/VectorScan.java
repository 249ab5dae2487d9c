package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.VectorIndex;
import io.freshet.search.vector.VectorView.Part;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import org.apache.lucene.util.VectorUtil;
import org.apache.lucene.util.hnsw.FloatHeap;

/**
 * One search for the vectors nearest to a target, over any number of views, which share one
 * threshold. It gives candidates; the caller ranks them by their exact values.
 *
 * <p>It bounds every slot's cosine from its bits, then works through the slots in bands, highest
 * bounds first. The first band usually holds the answer, and lifts the threshold above the rest.
 */
public final class VectorScan {
  /**
   * How many candidates beyond the wanted number are kept, when their codes cannot be told apart.
   */
  private static final int MOST_EXTRA_CANDIDATES = 1000;

  /** Two codes' rounding moves their cosine by about 0.4 of a step. This many is far past that. */
  private static final float ROUNDING_STEPS = 1.5f;

  /** One slot in so many is looked at to choose the bands. */
  private static final int SAMPLE_STEP = 256;

  private static final int FIRST_BAND_SAMPLES = 8;
  private static final int BAND_GROWTH = 6;

  /** Once a band would hold more than one slot in so many, it is cheaper to filter all items. */
  private static final int WIDEST_BAND = 16;

  /** Tests many items at once, which a filter does far faster than one at a time. */
  public interface Sieve {
    /** Which of these items may be returned. The answer is asked only about them. */
    IntPredicate among(int[] ordinals) throws IOException;

    /** Which of all items may be returned. */
    IntPredicate amongAll() throws IOException;
  }

  /**
   * @param source the number under which its view was added
   * @param highestCosine what its exact cosine is very unlikely to exceed
   */
  public record Candidate(int source, int ordinal, float highestCosine) {}

  private record Source(int number, long epoch, Sieve sieve, List<Bounded> blocks) {}

  /** By slot, a cosine that the true one is unlikely to exceed. */
  private record Bounded(Block block, float[] highest) {}

  private static final Comparator<Candidate> BY_COSINE =
      Comparator.comparingDouble(Candidate::highestCosine);

  private final Block.Kind kind;
  private final int dimensions;
  private final int wanted;
  private final Code target;
  private final float[] direction;
  private final float rounding;
  private final FloatHeap best;
  private final PriorityQueue<Candidate> worstFirst = new PriorityQueue<>(BY_COSINE);
  private final List<Source> sources = new ArrayList<>();
  private final byte[] code;
  private final long[] scratch;
  private float threshold = Float.NEGATIVE_INFINITY;

  /**
   * @param vector not all zeros; it is compared only with vectors of its own length
   */
  public VectorScan(FieldRef field, float[] vector, int wanted) {
    this.target = requireNonNull(Code.of(vector));
    this.kind = new Block.Kind(field, target.components().length);
    this.dimensions = vector.length;
    this.wanted = wanted;
    this.direction = new float[kind.width()];
    for (int i = 0; i < direction.length; i++) {
      direction[i] = target.scale() * target.components()[i];
    }
    this.rounding = ROUNDING_STEPS * target.scale();
    this.best = new FloatHeap(wanted);
    this.code = new byte[kind.width()];
    this.scratch = new long[kind.blockCapacity()];
  }

  /**
   * @param view of a {@link QuantizedVectors}
   */
  public void add(int source, VectorIndex.View view, Sieve sieve) {
    VectorView vectors = (VectorView) view;
    List<Bounded> blocks = new ArrayList<>();
    for (Part part : vectors.parts()) {
      if (part.block().kind.equals(kind)) {
        blocks.add(new Bounded(part.block(), highestCosines(part)));
      }
    }
    sources.add(new Source(source, vectors.epoch(), sieve, blocks));
  }

  /** Ends the search. */
  public List<Candidate> bestFirst() throws IOException {
    float[] sample = sortedSample();
    float upper = Float.POSITIVE_INFINITY;
    for (long samples = FIRST_BAND_SAMPLES; upper > threshold; samples *= BAND_GROWTH) {
      float lower =
          samples < sample.length ? sample[sample.length - (int) samples] : Float.NEGATIVE_INFINITY;

      boolean wide =
          sample.length >= WIDEST_BAND
              && Math.max(lower, threshold) < sample[sample.length - sample.length / WIDEST_BAND];
      for (Source source : sources) {
        if (wide) {
          compareRest(source, upper);
        } else {
          compareBand(source, Math.max(lower, threshold), upper);
        }
      }
      upper = wide ? Float.NEGATIVE_INFINITY : lower;
    }
    return worstFirst.stream().sorted(BY_COSINE.reversed()).toList();
  }

  private float[] highestCosines(Part part) {
    float[] highest = new float[part.size()];
    Sketch sketch = part.block().sketch();
    if (sketch != null) {
      sketch.highestCosines(direction, scratch, highest);
    } else {
      for (int slot = 0; slot < highest.length; slot++) {
        highest[slot] = cosine(part.block(), slot) + rounding;
      }
    }
    return highest;
  }

  private float[] sortedSample() {
    List<float[]> all =
        sources.stream().flatMap(source -> source.blocks().stream()).map(Bounded::highest).toList();
    float[] sample =
        new float
            [all.stream().mapToInt(highest -> Math.ceilDiv(highest.length, SAMPLE_STEP)).sum()];
    int size = 0;
    for (float[] highest : all) {
      for (int slot = 0; slot < highest.length; slot += SAMPLE_STEP) {
        sample[size++] = highest[slot];
      }
    }
    Arrays.sort(sample);
    return sample;
  }

  private record Slot(Block block, int index, float highest) {
    int ordinal() {
      return block.ordinals[index];
    }
  }

  /** Compares the codes of the accepted slots whose bounds lie in [lower, upper). */
  private void compareBand(Source source, float lower, float upper) throws IOException {
    List<Slot> band = new ArrayList<>();
    for (Bounded bounded : source.blocks()) {
      Block block = bounded.block();
      float[] highest = bounded.highest();
      for (int slot = next(highest, 0, lower);
          slot < highest.length;
          slot = next(highest, slot + 1, lower)) {
        if (highest[slot] < upper && isComparable(source, block, slot)) {
          band.add(new Slot(block, slot, highest[slot]));
        }
      }
    }
    IntPredicate accepted = source.sieve().among(band.stream().mapToInt(Slot::ordinal).toArray());
    for (Slot slot : band) {
      if (slot.highest() >= threshold && accepted.test(slot.ordinal())) {
        offer(source, slot.ordinal(), cosine(slot.block(), slot.index()));
      }
    }
  }

  /** Compares the codes of all accepted slots whose bounds are below {@code upper}. */
  private void compareRest(Source source, float upper) throws IOException {
    IntPredicate accepted = source.sieve().amongAll();
    for (Bounded bounded : source.blocks()) {
      Block block = bounded.block();
      float[] highest = bounded.highest();
      for (int slot = 0; slot < highest.length; slot++) {
        if (accepted.test(block.ordinals[slot])
            && highest[slot] >= threshold
            && highest[slot] < upper
            && isComparable(source, block, slot)) {
          offer(source, block.ordinals[slot], cosine(block, slot));
        }
      }
    }
  }

  private boolean isComparable(Source source, Block block, int slot) {
    return block.isLive(slot, source.epoch()) && block.dimensions[slot] == dimensions;
  }

  private static int next(float[] values, int from, float least) {
    for (int i = from; i < values.length; i++) {
      if (values[i] >= least) {
        return i;
      }
    }
    return values.length;
  }

  private float cosine(Block block, int slot) {
    System.arraycopy(block.components, slot * code.length, code, 0, code.length);
    return VectorUtil.dotProduct(code, target.components()) * block.scales[slot] * target.scale();
  }

  private void offer(Source source, int ordinal, float cosine) {
    if (cosine + rounding < threshold) {
      return;
    }
    best.offer(cosine - rounding);
    if (best.size() == wanted) {
      threshold = best.peek();
    }
    worstFirst.add(new Candidate(source.number(), ordinal, cosine + rounding));
    if (worstFirst.size() > wanted + MOST_EXTRA_CANDIDATES) {
      worstFirst.remove();
    }
  }
}
