package io.freshet.search.index;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermIndex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Reads one keyword field of one view, a batch of items at a time, for one thread. It gives values
 * as small numbers, which hold for this reader only.
 */
public final class KeywordReader {
  /** As many as a byte can count. */
  private static final int MASKS_AT_ONCE = 255;

  private final ColumnarView view;
  private final FieldRef field;
  private final KeywordIndex.View keywords;
  private final KeywordTable table;
  private final Column.Reader masks;
  private final Column.Reader locations;
  private final int[] commonNumbers;
  private final int[] segmentIds;
  private final KeywordTable.Lists[] lists;

  private long[] maskOfItem = {};
  private long[] locationOfItem = {};
  private int[] segmentOfItem = {};
  private int[] startOfItem = {};
  private int[] ends = {};
  private int[] numbers = {};
  private long[] leads = {};

  /** So many of the leads are surely there. Another reader may have numbered further values. */
  private int knownValues;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  KeywordReader(ColumnarView view, FieldRef field, KeywordIndex.View keywords) {
    this.view = view;
    this.field = field;
    this.keywords = keywords;
    table = keywords.tables().of(keywords.rare());
    masks = keywords.masks().at(view.snapshot);
    locations = keywords.rareLocations().at(view.snapshot);
    segmentIds = keywords.rare().stream().mapToInt(SegmentView::id).toArray();
    synchronized (table) {
      commonNumbers = table.numbersOfCommon(keywords.common());
      lists = table.listsOf(keywords.rare(), view.snapshot.number());
      takeLeads();
    }
  }

  /** How many values its items have, if they are so few that each is a bit; else 0. */
  public int fewValues() {
    return lists.length == 0 ? keywords.common().size() : 0;
  }

  /**
   * The docs of a leaf that have one of {@link #fewValues}; null while they are not kept as bits.
   */
  public @Nullable DocBits docsOfFew(int place, int leaf) {
    return kept(new ColumnTest.AnyBit(keywords.masks(), 1L << place), leaf);
  }

  /** The number of one of {@link #fewValues}, by its place among them. */
  public int numberOfFew(int place) {
    return commonNumbers[place];
  }

  /** Equal for the readers that number values alike. */
  public Object numbering() {
    return table.identity;
  }

  /** Readers whose keys are equal give the same numbers for each item that has not changed. */
  public record Era(Object key, ChangedItems changed) {}

  /** Null if the field's changes are not noted. They will be for later views. */
  public @Nullable Era era() {
    keywords.tables().wantsChanges.set(true);
    ChangedItems changed = keywords.changed();
    return changed == null ? null : new Era(List.of(table.identity, changed.identity()), changed);
  }

  /**
   * The docs of a leaf that have changed in the era, at least up to this view; null while they are
   * not kept as bits.
   */
  public @Nullable DocBits changedDocs(Era era, int leaf) {
    return kept(new ColumnTest.Changed(era.changed), leaf);
  }

  private @Nullable DocBits kept(ColumnTest test, int leaf) {
    DocBits[] byLeaf = view.fields.filters().docs(test);
    return byLeaf == null ? null : byLeaf[leaf];
  }

  /** Reads the distinct values of the first so many items, for {@link #end} and {@link #number}. */
  public void read(int[] ordinals, int count) {
    if (count > ends.length) {
      maskOfItem = new long[count];
      locationOfItem = new long[count];
      segmentOfItem = new int[count];
      startOfItem = new int[count];
      ends = new int[count];
    }

    masks.get(ordinals, count, maskOfItem);
    if (lists.length > 0) {
      locations.get(ordinals, count, locationOfItem);
    }
    synchronized (table) {
      while (lists.length > 0 && !findLists(count)) {
        learnLists(ordinals, count);
      }
      copyNumbers(count);
      takeLeads();
    }
  }

  /**
   * Adds these items' values to counts by number, and returns those, which may have grown. It
   * passes over all the field's docs in order, which for many items is far quicker than to {@link
   * #read} each.
   */
  public int[] countAll(BitSet ordinals, int[] before, Runnable checkTime) {
    int[] counts = before;
    int[] wanted = new int[DocSet.WINDOW];
    // The last word is empty, and stands for all that would follow it.
    long[] words = Arrays.copyOf(ordinals.toLongArray(), ordinals.length() / Long.SIZE + 2);
    for (int leaf = 0; leaf < lists.length; leaf++) {
      for (int base = 0; base < keywords.rare().get(leaf).maxDoc(); base += DocSet.WINDOW) {
        checkTime.run();
        synchronized (table) {
          counts = countRare(leaf, base, words, wanted, counts);
        }
      }
    }
    counts = ArrayUtil.grow(counts, numberLimit());
    int[] batch = new int[MASKS_AT_ONCE];
    long[] held = new long[batch.length];
    for (int next = ordinals.nextSetBit(0); next >= 0; ) {
      checkTime.run();
      int count = 0;
      for (; next >= 0 && count < batch.length; next = ordinals.nextSetBit(next + 1)) {
        batch[count++] = next;
      }
      masks.get(batch, count, held);
      countCommon(held, count, counts);
    }
    return counts;
  }

  /** Each byte of a long counts one bit, so that no branch depends on a mask. */
  private void countCommon(long[] held, int count, int[] counts) {
    for (int shift = 0; shift < Byte.SIZE; shift++) {
      long sums = 0;
      for (int i = 0; i < count; i++) {
        sums += (held[i] >>> shift) & 0x0101010101010101L;
      }
      for (int bit = shift; bit < commonNumbers.length; bit += Byte.SIZE, sums >>>= Byte.SIZE) {
        counts[commonNumbers[bit]] += (int) sums & 0xFF;
      }
    }
  }

