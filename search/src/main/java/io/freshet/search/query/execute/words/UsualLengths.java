package io.freshet.search.query.execute.words;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.Segment;
import java.util.Arrays;

/**
 * The lengths that some fields have in nearly all docs of a stored segment, for any thread. The few
 * docs with a shorter field are set apart, so that they do not loosen the bounds of the others.
 */
public final class UsualLengths {
  /** For each field, about one doc in so many is set apart at most. */
  private static final int DOCS_PER_SHORT_ONE = 64;

  /** From this length on, a few words make up next to nothing of a field. */
  private static final int LONG_ENOUGH = 64;

  /** Docs are set apart only if one word's share of the field then falls by so much. */
  private static final double LEAST_GAIN = 0.04;

  /** About so many docs decide which lengths are usual. */
  private static final int SAMPLED_DOCS = 1 << 15;

  /** In words, by field. A doc may also lack a field. */
  public record Range(ImmutableIntArray shortest, ImmutableIntArray longest) {}

  public final Range range;
  public final DocBits usual;
  public final DocBits apart;

  public UsualLengths(Segment segment, ImmutableIntArray fields, Deadline deadline) {
    int[][] docsByLength = new int[fields.length()][LONG_ENOUGH + 1];
    int[] longest = new int[fields.length()];
    // It is odd, since items often come in rounds of an even number.
    int step = segment.maxDoc() / SAMPLED_DOCS | 1;
    forEachText(
        segment,
        step,
        fields,
        deadline,
        (_, field, length) -> docsByLength[field][Math.min(length, LONG_ENOUGH)]++);
    int[] shortest = new int[longest.length];
    for (int field = 0; field < shortest.length; field++) {
      int least = lengthAbove(0, docsByLength[field]);
      int common = lengthAbove(segment.maxDoc() / step / DOCS_PER_SHORT_ONE, docsByLength[field]);
      shortest[field] = 1.0 / least - 1.0 / common < LEAST_GAIN ? least : common;
    }
    DocBits.Builder shorter = new DocBits.Builder();
    forEachText(
        segment,
        /* step= */ 1,
        fields,
        deadline,
        (doc, field, length) -> {
          longest[field] = Math.max(longest[field], length);
          if (length < shortest[field]) {
            shorter.set(doc, true);
          }
        });
    // Segments then share their bounds.
    Arrays.setAll(longest, field -> Math.max(0, 2 * Integer.highestOneBit(longest[field]) - 1));
    range = new Range(ImmutableIntArray.copyOf(shortest), ImmutableIntArray.copyOf(longest));
    apart = shorter.freeze();
    DocBits.Builder others = new DocBits.Builder();
    for (int doc = 0; doc < segment.maxDoc(); doc += Long.SIZE) {
      others.setWord(doc, ~apart.word(doc));
    }
    usual = others.freeze();
  }

  private static int lengthAbove(int docs, int[] docsByLength) {
    int length = 1;
    for (int left = docs; length < LONG_ENOUGH && docsByLength[length] <= left; length++) {
      left -= docsByLength[length];
    }
    return length;
  }

  private interface Texts {
    void accept(int doc, int field, int length);
  }

  private static void forEachText(
      Segment segment, int step, ImmutableIntArray fields, Deadline deadline, Texts each) {
    Layout layout = new Layout(segment.contents().dictionary());
    for (int doc = 0; doc < segment.maxDoc(); doc += step) {
      if (doc % DocSet.WINDOW < step) {
        deadline.check();
      }
      for (int place = layout.at(doc).fields() - 1; place >= 0; place--) {
        int field = fields.indexOf(layout.field(place));
        if (field >= 0 && layout.length(place) > 0) {
          each.accept(doc, field, layout.length(place));
        }
      }
    }
  }

  public long bytes() {
    return 2 * (usual.size() + apart.size()) / Byte.SIZE;
  }
}
