package io.freshet.search.query.request;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.freshet.model.config.Language;
import io.freshet.model.config.Synonyms;
import io.freshet.search.index.text.NormalText;
import io.freshet.search.index.text.Stemmer;
import io.freshet.search.index.text.TermKind;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.request.TypedText.Form;
import io.freshet.search.query.wire.Clause;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A configuration's synonyms, ready to be found in queries. No index holds any of them. Every
 * spelling that finds a listed word finds its synonyms too.
 */
final class Thesaurus {
  private static final LoadingCache<Synonyms, Thesaurus> PREPARED =
      Caffeine.newBuilder().maximumSize(4).executor(Runnable::run).build(Thesaurus::new);

  /**
   * @param isRespaced whether it is two words of the text, typed as one
   */
  private record Entry(String text, List<Token> words, List<String> set, boolean isRespaced) {}

  /** The entries whose first word begins so, as that language stems them. */
  private record Drawer(String language, String start) {}

  private final NavigableMap<String, List<Entry>> byFirstWord = new TreeMap<>();

  /** Each is stemmed at its first use. That is on the loop, and all at once can take seconds. */
  private final Map<Drawer, ListMultimap<String, Entry>> byFirstStem = new ConcurrentHashMap<>();

  private Thesaurus(Synonyms synonyms) {
    for (List<String> set : synonyms.sets()) {
      for (String text : set) {
        TypedText read = read(text, List.of());
        // As wi-fi, and as wifi.
        for (List<Token> words : new LinkedHashSet<>(List.of(read.tokens(), read.joinedTokens()))) {
          file(new Entry(text, words, set, /* isRespaced= */ false));
        }
        if (read.size() == 2) {
          for (Form both : Spacing.joinedNeighbours(read, read.size())) {
            file(new Entry(text, List.of(both.token()), set, /* isRespaced= */ true));
          }
        }
      }
    }
  }

  private void file(Entry entry) {
    if (!entry.words.isEmpty()) {
      byFirstWord.computeIfAbsent(entry.words.getFirst().term(), _ -> new ArrayList<>()).add(entry);
    }
  }

  static Thesaurus of(Synonyms synonyms) {
    return PREPARED.get(synonyms);
  }

  private static TypedText read(String text, List<String> languages) {
    return new TypedText(new NormalText(text).text(), languages);
  }

  private Iterable<Entry> entriesThatBeginWith(Token word, String language) {
    if (language.isEmpty() || word.hasSymbol()) {
      return byFirstWord.getOrDefault(word.term(), List.of());
    }
    int kept = Stemmer.of(Language.valueOf(language)).changesFirstLetters() ? 0 : 1;
    Set<Entry> found = new LinkedHashSet<>();
    for (String stem : word.stems(language)) {
      for (String letters : List.of(word.term(), Token.readable(stem))) {
        Drawer drawer = new Drawer(language, letters.substring(0, kept));
        found.addAll(byFirstStem.computeIfAbsent(drawer, this::stemmed).get(stem));
      }
    }
    return found;
  }

  private ListMultimap<String, Entry> stemmed(Drawer drawer) {
    ImmutableListMultimap.Builder<String, Entry> byStem = ImmutableListMultimap.builder();
    for (Entry entry :
        Iterables.concat(
            byFirstWord.subMap(drawer.start, drawer.start + Character.MAX_VALUE).values())) {
      keysOf(entry.words.getFirst(), drawer.language).forEach(stem -> byStem.put(stem, entry));
    }
    return byStem.build();
  }

  /** The stem of "C++" is that of "C", so a word with a symbol stays as it is. */
  private static List<String> keysOf(Token word, String language) {
    return language.isEmpty() || word.hasSymbol() ? List.of(word.term()) : word.stems(language);
  }

  /**
   * Lets each synonym of some neighbouring words meet the clauses of them all.
   *
   * @param clauses one for each of the text's words
   * @param respaced so many of the first words may have been typed together or apart
   * @param room how many synonyms may be added, counting one for each word that they stand for
   * @return the room that is left; if it is negative, some were not added
   */
  int addTo(List<Clause.Builder> clauses, TypedText text, int respaced, int room) {
    int left = room;
    for (Match match : matchesIn(text, respaced)) {
      left -= (match.entry.set.size() - 1) * match.entry.words.size();
      for (String other : match.entry.set) {
        if (left >= 0 && !other.equals(match.entry.text)) {
          match.standIn(other, clauses, text);
        }
      }
    }
    return left;
  }

  private List<Match> matchesIn(TypedText text, int respaced) {
    ListMultimap<Integer, Form> forms =
        Multimaps.index(
            Iterables.concat(text.forms(), Spacing.joinedNeighbours(text, respaced)),
            form -> form.token().position());
    List<Match> matches = new ArrayList<>();
    Set<List<?>> seen = new HashSet<>();
    for (Form first : forms.values()) {
      int start = first.token().start();
      for (String language : Iterables.concat(List.of(""), text.languages())) {
        for (Entry entry : entriesThatBeginWith(first.token(), language)) {
          for (Form last : endsOf(entry.words, first, forms, language)) {
            int end = last.token().end();
            if ((respaced > 0 || !entry.isRespaced)
                && seen.add(List.of(entry.text, entry.set, start, end))) {
              matches.add(new Match(entry, start, end));
            }
          }
        }
      }
    }
    return matches;
  }

  /** The forms with which the words end, if they follow each other from the first on. */
  private static Set<Form> endsOf(
      List<Token> words, Form first, ListMultimap<Integer, Form> forms, String language) {
    Set<Form> reached = Set.of(first);
    for (int i = 1; i < words.size() && !reached.isEmpty(); i++) {
      int step = words.get(i).position() - words.get(i - 1).position();
      Set<Form> next = new LinkedHashSet<>();
      for (Form before : reached) {
        for (Form form : forms.get(before.lastPosition() + step)) {
          if (!Collections.disjoint(
              keysOf(words.get(i), language), keysOf(form.token(), language))) {
            next.add(form);
          }
        }
      }
      reached = next;
    }
    return reached;
  }

  /** An entry that the characters [start, end) of a query spell. */
  private record Match(Entry entry, int start, int end) {
    void standIn(String synonym, List<Clause.Builder> clauses, TypedText text) {
      TypedText alone = read(synonym, text.languages());
      for (int i = 0; i < text.size() && alone.size() > 0; i++) {
        if (touches(text.tokens().get(i))) {
          String longer = withRestOf(text.tokens().get(i), synonym, text.tokens());
          TypedText read = longer.equals(synonym) ? alone : read(longer, text.languages());
          clauses.get(i).addVariants(asSynonym(read.exactPhrase()));
        }
      }
    }

    private boolean touches(Token word) {
      return start < word.end() && word.start() < end;
    }

    /** A pair of characters may lie across the entry's edge. Its other half is still wanted. */
    private String withRestOf(Token word, String synonym, List<Token> words) {
      if (word.kind() != TermKind.PAIR
          || (start <= word.start() && word.end() <= end)
          || words.stream().anyMatch(other -> !touches(other) && other.overlaps(word))) {
        return synonym;
      }
      int half = word.term().offsetByCodePoints(0, 1);
      return word.start() < start
          ? word.term().substring(0, half) + synonym
          : synonym + word.term().substring(half);
    }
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
