package io.freshet.search.query.execute.segments;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.query.request.SortKeys;
import io.freshet.search.query.wire.Collapse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The values by which a search's hits are collapsed, and how many more hits each may have. */
public final class Quotas {
  /** Gives null for an item that has no value. */
  private interface Reader {
    @Nullable ByteString[] read(int[] ordinals);
  }

  private final Collapse collapse;
  private final ShardSet shards;
  private final Map<Integer, Reader> readers = new HashMap<>();

  private final Multiset<ByteString> spent = HashMultiset.create();

  public Quotas(Collapse collapse, ShardSet shards) {
    this.collapse = collapse;
    this.shards = shards;
  }

  /**
   * The hits, in any order, each with its value: of a list, the lowest. They are read together, so
   * that their cache misses overlap.
   */
  List<TopHits.Candidate> withValues(List<TopHits.Candidate> hits) {
    long[] byShard = new long[hits.size()];
    for (int i = 0; i < byShard.length; i++) {
      byShard[i] = (long) hits.get(i).shard() << Integer.SIZE | i;
    }
    Arrays.sort(byShard);
    List<TopHits.Candidate> all = new ArrayList<>(hits.size());
    int[] ordinals = new int[hits.size()];
    for (int from = 0, to = 0; from < hits.size(); from = to) {
      TopHits.Candidate first = hits.get((int) byShard[from]);
      for (; to < hits.size() && byShard[to] >>> Integer.SIZE == first.shard(); to++) {
        ordinals[to] = hits.get((int) byShard[to]).ordinal();
      }
      @Nullable ByteString[] values =
          readers
              .computeIfAbsent(first.shard(), _ -> readerOf(first.view()))
              .read(Arrays.copyOfRange(ordinals, from, to));
      for (int i = from; i < to; i++) {
        ByteString value = values[i - from];
        all.add(
            hits.get((int) byShard[i])
                .collapsedBy(
                    value == null && collapse.getJoinsMissing() ? SortKeys.NO_VALUE : value));
      }
    }
    return all;
  }

  int left(ByteString value) {
    return collapse.getLimit() - spent.count(value);
  }

  /** For a hit of a stage that has ended. */
  public void spend(ByteString value) {
    spent.add(value);
  }

  private Reader readerOf(SearchView view) {
    FieldRef field = Segment.ref(collapse.getField());
    if (!collapse.getIsKeyword()) {
      Numbers numbers = view.numbers(field);
      return ordinals -> read(numbers, ordinals);
    }
    KeywordReader table = shards.mayUseTable(view, field) ? view.keywords(field) : null;
    if (table != null) {
      return ordinals -> read(table, ordinals);
    }
    StoredKeywords stored = view.storedKeywords(field);
    return ordinals -> stored == null ? new ByteString[ordinals.length] : read(stored, ordinals);
  }

  private static @Nullable ByteString[] read(Numbers numbers, int[] ordinals) {
    long[] held = new long[ordinals.length];
    numbers.get(ordinals, ordinals.length, held);
    @Nullable ByteString[] values = new ByteString[ordinals.length];
    for (int i = 0; i < values.length; i++) {
      if (numbers.isValue(ordinals[i], held[i])) {
        values[i] = ByteString.copyFrom(Longs.toByteArray(held[i]));
      }
    }
    return values;
  }

  private @Nullable ByteString[] read(StoredKeywords stored, int[] ordinals) {
    @Nullable ByteString[] values = new ByteString[ordinals.length];
    for (int i = 0; i < values.length; i++) {
      shards.deadline().check();
      values[i] =
          stored.valuesOf(ordinals[i]).stream()
              .map(ByteString::copyFromUtf8)
              .min(ByteString.unsignedLexicographicalComparator())
              .orElse(null);
    }
    return values;
  }

  private static @Nullable ByteString[] read(KeywordReader table, int[] ordinals) {
    table.read(ordinals, ordinals.length);
    BytesRef[] all = table.values(ordinals.length);
    @Nullable ByteString[] values = new ByteString[ordinals.length];
    for (int i = 0, from = 0; i < values.length; from = table.end(i++)) {
      if (from < table.end(i)) {
        BytesRef lowest = all[from];
        for (int at = from + 1; at < table.end(i); at++) {
          lowest = Comparators.min(lowest, all[at]);
        }
        values[i] = ByteString.copyFrom(lowest.bytes, lowest.offset, lowest.length);
      }
    }
    return values;
  }
}
