package io.freshet.search.query.request;

import static java.util.Comparator.comparingInt;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.freshet.search.index.text.Scripts;
import io.freshet.search.index.text.TermKind;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.wire.Clause;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Text without quotes, as clauses that find it however an item writes it. */
final class TypedText {
  private static final CharMatcher BREAKS = CharMatcher.whitespace().or(CharMatcher.anyOf(",，、､"));

  private static final int MOST_PIECES_OF_A_WORD = 4;

  private final String text;
  private final List<String> languages;

  private final List<Token> plainWords = new ArrayList<>();

  /** Without the single characters of unspaced scripts, wherever a pair implies them. */
  private final List<Token> words = new ArrayList<>();

  /** Bare and joined forms. Of joined ones that start together, the longest is first. */
  private final List<Token> variants = new ArrayList<>();

  /** By position. */
  private final Map<Integer, Token> accented = new HashMap<>();

  /** The longest marked form of each word, by the word's start. No two share a symbol. */
  private final NavigableMap<Integer, Token> marks = new TreeMap<>();

  /**
   * @param text in its normal form
   * @param languages those of the searched fields
   */
  TypedText(String text, List<String> languages) {
    this.text = text;
    this.languages = languages;
    for (Token token : Token.allOf(text)) {
      if (token.kind() == TermKind.WORD) {
        plainWords.add(token);
      }
      if (token.kind() == TermKind.BARE || token.kind() == TermKind.JOINED) {
        variants.add(token);
      } else if (token.kind() == TermKind.ACCENTED) {
        accented.put(token.position(), token);
      } else if (token.kind() == TermKind.MARKED) {
        if (marks.isEmpty() || !marks.lastEntry().getValue().overlaps(token)) {
          marks.put(words.getLast().start(), token);
        }
      } else if ((token.kind() == TermKind.WORD || token.kind() == TermKind.PAIR)
          && (words.isEmpty() || !words.getLast().covers(token))) {
        if (!words.isEmpty() && token.covers(words.getLast())) {
          words.removeLast();
        }
        words.add(token);
      }
    }
  }

  /** One for each position. */
  List<String> plainWords() {
    return Lists.transform(plainWords, Token::term);
  }

  List<String> languages() {
    return languages;
  }

  /** A term that stands for the words from its own position to the last. */
  record Form(Token token, int lastPosition) {}

  /** Each word, character and pair of characters, and each bare or joined form. */
  List<Form> forms() {
    List<Form> forms = new ArrayList<>();
    for (Token token :
        Stream.of(words, plainWords, variants).flatMap(List::stream).distinct().toList()) {
      int last = token.position();
      if (token.kind() == TermKind.JOINED) {
        last =
            plainWords.stream()
                .filter(token::overlaps)
                .mapToInt(Token::position)
                .reduce(last, Math::max);
      }
      forms.add(new Form(token, last));
    }
    return forms;
  }

  int size() {
    return words.size();
  }

  /**
   * One clause for each word. A joined form meets the clause of each word that it holds.
   *
   * @param prefix whether a word that ends the text may go on
   */
  List<Clause> words(boolean prefix) {
    List<Clause> clauses = new ArrayList<>();
    List<Token> unfinished = prefix ? unfinishedWords() : List.of();
    for (Token word : words) {
      Clause.Builder clause = stemmed(List.of(word)).setPrefix(prefix && endsText(word));
      for (Token variant : variants) {
        if (variant.kind() == TermKind.BARE && variant.position() == word.position()) {
          // Of "C++" the bare "c" cannot go on, but of "#sour" the "sour" can.
          boolean mayGoOn = prefix && endsText(variant) && word.term().endsWith(variant.term());
          clause.addVariants(plain(List.of(variant)).setPrefix(mayGoOn));
        } else if (variant.kind() == TermKind.JOINED && variant.overlaps(word)) {
          clause.addVariants(
              stemmed(List.of(variant))
                  .setPrefix(prefix && endsText(variant))
                  .setRelation(Clause.Relation.JOINED));
        }
      }
      for (Token start : unfinished) {
        if (start.covers(word)) {
          clause.addVariants(plain(List.of(start)).setPrefix(true));
        }
      }
      clauses.add(withAccents(clause, List.of(word)).build());
    }
    return clauses;
  }

  /** Those of {@link #words(boolean)}, in the same order. */
  List<Token> tokens() {
    return words;
  }

  List<Token> joinedTokens() {
    return joined(words);
  }

  /** Whether only white space stands between the word at this index and the next. */
  boolean hasSpaceAfter(int index) {
    int end = words.get(index).end();
    int next = words.get(index + 1).start();
    return end < next && text.substring(end, next).isBlank();
  }

  private Clause.Builder withAccents(Clause.Builder clause, List<Token> run) {
    if (accented.isEmpty()) {
      return clause;
    }
    List<Token> written =
        Lists.transform(run, word -> accented.getOrDefault(word.position(), word));
    return written.equals(run)
        ? clause
        : clause.addVariants(plain(written).setRelation(Clause.Relation.ACCENTS));
  }

