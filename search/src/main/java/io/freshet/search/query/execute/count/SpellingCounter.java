package io.freshet.search.query.execute.count;

import io.freshet.search.index.docs.DocSets;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.words.LooseWord;
import io.freshet.search.query.execute.words.WordQuery;
import io.freshet.search.query.request.Suggestions;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.Proofread;
import io.freshet.search.query.wire.SpellingCount;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Counts the items that have a query's words, and those that have their near spellings. Only items
 * that the search could show count, so a suggestion gives away no word of any other. Each shard is
 * counted alone, so the counts do not depend on which shards are asked together.
 */
public final class SpellingCounter {
  private static final int MOST_SPELLINGS_OF_A_SHARD = 4;

  private final ShardSet shards;
  private final WordQuery words;
  private final Matcher allowed;

  public SpellingCounter(ShardSet shards, WordQuery words, Matcher allowed) {
    this.shards = shards;
    this.words = words;
    this.allowed = allowed;
  }

  public List<SpellingCount> count(Proofread proofread) throws IOException {
    List<SpellingCount> counts = new ArrayList<>();
    for (int place = 0; place < proofread.getWordsCount(); place++) {
      Clause word = proofread.getWords(place).getWord();
      LooseWord near = words.looseWordOf(word);
      for (int number : shards.views().keySet()) {
        List<Segment> shard = shards.segmentsOf(number);
        SpellingCount own = count(place, word.toBuilder().clearTypos().build(), shard);
        counts.add(own);
        if (own.getItems() < Suggestions.ITEMS_OF_A_SOUND_WORD) {
          counts.addAll(likeliest(own, near, shard));
        }
      }
    }
    return counts;
  }

  private List<SpellingCount> likeliest(SpellingCount own, LooseWord near, List<Segment> shard)
      throws IOException {
    Set<String> spellings = new TreeSet<>();
    for (Segment segment : shard) {
      near.forEach(segment, words, (term, _) -> spellings.add(term.utf8ToString()));
    }
    List<SpellingCount> counts = new ArrayList<>();
    for (String spelling : spellings) {
      Clause other = Clause.newBuilder().addTerms(spelling).addPositions(0).build();
      counts.add(count(own.getWord(), other, shard));
    }
    return counts.stream()
        .filter(count -> count.getItems() > 0)
        .sorted(Suggestions.likeliestFirst(own.getSpelling()))
        .limit(MOST_SPELLINGS_OF_A_SHARD)
        .toList();
  }

  private SpellingCount count(int place, Clause spelling, List<Segment> shard) throws IOException {
    List<WordQuery.Form> forms = WordQuery.unscored(spelling);
    Counts counts = new Counts(List.of(), shards, words.cache);
    for (Segment segment : shard) {
      allowed.search(
          segment,
          DocSets.all(List.of(words.in(segment).withAnyOf(forms), allowed.matches(segment))),
          () -> counts.in(segment));
    }
    return SpellingCount.newBuilder()
        .setWord(place)
        .setSpelling(spelling.getTerms(0))
        .setItems(counts.total())
        .build();
  }
}
