package io.freshet.packing;

import static io.freshet.packing.Vocabulary.KEY_BYTES;
import static io.freshet.packing.Vocabulary.KEY_LONGS;
import static io.freshet.packing.Vocabulary.LONGEST_WORD;

import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/**
 * Turns values into <em>coded</em> ones, in which each string is a {@link CodedText}, and back. The
 * writer codes, and any thread expands.
 *
 * <p>Most of coding is waiting for memory, so the words of many values are looked up together.
 */
public final class WordCoder {
  private static final int LOOKUPS = 256;
  private static final long ONES = 0x0101010101010101L;
  private static final long LOW_BITS = 0x7F * ONES;
  private static final long GATHERS_TOP_BITS = 0x0002040810204081L;

  /** Values are taken up to about this size at a time. */
  private static final int USUAL_BYTES = 8 << 10;

  private static final int MOST_BYTES_KEPT = 80 << 10;

  private final Vocabulary vocabulary;

  /** The values, one after another, with room after them for 64 bytes to be read. */
  private byte[] plain = {};

  // By word of those values.
  private int[] starts = {};
  private int[] ends = {};
  private int[] numbers = {};
  private int words;

  // By word of one lookup.
  private final long[] keys = new long[LOOKUPS * KEY_LONGS];
  private final int[] hashes = new int[LOOKUPS];
  private final int[] found = new int[LOOKUPS];
  private final int[] scratch = new int[LOOKUPS];

  private int nextWord;
  private byte[] codedString = {};
  private ByteWriter out = new ByteWriter(0);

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
    return code(List.of(value), isNew)[0];
  }

  public Fields[] code(List<Fields> values, boolean areNew) {
    Fields[] coded = new Fields[values.size()];
    for (int first = 0, end = 0; first < coded.length; first = end) {
      words = 0;
      for (int used = 0; end < coded.length && used < USUAL_BYTES; end++) {
        used = split(values.get(end), used);
      }
      for (int word = 0; word < words; word += LOOKUPS) {
        lookUp(word, Math.min(LOOKUPS, words - word), areNew);
      }
      nextWord = 0;
      for (int i = first, at = 0; i < end; at += values.get(i++).bytes().length) {
        coded[i] = write(values.get(i), at);
      }
    }
    if (plain.length > MOST_BYTES_KEPT) {
      plain = new byte[0];
      codedString = new byte[0];
      starts = new int[0];
      ends = new int[0];
      numbers = new int[0];
      out = new ByteWriter(0);
    }
    return coded;
  }

  /** Puts a value at an offset, notes its words, and returns where it ends. */
  private int split(Fields value, int at) {
    byte[] bytes = value.bytes();
    plain = ArrayUtil.grow(plain, at + bytes.length + Long.SIZE);
    System.arraycopy(bytes, 0, plain, at, bytes.length);
    for (Fields.Strings string = value.strings(); string.next(); ) {
      int first = words;
      split(at + string.from(), at + string.to());
      // A string of one word is most often an id, and there are too many of those to number.
      if (words == first + 1 && !string.isInList()) {
        words = first;
      }
    }
    return at + bytes.length;
  }

  /** It marks the spaces among 64 bytes at a time, so that no branch depends on a byte. */
  private void split(int from, int to) {
    byte[] text = plain;
    int last = words;
    int[] spaces = endsWithRoomAfter(last);
    for (int base = from; base < to; base += Long.SIZE) {
      long marks = 0;
      for (int at = 0; at < Long.SIZE; at += Long.BYTES) {
        marks |= spacesIn((long) BitUtil.VH_LE_LONG.get(text, base + at)) << at;
      }
      marks &= -1L >>> Math.max(0, base + Long.SIZE - to);
      for (; marks != 0; marks &= marks - 1) {
        spaces[last++] = base + Long.numberOfTrailingZeros(marks);
      }
      spaces = endsWithRoomAfter(last);
    }
    spaces[last] = to;
    starts[words] = from;
    for (int word = words; word < last; word++) {
      starts[word + 1] = spaces[word] + 1;
    }
    words = last + 1;
  }

  /** Makes room for the words of 64 more bytes. */
  private int[] endsWithRoomAfter(int word) {
    if (word + Long.SIZE >= ends.length) {
      ends = ArrayUtil.growExact(ends, 2 * (word + Long.SIZE));
      starts = ArrayUtil.growExact(starts, ends.length);
      numbers = new int[ends.length];
    }
    return ends;
  }

  /** A bit for each of eight bytes. */
  private static long spacesIn(long bytes) {
    long others = bytes ^ (' ' * ONES);
    long marks = ~(((others & LOW_BITS) + LOW_BITS) | others | LOW_BITS);
    return (marks * GATHERS_TOP_BITS) >>> (Long.SIZE - Long.BYTES);
  }

  private void lookUp(int first, int count, boolean areNew) {
    for (int i = 0; i < count; i++) {
      int length = Math.min(ends[first + i] - starts[first + i], LONGEST_WORD);
      hashes[i] = vocabulary.makeKey(plain, starts[first + i], length, keys, i * KEY_LONGS);
    }
    vocabulary.find(keys, hashes, count, found, scratch);
    for (int i = 0; i < count; i++) {
      if (ends[first + i] - starts[first + i] > LONGEST_WORD) {
        found[i] = Vocabulary.NONE;
      } else if (found[i] == Vocabulary.NONE && areNew) {
        found[i] = vocabulary.meet(keys, i, hashes[i]);
      }
    }
    System.arraycopy(found, 0, numbers, first, count);
  }

  private Fields write(Fields value, int at) {
    out.clear();
    int copied = 0;
    for (Fields.Strings string = value.strings(); string.next(); copied = string.to()) {
      int length = writeString(at + string.from(), at + string.to());
      out.raw(value.bytes(), copied, string.lengthAt()).varint(length).raw(codedString, 0, length);
    }
    return Fields.wrap(out.raw(value.bytes(), copied, value.bytes().length).toByteArray());
  }

  /** Fills {@link #codedString}, and returns its length. */
  private int writeString(int from, int to) {
    codedString = ArrayUtil.growNoCopy(codedString, CodedText.mostBytesFor(to - from));
    byte[] coded = codedString;
    if (nextWord == words || starts[nextWord] != from) {
      return CodedText.writeSpelled(plain, from, to - from, coded, 0);
    }
    int used = 0;
    int word = nextWord;
    do {
      used =
          numbers[word] != Vocabulary.NONE
              ? CodedText.writeNumber(numbers[word], coded, used)
              : CodedText.writeSpelled(plain, starts[word], ends[word] - starts[word], coded, used);
    } while (ends[word++] != to);
    nextWord = word;
    return used;
  }

  /**
   * @param plainBytes the size of the value that was coded
   */
  public Fields expand(Fields value, int plainBytes) {
    byte[] coded = value.bytes();
    byte[] text = new byte[plainBytes + KEY_BYTES];
    ByteWriter whole = new ByteWriter(plainBytes);
    int copied = 0;
    for (Fields.Strings string = value.strings(); string.next(); copied = string.to()) {
      int length = new CodedText(coded, string.from(), string.to()).expand(vocabulary, text);
      whole.raw(coded, copied, string.lengthAt()).varint(length).raw(text, 0, length);
    }
    return Fields.wrap(whole.raw(coded, copied, coded.length).finish());
  }
}
