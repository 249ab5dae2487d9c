package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;
import static io.freshet.search.index.terms.Postings.CODE_MASK;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntsRefBuilder;

/** Those docs of one segment that are the long parts of another's, for any thread. */
final class LongParts {
  /** Walking this many postings costs as much as asking for one doc. */
  private static final int POSTINGS_PER_PROBE = 6;

  /**
   * @param owners by doc, the doc of its short part, or -1
   * @param owned the docs that have an owner
   */
  private record Owners(int[] owners, int[] owned) {}

  private final Supplier<Owners> known;
  private final float scale;

  /**
   * @param partners by the other segment's docs, where their long parts are
   * @param wanted the other segment's
   */
  LongParts(SegmentView segment, long[] partners, int count, Yardstick wanted) {
    scale = segment.dictionary().yardstick().scaleTo(wanted);
    int id = segment.id();
    int maxDoc = segment.maxDoc();
    known =
        Suppliers.memoize(() -> {
          int[] owners = new int[maxDoc];
          Arrays.fill(owners, -1);
          // Of an item's short parts in one overlay, the last counts.
          for (int doc = 0; doc < count; doc++) {
            if (TermIndex.segmentOf(partners[doc]) == id) {
              owners[TermIndex.docOf(partners[doc])] = doc;
            }
          }
          return new Owners(
              owners, IntStream.range(0, maxDoc).filter(doc -> owners[doc] >= 0).toArray());
        });
  }

  int count() {
    return known.get().owned.length;
  }

  /** Of its segment's docs. */
  double share() {
    return (double) count() / known.get().owners.length;
  }

  /** Adds a term's entries as the other segment would have them, in no order. */
  void addEntries(Postings term, boolean isMarker, IntsRefBuilder into) {
    int[] owners = known.get().owners;
    int[] owned = known.get().owned;
    // A marker's code may be 0, which a probe takes for none.
    if (!isMarker && (long) POSTINGS_PER_PROBE * owned.length < term.count) {
      int[] codes = new int[owned.length];
      term.codes(owned, owned.length, codes);
      for (int i = 0; i < owned.length; i++) {
        if (codes[i] > 0) {
          into.append(owners[owned[i]] << CODE_BITS | scaled(codes[i]));
        }
      }
      return;
    }
    term.inBatches((entries, count) -> {
      into.grow(into.length() + count);
      int[] joined = into.ints();
      int next = into.length();
      for (int i = 0; i < count; i++) {
        int owner = owners[entries[i] >>> CODE_BITS];
        int code = entries[i] & CODE_MASK;
        joined[next] = owner << CODE_BITS | (isMarker ? code : scaled(code));
        next += ~owner >>> (Integer.SIZE - 1);
      }
      into.setLength(next);
    });
  }

  private int scaled(int code) {
    return scale == 1 || code == Yardstick.TOP_CODE
        ? code
        : (int) Math.min(Yardstick.TOP_CODE, code * scale + 1);
  }
}
