package io.freshet.search.index;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.terms.SegmentView;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The docs that pass one shard's most used column tests. Testing a doc reads memory at random,
 * while a bit set lets Lucene skip. An answer is carried from view to view by testing only the new
 * docs and the items whose values changed. Any thread may call.
 */
final class FilterCache {
  private static final int MAX_TESTS = 128;

  /** A test that comes once, such as a range that ends now, is not worth finding every doc. */
  private static final int USES_BEFORE_FINDING_ALL = 3;

  private static final int AGE_CLASSES = 3;
  private static final int BITS_AN_AGE_CLASS = 3;

  private final Cache<ColumnTest, Entry> entries =
      Caffeine.newBuilder().maximumSize(MAX_TESTS).executor(Runnable::run).build();

  final ForeignDocs foreign = new ForeignDocs();

  /** By leaf, or null if each doc must be tested. The bits of replaced docs mean nothing. */
  FixedBitSet @Nullable [] docs(ColumnTest test, ColumnarView view) {
    Answer answer = entries.get(test, Entry::new).at(test, view);
    return answer == null ? null : answer.docs();
  }

  private record Answer(Snapshot snapshot, int[] segmentIds, FixedBitSet[] docs) {
    @Nullable FixedBitSet of(int segmentId) {
      int leaf = Ints.indexOf(segmentIds, segmentId);
      return leaf < 0 ? null : docs[leaf];
    }
  }

  /**
   * Queries that have waited read older views, and an answer can only be carried forward. So a few
   * earlier answers are kept, or a queue would make each query in it many times as costly.
   */
  private static final class Entry {
    /** By the number of their snapshots. */
    private final NavigableMap<Long, Answer> answers = new TreeMap<>();

    private int uses;

    Entry(ColumnTest test) {
      test.columns().forEach(Column::keepChanges);
    }

    synchronized @Nullable Answer at(ColumnTest test, ColumnarView view) {
      long number = view.snapshot.number();
      Map.Entry<Long, Answer> floor = answers.floorEntry(number);
      Answer earlier = floor == null ? null : floor.getValue();
      if (earlier != null && earlier.snapshot().number() == number) {
        return earlier;
      }
      int[] changed = earlier == null ? null : changes(test, earlier.snapshot(), view.snapshot);
      if (changed == null) {
        answers.headMap(number).clear();
        if (++uses < USES_BEFORE_FINDING_ALL) {
          return null;
        }
        uses = 0;
      }
      Answer answer =
          changed == null
              ? carry(null, new int[0], test, view)
              : carry(earlier, changed, test, view);
      answers.put(number, answer);
      thin();
      return answer;
    }

    /** Keeps the newest answer, and the oldest of those under 8, 64 and 512 views behind it. */
    private void thin() {
      long newest = answers.lastKey();
      int keptClass = AGE_CLASSES;
      for (Iterator<Long> numbers = answers.headMap(newest).keySet().iterator();
          numbers.hasNext(); ) {
        int ageClass =
            LongMath.log2(newest - numbers.next(), RoundingMode.FLOOR) / BITS_AN_AGE_CLASS;
        if (ageClass < keptClass) {
          keptClass = ageClass;
        } else {
          numbers.remove();
        }
      }
    }
  }

  private static int @Nullable [] changes(ColumnTest test, Snapshot from, Snapshot to) {
    int[] all = {};
    for (Column column : test.columns()) {
      int[] changed = column.changedBetween(from, to);
      if (changed == null) {
        return null;
      }
      all = Ints.concat(all, changed);
    }
    return all;
  }

  private static Answer carry(
      @Nullable Answer earlier, int[] changed, ColumnTest test, ColumnarView view) {
    IntPredicate passes = new SweepingTest(test, view.snapshot);
    List<SegmentView> segments = view.fields.text();
    FixedBitSet[] docs = new FixedBitSet[segments.size()];
    for (int leaf = 0; leaf < docs.length; leaf++) {
      SegmentView segment = segments.get(leaf);
      FixedBitSet known = earlier == null ? null : earlier.of(segment.id());
      boolean isSame = known != null && known.length() == segment.maxDoc() && changed.length == 0;
      docs[leaf] = isSame ? requireNonNull(known) : extend(known, segment, passes);
    }
    for (int ordinal : changed) {
      view.locate(
          ordinal,
          (leaf, doc) -> {
            if (passes.test(ordinal)) {
              docs[leaf].set(doc);
            } else {
              docs[leaf].clear(doc);
            }
          });
    }
    return new Answer(view.snapshot, segments.stream().mapToInt(SegmentView::id).toArray(), docs);
  }

  private static FixedBitSet extend(
      @Nullable FixedBitSet known, SegmentView segment, IntPredicate passes) {
    long[] words =
        Arrays.copyOf(
            known == null ? new long[0] : known.getBits(),
            FixedBitSet.bits2words(segment.maxDoc()));
    int[] ordinals = segment.ordinals();
    for (int doc = known == null ? 0 : known.length(); doc < segment.maxDoc(); doc++) {
      words[doc >>> 6] |= (passes.test(ordinals[doc]) ? 1L : 0L) << doc;
    }
    return new FixedBitSet(words, segment.maxDoc());
  }
}
