package io.freshet.search.index;

import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermCursor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/**
 * Numbers one keyword field's values, and lists each doc's rare ones by number, for facets and
 * sorting. Queries fill it, so it costs a change nothing. A doc's values never change, so nothing
 * here can be stale. Whoever uses it holds its monitor.
 */
final class KeywordTable {
  /**
   * Reading one record costs as much as turning the postings of 32 docs around, or of over 1,000 if
   * it is on the disk.
   */
  private static final int DOCS_PER_RECORD = 256;

  private static final int SPARE_VALUES = 1024;
  private static final int DOCS_AT_ONCE = 512;

  /** Names it in a cache, without keeping it. */
  final Object identity = new Object();

  private final BytesRefHash values = new BytesRefHash();
  private final Map<Integer, Lists> bySegment = new HashMap<>();
  private long[] leads = {};
  private int[] commonNumbers = {};
  private long newestSnapshot;

  /** The lists of one segment's docs. */
  final class Lists {
    /** By doc, where its list starts, or 0 while that is not known. */
    int[] starts = {};

    /** The last number of each list is inverted. */
    int[] numbers = {};

    private int used = 1;
    private int recordsRead;
    private boolean isInverted;

    /**
     * Makes a doc's list known, from its record or, once that has become common, from the postings.
     */
    void learn(SegmentView segment, int doc, Supplier<List<String>> rareValues) {
      boolean lasts = segment.dictionary().identity() != null;
      if (lasts && ++recordsRead > segment.maxDoc() / DOCS_PER_RECORD) {
        invert(segment);
        return;
      }
      List<String> keywords = rareValues.get();
      numbers = ArrayUtil.grow(numbers, used + keywords.size());
      starts[doc] = used;
      for (String keyword : keywords) {
        numbers[used++] = add(new BytesRef(keyword));
      }
      numbers[used - 1] = ~numbers[used - 1];
    }

    /** Makes every list known at once, if the segment is a stored one. */
    void learnAll(SegmentView segment) {
      if (!isInverted && segment.dictionary().identity() != null) {
        invert(segment);
      }
    }

    /** It reads the postings twice, and so takes no more heap than its result. */
    private void invert(SegmentView segment) {
      isInverted = true;
      int[] edges = starts;
      int[] batch = new int[DOCS_AT_ONCE];
      Arrays.fill(edges, 0);
      TermCursor terms = segment.dictionary().terms();
      while (terms.next() != null) {
        terms.postings().docsInBatches(batch, (docs, count) -> lengthen(docs, count, edges));
      }
      used = turnLengthsIntoEnds(edges, segment.maxDoc());
      // Each list is filled from its end, which leaves its start behind.
      int[] filled = new int[used];
      terms = segment.dictionary().terms();
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        int number = add(term);
        terms
            .postings()
            .docsInBatches(batch, (docs, count) -> prepend(number, docs, count, edges, filled));
      }
      markEnds(edges, segment.maxDoc(), filled);
      numbers = filled;
    }
  }

  // Each of these loops is a method, so that it is compiled early and its cache misses overlap.

  private static void lengthen(int[] docs, int count, int[] lengths) {
    for (int i = 0; i < count; i++) {
      lengths[docs[i]]++;
    }
  }

  private static int turnLengthsIntoEnds(int[] edges, int docs) {
    int end = 1;
    for (int doc = 0; doc < docs; doc++) {
      end += edges[doc];
      edges[doc] = end;
    }
    return end;
  }

  private static void prepend(int number, int[] docs, int count, int[] starts, int[] numbers) {
    int[] places = docs;
    for (int i = 0; i < count; i++) {
      places[i] = --starts[docs[i]];
    }
    for (int i = 0; i < count; i++) {
      numbers[places[i]] = number;
    }
  }

  private static void markEnds(int[] starts, int docs, int[] numbers) {
    for (int doc = docs - 1, end = numbers.length; doc >= 0; end = starts[doc--]) {
      if (starts[doc] < end) {
        numbers[end - 1] = ~numbers[end - 1];
      }
    }
  }

  /** The lists of a view's segments. Those of segments that the newest view lacks are dropped. */
  Lists[] listsOf(List<SegmentView> segments, long snapshot) {
    if (snapshot > newestSnapshot) {
      newestSnapshot = snapshot;
      bySegment.keySet().removeIf(id -> segments.stream().noneMatch(segment -> segment.id() == id));
    }
    Lists[] all = new Lists[segments.size()];
    for (int i = 0; i < all.length; i++) {
      all[i] = bySegment.computeIfAbsent(segments.get(i).id(), _ -> new Lists());
      all[i].starts = ArrayUtil.grow(all[i].starts, segments.get(i).maxDoc());
    }
    return all;
  }

  /** Those of a view's common values, which begin as every other view's do. */
  int[] numbersOfCommon(List<String> common) {
    if (commonNumbers.length != common.size()) {
      commonNumbers = common.stream().map(BytesRef::new).mapToInt(this::add).toArray();
    }
    return commonNumbers;
  }

  /** Whether most of its values are no longer in these segments. */
  synchronized boolean isMostlyUnused(List<SegmentView> segments) {
    long held = SPARE_VALUES;
    for (SegmentView segment : segments) {
      held += segment.dictionary().termCount();
    }
    return values.size() > 2 * held;
  }

  /** The value's number, which it gets if it has none. */
  int add(BytesRef value) {
    int number = values.add(value);
    if (number < 0) {
      return -number - 1;
    }
    leads = ArrayUtil.grow(leads, number + 1);
    leads[number] = leadOf(value);
    return number;
  }

  static long leadOf(BytesRef value) {
    long lead = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      lead =
          lead << Byte.SIZE
              | (i < value.length ? Byte.toUnsignedInt(value.bytes[value.offset + i]) : 0);
    }
    return lead;
  }

  /** By number, a value's first eight bytes. The entries that exist never change. */
  long[] leads() {
    return leads;
  }

  int size() {
    return values.size();
  }

  /** The value's number, or -1. */
  int find(BytesRef value) {
    return values.find(value);
  }

  BytesRef value(int number) {
    return values.get(number, new BytesRef());
  }
}
