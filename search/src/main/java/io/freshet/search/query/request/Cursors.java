package io.freshet.search.query.request;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.model.InvalidInputException;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.PageCursor;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.SortKey;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Writes and checks the text that leads from one page to the next. */
public final class Cursors {
  private static final int FORMAT = 1;
  private static final long MOST_ITEMS = 1L << 40;
  private static final float LONGEST_TEXT = 1 << 21;

  private Cursors() {}

  public static String write(Search search, RankedItem last, List<WordStatistics> statistics) {
    PageCursor cursor =
        PageCursor.newBuilder()
            .setFormat(FORMAT)
            .setQueryHash(firstReleaseHash(search))
            .setOrderHash(hash(withoutIdleSettings(search)))
            .setKey(last.getKey())
            .setId(last.getId())
            .addAllStatistics(statistics)
            .build();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.toByteArray());
  }

  static PageCursor read(Input text, Search search) {
    PageCursor cursor;
    try {
      cursor = PageCursor.parseFrom(Base64.getUrlDecoder().decode(text.text(Limits.CURSOR_CHARS)));
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      throw notACursor(text);
    }
    if (cursor.getFormat() != FORMAT) {
      throw notACursor(text);
    }
    if (cursor.getOrderHash() == 0
        ? cursor.getQueryHash() != firstReleaseHash(search)
        : cursor.getOrderHash() != hash(withoutIdleSettings(search))) {
      throw text.refuse(
          "this cursor is from a search with other words, boosts or sort keys, or the configuration has since changed their order; start again from the first page");
    }
    if (!isOrderedByWords(search)) {
      return cursor.toBuilder().clearStatistics().build();
    }
    if (!cursor.getStatisticsList().stream().allMatch(held -> fits(held, search.getWords()))) {
      throw notACursor(text);
    }
    return cursor;
  }

  /** Each clause, followed by its stemmed forms and its variants. */
  public static List<Clause> withForms(List<Clause> clauses) {
    List<Clause> all = new ArrayList<>();
    for (Clause clause : clauses) {
      all.add(clause);
      all.addAll(clause.getStemmedList());
      all.addAll(withForms(clause.getVariantsList()));
    }
    return all;
  }

  /** The same search, in which a shard that is newer than the cursor scores as its parent did. */
  public static Search afterSplits(Search search, ClusterMap map) {
    if (search.getAfter().getStatisticsCount() == 0) {
      return search;
    }
    Search.Builder inherited = search.toBuilder();
    Map<Integer, WordStatistics.Builder> byShard = new HashMap<>();
    for (WordStatistics.Builder statistics :
        inherited.getAfterBuilder().getStatisticsBuilderList()) {
      statistics.getShardsList().forEach(shard -> byShard.put(shard, statistics));
    }
    for (Placement placement : map.shards()) {
      Split split = placement.split();
      WordStatistics.Builder parents = split == null ? null : byShard.get(split.getParent());
      if (parents != null && byShard.putIfAbsent(placement.shard(), parents) == null) {
        parents.addShards(placement.shard());
      }
    }
    return inherited.build();
  }

  /** The terms that {@link WordStatistics} counts, in its order. */
  public static List<String> scoredTerms(Words words) {
    Set<String> terms = new LinkedHashSet<>();
    withForms(words.getWantedList()).forEach(clause -> terms.addAll(clause.getTermsList()));
    return List.copyOf(terms);
  }

  /** A cursor comes from the client, so its numbers are checked before a replica scores by them. */
  private static boolean fits(WordStatistics held, Words words) {
    return held.getItems() >= 1
        && held.getItems() <= MOST_ITEMS
        && held.getAverageLengthsCount() == words.getFieldsCount()
        && held.getAverageLengthsList().stream().allMatch(at -> at >= 1 && at <= LONGEST_TEXT)
        && held.getItemsWithTermCount() == scoredTerms(words).size()
        && held.getItemsWithTermList().stream().allMatch(at -> at >= 1 && at <= held.getItems());
  }

  /** Covers what gives a hit its key. The filter does not, so it may change between pages. */
  private static int hash(Search search) {
    Search order =
        Search.newBuilder()
            .setWords(search.getWords())
            .addAllBoosts(search.getBoostsList())
            .addAllSort(search.getSortList())
            .build();
    return Hashing.murmur3_32_fixed().hashBytes(order.toByteArray()).asInt();
  }

  /** What release 0.1.0 writes and checks, so that cursors pass both ways during an upgrade. */
  private static int firstReleaseHash(Search search) {
    Search.Builder known = search.toBuilder();
    known.getSortBuilderList().forEach(SortKey.Builder::clearIsDouble);
    return hash(known.build());
  }

  private static boolean isOrderedByWords(Search search) {
    return search.getWords().getWantedCount() > 0
        && (search.getSortCount() == 0
            || search.getSortList().stream().anyMatch(key -> key.getKind() == SortKey.Kind.SCORE));
  }

  /** Leaves out what the configuration put into a search, where no hit's key depends on it. */
  private static Search withoutIdleSettings(Search search) {
    Search.Builder bare = search.toBuilder();
    Words.Builder words = bare.getWordsBuilder();
    words.getUnwantedBuilderList().forEach(clause -> clause.clearStemmed().clearVariants());
    if (!isOrderedByWords(search)) {
      words.clearFields();
      words.getWantedBuilderList().forEach(clause -> clause.clearStemmed().clearVariants());
    } else if (withForms(words.getWantedList()).stream()
        .allMatch(clause -> clause.getTermsCount() <= 1)) {
      words.getFieldsBuilderList().forEach(field -> field.clearPhrases());
    }
    return bare.build();
  }

  private static InvalidInputException notACursor(Input text) {
    return text.refuse("expected the 'next' of an earlier reply from this release");
  }
}
