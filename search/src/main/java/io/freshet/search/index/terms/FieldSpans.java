package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Where some of the text fields lie in each doc of a stored segment, for any thread. With it, a
 * term's postings are cut down to those fields in one pass over their positions.
 */
public final class FieldSpans {
  private static final int STEPS_BETWEEN_CHECKS = 4096;

  private final Yardstick yardstick;
  private final Yardstick.Field[] fields;
  private final int maxDoc;

  /** For each doc and field, its first position and the one after its last. */
  private final int[] spans;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int touched;

  public FieldSpans(SegmentView segment, ImmutableIntArray keys, Runnable checkTime) {
    yardstick = segment.dictionary().yardstick();
    fields = keys.stream().mapToObj(yardstick::of).toArray(Yardstick.Field[]::new);
    maxDoc = segment.maxDoc();
    spans = new int[2 * fields.length * maxDoc];
    Layout layout = new Layout(segment.dictionary());
    for (int doc = 0; doc < maxDoc; doc++) {
      if (doc % STEPS_BETWEEN_CHECKS == 0) {
        checkTime.run();
      }
      for (int place = layout.at(doc).fields() - 1; place >= 0; place--) {
        int field = keys.indexOf(layout.field(place));
        if (field >= 0) {
          spans[2 * (doc * fields.length + field)] = layout.start(place);
          spans[2 * (doc * fields.length + field) + 1] = layout.end(place);
        }
      }
    }
  }

  public static long bytes(int maxDoc, int fields) {
    return 2L * Integer.BYTES * maxDoc * fields;
  }

  /** The docs that have the term in these fields, with the codes that these alone give it. */
  public WeightedDocs narrow(Postings term, Runnable checkTime) {
    IntsRefBuilder kept = entries(term, new int[] {0, maxDoc}, checkTime);
    return BestOfTerms.ofEntries(Arrays.copyOf(kept.ints(), kept.length()), maxDoc);
  }

  /**
   * The same as a plain list, which is quicker to make and slower to search.
   *
   * @param stretches as for {@link Postings#within}
   */
  public Postings list(Postings term, int[] stretches) {
    return Postings.listOf(entries(term, stretches, () -> {}));
  }

  private IntsRefBuilder entries(Postings term, int[] stretches, Runnable checkTime) {
    IntsRefBuilder kept = new IntsRefBuilder();
    term.inBatches(
        stretches,
        (entries, length, first) -> {
          checkTime.run();
          touch(entries, length);
          keep(term.gaps, entries, length, first, kept);
        });
    return kept;
  }

  private void keep(NumberLists all, int[] entries, int length, int first, IntsRefBuilder kept) {
    StoredLists lists = all instanceof StoredLists stored ? stored : null;
    IntsRefBuilder gaps = new IntsRefBuilder();
    long offset = lists == null ? 0 : lists.offsetOf(first);
    for (int i = 0; i < length; i++) {
      int doc = entries[i] >>> CODE_BITS;
      if (lists == null) {
        all.read(first + i, gaps);
      } else {
        offset = lists.readAt(offset, gaps);
      }
      double weight = weight(doc, gaps);
      if (weight > 0) {
        kept.append(doc << CODE_BITS | yardstick.code(weight));
      }
    }
  }

  /** A loop of its own, so that its cache misses overlap. */
  private void touch(int[] entries, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += spans[2 * (entries[i] >>> CODE_BITS) * fields.length];
    }
    touched = sum;
  }

  private double weight(int doc, IntsRefBuilder gaps) {
    double weight = 0;
    for (int field = 0; field < fields.length; field++) {
      int start = spans[2 * (doc * fields.length + field)];
      int end = spans[2 * (doc * fields.length + field) + 1];
      int occurrences = 0;
      for (int i = 0, position = 0; i < gaps.length(); i++) {
        position += gaps.intAt(i);
        occurrences += ((start - 1 - position) & (position - end)) >>> (Integer.SIZE - 1);
      }
      weight += occurrences == 0 ? 0 : fields[field].earned(occurrences, end - start);
    }
    return weight;
  }
}
