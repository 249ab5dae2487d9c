package io.freshet.search.query.execute;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.query.wire.Collapse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The values by which a search's hits are collapsed, and how many more hits each may have. */
final class Quotas {
  private final Collapse collapse;
  private final ShardSet shards;
  private final Map<Integer, IntFunction<List<ByteString>>> readers = new HashMap<>();
  private final IdentityHashMap<TopHits.Candidate, ByteString> known = new IdentityHashMap<>();
  private final Multiset<ByteString> spent = HashMultiset.create();

  Quotas(Collapse collapse, ShardSet shards) {
    this.collapse = collapse;
    this.shards = shards;
  }

  /** Of a list, the lowest. Null if the hit has none. */
  @Nullable ByteString valueOf(TopHits.Candidate hit) {
    ByteString value = known.containsKey(hit) ? known.get(hit) : read(hit);
    if (value != null) {
      known.put(hit, value);
    }
    return value;
  }

  /** What {@link #valueOf} gave for a hit that has lost its place. */
  @Nullable ByteString forget(TopHits.Candidate hit) {
    return known.remove(hit);
  }

  private @Nullable ByteString read(TopHits.Candidate hit) {
    List<ByteString> values =
        readers.computeIfAbsent(hit.shard(), _ -> readerOf(hit.view())).apply(hit.ordinal());
    return values.isEmpty()
        ? null
        : Collections.min(values, ByteString.unsignedLexicographicalComparator());
  }

  int left(ByteString value) {
    return collapse.getLimit() - spent.count(value);
  }

  /** For a hit of a stage that has ended. */
  void spend(ByteString value) {
    spent.add(value);
  }

  private IntFunction<List<ByteString>> readerOf(SearchView view) {
    FieldRef field = Segment.ref(collapse.getField());
    if (!collapse.getIsKeyword()) {
      Numbers numbers = view.numbers(field);
      return ordinal ->
          numbers.isValue(ordinal, numbers.get(ordinal))
              ? List.of(ByteString.copyFrom(Longs.toByteArray(numbers.get(ordinal))))
              : List.of();
    }
    KeywordReader table = shards.mayUseTable(view, field) ? view.keywords(field) : null;
    if (table != null) {
      return ordinal -> read(table, ordinal);
    }
    StoredKeywords stored = view.storedKeywords(field);
    return ordinal -> {
      shards.deadline().check();
      return stored == null
          ? List.of()
          : stored.valuesOf(ordinal).stream().map(ByteString::copyFromUtf8).toList();
    };
  }

  private static List<ByteString> read(KeywordReader table, int ordinal) {
    table.read(new int[] {ordinal}, 1);
    List<ByteString> values = new ArrayList<>(1);
    for (int index = 0; index < table.end(0); index++) {
      BytesRef value = table.value(table.number(index));
      values.add(ByteString.copyFrom(value.bytes, value.offset, value.length));
    }
    return values;
  }
}