  /** The last two words as one, the last three, and so on, if a dictionary told them apart. */
  private List<Token> unfinishedWords() {
    List<Token> starts = new ArrayList<>();
    if (words.isEmpty() || !endsText(words.getLast())) {
      return starts;
    }
    Token whole = words.getLast();
    for (Token word : words.reversed().stream().limit(MOST_PIECES_OF_A_WORD).skip(1).toList()) {
      String term = word.term() + whole.term();
      if (word.end() != whole.start() || !Scripts.BY_DICTIONARY.containsAll(term)) {
        break;
      }
      whole = new Token(term, TermKind.JOINED, word.position(), word.start(), whole.end(), term);
      starts.add(whole);
    }
    return starts;
  }

  /**
   * One clause for each word, for each group of joined words, and for each stretch of an unspaced
   * script. Their parts do not meet it.
   */
  List<Clause> exactly() {
    List<Clause> clauses = new ArrayList<>();
    for (List<Token> run : runs()) {
      if (isUnspaced(run) && marked(run).size() > 1) {
        clauses.add(orInPairs(keepingSymbols(marked(joined(run))), run).build());
      } else {
        for (Token word : joined(run)) {
          List<Token> parts = run.stream().filter(part -> part.overlaps(word)).toList();
          List<Token> whole = List.of(word);
          Clause.Builder clause =
              outerSymbols(word).isEmpty() ? stemmedWithSymbols(whole) : keepingSymbols(whole);
          if (word.kind() == TermKind.JOINED && !parts.getLast().hasSymbol()) {
            clause.addVariants(possessive(word, parts.getLast()));
          }
          clauses.add(orInPairs(clause, parts).build());
        }
      }
    }
    return clauses;
  }

  /** Before {@code 's} a joined form ends in s, and only its last part has a form without. */
  private Clause.Builder possessive(Token whole, Token lastPart) {
    Token owning = whole.as(whole.term() + "s", whole.kind());
    return oneWord(symbolsOnParts(List.of(owning, lastPart.at(whole.position()))));
  }

  private Clause.Builder keepingSymbols(List<Token> run) {
    Clause.Builder clause = oneWord(symbolsOnParts(run));
    List<Token> inOne = symbolsOnWholes(run);
    return inOne.equals(run) ? clause : clause.addVariants(oneWord(inOne));
  }

  /** As {@code @john_doe} is indexed. A phrase finds a last part from its joined form's place. */
  private List<Token> symbolsOnParts(List<Token> run) {
    List<Token> spelled = new ArrayList<>();
    for (Token word : run) {
      int at = spelled.size();
      spelled.add(word);
      for (Token part : outerSymbols(word)) {
        spelled.add(part.start() < word.start() ? at : spelled.size(), part.at(word.position()));
      }
    }
    return spelled;
  }

  /** As {@code @johndoe} is indexed. */
  private List<Token> symbolsOnWholes(List<Token> run) {
    List<Token> spelled = new ArrayList<>();
    for (Token word : run) {
      Token whole = word;
      for (Token part : outerSymbols(word)) {
        whole = whole.withSymbolOf(part);
      }
      spelled.add(whole);
    }
    return spelled;
  }

  /**
   * Of a joined form, which has no symbol, the first and last parts if they have one outside it.
   */
  private List<Token> outerSymbols(Token whole) {
    if (whole.kind() != TermKind.JOINED) {
      return List.of();
    }
    return words.stream()
        .filter(part -> part.overlaps(whole))
        .map(part -> whole.covers(part) ? marks.getOrDefault(part.start(), part) : part)
        .filter(part -> !whole.covers(part) && part.hasSymbol())
        .toList();
  }

  /** Where a text joins still more words to three or more, the index has only their pairs. */
  private Clause.Builder orInPairs(Clause.Builder whole, List<Token> run) {
    List<Token> pairs = new ArrayList<>();
    boolean hasThree = false;
    for (Token word : run) {
      Token pair = variantAt(word, TermKind.JOINED, variants.reversed());
      hasThree |= !pair.equals(variantAt(word, TermKind.JOINED, variants));
      if (pair.kind() == TermKind.JOINED) {
        pairs.addAll(List.of(bare(word), pair));
      } else if (!continuesJoined(pairs, word)) {
        pairs.addAll(isUnspaced(run) ? marked(List.of(word)) : List.of(word));
      }
    }
    return hasThree ? whole.addVariants(oneWord(withOuterSymbols(pairs, run))) : whole;
  }

  /** With the symbols of the run's joined words, each at its own part's position. */
  private List<Token> withOuterSymbols(List<Token> pairs, List<Token> run) {
    Stream<Token> symbols = joined(run).stream().flatMap(whole -> outerSymbols(whole).stream());
    return Stream.concat(symbols, pairs.stream()).sorted(comparingInt(Token::position)).toList();
  }

