package io.freshet.search.query.request;

import io.freshet.search.query.wire.DoubtfulWord;
import io.freshet.search.query.wire.Proofread;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.SpellingCount;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes a query's suggested spelling from the shards' counts. */
public final class Suggestions {
  /** A word that so many items have is taken to be meant. */
  public static final int ITEMS_OF_A_SOUND_WORD = 1000;

  /** Each edit makes a spelling so many times less likely to be the one that was meant. */
  private static final int ODDS_AGAINST_AN_EDIT = 100;

  private Suggestions() {}

  /** Empty if no word is better spelled otherwise. */
  public static String of(Proofread proofread, List<QueryReply> replies) {
    StringBuilder text = new StringBuilder(proofread.getText());
    for (int place = proofread.getWordsCount() - 1; place >= 0; place--) {
      DoubtfulWord word = proofread.getWords(place);
      better(word.getWord().getTerms(0), sums(place, replies))
          .ifPresent(spelling -> text.replace(word.getStart(), word.getEnd(), spelling));
    }
    return proofread.getText().contentEquals(text) ? "" : text.toString();
  }

  private static Map<String, Long> sums(int word, List<QueryReply> replies) {
    Map<String, Long> items = new HashMap<>();
    for (QueryReply reply : replies) {
      for (SpellingCount count : reply.getSpellingsList()) {
        if (count.getWord() == word) {
          items.merge(count.getSpelling(), count.getItems(), Long::sum);
        }
      }
    }
    return items;
  }

  private static Optional<String> better(String typed, Map<String, Long> items) {
    long own = items.getOrDefault(typed, 0L);
    return items.entrySet().stream()
        .filter(
            other -> own < ITEMS_OF_A_SOUND_WORD && other.getValue() > ODDS_AGAINST_AN_EDIT * own)
        .map(other ->
            SpellingCount.newBuilder()
                .setSpelling(other.getKey())
                .setItems(other.getValue())
                .build())
        .min(likeliestFirst(typed))
        .map(SpellingCount::getSpelling);
  }

  public static Comparator<SpellingCount> likeliestFirst(String typed) {
    return Comparator.comparingLong(
            (SpellingCount other) -> {
              boolean isOneEdit = Typos.isNear(typed, other.getSpelling(), 1, /* prefix= */ false);
              return -other.getItems() * (isOneEdit ? ODDS_AGAINST_AN_EDIT : 1);
            })
        .thenComparing(SpellingCount::getSpelling);
  }
}