  /** Adds one window of a segment's docs to the counts, and returns those, which may have grown. */
  private int[] countRare(int leaf, int base, long[] ordinals, int[] wanted, int[] before) {
    SegmentView segment = keywords.rare().get(leaf);
    KeywordTable.Lists own = lists[leaf];
    own.learnAll(segment);
    int[] owners = segment.ordinals();
    int count = 0;
    for (int doc = base, end = Math.min(segment.maxDoc(), base + DocSet.WINDOW); doc < end; doc++) {
      wanted[count] = doc;
      count +=
          (int) (ordinals[Math.min(owners[doc] >>> 6, ordinals.length - 1)] >>> owners[doc]) & 1;
    }
    count = segment.docs().retain(wanted, 0, count);
    for (int i = 0; i < count; i++) {
      if (own.starts[wanted[i]] == 0) {
        int ordinal = owners[wanted[i]];
        own.learn(segment, wanted[i], () -> rareValues(ordinal));
      }
    }
    takeLeads();
    int[] counts = ArrayUtil.grow(before, numberLimit());
    int[] rare = own.numbers;
    for (int i = 0; i < count; i++) {
      int at = own.starts[wanted[i]];
      for (; rare[at] >= 0; at++) {
        counts[rare[at]]++;
      }
      counts[~rare[at]]++;
    }
    return counts;
  }

  /**
   * Says whether every list is known. It is a loop of its own, so that its cache misses overlap.
   */
  private boolean findLists(int count) {
    boolean known = true;
    for (int i = 0; i < count; i++) {
      if ((maskOfItem[i] & KeywordIndex.HAS_RARE) != 0) {
        segmentOfItem[i] = Ints.indexOf(segmentIds, TermIndex.segmentOf(locationOfItem[i]));
        startOfItem[i] = lists[segmentOfItem[i]].starts[TermIndex.docOf(locationOfItem[i])];
        known &= startOfItem[i] != 0;
      }
    }
    return known;
  }

  private void learnLists(int[] ordinals, int count) {
    for (int i = 0; i < count; i++) {
      int ordinal = ordinals[i];
      int doc = TermIndex.docOf(locationOfItem[i]);
      if ((maskOfItem[i] & KeywordIndex.HAS_RARE) != 0
          && lists[segmentOfItem[i]].starts[doc] == 0) {
        lists[segmentOfItem[i]].learn(
            keywords.rare().get(segmentOfItem[i]), doc, () -> rareValues(ordinal));
      }
    }
  }

  private List<String> rareValues(int ordinal) {
    Object all = requireNonNull(view.value(ordinal, field.group())).get(field.field());
    return KeywordIndex.listOf(all).stream()
        .distinct()
        .filter(value -> !keywords.common().contains(value))
        .toList();
  }

  private void copyNumbers(int count) {
    int used = 0;
    for (int i = 0; i < count; i++) {
      for (long mask = maskOfItem[i] & ~KeywordIndex.HAS_RARE; mask != 0; mask &= mask - 1) {
        put(used++, commonNumbers[Long.numberOfTrailingZeros(mask)]);
      }
      if ((maskOfItem[i] & KeywordIndex.HAS_RARE) != 0) {
        int[] rare = lists[segmentOfItem[i]].numbers;
        int at = startOfItem[i];
        for (; rare[at] >= 0; at++) {
          put(used++, rare[at]);
        }
        put(used++, ~rare[at]);
      }
      ends[i] = used;
    }
  }

  private void put(int index, int number) {
    if (index == numbers.length) {
      numbers = ArrayUtil.grow(numbers);
    }
    numbers[index] = number;
  }

  /** The index after the last value of the batch's nth item. The next item's values start there. */
  public int end(int nth) {
    return ends[nth];
  }

  public int number(int index) {
    return numbers[index];
  }

  /** By index, as {@link #number} gives them. The next read overwrites them. */
  public int[] numbers() {
    return numbers;
  }

  /** Every number that has been read is below this. */
  public int numberLimit() {
    return leads.length;
  }

  /** The first eight bytes of a value, as an unsigned long. */
  public long lead(int number) {
    if (number >= knownValues) {
      synchronized (table) {
        takeLeads();
      }
    }
    return leads[number];
  }

  /** Brings the leads of the first so many numbers into the cache, with misses that overlap. */
  public void touchLeads(int[] wanted, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += wanted[i] < leads.length ? leads[wanted[i]] : 0;
    }
    touched = sum;
  }

  private void takeLeads() {
    leads = table.leads();
    knownValues = table.size();
  }

  /** The value in UTF-8, which must not be changed. */
  public BytesRef value(int number) {
    synchronized (table) {
      return table.value(number);
    }
  }

  /** The same for all that were read for so many items, whose cache misses then overlap. */
  public BytesRef[] values(int items) {
    return values(numbers, end(items - 1));
  }

  /** The same for the first so many of these numbers. */
  public BytesRef[] values(int[] wanted, int count) {
    BytesRef[] values = new BytesRef[count];
    synchronized (table) {
      for (int i = 0; i < count; i++) {
        values[i] = table.value(wanted[i]);
      }
    }
    return values;
  }

  /** The number of a value. One that has not been read may have none, which gives -1. */
  public int find(BytesRef value) {
    synchronized (table) {
      return table.find(value);
    }
  }
}