  /** The words, each after its marked form if it has one. */
  private List<Token> marked(List<Token> run) {
    List<Token> marked = new ArrayList<>();
    for (Token word : run) {
      Token mark = marks.get(word.start());
      if (mark != null && word.kind() != TermKind.JOINED) {
        marked.add(mark.at(word.position()));
      }
      marked.add(word);
    }
    return marked;
  }

  private static boolean isUnspaced(List<Token> run) {
    return run.stream().anyMatch(word -> Scripts.UNSPACED.containsSome(word.term()));
  }

  private static Clause.Builder oneWord(List<Token> tokens) {
    return plain(tokens).setIsOneWord(true);
  }

  /** As {@link #phrase}, but a word's bare form does not meet it. */
  Clause exactPhrase() {
    UnaryOperator<List<Token>> spelling = isUnspaced(words) ? this::marked : run -> run;
    Clause.Builder phrase = stemmedWithSymbols(spelling.apply(words));
    List<Token> joined = joined(words);
    if (!joined.equals(words)) {
      List<Token> spelled = spelling.apply(joined);
      Stream.of(symbolsOnParts(spelled), symbolsOnWholes(spelled))
          .distinct()
          .forEach(variant -> phrase.addVariants(stemmedWithSymbols(variant)));
    }
    return phrase.build();
  }

  /** The words, parted at spaces and commas. */
  private List<List<Token>> runs() {
    List<List<Token>> runs = new ArrayList<>();
    int end = 0;
    for (Token word : words) {
      if (runs.isEmpty()
          || (end < word.start() && BREAKS.matchesAnyOf(text.substring(end, word.start())))) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(word);
      end = word.end();
    }
    return runs;
  }

  Clause phrase() {
    Clause.Builder phrase = stemmed(words);
    List<Token> joined = joined(words);
    if (!joined.equals(words)) {
      phrase.addVariants(stemmed(joined));
    }
    List<Token> bare = Lists.transform(words, this::bare);
    if (!bare.equals(words)) {
      phrase.addVariants(plain(bare));
    }
    return withAccents(phrase, words).build();
  }

  /** The words as they would be, had those that punctuation joins been written as one. */
  private List<Token> joined(List<Token> run) {
    List<Token> joined = new ArrayList<>();
    int saved = 0;
    for (Token word : run) {
      if (continuesJoined(joined, word)) {
        saved++;
      } else {
        joined.add(variantAt(word, TermKind.JOINED, variants).at(word.position() - saved));
      }
    }
    return joined;
  }

  private static boolean continuesJoined(List<Token> before, Token word) {
    return !before.isEmpty()
        && before.getLast().kind() == TermKind.JOINED
        && before.getLast().overlaps(word);
  }

  private Token bare(Token word) {
    return variantAt(word, TermKind.BARE, variants);
  }

  /** The first of its kind at the word's position, or the word itself. */
  private static Token variantAt(Token word, TermKind kind, List<Token> variants) {
    return variants.stream()
        .filter(variant -> variant.kind() == kind && variant.position() == word.position())
        .findFirst()
        .orElse(word);
  }

  /** Punctuation may follow it, since the word may go on after an apostrophe or a point. */
  private boolean endsText(Token token) {
    return token.end() >= words.getLast().end()
        && CharMatcher.whitespace().indexIn(text, token.end()) < 0;
  }

  Clause.Builder stemmed(List<Token> tokens) {
    return stemmed(tokens, _ -> true);
  }

  /** The stem of "C++" is that of "C", so a word with a symbol stays as it is. */
  private Clause.Builder stemmedWithSymbols(List<Token> tokens) {
    return stemmed(tokens, word -> !word.hasSymbol() && outerSymbols(word).isEmpty());
  }

  Clause.Builder stemmed(List<Token> tokens, Predicate<Token> which) {
    Clause.Builder clause = plain(tokens);
    if (!languages.isEmpty() && tokens.stream().anyMatch(which)) {
      for (String language : languages) {
        clause.addAllStemmed(stems(tokens, which, language));
      }
    }
    return clause;
  }

  /** The words' stems as they are written, then each word's second stem, and so on. */
  private static Set<Clause> stems(List<Token> tokens, Predicate<Token> which, String language) {
    Set<Clause> readings = new LinkedHashSet<>();
    for (int nth = 0, most = 1; nth < most; nth++) {
      Clause.Builder reading = plain(tokens);
      for (int i = 0; i < tokens.size(); i++) {
        if (which.test(tokens.get(i))) {
          List<String> stems = tokens.get(i).stems(language);
          reading.setTerms(i, stems.get(nth % stems.size()));
          most = Math.max(most, stems.size());
        }
      }
      readings.add(reading.build());
    }
    return readings;
  }

  private static Clause.Builder plain(List<Token> tokens) {
    Clause.Builder clause = Clause.newBuilder();
    for (Token token : tokens) {
      clause.addTerms(token.term()).addPositions(token.position() - tokens.getFirst().position());
    }
    return clause;
  }
}
