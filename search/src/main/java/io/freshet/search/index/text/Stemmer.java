package io.freshet.search.index.text;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.freshet.model.config.Language;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.bg.BulgarianAnalyzer;
import org.apache.lucene.analysis.bn.BengaliAnalyzer;
import org.apache.lucene.analysis.ca.CatalanAnalyzer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.el.GreekAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.et.EstonianAnalyzer;
import org.apache.lucene.analysis.eu.BasqueAnalyzer;
import org.apache.lucene.analysis.fa.PersianAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.ga.IrishAnalyzer;
import org.apache.lucene.analysis.gl.GalicianAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.hy.ArmenianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.lt.LithuanianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianAnalyzer;
import org.apache.lucene.analysis.ne.NepaliAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.sr.SerbianAnalyzer;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.ta.TamilAnalyzer;
import org.apache.lucene.analysis.te.TeluguAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a word its stem, by Lucene's analyzer for one language. Any thread may use it.
 *
 * <p>A field with a language holds each word as any field does, and its stem at the same position.
 * A stem's term starts with a control character and the language's code. So it equals no word and
 * no stem of another language, and no prefix or near spelling of a word reaches it.
 */
public final class Stemmer {
  private static final char MARK = '\1';
  private static final int REMEMBERED_WORDS = 20_000;

  /** A word counts once more for each so many of its characters. */
  private static final int CHARS_PER_WEIGHT = 32;

  private static final Map<Language, Stemmer> BY_LANGUAGE = new ConcurrentHashMap<>();

  private final Language language;
  private final Accents accents;
  private final Analyzer analyzer;
  private final LoadingCache<String, List<String>> stems =
      Caffeine.newBuilder()
          .maximumWeight(REMEMBERED_WORDS)
          .<String, List<String>>weigher((word, _) -> 1 + word.length() / CHARS_PER_WEIGHT)
          .executor(Runnable::run)
          .build(this::findStems);

  private Stemmer(Language language) {
    this.language = language;
    this.accents = new Accents(language);
    this.analyzer = analyzerOf(language);
  }

  public static Stemmer of(Language language) {
    return BY_LANGUAGE.computeIfAbsent(language, Stemmer::new);
  }

  /** The stemmer that made a term; null if it is no stem. */
  public static @Nullable Stemmer behind(String term) {
    return term.charAt(0) != MARK
        ? null
        : Arrays.stream(Language.values())
            .filter(language -> term.startsWith(language.code(), 1))
            .findAny()
            .map(Stemmer::of)
            .orElse(null);
  }

  /**
   * The terms of a word's stems. Stemmers read accents, which writers often leave out. So after the
   * stem of the word as it stands come those of each other way to accent its ending.
   *
   * @param word as {@link NormalText} has it
   */
  public List<String> stems(String word) {
    return stems.get(word);
  }

  /** If not, a stem begins with its word's first letter. */
  public boolean changesFirstLetters() {
    return language == Language.ARABIC
        || language == Language.INDONESIAN
        || language == Language.IRISH
        || language == Language.SERBIAN;
  }

  String unmarked(String term) {
    return term.substring(1 + language.code().length());
  }

  private List<String> findStems(String word) {
    return Stream.concat(Stream.of(word), accents.spellingsOf(Folding.fold(word)).stream())
        .distinct()
        .map(this::termOf)
        .distinct()
        .toList();
  }

  private String termOf(String word) {
    StringBuilder stem = new StringBuilder();
    try (TokenStream parts = analyzer.tokenStream("", word)) {
      CharTermAttribute part = parts.getAttribute(CharTermAttribute.class);
      parts.reset();
      while (parts.incrementToken()) {
        stem.append(part);
      }
      parts.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String folded = Folding.fold(accents.takeOff(stem));
    // Words of which nothing is left must not all share the empty stem.
    String term = folded.isEmpty() ? Folding.fold(word) : folded;
    return MARK + language.code() + term;
  }

  /** Without stop words: a title may consist of nothing else. */
  private static Analyzer analyzerOf(Language language) {
    CharArraySet none = CharArraySet.EMPTY_SET;
    return switch (language) {
      case ARABIC -> new ArabicAnalyzer(none);
      case ARMENIAN -> new ArmenianAnalyzer(none);
      case BASQUE -> new BasqueAnalyzer(none);
      case BENGALI -> new BengaliAnalyzer(none);
      case BULGARIAN -> new BulgarianAnalyzer(none);
      case CATALAN -> new CatalanAnalyzer(none);
      case CZECH -> new CzechAnalyzer(none);
      case DANISH -> new DanishAnalyzer(none);
      case DUTCH -> new DutchAnalyzer(none);
      case ENGLISH -> new EnglishAnalyzer(none);
      case ESTONIAN -> new EstonianAnalyzer(none);
      case FINNISH -> new FinnishAnalyzer(none);
      case FRENCH -> new FrenchAnalyzer(none);
      case GALICIAN -> new GalicianAnalyzer(none);
      case GERMAN -> new GermanAnalyzer(none);
      case GREEK -> new GreekAnalyzer(none);
      case HINDI -> new HindiAnalyzer(none);
      case HUNGARIAN -> new HungarianAnalyzer(none);
      case INDONESIAN -> new IndonesianAnalyzer(none);
      case IRISH -> new IrishAnalyzer(none);
      case ITALIAN -> new ItalianAnalyzer(none);
      case LATVIAN -> new LatvianAnalyzer(none);
      case LITHUANIAN -> new LithuanianAnalyzer(none);
      case NEPALI -> new NepaliAnalyzer(none);
      case NORWEGIAN -> new NorwegianAnalyzer(none);
      case PERSIAN -> new PersianAnalyzer(none);
      case PORTUGUESE -> new PortugueseAnalyzer(none);
      case ROMANIAN -> new RomanianAnalyzer(none);
      case RUSSIAN -> new RussianAnalyzer(none);
      case SERBIAN -> new SerbianAnalyzer(none);
      case SPANISH -> new SpanishAnalyzer(none);
      case SWEDISH -> new SwedishAnalyzer(none);
      case TAMIL -> new TamilAnalyzer(none);
      case TELUGU -> new TeluguAnalyzer(none);
      case TURKISH -> new TurkishAnalyzer(none);
    };
  }
}
