package io.freshet.search.query.statistics;

import com.google.common.primitives.Longs;
import io.freshet.search.index.terms.FieldLengths;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.query.request.Forms;
import io.freshet.search.query.request.Typos;
import io.freshet.search.query.tree.Trees;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.WordCounts;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.util.Arrays;
import java.util.Collections;
import java.util.function.Predicate;

/** One table of statistics, ready for looking words up. Any thread may call. */
public final class WordTable {
  private static final int SLOTS_PER_WORD = 4;
  private static final int NO_WORD = -1;
  private static final int SPREAD = 0x9E3779B9;

  /** It takes all words for equally rare. */
  static final WordTable EMPTY = new WordTable(WordCounts.getDefaultInstance());

  private final String[] words;
  private final long[] counts;
  private final long items;

  /**
   * A hint of where a word lies, by its hash; the last of those that share a slot. A search of the
   * words misses the cache at most of its steps.
   */
  private final int[] placesByHash;

  /** What a word that is not listed is taken to have. */
  private final long unlisted;

  private final FieldLengths lengths = new FieldLengths();

  public WordTable(WordCounts table) {
    words = table.getWordsList().toArray(String[]::new);
    counts = Longs.toArray(table.getCountsList());
    placesByHash = new int[SLOTS_PER_WORD * Math.max(1, words.length)];
    Arrays.fill(placesByHash, NO_WORD);
    for (int place = 0; place < words.length; place++) {
      placesByHash[slotOf(words[place])] = place;
    }
    items = Math.max(1, table.getItems());
    unlisted = Math.max(1, table.getUnlisted() / 2);
    Census.addLengths(table, lengths);
  }

  /** Whether the search scores words, and has brought no statistics in a cursor. */
  public static boolean isNeededBy(Search search) {
    return Forms.areScored(search) && !search.hasStatistics();
  }

  /** The search with the statistics of its words and fields. */
  public Search applyTo(Search search) {
    return applyTo(search, /* provisional= */ false);
  }

  Search applyTo(Search search, boolean provisional) {
    WordStatistics.Builder statistics = statisticsOf(search.getWords()).setProvisional(provisional);
    Trees.scoredWords(search.getQuery()).forEach(leaf -> statistics.addLeaves(statisticsOf(leaf)));
    return search.toBuilder().setStatistics(statistics).build();
  }

  private WordStatistics.Builder statisticsOf(Words asked) {
    WordStatistics.Builder statistics = WordStatistics.newBuilder();
    for (TextField text : asked.getFieldsList()) {
      statistics.addMeanLengths(
          lengths.mean(Layout.key(text.getField().getGroup(), text.getField().getField())));
    }
    for (Clause clause : asked.getWantedList()) {
      addRarities(clause, Double.POSITIVE_INFINITY, statistics);
    }
    return statistics;
  }

  /**
   * In the order of {@link Forms#of}. A word is as common as the commonest of its stems, and what
   * stands in for it is never rarer. Or an odd form would outrank the one that was typed.
   */
  private void addRarities(Clause clause, double most, WordStatistics.Builder into) {
    double rarity = Math.min(most, rarity(clause));
    for (Clause stem : clause.getStemmedList()) {
      rarity = Math.min(rarity, rarity(stem));
    }
    into.addRarities((float) rarity);
    if (Forms.isLoose(clause)) {
      into.addRarities((float) Math.min(rarity, rarity(commonestLike(clause))));
    }
    into.addAllRarities(Collections.nCopies(clause.getStemmedCount(), (float) rarity));
    for (Clause variant : clause.getVariantsList()) {
      addRarities(variant, variant.getRelation() == Clause.Relation.ACCENTS ? most : rarity, into);
    }
  }

  private double rarity(Clause form) {
    double sum = 0;
    for (String word : form.getTermsList()) {
      sum += rarity(count(word));
    }
    return sum;
  }

  /** BM25's. It is strict, so that every processor gives the same bits. */
  private double rarity(long count) {
    double holders = Math.min(count, items);
    return StrictMath.log1p((items - holders + 0.5) / (holders + 0.5));
  }

  private long count(String word) {
    int hint = placesByHash[slotOf(word)];
    int index =
        hint == NO_WORD || words[hint].equals(word) ? hint : Arrays.binarySearch(words, word);
    return index < 0 ? unlisted : Math.max(unlisted, counts[index]);
  }

  private int slotOf(String word) {
    long hash = Integer.toUnsignedLong(word.hashCode() * SPREAD);
    return (int) ((hash * placesByHash.length) >>> Integer.SIZE);
  }

  /** A mistyped or unfinished word most likely stands for the commonest that is like it. */
  private long commonestLike(Clause form) {
    String word = form.getTerms(0);
    long most = form.getPrefix() ? commonestFrom(word, unlisted, _ -> true) : count(word);
    int edits = Math.max(form.getTypos(), form.getPattern().getEdits());
    if (edits > 0) {
      String fixed = word.substring(0, word.offsetByCodePoints(0, Forms.FIXED_LETTERS));
      most =
          commonestFrom(fixed, most, other -> Typos.isNear(word, other, edits, form.getPrefix()));
    }
    return most;
  }

  private long commonestFrom(String prefix, long least, Predicate<String> accepts) {
    long most = least;
    // No word has the highest char.
    for (int i = placeOf(prefix), end = placeOf(prefix + Character.MAX_VALUE); i < end; i++) {
      most = counts[i] > most && accepts.test(words[i]) ? counts[i] : most;
    }
    return most;
  }

  private int placeOf(String word) {
    int index = Arrays.binarySearch(words, word);
    return index < 0 ? ~index : index;
  }
}
