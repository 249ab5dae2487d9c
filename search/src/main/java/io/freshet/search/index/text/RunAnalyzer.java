package io.freshet.search.index.text;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.ibm.icu.text.UnicodeSet;
import io.freshet.model.TextLists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.icu.segmentation.DefaultICUTokenizerConfig;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/**
 * Finds the terms of one run of text between spaces.
 *
 * <p>ICU finds words by Unicode's rules, with dictionaries for Thai, Lao, Khmer and Burmese. Those
 * rules keep {@code node.js} whole and drop the signs of {@code C++}, so its words are cut at
 * punctuation here, and each is given in the other forms that {@link TermKind} lists.
 */
final class RunAnalyzer {
  /** Longer words are left out. */
  static final int MAX_WORD_CHARS = 255;

  /** Only a word with stacked marks is written longer. */
  private static final int MOST_CHARS_STEMMED = 2 * MAX_WORD_CHARS;

  private static final Analyzer ICU =
      new Analyzer() {

        @Override
        protected TokenStreamComponents createComponents(String fieldName) {
          Tokenizer words =
              new ICUTokenizer(
                  new DefaultICUTokenizerConfig(
                      /* cjkAsWords= */ false, /* myanmarAsWords= */ true));
          int scripts =
              CJKBigramFilter.HAN
                  | CJKBigramFilter.HIRAGANA
                  | CJKBigramFilter.KATAKANA
                  | CJKBigramFilter.HANGUL;
          return new TokenStreamComponents(
              words, new CJKBigramFilter(words, scripts, /* outputUnigrams= */ true));
        }
      };

  /** ICU never parts the letters of one of these. */
  private static final List<UnicodeSet> ALPHABETS =
      Stream.of("[a-zA-ZÀ-ÖØ-öø-ɏḀ-ỿ]", "[Ѐ-ҁҊ-ӿ]", "[ΆΈ-ΊΌΎ-ΡΣ-ώ]")
          .map(letters -> new UnicodeSet(letters).freeze())
          .toList();

  private static final Splitter RUNS = Splitter.on(CharMatcher.anyOf(" " + TextLists.BREAK));
  private static final CharMatcher APOSTROPHE = CharMatcher.anyOf("'’‘ʼ");
  private static final CharMatcher JOINER =
      CharMatcher.anyOf("_.:/&·").or(Numerals.HYPHEN).or(APOSTROPHE);
  private static final CharMatcher LIST_SEPARATOR = CharMatcher.anyOf(",;،");
  private static final CharMatcher LEADING_SYMBOL = CharMatcher.anyOf(".#@$");
  private static final CharMatcher TAG_SYMBOL = CharMatcher.anyOf("#@");
  private static final UnicodeSet PUNCTUATION = new UnicodeSet("[[:P:][:Z:]]").freeze();
  private static final Pattern TRAILING_SYMBOL =
      Pattern.compile("[+]{2}(?![\\p{L}+])|[+#♯](?![\\p{L}\\p{N}+#])");
  private static final Pattern ANY_TRAILING_SYMBOL = Pattern.compile("[+]{2}|[+#♯]");
  private static final int MOST_ELIDED_LETTERS = 2;
  private static final int LEAST_LETTERS_AFTER_ELISION = 3;

  /**
   * A term, and the characters [start, end) of the run that gave it.
   *
   * @param spelling what a stemmer reads: those characters in their normal form
   */
  record Term(String text, TermKind kind, int start, int end, String spelling) {}

  private final NormalText normal;

  /** Where {@link #run} starts in the normal text. Normalizing may have put spaces into that. */
  private final int base;

  private final String run;
  private final List<Term> terms = new ArrayList<>();

  /** Its text is folded. */
  private record Word(String text, int start, int end) {}

  /** The latest words, while single joiners lie between them. */
  private final List<Word> chain = new ArrayList<>();

  private RunAnalyzer(NormalText normal, int base, String run) {
    this.normal = normal;
    this.base = base;
    this.run = run;
  }

  /** In the order of their positions. */
  static List<Term> termsOf(String written) {
    NormalText normal = new NormalText(written);
    List<Term> terms = new ArrayList<>();
    int base = 0;
    for (String run : RUNS.split(normal.text())) {
      terms.addAll(new RunAnalyzer(normal, base, run).analyze());
      base += run.length() + 1;
      if (base <= normal.text().length() && normal.text().charAt(base - 1) == TextLists.BREAK) {
        int start = normal.writtenStart(base - 1);
        terms.add(new Term("\n", TermKind.BREAK, start, start + 1, ""));
      }
    }
    return terms;
  }

  private List<Term> analyze() {
    if (ALPHABETS.stream().anyMatch(letters -> letters.containsAll(run))) {
      addToChain(0, run.length());
    } else {
      addTokens();
    }
    endChain();
    return terms;
  }

