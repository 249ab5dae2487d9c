package io.freshet.search.index.words;

import static io.freshet.search.index.words.Vocabulary.KEY_BYTES;
import static io.freshet.search.index.words.Vocabulary.KEY_LONGS;
import static io.freshet.search.index.words.Vocabulary.LONGEST_WORD;

import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import org.apache.lucene.util.ArrayUtil;

/**
 * Turns values into <em>coded</em> ones, in which each string is a {@link CodedText}, and back. The
 * writer codes, and any thread expands.
 */
public final class WordCoder {
  /** As many words as a long has bits. */
  private static final int BATCH = Long.SIZE;

  /** Room for a longer value is not kept. */
  private static final int USUAL_BYTES = 8 << 10;

  private final Vocabulary vocabulary;
  private final Fields.Recoder recoder = this::code;
  private final int[] ends = new int[BATCH];
  private final long[] keys = new long[BATCH * KEY_LONGS];
  private final int[] hashes = new int[BATCH];
  private final int[] numbers = new int[BATCH];

  /** The value that is being coded, with room after it for a key to be read. */
  private byte[] plain = {};

  private byte[] coded = {};
  private boolean learns;

  public WordCoder(Vocabulary vocabulary) {
    this.vocabulary = vocabulary;
  }

  public Vocabulary vocabulary() {
    return vocabulary;
  }

  /**
   * @param isNew whether the value is met for the first time, so that its words count as met
   */
  public Fields code(Fields value, boolean isNew) {
    byte[] bytes = value.bytes();
    plain = ArrayUtil.growNoCopy(plain, bytes.length + KEY_BYTES);
    System.arraycopy(bytes, 0, plain, 0, bytes.length);
    learns = isNew;
    Fields result = value.recoded(recoder, bytes.length / 2 + KEY_BYTES);
    if (bytes.length > USUAL_BYTES) {
      plain = new byte[0];
      coded = new byte[0];
    }
    return result;
  }

  private void code(int from, int to, boolean inList, ByteWriter out) {
    int used = 0;
    for (int start = from; start <= to; ) {
      int count = split(start, to);
      int end = ends[count - 1];
      coded = ArrayUtil.grow(coded, used + end - start + (count + 1) * CodedText.MOST_CODE_BYTES);
      // A string of one word is most often an id, and there are too many of those to number.
      used =
          count == 1 && start == from && !inList
              ? CodedText.writeSpelled(plain, from, to - from, coded, used)
              : codeWords(start, count, used);
      start = end + 1;
    }
    out.varint(used).raw(coded, 0, used);
  }

  /** Fills {@link #ends} for the next words, and returns how many. It has no branch on a byte. */
  private int split(int from, int to) {
    byte[] text = plain;
    int[] found = ends;
    int count = 0;
    for (int at = from; at < to && count < BATCH; at++) {
      found[count] = at;
      count += (((text[at] ^ ' ') & 0xFF) - 1) >>> 31;
    }
    if (count < BATCH) {
      found[count++] = to;
    }
    return count;
  }

  private int codeWords(int first, int count, int at) {
    byte[] text = plain;
    for (int i = 0, start = first; i < count; start = ends[i++] + 1) {
      int length = Math.min(ends[i] - start, LONGEST_WORD);
      hashes[i] = Vocabulary.makeKey(text, start, length, keys, i * KEY_LONGS);
    }
    vocabulary.find(keys, hashes, count, numbers);
    int used = at;
    for (int i = 0, start = first; i < count; start = ends[i++] + 1) {
      int length = ends[i] - start;
      used =
          numbers[i] != Vocabulary.NONE && length <= LONGEST_WORD
              ? CodedText.writeNumber(numbers[i], coded, used)
              : codeStranger(i, start, length, used);
    }
    return used;
  }

  private int codeStranger(int index, int start, int length, int at) {
    int number =
        learns && length <= LONGEST_WORD
            ? vocabulary.meet(keys, index, hashes[index])
            : Vocabulary.NONE;
    return number != Vocabulary.NONE
        ? CodedText.writeNumber(number, coded, at)
        : CodedText.writeSpelled(plain, start, length, coded, at);
  }

  /**
   * @param plainBytes the size of the value that was coded
   */
  public Fields expand(Fields value, int plainBytes) {
    byte[] string = new byte[plainBytes + KEY_BYTES];
    return value.recoded(
        (from, to, _, out) -> {
          int length = new CodedText(value.bytes(), from, to).expand(vocabulary, string);
          out.varint(length).raw(string, 0, length);
        },
        plainBytes);
  }
}
