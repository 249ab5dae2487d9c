package io.freshet.search.query.request;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.model.InvalidInputException;
import io.freshet.search.query.tree.Trees;
import io.freshet.search.query.wire.PageCursor;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.util.Base64;
import java.util.List;

/** Writes and checks the text that leads from one page to the next. */
public final class Cursors {
  /** Earlier ones are of other scores. Their keys still hold where no words are scored. */
  private static final int FORMAT = 4;

  /** Earlier ones do not say whether a sort key is a timestamp. */
  private static final int FIRST_FORMAT_WITH_TIMESTAMPS = 3;

  private static final float HIGHEST_RARITY = 40 * Limits.TERMS;
  private static final float LONGEST_TEXT = 1 << 21;

  private Cursors() {}

  /**
   * @param search with the statistics by which it was scored
   * @param passed how many hits were ranked up to the last
   */
  public static String write(Search search, RankedItem last, int passed) {
    PageCursor cursor =
        PageCursor.newBuilder()
            .setFormat(FORMAT)
            .setOrderHash(search.getOrderHash())
            .setKey(last.getKey())
            .setId(last.getId())
            .setStatistics(search.getStatistics())
            .setNowMillis(search.getNowMillis())
            .setPassed(isRankedFromTheStart(search) ? passed : 0)
            .build();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.toByteArray());
  }

  static PageCursor decode(Input text) {
    try {
      return PageCursor.parseFrom(Base64.getUrlDecoder().decode(text.text(Limits.CURSOR_CHARS)));
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      throw notACursor(text);
    }
  }

  /** Has the search go on after the cursor, and score as its first page did. */
  static void follow(PageCursor cursor, Input text, Search.Builder into) {
    Search search = into.build();
    if (cursor.getFormat() > FORMAT
        || cursor.getFormat() < (Forms.areScored(search) ? FORMAT : 1)) {
      throw notACursor(text);
    }
    Search.Builder asWritten = search.toBuilder();
    if (cursor.getFormat() < FIRST_FORMAT_WITH_TIMESTAMPS) {
      asWritten.getSortBuilderList().forEach(key -> key.clearIsTimestamp());
    }
    if (cursor.getOrderHash() != orderHash(asWritten.build())) {
      throw text.refuse(
          "this cursor is from a search with other words, boosts or sort keys, or the configuration has since changed their order; start again from the first page");
    }
    if (Forms.areScored(search)) {
      List<Words> leaves = Trees.scoredWords(search.getQuery());
      List<WordStatistics> held = cursor.getStatistics().getLeavesList();
      if (!fits(cursor.getStatistics(), search.getWords())
          || held.size() != leaves.size()
          || !Streams.zip(held.stream(), leaves.stream(), Cursors::fits).allMatch(fits -> fits)) {
        throw notACursor(text);
      }
      into.setStatistics(cursor.getStatistics());
    }
    (isRankedFromTheStart(search) ? into.getResumeBuilder() : into.getAfterBuilder())
        .setKey(cursor.getKey())
        .setId(cursor.getId());
  }

  /** Whether a hit's place depends on the hits above it. */
  private static boolean isRankedFromTheStart(Search search) {
    return search.hasCollapse() || search.hasRerank();
  }

  /** A cursor comes from the client, so its numbers are checked before a replica scores by them. */
  private static boolean fits(WordStatistics held, Words words) {
    int rarities =
        Forms.of(words.getWantedList()).stream()
            .mapToInt(form -> Forms.isLoose(form) ? 2 : 1)
            .sum();
    return held.getMeanLengthsCount() == words.getFieldsCount()
        && held.getMeanLengthsList().stream().allMatch(at -> at >= 1 && at <= LONGEST_TEXT)
        && held.getRaritiesCount() == rarities
        && held.getRaritiesList().stream().allMatch(at -> at > 0 && at <= HIGHEST_RARITY);
  }

  /** Covers what gives a hit its key. The filter does not, so it may change between pages. */
  static int orderHash(Search search) {
    Search.Builder order =
        Search.newBuilder()
            .setWords(withoutIdleSettings(search))
            .addAllBoosts(search.getBoostsList())
            .addAllFilterBoosts(search.getFilterBoostsList())
            .addAllPins(search.getPinsList())
            .addAllSort(search.getSortList());
    if (search.hasRerank()) {
      order.setRerank(search.getRerank());
    }
    if (search.hasQuery() && Forms.isOrderedByScore(search)) {
      // The filters in a tree may count from now, and so differ from page to page.
      Trees.scoredWords(search.getQuery())
          .forEach(
              leaf -> order.getQueryBuilder().getBranchesBuilder().addAllBuilder().setWords(leaf));
    }
    return Hashing.murmur3_32_fixed().hashBytes(order.build().toByteArray()).asInt();
  }

  /** Leaves out what the configuration put into a search, where no hit's key depends on it. */
  private static Words withoutIdleSettings(Search search) {
    Words.Builder words = search.getWords().toBuilder();
    words.getUnwantedBuilderList().forEach(clause -> clause.clearStemmed().clearVariants());
    if (!Forms.areScored(search)) {
      words.clearFields().clearWhole();
      words.getWantedBuilderList().forEach(at -> at.clearStemmed().clearVariants().clearRepeats());
    } else if (Forms.of(words.getWantedList()).stream()
        .allMatch(clause -> clause.getTermsCount() <= 1)) {
      words.getFieldsBuilderList().forEach(field -> field.clearPhrases());
    }
    return words.build();
  }

  private static InvalidInputException notACursor(Input text) {
    return text.refuse("expected the 'next' of an earlier reply from this release");
  }
}
