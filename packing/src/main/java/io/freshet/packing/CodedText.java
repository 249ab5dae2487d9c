package io.freshet.packing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/**
 * Steps over the words of a coded string, for one thread. A word starts with a little-endian code
 * whose lowest two bits give its kind. Kinds 0 to 2 are a word's number in one to three bytes. Kind
 * 3 is the length of a word that is spelled out after it: in the rest of the byte, or in four more
 * if all those bits are set.
 */
public final class CodedText {
  static final int MOST_WORDS = 1 << 22;

  private static final int MOST_CODE_BYTES = 1 + Integer.BYTES;
  private static final int KIND_BITS = 2;
  private static final int SPELLED = (1 << KIND_BITS) - 1;
  private static final int LAST_IN_ONE_BYTE = (1 << (Byte.SIZE - KIND_BITS)) - 1;
  private static final int LAST_IN_TWO_BYTES = (1 << (Short.SIZE - KIND_BITS)) - 1;

  private static final int EXPANDED_TOGETHER = 128;

  private final byte[] bytes;
  private final int end;
  private int at;
  private int spelledFrom;

  CodedText(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    at = from;
    end = to;
  }

  @SuppressWarnings("ByteBufferBackingArray") // callers wrap a whole array
  public CodedText(ByteBuffer coded) {
    this(coded.array(), coded.position(), coded.limit());
  }

  /** The room that writing a string of so many bytes may need. Each byte may be a word's end. */
  static int mostBytesFor(int plainBytes) {
    return 3 * plainBytes + 2 * MOST_CODE_BYTES;
  }

  /** Writes four bytes, and returns where the code ends. */
  static int writeNumber(int number, byte[] into, int at) {
    int kind = ((LAST_IN_ONE_BYTE - number) >>> 31) + ((LAST_IN_TWO_BYTES - number) >>> 31);
    BitUtil.VH_LE_INT.set(into, at, (number << KIND_BITS) | kind);
    return at + kind + 1;
  }

  /** Returns where the word ends. */
  static int writeSpelled(byte[] text, int from, int length, byte[] into, int at) {
    int next = at;
    into[next++] = (byte) ((Math.min(length, LAST_IN_ONE_BYTE) << KIND_BITS) | SPELLED);
    if (length >= LAST_IN_ONE_BYTE) {
      BitUtil.VH_LE_INT.set(into, next, length);
      next += Integer.BYTES;
    }
    System.arraycopy(text, from, into, next, length);
    return next + length;
  }

  public boolean hasMore() {
    return at < end;
  }

  /** The next word's number, or 0 if it is {@link #spelled} out. */
  public int next() {
    int code = at <= bytes.length - Integer.BYTES ? (int) BitUtil.VH_LE_INT.get(bytes, at) : last();
    int kind = code & SPELLED;
    if (kind == SPELLED) {
      skipSpelled((code >>> KIND_BITS) & LAST_IN_ONE_BYTE);
      return Vocabulary.NONE;
    }
    at += kind + 1;
    return (code & ((1 << (Byte.SIZE * (kind + 1))) - 1)) >>> KIND_BITS;
  }

  private int last() {
    int code = 0;
    for (int i = bytes.length - 1; i >= at; i--) {
      code = (code << Byte.SIZE) | Byte.toUnsignedInt(bytes[i]);
    }
    return code;
  }

  private void skipSpelled(int shortLength) {
    boolean isLong = shortLength == LAST_IN_ONE_BYTE;
    spelledFrom = at + (isLong ? MOST_CODE_BYTES : 1);
    at = spelledFrom + (isLong ? (int) BitUtil.VH_LE_INT.get(bytes, at + 1) : shortLength);
  }

  /** The word for which {@link #next} has just given 0. */
  public byte[] spelled() {
    return Arrays.copyOfRange(bytes, spelledFrom, at);
  }

  /**
   * Writes the string, and returns its length.
   *
   * @param into has {@link Vocabulary#KEY_BYTES} to spare
   */
  int expand(Vocabulary vocabulary, byte[] into) {
    int[] words = new int[Math.min(end - at, EXPANDED_TOGETHER)];
    int used = 0;
    while (hasMore()) {
      int count = 0;
      int number;
      do {
        number = next();
        words[count++] = number;
      } while (number != Vocabulary.NONE && count < words.length && hasMore());
      used = vocabulary.spell(words, number == Vocabulary.NONE ? count - 1 : count, into, used);
      if (number == Vocabulary.NONE) {
        System.arraycopy(bytes, spelledFrom, into, used, at - spelledFrom);
        used += at - spelledFrom;
        into[used++] = ' ';
      }
    }
    return used - 1;
  }

  /** Their bytes may differ all the same, since a word may have got its number in between. */
  public boolean isSame(CodedText other, Vocabulary vocabulary) {
    while (hasMore() && other.hasMore()) {
      int own = next();
      int theirs = other.next();
      boolean same =
          (own != Vocabulary.NONE && theirs != Vocabulary.NONE)
              ? own == theirs
              : Arrays.equals(word(own, vocabulary), other.word(theirs, vocabulary));
      if (!same) {
        return false;
      }
    }
    return hasMore() == other.hasMore();
  }

  private byte[] word(int number, Vocabulary vocabulary) {
    return number == Vocabulary.NONE ? spelled() : vocabulary.spell(number);
  }
}
