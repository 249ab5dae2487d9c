package io.freshet.search.index;

import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.cjk.CJKWidthFilter;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.segmentation.DefaultICUTokenizerConfig;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;

/**
 * Turns text into terms, for indexing and for queries alike.
 *
 * <p>Words are found by Unicode's rules, with dictionaries for Thai, Lao, Khmer and Burmese. Letter
 * case, accents and width are folded away. A run of Chinese, Japanese or Korean gives each
 * character, and at the same position the pair that starts with it. A query that requires all of
 * those terms finds the run inside any longer one.
 */
public final class TextAnalyzer extends Analyzer {
  public static final Analyzer INSTANCE = new TextAnalyzer();

  /** Longer words are left out, which keeps every term below Lucene's limit. */
  static final int MAX_WORD_CHARS = 255;

  private static final int CJK_SCRIPTS =
      CJKBigramFilter.HAN
          | CJKBigramFilter.HIRAGANA
          | CJKBigramFilter.KATAKANA
          | CJKBigramFilter.HANGUL;

  private TextAnalyzer() {}

  @Override
  protected TokenStreamComponents createComponents(String fieldName) {
    Tokenizer words =
        new ICUTokenizer(
            new DefaultICUTokenizerConfig(/* cjkAsWords= */ false, /* myanmarAsWords= */ true));
    TokenStream pairs =
        new CJKBigramFilter(new CJKWidthFilter(words), CJK_SCRIPTS, /* outputUnigrams= */ true);
    return new TokenStreamComponents(
        words, new LengthFilter(new ICUFoldingFilter(pairs), 1, MAX_WORD_CHARS));
  }

  @Override
  protected TokenStream normalize(String fieldName, TokenStream in) {
    return new ICUFoldingFilter(in);
  }
}
