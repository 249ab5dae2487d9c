package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The lengths of the text fields, in an even sample of some segments' docs. */
public final class FieldLengths {
  /** For each field that is not empty, its samples, their lengths and those squared. */
  private final Map<Integer, long[]> sums = new TreeMap<>();

  public static FieldLengths sample(List<SegmentView> segments, int docs) {
    FieldLengths lengths = new FieldLengths();
    int stride = (int) (segments.stream().mapToLong(SegmentView::maxDoc).sum() / docs) + 1;
    for (SegmentView segment : segments) {
      Layout layout = new Layout(segment.dictionary());
      for (int doc = stride / 2; doc < segment.maxDoc(); doc += stride) {
        int fields = segment.docs().contains(doc) ? layout.at(doc).fields() : 0;
        for (int place = 0; place < fields; place++) {
          lengths.add(layout.field(place), 1, layout.length(place));
        }
      }
    }
    return lengths;
  }

  public void add(int field, long samples, long words) {
    if (words > 0) {
      long[] sum = sums.computeIfAbsent(field, _ -> new long[3]);
      sum[0] += samples;
      sum[1] += words;
      sum[2] += words / Math.max(1, samples) * words;
    }
  }

  public Set<Integer> fields() {
    return sums.keySet();
  }

  public long samples(int field) {
    return sums.getOrDefault(field, new long[2])[0];
  }

  public long words(int field) {
    return sums.getOrDefault(field, new long[2])[1];
  }

  /** The standard error of a sampled field's {@link #mean}. */
  float error(int field) {
    long[] sum = requireNonNull(sums.get(field));
    double variance = (double) sum[2] / (double) sum[0] - Math.pow(mean(field), 2);
    return (float) Math.sqrt(Math.max(0, variance) / (double) sum[0]);
  }

  public float mean(int field) {
    return samples(field) == 0
        ? Yardstick.USUAL.meanLength()
        : (float) words(field) / samples(field);
  }
}
