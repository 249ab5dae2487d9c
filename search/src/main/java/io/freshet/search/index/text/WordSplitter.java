package io.freshet.search.index.text;

import static io.freshet.search.index.text.RunAnalyzer.MAX_WORD_CHARS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Finds the terms of a text, for one thread.
 *
 * <p>{@link RunAnalyzer} decides, but it is asked about one run of text between spaces at a time,
 * so that its answers can be remembered. A run of ASCII letters and digits needs only to be put in
 * lower case.
 */
public final class WordSplitter {
  private static final int MAX_REMEMBERED_BYTES = 48;
  private static final int SLOT_BITS = 17;
  private static final int BATCH = 64;
  private static final int LOWER_CASE = 0x20;

  /** The slot of a run that needs no answer. */
  private static final int PLAIN = 1 << SLOT_BITS;

  private static final TermKind[] KINDS = TermKind.values();

  /** Takes the terms of a text in order. */
  interface Sink {
    /**
     * @param term its UTF-8 is in [from, to), and only for the time of the call
     * @param start where it starts in the text, in chars
     * @param end where it ends in the text
     * @param spelledTo the UTF-8 of {@link Token#spelling} is in [to, spelledTo)
     */
    void accept(byte[] term, int from, int to, int spelledTo, TermKind kind, int start, int end);
  }

  /**
   * A run, and then its length in chars and its terms, each as its kind, start and end, and the
   * lengths and bytes of its text and its spelling.
   */
  private record Answer(byte[] run, byte[] terms) {}

  /** Shared without locks: an answer is immutable, and a newer one just takes its slot. */
  private static final Answer[] ANSWERS = new Answer[PLAIN + 1];

  static {
    Arrays.fill(ANSWERS, new Answer(new byte[0], new byte[0]));
  }

  private final byte[] word = new byte[2 * MAX_WORD_CHARS];

  // The runs that have been found and not yet given to the sink.
  private final int[] starts = new int[BATCH];
  private final int[] ends = new int[BATCH];
  private final int[] slots = new int[BATCH];

  /** What to add to the index of the next run's first byte to get its place in the text. */
  private int charsLessBytes;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  @SuppressWarnings("ByteBufferBackingArray") // callers wrap a whole array
  void split(ByteBuffer utf8, Sink sink) {
    byte[] text = utf8.array();
    int limit = utf8.limit();
    charsLessBytes = -utf8.position();
    int runs = 0;
    for (int start = utf8.position(), end; start < limit; start = end + 1) {
      int hash = 0;
      boolean isPlain = true;
      for (end = start; end < limit && !isSpace(text[end]); end++) {
        hash = (hash + text[end]) * 0x9E3779B1;
        isPlain &= isLetterOrDigit(text[end]);
      }
      if (end > start) {
        starts[runs] = start;
        ends[runs] = end;
        slots[runs++] =
            isPlain && end - start <= MAX_WORD_CHARS ? PLAIN : hash >>> (Integer.SIZE - SLOT_BITS);
      }
      if (runs == BATCH) {
        emit(text, runs, sink);
        runs = 0;
      }
    }
    emit(text, runs, sink);
  }

  private void emit(byte[] text, int runs, Sink sink) {
    // Read in one loop, the answers' cache misses overlap.
    int sum = 0;
    for (int run = 0; run < runs; run++) {
      Answer answer = ANSWERS[slots[run]];
      sum += answer.run.length + answer.terms.length;
    }
    touched = sum;
    for (int run = 0; run < runs; run++) {
      int start = starts[run];
      int end = ends[run];
      if (slots[run] == PLAIN) {
        for (int at = start; at < end; at++) {
          word[at - start] = (byte) (text[at] | LOWER_CASE);
        }
        int length = end - start;
        System.arraycopy(text, start, word, length, length);
        int first = start + charsLessBytes;
        sink.accept(word, 0, length, 2 * length, TermKind.WORD, first, first + length);
      } else {
        int length = replay(termsOf(text, start, end, slots[run]), start + charsLessBytes, sink);
        charsLessBytes += length - (end - start);
      }
    }
  }

  private static boolean isLetterOrDigit(byte next) {
    return (char) ((next | LOWER_CASE) - 'a') < 26 || (char) (next - '0') < 10;
  }

  private static boolean isSpace(byte next) {
    return next == ' ' || next == '\n' || next == '\t' || next == '\r';
  }

  private static byte[] termsOf(byte[] text, int start, int end, int slot) {
    if (end - start > MAX_REMEMBERED_BYTES) {
      return analyze(new String(text, start, end - start, UTF_8));
    }
    Answer answer = ANSWERS[slot];
    if (!Arrays.equals(answer.run, 0, answer.run.length, text, start, end)) {
      byte[] run = Arrays.copyOfRange(text, start, end);
      answer = new Answer(run, analyze(new String(run, UTF_8)));
      ANSWERS[slot] = answer;
    }
    return answer.terms;
  }

  @SuppressWarnings("EnumOrdinal") // the answers never leave this process
  private static byte[] analyze(String run) {
    ByteWriter terms = new ByteWriter(32).varint(run.length());
    for (RunAnalyzer.Term term : RunAnalyzer.termsOf(run)) {
      byte[] bytes = term.text().getBytes(UTF_8);
      terms.varint(term.kind().ordinal()).varint(term.start()).varint(term.end());
      byte[] spelling = term.spelling().getBytes(UTF_8);
      terms.varint(bytes.length).varint(spelling.length);
      terms.raw(bytes, 0, bytes.length).raw(spelling, 0, spelling.length);
    }
    return terms.toByteArray();
  }

  /** Returns the run's length in chars. */
  private static int replay(byte[] terms, int runStart, Sink sink) {
    ByteReader in = new ByteReader(terms);
    int runLength = in.varint32();
    while (in.hasMore()) {
      TermKind kind = KINDS[in.varint32()];
      int start = runStart + in.varint32();
      int end = runStart + in.varint32();
      int length = in.varint32();
      int both = length + in.varint32();
      int from = in.position();
      sink.accept(terms, from, from + length, from + both, kind, start, end);
      in.skip(both);
    }
    return runLength;
  }
}
