package io.freshet.search.index;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.terms.Audience;
import io.freshet.search.index.terms.Overlays;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermIndex;
import io.freshet.search.index.upkeep.Workspace;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One keyword field. The first 63 values that it meets are <em>common</em>: each is a bit in a
 * column, so a state or a category costs one array write. The rest are <em>rare</em>, and go to an
 * inverted index of the field's own, so that changing them leaves the text alone.
 */
final class KeywordIndex {

  /** Set in the mask of an item that has rare values. */
  static final long HAS_RARE = Long.MIN_VALUE;

  private static final int MAX_COMMON = Long.SIZE - 1;

  /**
   * The field at one moment.
   *
   * @param common the values, by their bit in a mask
   * @param changed null until a facet has asked for it
   */
  record View(
      Column masks,
      ImmutableList<String> common,
      List<SegmentView> rare,
      Column rareLocations,
      Tables tables,
      @Nullable ChangedItems changed) {}

  /** Keeps the field's table between queries, unless the heap is short. Any thread may call. */
  static final class Tables {
    private SoftReference<KeywordTable> kept = new SoftReference<>(new KeywordTable());

    private final Map<Object, Long> bytesBySegment =
        Collections.synchronizedMap(new WeakHashMap<>());

    /** Whether a facet has asked for {@link View#changed} since the writer last made one. */
    final AtomicBoolean wantsChanges = new AtomicBoolean();

    /** What a segment on the disk adds to the table. It is measured once. */
    long bytesFor(Object segment, LongSupplier measure) {
      Long bytes = bytesBySegment.get(segment);
      if (bytes == null) {
        bytes = measure.getAsLong();
        bytesBySegment.put(segment, bytes);
      }
      return bytes;
    }

    synchronized KeywordTable of(List<SegmentView> rare) {
      KeywordTable table = kept.get();
      if (table == null || table.isMostlyUnused(rare)) {
        table = new KeywordTable();
        kept = new SoftReference<>(table);
      }
      return table;
    }
  }

  final TermIndex rare;
  final Column masks;
  private final Columns columns;
  private final Overlays overlays;
  private final Tables tables = new Tables();
  private final Map<BytesRef, Integer> bits = new HashMap<>();

  /** Pairs of a start and an end, for the value that is being set. */
  private final IntsRefBuilder rareValues = new IntsRefBuilder();

  private ImmutableList<String> common = ImmutableList.of();
  private @Nullable ChangedItems changed;

  KeywordIndex(Workspace space, Overlays overlays, String name) {
    this.overlays = overlays;
    columns = space.columns();
    masks = space.columns().column(name);
    rare = new TermIndex(space, "keywords-" + name);
  }

  /** A keyword field's value as a list. */
  @SuppressWarnings("unchecked") // Fields holds no other lists
  static List<String> listOf(@Nullable Object value) {
    return value instanceof String one
        ? List.of(one)
        : value == null ? List.of() : (List<String>) value;
  }

  void set(int ordinal, Fields.Strings keywords) throws IOException {
    if (changed != null) {
      changed.mark(ordinal);
    }
    rareValues.clear();
    BytesRef keyword = new BytesRef(keywords.bytes());
    long rareBytes = 0;
    long mask = 0;
    while (keywords.next()) {
      keyword.offset = keywords.from();
      keyword.length = keywords.to() - keywords.from();
      Integer bit = bits.get(keyword);
      if (bit == null && bits.size() < MAX_COMMON) {
        bit = addCommon(keyword.utf8ToString());
      }
      if (bit == null) {
        rareValues.append(keywords.from());
        rareValues.append(keywords.to());
        rareBytes += keyword.length + 1;
      }
      mask |= bit == null ? HAS_RARE : 1L << bit;
    }
    masks.set(ordinal, mask);
    if (rareValues.length() == 0) {
      rare.remove(ordinal);
      return;
    }
    overlays.makeRoom(rareBytes);
    rare.startDocument(ordinal, Audience.ALL);
    for (int at = 0; at < rareValues.length(); at += 2) {
      rare.addKeyword(keywords.bytes(), rareValues.intAt(at), rareValues.intAt(at + 1));
    }
  }

  private int addCommon(String keyword) {
    bits.put(new BytesRef(keyword), bits.size());
    common = ImmutableList.<String>builder().addAll(common).add(keyword).build();
    return bits.size() - 1;
  }

  View view() {
    if (changed == null || changed.isWorn()) {
      changed = tables.wantsChanges.getAndSet(false) ? new ChangedItems(columns.items()) : null;
    }
    return new View(masks, common, rare.view(), rare.locations(), tables, changed);
  }

  void checkpoint(ByteWriter out) {
    out.varint(common.size());
    common.forEach(out::string);
    rare.checkpoint(out);
  }

  /** As {@link TermIndex#open}. */
  BitSet open(@Nullable ByteReader saved) throws IOException {
    for (int left = saved == null ? 0 : saved.varint32(); left > 0; left--) {
      addCommon(requireNonNull(saved).string());
    }
    return rare.open(saved);
  }
}
