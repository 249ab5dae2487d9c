package io.freshet.search.query.execute;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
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
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The values by which a search's hits are collapsed, and how many more hits each may have. */
final class Quotas {
  private final Collapse collapse;
  private final ShardSet shards;
  private final Map<Integer, Function<int[], List<List<ByteString>>>> readers = new HashMap<>();

  /** Those of the hits that are being offered. */
  private final IdentityHashMap<TopHits.Candidate, List<ByteString>> ahead =
      new IdentityHashMap<>();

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
    List<ByteString> values = ahead.get(hit);
    values = values == null ? read(List.of(hit)).getFirst() : values;
    return values.isEmpty()
        ? null
        : Collections.min(values, ByteString.unsignedLexicographicalComparator());
  }

  /** Reads the values of hits that may be asked for next, so that their cache misses overlap. */
  void readAhead(List<TopHits.Candidate> hits) {
    ahead.clear();
    List<TopHits.Candidate> byShard = new ArrayList<>(hits);
    byShard.sort(Comparator.comparingInt(TopHits.Candidate::shard));
    for (int from = 0, to = 0; from < hits.size(); from = to) {
      while (to < hits.size() && byShard.get(to).shard() == byShard.get(from).shard()) {
        to++;
      }
      List<List<ByteString>> values = read(byShard.subList(from, to));
      for (int i = from; i < to; i++) {
        ahead.put(byShard.get(i), values.get(i - from));
      }
    }
  }

  private List<List<ByteString>> read(List<TopHits.Candidate> ofOneShard) {
    TopHits.Candidate first = ofOneShard.getFirst();
    int[] ordinals = new int[ofOneShard.size()];
    Arrays.setAll(ordinals, i -> ofOneShard.get(i).ordinal());
    return readers.computeIfAbsent(first.shard(), _ -> readerOf(first.view())).apply(ordinals);
  }

  int left(ByteString value) {
    return collapse.getLimit() - spent.count(value);
  }

  /** For a hit of a stage that has ended. */
  void spend(ByteString value) {
    spent.add(value);
  }

  private Function<int[], List<List<ByteString>>> readerOf(SearchView view) {
    FieldRef field = Segment.ref(collapse.getField());
    if (!collapse.getIsKeyword()) {
      Numbers numbers = view.numbers(field);
      return oneByOne(ordinal ->
          numbers.isValue(ordinal, numbers.get(ordinal))
              ? List.of(ByteString.copyFrom(Longs.toByteArray(numbers.get(ordinal))))
              : List.of());
    }
    KeywordReader table = shards.mayUseTable(view, field) ? view.keywords(field) : null;
    if (table != null) {
      return ordinals -> read(table, ordinals);
    }
    StoredKeywords stored = view.storedKeywords(field);
    return oneByOne(ordinal -> {
      shards.deadline().check();
      return stored == null
          ? List.of()
          : stored.valuesOf(ordinal).stream()
              .map(ByteString::copyFromUtf8)
              .min(ByteString.unsignedLexicographicalComparator())
              .stream()
              .toList();
    });
  }

  private static Function<int[], List<List<ByteString>>> oneByOne(
      IntFunction<List<ByteString>> values) {
    return ordinals -> Arrays.stream(ordinals).mapToObj(values).toList();
  }

  private static List<List<ByteString>> read(KeywordReader table, int[] ordinals) {
    table.read(ordinals, ordinals.length);
    List<ByteString> all =
        Lists.transform(
            Arrays.asList(table.values(ordinals.length)),
            value -> ByteString.copyFrom(value.bytes, value.offset, value.length));
    List<List<ByteString>> byItem = new ArrayList<>(ordinals.length);
    for (int i = 0; i < ordinals.length; i++) {
      byItem.add(all.subList(i == 0 ? 0 : table.end(i - 1), table.end(i)));
    }
    return byItem;
  }
}