  private void addTokens() {
    try (TokenStream tokens = ICU.tokenStream("", run)) {
      CharTermAttribute text = tokens.getAttribute(CharTermAttribute.class);
      OffsetAttribute place = tokens.getAttribute(OffsetAttribute.class);
      TypeAttribute type = tokens.getAttribute(TypeAttribute.class);
      tokens.reset();
      while (tokens.incrementToken()) {
        int start = place.startOffset();
        int end = place.endOffset();
        if (type.type().equals(DefaultICUTokenizerConfig.WORD_LETTER)
            || type.type().equals(DefaultICUTokenizerConfig.WORD_NUMBER)) {
          cut(start, end, this::separates, this::addWordOrList);
        } else {
          endChain();
          boolean isPair = type.type().equals(CJKBigramFilter.DOUBLE_TYPE);
          add(Folding.fold(text.toString()), isPair ? TermKind.PAIR : TermKind.WORD, start, end);
          if (type.type().equals(CJKBigramFilter.SINGLE_TYPE)) {
            markTag(start, end);
          }
        }
      }
      tokens.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a word's term begins or ends with one of the symbols that {@link #addWord} keeps. */
  static boolean hasSymbol(String term) {
    return LEADING_SYMBOL.matches(term.charAt(0)) || term.endsWith("+") || term.endsWith("#");
  }

  private interface Stretch {
    void accept(int start, int end);
  }

  /** Gives each stretch between the gaps that is not empty. */
  private static void cut(int start, int end, IntPredicate isGap, Stretch each) {
    int from = start;
    for (int at = start; at <= end; at++) {
      if (at == end || isGap.test(at)) {
        if (at > from) {
          each.accept(from, at);
        }
        from = at + 1;
      }
    }
  }

  /** A list such as 38,40,42 is kept whole too, since its start reads as a number when typed. */
  private void addWordOrList(int start, int end) {
    String word = run.substring(start, end);
    if (LIST_SEPARATOR.matchesNoneOf(word) || Numerals.isOneNumber(word)) {
      addToChain(start, end);
    } else {
      cut(start, end, at -> LIST_SEPARATOR.matches(run.charAt(at)), this::addToChain);
      add(folded(start, end), TermKind.PIECE, start, end);
    }
  }

  /** A number such as 3.14 stays whole. */
  private boolean separates(int at) {
    char next = run.charAt(at);
    return PUNCTUATION.contains(next)
        && !APOSTROPHE.matches(next)
        && (next == '_' || !isDigit(at - 1) || !isDigit(at + 1));
  }

  private void addToChain(int start, int end) {
    String word = folded(start, end);
    if (word.isEmpty() || word.length() > MAX_WORD_CHARS) {
      return;
    }
    boolean isJoined =
        !chain.isEmpty()
            && chain.getLast().end() == start - 1
            && JOINER.matches(run.charAt(start - 1))
            && !(isDigit(start - 2) && isDigit(start));
    if (!isJoined) {
      endChain();
    }
    chain.add(new Word(word, start, end));
  }

  /** Adds the chain's words, each joined to the next, and all of them joined. */
  private void endChain() {
    for (int i = 0; i < chain.size(); i++) {
      addWord(chain.get(i));
      if (i == 0 && chain.size() > 2) {
        addJoined(chain);
      }
      if (i + 1 < chain.size()) {
        addJoined(chain.subList(i, i + 2));
      }
    }
    chain.clear();
  }

  private void addJoined(List<Word> words) {
    StringBuilder joined = new StringBuilder();
    words.forEach(word -> joined.append(word.text()));
    add(joined.toString(), TermKind.JOINED, words.getFirst().start(), words.getLast().end());
  }

  private void addWord(Word word) {
    int start = word.start() - (hasLeadingSymbol(word.start()) ? 1 : 0);
    int end = endOfTrailingSymbol(word.end());
    String marked = end - start == word.end() - word.start() ? word.text() : marked(start, end);
    if (marked.equals(word.text()) || marked.length() > MAX_WORD_CHARS) {
      add(word.text(), TermKind.WORD, word.start(), word.end());
    } else {
      add(marked, TermKind.WORD, start, end);
      add(word.text(), TermKind.BARE, start, end);
    }
    add(withoutClitic(word.start(), word.end()), TermKind.BARE, start, end);
    add(Numerals.ungrouped(word.text()), TermKind.BARE, start, end);
    String letters = APOSTROPHE.removeFrom(run.substring(word.start(), word.end()));
    add(Folding.accented(letters, word.text()), TermKind.ACCENTED, start, end);
    if (word.end() - word.start() < run.length()) {
      addMarked(word, start, end);
    }
    addPieces(word);
    int endOfCode = Numerals.endOfCode(run, word.start());
    if (endOfCode >= 0) {
      String code = Numerals.HYPHEN.removeFrom(folded(word.start(), endOfCode));
      add(code, TermKind.JOINED, word.start(), endOfCode);
    }
  }

  private int endOfTrailingSymbol(int wordEnd) {
    if (wordEnd == run.length()) {
      return wordEnd;
    }
    Matcher trailing = TRAILING_SYMBOL.matcher(run).region(wordEnd, run.length());
    return trailing.lookingAt() ? trailing.end() : wordEnd;
  }

  /** Those beside signs that read as letters, and those between points that make no number. */
  private void addPieces(Word word) {
    Stretch piece =
        (start, end) -> {
          if (end - start < word.end() - word.start()) {
            add(folded(start, end), TermKind.PIECE, start, end);
          }
        };
    cut(word.start(), word.end(), at -> normal.wasSign(base + at), piece);
    if (word.text().contains(".")
        && (run.startsWith(".", word.start() - 1) || !Numerals.isOneNumber(word.text()))) {
      cut(word.start(), word.end(), at -> run.charAt(at) == '.', piece);
    }
  }

  /** The word with the symbol at either end and at both, unless [start, end) gave that term. */
  private void addMarked(Word word, int start, int end) {
    boolean isAfterEllipsis = run.startsWith("..", word.start() - 2);
    int earliest =
        word.start() - (follows(LEADING_SYMBOL, word.start()) && !isAfterEllipsis ? 1 : 0);
    Matcher trailing = ANY_TRAILING_SYMBOL.matcher(run).region(word.end(), run.length());
    int latest = trailing.lookingAt() && isUnspaced(trailing.end()) ? trailing.end() : end;
    for (int from : ImmutableSet.of(earliest, word.start())) {
      for (int to : ImmutableSet.of(latest, word.end())) {
        if (to - from > word.end() - word.start() && (from != start || to != end)) {
          add(marked(from, to), TermKind.MARKED, from, to);
        }
      }
    }
    int possessive = possessiveIn(word.start(), word.end());
    if (earliest < word.start() && possessive >= 0) {
      add(marked(earliest, possessive), TermKind.MARKED, earliest, word.end());
    }
  }

  /** With no space to say where a tag ends, its symbol goes with its first character. */
  private void markTag(int start, int end) {
    if (follows(TAG_SYMBOL, start)) {
      add(marked(start - 1, end), TermKind.MARKED, start - 1, end);
    }
  }

  private String marked(int start, int end) {
    return folded(start, end).replace('♯', '#');
  }

  private boolean follows(CharMatcher symbol, int at) {
    return at > 0 && symbol.matches(run.charAt(at - 1));
  }

  private boolean hasLeadingSymbol(int start) {
    return follows(LEADING_SYMBOL, start)
        && (start == 1 || "([\"“".indexOf(run.charAt(start - 2)) >= 0);
  }

  /** Nora of Nora's, and école of l'école; empty for other words. */
  private String withoutClitic(int start, int end) {
    int possessive = possessiveIn(start, end);
    if (possessive >= 0) {
      return folded(start, possessive);
    }
    String word = run.substring(start, end);
    int first = APOSTROPHE.indexIn(word);
    boolean isElided =
        first > 0
            && first <= MOST_ELIDED_LETTERS
            && word.length() - first > LEAST_LETTERS_AFTER_ELISION;
    return isElided ? folded(start + first + 1, end) : "";
  }

  /** Where the word's final 's starts, or -1. */
  private int possessiveIn(int start, int end) {
    int at = end - 2;
    return at > start && APOSTROPHE.matches(run.charAt(at)) && "sS".indexOf(run.charAt(at + 1)) >= 0
        ? at
        : -1;
  }

  private void add(String text, TermKind kind, int start, int end) {
    // Only a word can open a position.
    if (!text.isEmpty()
        && text.length() <= MAX_WORD_CHARS
        && (kind == TermKind.WORD || !terms.isEmpty())) {
      terms.add(
          new Term(
              text,
              kind,
              normal.writtenStart(base + start),
              normal.writtenEnd(base + end),
              run.substring(start, Math.min(end, start + MOST_CHARS_STEMMED))));
    }
  }

  private String folded(int start, int end) {
    return Folding.fold(APOSTROPHE.removeFrom(run.substring(start, end)));
  }

  private boolean isUnspaced(int at) {
    return at < run.length() && Scripts.UNSPACED.contains(run.codePointAt(at));
  }

  private boolean isDigit(int at) {
    return at >= 0 && at < run.length() && Character.isDigit(run.charAt(at));
  }
}
