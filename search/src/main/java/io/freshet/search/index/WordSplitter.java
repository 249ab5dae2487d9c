package io.freshet.search.index;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.cjk.CJKWidthFilter;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.segmentation.DefaultICUTokenizerConfig;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/**
 * Finds the terms that {@link TextAnalyzer} describes, for one thread.
 *
 * <p>ICU decides, but it is asked about one run of text between spaces at a time, so that its
 * answers can be remembered. A run of ASCII letters and digits needs only to be put in lower case.
 */
final class WordSplitter {
  /** Longer words are left out, which keeps every term below Lucene's limit. */
  static final int MAX_WORD_CHARS = 255;

  private static final int MAX_REMEMBERED_CHARS = 24;
  private static final int CJK_SCRIPTS =
      CJKBigramFilter.HAN
          | CJKBigramFilter.HIRAGANA
          | CJKBigramFilter.KATAKANA
          | CJKBigramFilter.HANGUL;

  static final Analyzer ICU =
      new Analyzer() {
        @Override
        protected TokenStreamComponents createComponents(String fieldName) {
          Tokenizer words =
              new ICUTokenizer(
                  new DefaultICUTokenizerConfig(
                      /* cjkAsWords= */ false, /* myanmarAsWords= */ true));
          TokenStream pairs =
              new CJKBigramFilter(
                  new CJKWidthFilter(words), CJK_SCRIPTS, /* outputUnigrams= */ true);
          return new TokenStreamComponents(
              words, new LengthFilter(new ICUFoldingFilter(pairs), 1, MAX_WORD_CHARS));
        }
      };

  /** Takes the terms of a text in order. */
  interface Sink {
    /**
     * @param term its UTF-8 is in [from, to), and only for the time of the call
     * @param step how many positions it is after the one before
     * @param start where it starts in the text
     * @param end where it ends in the text
     */
    void accept(byte[] term, int from, int to, int step, int start, int end);
  }

  /** A run and its terms, each as its step, start, end, length and bytes. */
  private record Answer(char[] run, byte[] terms) {}

  /** Shared without locks: an answer is immutable, and a newer one just takes its slot. */
  private static final Answer[] ANSWERS = new Answer[1 << 17];

  private final byte[] word = new byte[MAX_WORD_CHARS];

  void split(String text, Sink sink) {
    char[] chars = text.toCharArray();
    for (int start = 0, end; start < chars.length; start = end + 1) {
      end = copyPlainWord(chars, start);
      if (end < chars.length && !isSpace(chars[end])) {
        do {
          end++;
        } while (end < chars.length && !isSpace(chars[end]));
        replay(termsOf(chars, start, end), start, sink);
      } else if (end > start) {
        sink.accept(word, 0, end - start, 1, start, end);
      }
    }
  }

  /** Copies ASCII letters and digits in lower case, and returns where they end. */
  private int copyPlainWord(char[] chars, int start) {
    int limit = Math.min(chars.length, start + MAX_WORD_CHARS);
    for (int at = start; at < limit; at++) {
      char next = chars[at];
      int lower = next | 0x20;
      if ((lower < 'a' || lower > 'z') && (next < '0' || next > '9')) {
        return at;
      }
      word[at - start] = (byte) lower;
    }
    return limit;
  }

  private static boolean isSpace(char next) {
    return next <= ' ' && (next == ' ' || next == '\n' || next == '\t' || next == '\r');
  }

  private static byte[] termsOf(char[] chars, int start, int end) {
    if (end - start > MAX_REMEMBERED_CHARS) {
      return askIcu(new String(chars, start, end - start));
    }
    int hash = 0;
    for (int at = start; at < end; at++) {
      hash = (hash + chars[at]) * 0x9E3779B1;
    }
    int slot = hash >>> Integer.numberOfLeadingZeros(ANSWERS.length - 1);
    Answer answer = ANSWERS[slot];
    if (answer == null || !Arrays.equals(answer.run, 0, answer.run.length, chars, start, end)) {
      char[] run = Arrays.copyOfRange(chars, start, end);
      answer = new Answer(run, askIcu(new String(run)));
      ANSWERS[slot] = answer;
    }
    return answer.terms;
  }

  private static byte[] askIcu(String run) {
    ByteWriter terms = new ByteWriter(32);
    try (TokenStream tokens = ICU.tokenStream("", run)) {
      TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
      PositionIncrementAttribute step = tokens.getAttribute(PositionIncrementAttribute.class);
      OffsetAttribute place = tokens.getAttribute(OffsetAttribute.class);
      tokens.reset();
      while (tokens.incrementToken()) {
        BytesRef bytes = term.getBytesRef();
        terms.varint(step.getPositionIncrement());
        terms.varint(place.startOffset()).varint(place.endOffset());
        terms.varint(bytes.length).raw(bytes.bytes, bytes.offset, bytes.offset + bytes.length);
      }
      tokens.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return terms.toByteArray();
  }

  private static void replay(byte[] terms, int runStart, Sink sink) {
    for (ByteReader in = new ByteReader(terms); in.hasMore(); ) {
      int step = in.varint32();
      int start = runStart + in.varint32();
      int end = runStart + in.varint32();
      int length = in.varint32();
      sink.accept(terms, in.position(), in.position() + length, step, start, end);
      in.skip(length);
    }
  }
}
