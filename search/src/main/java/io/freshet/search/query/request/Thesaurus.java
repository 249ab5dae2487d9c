package io.freshet.search.query.request;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.freshet.model.config.Synonyms;
import io.freshet.search.index.text.NormalText;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.wire.Clause;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A configuration's synonyms, ready to be found in queries. No index holds any of them. */
final class Thesaurus {
  // A stem begins as its word does, but a stemmer may have rewritten its end.
  private static final int LEAST_LETTERS_KEPT = 3;
  private static final int MOST_LETTERS_CHANGED = 2;

  private static final LoadingCache<Synonyms, Thesaurus> PREPARED =
      Caffeine.newBuilder().maximumSize(4).executor(Runnable::run).build(Thesaurus::new);

  private record Entry(String text, List<Token> words, List<String> set) {}

  private final NavigableMap<String, List<Entry>> byFirstWord = new TreeMap<>();

  private Thesaurus(Synonyms synonyms) {
    for (List<String> set : synonyms.sets()) {
      for (String text : set) {
        TypedText read = read(text, List.of());
        // As wi-fi, and as wifi.
        for (List<Token> words : new LinkedHashSet<>(List.of(read.tokens(), read.joinedTokens()))) {
          if (!words.isEmpty()) {
            byFirstWord
                .computeIfAbsent(words.getFirst().term(), _ -> new ArrayList<>())
                .add(new Entry(text, words, set));
          }
        }
      }
    }
  }

  static Thesaurus of(Synonyms synonyms) {
    return PREPARED.get(synonyms);
  }

  private static TypedText read(String text, List<String> languages) {
    return new TypedText(new NormalText(text).text(), languages);
  }

  /** Only these are stemmed. It runs on the loop, and stemming all entries can take seconds. */
  private Iterable<Entry> entriesThatBeginLike(String key) {
    String letters = Token.readable(key);
    if (letters.equals(key) || letters.length() == 1) {
      return byFirstWord.getOrDefault(letters, List.of());
    }
    int kept = Math.max(LEAST_LETTERS_KEPT, letters.length() - MOST_LETTERS_CHANGED);
    String start = letters.substring(0, Math.min(letters.length(), kept));
    return Iterables.concat(byFirstWord.subMap(start, start + Character.MAX_VALUE).values());
  }

  /** The stem of "C++" is that of "C", so a word with a symbol stays as it is. */
  private static List<String> keysOf(Token word, String language) {
    return language.isEmpty() || word.hasSymbol() ? List.of(word.term()) : word.stems(language);
  }

  /**
   * Lets each synonym of some neighbouring words meet the clauses of them all.
   *
   * @param clauses one for each of the text's words
   * @param room how many synonyms may be added, counting one for each word that they stand for
   * @return the room that is left; if it is negative, some were not added
   */
  int addTo(List<Clause.Builder> clauses, TypedText text, List<String> languages, int room) {
    List<Token> words = text.tokens();
    int left = room;
    for (int first = 0; first < words.size(); first++) {
      for (Entry entry : entriesThatStart(words.subList(first, words.size()), languages)) {
        left -= (entry.set.size() - 1) * entry.words.size();
        for (String other : entry.set) {
          TypedText read = read(left < 0 || other.equals(entry.text) ? "" : other, languages);
          if (read.size() > 0) {
            Clause synonym = asSynonym(read.exactPhrase());
            clauses
                .subList(first, first + entry.words.size())
                .forEach(at -> at.addVariants(synonym));
          }
        }
      }
    }
    return left;
  }

  private Set<Entry> entriesThatStart(List<Token> words, List<String> languages) {
    Set<Entry> found = new LinkedHashSet<>();
    for (String language : Iterables.concat(List.of(""), languages)) {
      for (String key : keysOf(words.getFirst(), language)) {
        for (Entry entry : entriesThatBeginLike(key)) {
          if (starts(entry.words, words, language)) {
            found.add(entry);
          }
        }
      }
    }
    return found;
  }

  private static boolean starts(List<Token> start, List<Token> words, String language) {
    boolean isSame = start.size() <= words.size();
    for (int i = 0; isSame && i < start.size(); i++) {
      isSame =
          !Collections.disjoint(keysOf(start.get(i), language), keysOf(words.get(i), language));
    }
    return isSame;
  }

  private static Clause asSynonym(Clause phrase) {
    return phrase.toBuilder()
        .setRelation(Clause.Relation.SYNONYM)
        .setIsOneWord(true)
        .clearVariants()
        .addAllVariants(Lists.transform(phrase.getVariantsList(), Thesaurus::asSynonym))
        .build();
  }
}
