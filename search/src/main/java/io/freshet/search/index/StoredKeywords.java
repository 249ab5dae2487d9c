package io.freshet.search.index;

import com.google.common.collect.AbstractIterator;
import io.freshet.model.Fields;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Reads one keyword field of one view from its segments and records. That is slower than a {@link
 * KeywordReader}, but takes no heap for the field's distinct values.
 */
public final class StoredKeywords {
  private static final int TERMS_BETWEEN_CHECKS = 1024;

  // What a table takes beside the values' own bytes, with room to grow.
  private static final int TABLE_BYTES_PER_VALUE = 48;
  private static final int TABLE_BYTES_PER_POSTING = 5;
  private static final int TABLE_BYTES_PER_DOC = 5;

  /** How many items have a value. */
  public record Count(BytesRef value, long items) {}

  private final ColumnarView view;
  private final FieldRef field;
  private final KeywordIndex.View keywords;

  StoredKeywords(ColumnarView view, FieldRef field, KeywordIndex.View keywords) {
    this.view = view;
    this.field = field;
    this.keywords = keywords;
  }

  /** Equal for the views whose readers share one table. */
  public Object tableKey() {
    return keywords.tables();
  }

  /** About the most that a reader's table takes. Overlays are small, and are left out. */
  public long tableBytes(Runnable checkTime) {
    long bytes = 0;
    for (SegmentView segment : keywords.rare()) {
      Object identity = segment.dictionary().identity();
      if (identity != null) {
        bytes += keywords.tables().bytesFor(identity, () -> measure(segment, checkTime));
      }
    }
    return bytes;
  }

  private static long measure(SegmentView segment, Runnable checkTime) {
    long bytes = (long) TABLE_BYTES_PER_DOC * segment.maxDoc();
    TermCursor terms = segment.dictionary().terms();
    for (int seen = 1; terms.next() != null; seen++) {
      bytes +=
          terms.term().length
              + TABLE_BYTES_PER_VALUE
              + (long) TABLE_BYTES_PER_POSTING * terms.docFreq();
      if (seen % TERMS_BETWEEN_CHECKS == 0) {
        checkTime.run();
      }
    }
    return bytes;
  }

  /** The largest stored segment of its rare values. */
  public Optional<SegmentView> largestSegment() {
    return keywords.rare().stream()
        .filter(segment -> segment.dictionary().identity() != null)
        .max(Comparator.comparingInt(SegmentView::maxDoc));
  }

  /** As {@link KeywordReader#lead}. */
  public static long leadOf(BytesRef value) {
    return KeywordTable.leadOf(value);
  }

  public List<String> valuesOf(int ordinal) {
    Fields group =
        keywords.masks().at(view.snapshot).get(ordinal) == 0
            ? null
            : view.value(ordinal, field.group());
    return group == null ? List.of() : KeywordIndex.listOf(group.get(field.field()));
  }

  /** The values of these items, in several lists, each in the order of its values' bytes. */
  public List<Iterator<Count>> counts(BitSet ordinals, Runnable checkTime) {
    List<Iterator<Count>> lists = new ArrayList<>();
    lists.add(commonCounts(ordinals));
    keywords.rare().forEach(segment -> lists.add(rareCounts(segment, ordinals, checkTime)));
    return lists;
  }

  private Iterator<Count> commonCounts(BitSet ordinals) {
    Column.Reader masks = keywords.masks().at(view.snapshot);
    long[] items = new long[keywords.common().size()];
    ordinals.stream()
        .forEach(ordinal -> {
          for (long mask = masks.get(ordinal) & ~KeywordIndex.HAS_RARE;
              mask != 0;
              mask &= mask - 1) {
            items[Long.numberOfTrailingZeros(mask)]++;
          }
        });
    return IntStream.range(0, items.length)
        .filter(bit -> items[bit] > 0)
        .mapToObj(bit -> new Count(new BytesRef(keywords.common().get(bit)), items[bit]))
        .sorted(Comparator.comparing(Count::value))
        .iterator();
  }

  private static Iterator<Count> rareCounts(
      SegmentView segment, BitSet ordinals, Runnable checkTime) {
    TermCursor terms = segment.dictionary().terms();
    return new AbstractIterator<>() {
      private int seen;
      private long items;

      @Override
      protected @Nullable Count computeNext() {
        for (items = 0; terms.next() != null; ) {
          if (++seen % TERMS_BETWEEN_CHECKS == 0) {
            checkTime.run();
          }
          terms
              .postings()
              .forEachDoc(doc ->
                  items +=
                      segment.docs().contains(doc) && ordinals.get(segment.ordinals()[doc])
                          ? 1
                          : 0);
          if (items > 0) {
            return new Count(BytesRef.deepCopyOf(terms.term()), items);
          }
        }
        return endOfData();
      }
    };
  }
}
