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
 * so that its answers can be remembered, and only about those {@link RunParts} that need it.
 */
public final class WordSplitter {
  private static final int MAX_REMEMBERED_BYTES = 48;
  private static final int SLOT_BITS = 17;
  private static final int BATCH = 64;
  private static final int LOWER_CASE = 0x20;

  private static final int CHARACTER_BYTES = 3;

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
  private static final Answer[] ANSWERS = new Answer[1 << SLOT_BITS];

  static {
    Arrays.fill(ANSWERS, new Answer(new byte[0], new byte[0]));
  }

  private final byte[] word = new byte[2 * MAX_WORD_CHARS];

  private final RunParts parts = new RunParts();

  // The parts that have been found and not yet given to the sink.
  private final int[] starts = new int[BATCH];
  private final int[] ends = new int[BATCH];
  private final RunParts.Kind[] kinds = new RunParts.Kind[BATCH];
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
    int count = 0;
    for (int start = utf8.position(), end; start < limit; start = end + 1) {
      end = start;
      while (end < limit && !isSpace(text[end])) {
        end++;
      }
      for (int from = start, to; from < end; from = to) {
        to = parts.endOfPart(text, start, from, end);
        starts[count] = from;
        ends[count] = to;
        kinds[count] = parts.kind();
        slots[count++] = parts.kind() == RunParts.Kind.OTHER ? slotOf(text, from, to) : 0;
        if (count == BATCH) {
          emit(text, count, sink);
          count = 0;
        }
      }
    }
    emit(text, count, sink);
  }

  private static int slotOf(byte[] text, int from, int to) {
    int hash = 0;
    for (int at = from; at < to; at++) {
      hash = (hash + text[at]) * 0x9E3779B1;
    }
    return hash >>> (Integer.SIZE - SLOT_BITS);
  }

  private void emit(byte[] text, int count, Sink sink) {
    // Read in one loop, the answers' cache misses overlap.
    int sum = 0;
    for (int part = 0; part < count; part++) {
      Answer answer = ANSWERS[slots[part]];
      sum += answer.run.length + answer.terms.length;
    }
    touched = sum;
    for (int part = 0; part < count; part++) {
      int start = starts[part];
      int end = ends[part];
      int first = start + charsLessBytes;
      int chars =
          switch (kinds[part]) {
            case PLAIN -> emitPlain(text, start, end, first, sink);
            case SILENT -> countChars(text, start, end);
            case CHARACTERS -> emitCharacters(text, start, end, first, sink);
            case OTHER -> replay(termsOf(text, start, end, slots[part]), first, sink);
          };
      charsLessBytes += chars - (end - start);
    }
  }

  /** Returns the word's length. */
  private int emitPlain(byte[] text, int start, int end, int first, Sink sink) {
    int length = end - start;
    for (int at = 0; at < length; at++) {
      word[at] = (byte) (text[start + at] | LOWER_CASE);
    }
    System.arraycopy(text, start, word, length, length);
    sink.accept(word, 0, length, 2 * length, TermKind.WORD, first, first + length);
    return length;
  }

  /** Gives each character, and each with the next. It returns how many there are. */
  private int emitCharacters(byte[] text, int start, int end, int first, Sink sink) {
    int count = (end - start) / CHARACTER_BYTES;
    for (int i = 0; i < count; i++) {
      emitAsWritten(text, start + i * CHARACTER_BYTES, 1, first + i, sink);
      if (i + 1 < count) {
        emitAsWritten(text, start + i * CHARACTER_BYTES, 2, first + i, sink);
      }
    }
    return count;
  }

  private void emitAsWritten(byte[] text, int start, int chars, int first, Sink sink) {
    int length = chars * CHARACTER_BYTES;
    System.arraycopy(text, start, word, 0, length);
    System.arraycopy(text, start, word, length, length);
    TermKind kind = chars == 1 ? TermKind.WORD : TermKind.PAIR;
    sink.accept(word, 0, length, 2 * length, kind, first, first + chars);
  }

  /** For text in which each character is one char. */
  private static int countChars(byte[] text, int start, int end) {
    int chars = 0;
    for (int at = start; at < end; at += RunParts.lengthAt(text, at)) {
      chars++;
    }
    return chars;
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
