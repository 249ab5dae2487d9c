package io.freshet.search.query.execute.words;

import static io.freshet.search.index.terms.Yardstick.TOP_CODE;

import io.freshet.search.index.terms.Yardstick;
import io.freshet.search.query.execute.segments.Contenders;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks what a word can weigh by its code where {@link Overlap} counts. A code bounds the sum of the
 * word's plain BM25 weights, so the answer is the best way to spread that sum over the fields.
 *
 * @param lengths null if the fields may have any
 * @param worth the plain weight that a code of 1 stands for
 * @param clauses no doc meets more
 */
record OverlapBounds(
    List<Yardstick.Field> fields, UsualLengths.@Nullable Range lengths, float worth, int clauses) {
  /** Lengths and counts are tried in steps that grow by one part in so many. */
  private static final int STEPS = 12;

  /** By code, the highest weight, with the fields' factors. It never falls, and is 0 for 0. */
  float[] byCode() {
    double[] most = new double[TOP_CODE + 1];
    for (int field = 0; field < fields.size(); field++) {
      double[] own = byCode(field);
      most[TOP_CODE] += own[TOP_CODE];
      for (int code = TOP_CODE - 1; code >= 0; code--) {
        double best = 0;
        for (int part = 0; part <= code; part++) {
          best = Math.max(best, own[part] + most[code - part]);
        }
        most[code] = best;
      }
    }
    float[] bounds = new float[most.length];
    for (int code = 1; code <= TOP_CODE; code++) {
      bounds[code] = (float) Math.max(most[code], worth);
    }
    return bounds;
  }

  /** For one field, by the part of a code that it takes, rounded down. */
  private double[] byCode(int field) {
    double weight = fields.get(field).weight();
    float mean = fields.get(field).meanLength();
    int longest = lengths == null ? Integer.MAX_VALUE : lengths.longest().get(field);
    double[] most = new double[TOP_CODE + 1];
    for (long length = lengths == null ? 1 : lengths.shortest().get(field);
        length <= longest;
        length = endOfStep(length) + 1) {
      int end = (int) Math.min(longest, endOfStep(length));
      double plainDamping = Yardstick.damping(end, mean);
      double damping = Overlap.damping((double) length / mean);
      double factor = Overlap.factor(clauses, (int) length);
      for (long count = 1; count <= end; count = endOfStep(count) + 1) {
        double plain = weight * Yardstick.share((int) count, plainDamping);
        double own = weight * Yardstick.share((int) Math.min(end, endOfStep(count)), damping);
        int code = (int) Math.min(TOP_CODE, Contenders.SLACK * plain / worth);
        most[code] = Math.max(most[code], factor * (own + FieldWeights.UNIT));
      }
    }
    for (int code = 1; code <= TOP_CODE; code++) {
      most[code] = Math.max(most[code], most[code - 1]);
    }
    return most;
  }

  private static long endOfStep(long start) {
    return start + start / STEPS;
  }
}
