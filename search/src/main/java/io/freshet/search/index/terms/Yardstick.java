package io.freshet.search.index.terms;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;

/**
 * The field weights and mean lengths by which postings get their <em>codes</em>. A code is a byte
 * that bounds a term's weight in a doc, over all its fields. Searches score by weights and lengths
 * of their own, and only prune by codes, so a yardstick never changes a score.
 */
public final class Yardstick {
  /** This code bounds nothing. It occurs only where many fields hold the same term. */
  public static final int TOP_CODE = 255;

  /** For a field of which nothing is known. */
  public static final Field USUAL = new Field(1, 20);

  static final Yardstick NONE = new Yardstick(new int[0], new Field[0], 1);

  /** Equal ones are one object, so that a search works out what codes are worth only once. */
  private static final Interner<Yardstick> SHARED = Interners.newWeakInterner();

  public static final double K1 = 1.2;
  public static final double B = 0.75;
  private static final int CODES = 250;
  private static final int FIELDS_THAT_CODES_COVER = 4;

  /** A search may give a field far more weight than it has by default. */
  private static final float LEAST_SHARE_OF_TOP_WEIGHT = 1 / 64f;

  // Lengths err on the long side, since a longer mean in a search loosens every bound.
  private static final float LENGTH_MARGIN = 1.04f;
  private static final float LEAST_FITTING_MEAN = 0.88f;
  private static final float MOST_FITTING_MEAN = 1.02f;
  private static final int LEAST_SAMPLES = 100;
  private static final int ERRORS_OF_DOUBT = 3;

  public record Field(float weight, float meanLength) {
    double earned(int occurrences, int length) {
      return weight * share(occurrences, damping(length, meanLength));
    }
  }

  /** Each field's {@link Layout#key}, rising. */
  private final int[] keys;

  private final Field[] fields;

  /** The weight that a code of 1 stands for. */
  final float unit;

  private Yardstick(int[] keys, Field[] fields, float unit) {
    this.keys = keys;
    this.fields = fields;
    this.unit = unit;
  }

  /** BM25's share of a field's weight that so many occurrences earn. */
  public static double share(int occurrences, double damping) {
    return occurrences / (occurrences + damping);
  }

  public static double damping(int length, float meanLength) {
    return K1 * (1 - B + B * length / meanLength);
  }

  Field of(int field) {
    int index = Arrays.binarySearch(keys, field);
    return index < 0 ? USUAL : fields[index];
  }

  /** What a code of 1 is at most worth in a field that a search weighs in this way. */
  public float worth(int field, Field searched) {
    Field own = of(field);
    return unit * searched.weight / own.weight * Math.max(1, searched.meanLength / own.meanLength);
  }

  /** By how much its codes must be multiplied to be bounds by another yardstick. */
  float scaleTo(Yardstick other) {
    if (equals(other)) {
      return 1;
    }
    float most = 0;
    for (int field : Ints.concat(keys, other.keys)) {
      most = Math.max(most, worth(field, other.of(field)));
    }
    return most / other.unit;
  }

  /** It is equal to this one while that still fits, so that merges can copy codes. */
  Yardstick revised(Map<Integer, Float> weights, FieldLengths seen) {
    if (weights.isEmpty()) {
      return this;
    }
    float top = Math.max(Float.MIN_NORMAL * CODES, Collections.max(weights.values()));
    int[] weighed = weights.keySet().stream().mapToInt(key -> key).sorted().toArray();
    Field[] revised = new Field[weighed.length];
    float sum = 0;
    for (int i = 0; i < weighed.length; i++) {
      float length = of(weighed[i]).meanLength;
      if (seen.samples(weighed[i]) >= LEAST_SAMPLES && !fits(length, seen, weighed[i])) {
        length = seen.mean(weighed[i]) * LENGTH_MARGIN;
      }
      float weight =
          Math.max(weights.getOrDefault(weighed[i], 0f), top * LEAST_SHARE_OF_TOP_WEIGHT);
      revised[i] = new Field(weight, length);
      sum += weight;
    }
    return SHARED.intern(
        new Yardstick(weighed, revised, Math.min(sum, FIELDS_THAT_CODES_COVER * top) / CODES));
  }

  /** Lengths of transcripts vary so much that two samples' means often differ by a twentieth. */
  private static boolean fits(float length, FieldLengths seen, int field) {
    float doubt = ERRORS_OF_DOUBT * seen.error(field);
    return seen.mean(field) + doubt >= LEAST_FITTING_MEAN * length
        && seen.mean(field) - doubt <= MOST_FITTING_MEAN * length;
  }

  /** The code of a term at these positions of a doc. */
  int code(Layout doc, int[] positions, int count) {
    return code(doc, positions, count, _ -> true);
  }

  /** The same, were only some fields there. It is 0 if none of them has the term. */
  int code(Layout doc, int[] positions, int count, IntPredicate fieldCounts) {
    double weight = 0;
    for (int place = 0, at = 0; at < count; place++) {
      int first = at;
      while (at < count && positions[at] < doc.end(place)) {
        at++;
      }
      if (at > first && fieldCounts.test(doc.field(place))) {
        weight += of(doc.field(place)).earned(at - first, doc.length(place));
      }
    }
    return code(weight);
  }

  int code(double weight) {
    return (int) Math.min(TOP_CODE, Math.ceil(weight / unit));
  }

  void writeTo(DataOutput out) throws IOException {
    out.writeVInt(keys.length);
    for (int i = 0; i < keys.length; i++) {
      out.writeVInt(keys[i]);
      out.writeInt(Float.floatToIntBits(fields[i].weight));
      out.writeInt(Float.floatToIntBits(fields[i].meanLength));
    }
    out.writeInt(Float.floatToIntBits(unit));
  }

  static Yardstick readFrom(DataInput in) throws IOException {
    int[] keys = new int[in.readVInt()];
    Field[] fields = new Field[keys.length];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = in.readVInt();
      fields[i] = new Field(readFloat(in), readFloat(in));
    }
    return SHARED.intern(new Yardstick(keys, fields, readFloat(in)));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Yardstick that
        && Arrays.equals(keys, that.keys)
        && Arrays.equals(fields, that.fields)
        && Float.compare(unit, that.unit) == 0;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(fields);
  }

  private static float readFloat(DataInput in) throws IOException {
    return Float.intBitsToFloat(in.readInt());
  }
}
