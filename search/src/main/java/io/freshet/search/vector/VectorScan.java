package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.VectorIndex;
import io.freshet.search.vector.VectorView.Part;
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
 */
public final class VectorScan {
  /**
   * How many candidates beyond the wanted number are kept, when their codes cannot be told apart.
   */
  private static final int MOST_EXTRA_CANDIDATES = 1000;

  /**
   * Two codes' rounding moves their cosine by about 0.4 of a step. This many steps is far past
   * that.
   */
  private static final float ROUNDING_STEPS = 1.5f;

  /**
   * @param source the number under which its view was added
   * @param highestCosine what its exact cosine is very unlikely to exceed
   */
  public record Candidate(int source, int ordinal, float highestCosine) {}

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
  private final byte[] code;
  private final int[] scratch;
  private final float[] highest;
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
    this.scratch = new int[kind.blockCapacity()];
    this.highest = new float[kind.blockCapacity()];
  }

  /**
   * @param view of a {@link QuantizedVectors}
   * @param accepted by ordinal; it is asked only about vectors that could be among the nearest
   */
  public void add(int source, VectorIndex.View view, IntPredicate accepted) {
    VectorView vectors = (VectorView) view;
    for (Part part : vectors.parts()) {
      if (part.block().kind.equals(kind)) {
        scan(source, part, vectors.epoch(), accepted);
      }
    }
  }

  public List<Candidate> bestFirst() {
    return worstFirst.stream().sorted(BY_COSINE.reversed()).toList();
  }

  private void scan(int source, Part part, long epoch, IntPredicate accepted) {
    Block block = part.block();
    Sketch sketch = block.sketch();
    if (sketch == null) {
      Arrays.fill(highest, Float.POSITIVE_INFINITY);
    } else {
      sketch.highestCosines(direction, scratch, highest);
    }
    for (int slot = 0; slot < part.size(); slot++) {
      if (highest[slot] >= threshold
          && block.isLive(slot, epoch)
          && block.dimensions[slot] == dimensions
          && accepted.test(block.ordinals[slot])) {
        compare(source, block, slot);
      }
    }
  }

  private void compare(int source, Block block, int slot) {
    System.arraycopy(block.components, slot * code.length, code, 0, code.length);
    float cosine =
        VectorUtil.dotProduct(code, target.components()) * block.scales[slot] * target.scale();
    if (cosine + rounding < threshold) {
      return;
    }
    best.offer(cosine - rounding);
    if (best.size() == wanted) {
      threshold = best.peek();
    }
    worstFirst.add(new Candidate(source, block.ordinals[slot], cosine + rounding));
    if (worstFirst.size() > wanted + MOST_EXTRA_CANDIDATES) {
      worstFirst.remove();
    }
  }
}
