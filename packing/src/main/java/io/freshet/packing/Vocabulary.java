package io.freshet.packing;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.apache.lucene.util.BitUtil;

/**
 * Numbers a shard's words from 1. A word is whatever lies between two spaces. It gets its number
 * when it is met again soon, so the commonest have the lowest, and it keeps it for good. The writer
 * adds words, and any thread spells those that its view holds.
 *
 * <p>A word's <em>key</em> is four longs: its bytes, zeros, and its length in the last byte. So
 * hashing, comparing and copying one take no branch.
 */
public final class Vocabulary {
  static final int KEY_LONGS = 4;
  static final int KEY_BYTES = KEY_LONGS * Long.BYTES;
  static final int LONGEST_WORD = KEY_BYTES - 1;

  /** In place of a number, for a word that has none. */
  static final int NONE = 0;

  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
  private static final int NUMBER_BITS = 24;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final int LONGEST_IN_A_SLOT = Long.BYTES + Integer.BYTES;

  /** By length, the bits of a key that a word fills. */
  private static final long[] MASKS = new long[KEY_BYTES * KEY_LONGS];

  static {
    for (int at = 0; at < MASKS.length; at++) {
      int bytes = Math.clamp(at / KEY_LONGS - (long) Long.BYTES * (at % KEY_LONGS), 0, Long.BYTES);
      MASKS[at] = bytes == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * bytes);
    }
  }

  // Unknown to those who write the text, so that they cannot make words collide.
  private final long seed0;
  private final long seed1;
  private final long seed2;
  private final long seed3;

  private final int mostWords;

  /** By number. The key of {@link #NONE} is that of no word. */
  private volatile long[] keys = {-1, -1, -1, -1};

  private int size = 1;

  /**
   * Open addressing, at most half full. A slot is two longs: the first of its word's key, and the
   * word's {@link #restOf rest} followed by its number. So a short word is found with one read.
   */
  private long[] slots = new long[128];

  /** Parts of the hashes of some recent words that have no number. */
  private final short[] metOnce;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /**
   * @param mostBytes about how much heap it may take
   */
  public Vocabulary(int mostBytes) {
    this(mostBytes, ThreadLocalRandom.current());
  }

  /** The same, for one whose numbers must follow from a seed. */
  public Vocabulary(int mostBytes, RandomGenerator random) {
    seed0 = random.nextLong();
    seed1 = random.nextLong();
    seed2 = random.nextLong();
    seed3 = random.nextLong();
    mostWords = Math.min(mostBytes / KEY_BYTES, CodedText.MOST_WORDS);
    metOnce = new short[Integer.highestOneBit(mostWords / 4 + 1)];
  }

  /** Every number is below this. */
  public int size() {
    return size;
  }

  public long bytes() {
    return (long) Long.BYTES * keys.length
        + (long) Long.BYTES * slots.length
        + (long) Short.BYTES * metOnce.length;
  }

  /**
   * Makes a word's key, and returns its hash.
   *
   * @param text has {@link #KEY_BYTES} from the word's start on
   */
  int makeKey(byte[] text, int from, int length, long[] into, int at) {
    int masks = length * KEY_LONGS;
    long first = (long) BitUtil.VH_LE_LONG.get(text, from) & MASKS[masks];
    long second = (long) BitUtil.VH_LE_LONG.get(text, from + Long.BYTES) & MASKS[masks + 1];
    long third = (long) BitUtil.VH_LE_LONG.get(text, from + 2 * Long.BYTES) & MASKS[masks + 2];
    long last = (long) BitUtil.VH_LE_LONG.get(text, from + 3 * Long.BYTES) & MASKS[masks + 3];
    last |= (long) length << LENGTH_SHIFT;
    into[at] = first;
    into[at + 1] = second;
    into[at + 2] = third;
    into[at + 3] = last;
    return hash(first, second, third, last);
  }

  private int hash(long first, long second, long third, long last) {
    return (int) (fold(first ^ seed0, second ^ seed1) + fold(third ^ seed2, last ^ seed3));
  }

  private static long fold(long left, long right) {
    return (left * right) ^ Math.multiplyHigh(left, right);
  }

  /**
   * Finds the numbers of some words, or {@link #NONE}. The reads of one loop do not depend on each
   * other, so their cache misses overlap. Each round tries one more slot for the words that are
   * left.
   *
   * @param left room for {@code count} ints
   */
  void find(long[] wanted, int[] hashes, int count, int[] numbers, int[] left) {
    long[] table = slots;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      left[i] = i;
      sum += table[2 * hashes[i] & (table.length - 1)];
    }
    for (int round = 0, open = count; open > 0; round++) {
      int kept = 0;
      for (int i = 0; i < open; i++) {
        int index = left[i];
        int slot = 2 * (hashes[index] + round) & (table.length - 1);
        int number = (int) table[slot + 1] & NUMBER_MASK;
        long bits =
            (table[slot] ^ wanted[index * KEY_LONGS])
                | ((table[slot + 1] >>> NUMBER_BITS) ^ restOf(wanted, index));
        numbers[index] = number;
        left[kept] = index;
        kept += (int) ((bits | -bits) >>> (Long.SIZE - 1)) & (-number >>> 31);
      }
      open = kept;
    }
    touched = sum + checkLongWords(wanted, hashes, count, numbers, left);
  }

  /** Another word may start alike. It returns a sum that means nothing. */
  private long checkLongWords(long[] wanted, int[] hashes, int count, int[] numbers, int[] left) {
    long[] held = keys;
    int open = 0;
    for (int i = 0; i < count; i++) {
      left[open] = i;
      open += (LONGEST_IN_A_SLOT - lengthOf(wanted, i)) >>> 31;
    }
    long sum = 0;
    for (int i = 0; i < open; i++) {
      int at = numbers[left[i]] * KEY_LONGS;
      sum += held[at] + held[at + KEY_LONGS - 1];
    }
    for (int i = 0; i < open; i++) {
      int index = left[i];
      if (difference(held, numbers[index], wanted, index) != 0) {
        numbers[index] = numberAt(slotOf(wanted, index, hashes[index]));
      }
    }
    return sum;
  }

  private static int lengthOf(long[] keys, int index) {
    return (int) (keys[index * KEY_LONGS + KEY_LONGS - 1] >>> LENGTH_SHIFT);
  }

  /** A word's length, and the four bytes after its first eight. */
  private static long restOf(long[] keys, int index) {
    return (long) lengthOf(keys, index) << Integer.SIZE
        | Integer.toUnsignedLong((int) keys[index * KEY_LONGS + 1]);
  }

  private int numberAt(int slot) {
    return (int) slots[slot + 1] & NUMBER_MASK;
  }

  private static long difference(long[] held, int number, long[] wanted, int index) {
    int left = number * KEY_LONGS;
    int right = index * KEY_LONGS;
    return (held[left] ^ wanted[right])
        | (held[left + 1] ^ wanted[right + 1])
        | (held[left + 2] ^ wanted[right + 2])
        | (held[left + 3] ^ wanted[right + 3]);
  }

  /** The word's slot, or else the free one that it would take. */
  private int slotOf(long[] wanted, int index, int hash) {
    int slot = 2 * hash & (slots.length - 1);
    while (numberAt(slot) != NONE
        && (slots[slot] != wanted[index * KEY_LONGS]
            || difference(keys, numberAt(slot), wanted, index) != 0)) {
      slot = (slot + 2) & (slots.length - 1);
    }
    return slot;
  }

  /** Notes a word that {@link #find} missed, and returns the number that it has now, if any. */
  int meet(long[] wanted, int index, int hash) {
    if (size >= mostWords) {
      return NONE;
    }
    int number = numberAt(slotOf(wanted, index, hash));
    if (number != NONE) {
      return number;
    }
    int place = hash & (metOnce.length - 1);
    short print = (short) (hash >>> Short.SIZE);
    if (metOnce[place] == print) {
      return add(wanted, index);
    }
    metOnce[place] = print;
    return NONE;
  }

  private int add(long[] from, int index) {
    if (size * KEY_LONGS == keys.length) {
      keys = Arrays.copyOf(keys, 2 * keys.length);
    }
    System.arraycopy(from, index * KEY_LONGS, keys, size * KEY_LONGS, KEY_LONGS);
    if (4 * size >= slots.length) {
      slots = new long[2 * slots.length];
      // In their order, so that the commonest words are in the first slots that are tried.
      for (int number = 1; number < size; number++) {
        place(number);
      }
    }
    place(size);
    return size++;
  }

  private void place(int number) {
    long[] held = keys;
    int at = number * KEY_LONGS;
    int slot = slotOf(held, number, hash(held[at], held[at + 1], held[at + 2], held[at + 3]));
    slots[slot] = held[at];
    slots[slot + 1] = restOf(held, number) << NUMBER_BITS | number;
  }

  /** Writes {@link #KEY_BYTES} that start with the word, and returns its length. */
  int spell(int number, byte[] into, int at) {
    long[] held = keys;
    int from = number * KEY_LONGS;
    BitUtil.VH_LE_LONG.set(into, at, held[from]);
    BitUtil.VH_LE_LONG.set(into, at + Long.BYTES, held[from + 1]);
    BitUtil.VH_LE_LONG.set(into, at + 2 * Long.BYTES, held[from + 2]);
    BitUtil.VH_LE_LONG.set(into, at + 3 * Long.BYTES, held[from + 3]);
    return (int) (held[from + 3] >>> LENGTH_SHIFT);
  }

  /** Writes the first so many words, each with a space after it, and returns where they end. */
  int spell(int[] numbers, int count, byte[] into, int at) {
    long[] held = keys;
    // Where a word goes depends on all before it, so the misses overlap only in a loop of their
    // own.
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += held[numbers[i] * KEY_LONGS] + held[numbers[i] * KEY_LONGS + KEY_LONGS - 1];
    }
    if (sum == 1) { // hardly ever, since the readers would fight over the field
      touched = sum;
    }
    int next = at;
    for (int i = 0; i < count; i++) {
      next += spell(numbers[i], into, next);
      into[next++] = ' ';
    }
    return next;
  }

  /** The word's UTF-8. */
  public byte[] spell(int number) {
    byte[] key = new byte[KEY_BYTES];
    return Arrays.copyOf(key, spell(number, key, 0));
  }

  public void checkpoint(ByteWriter out) {
    byte[] word = new byte[KEY_BYTES];
    out.varint(size);
    for (int number = 1; number < size; number++) {
      int length = spell(number, word, 0);
      out.varint(length).raw(word, 0, length);
    }
  }

  public void open(ByteReader saved) {
    for (int count = saved.varint32(); size < count; ) {
      add(saved.sized());
    }
  }

  /** Gives a saved word the next number, and returns that. */
  public int add(byte[] word) {
    long[] key = new long[KEY_LONGS];
    makeKey(Arrays.copyOf(word, KEY_BYTES), 0, word.length, key, 0);
    return add(key, 0);
  }
}
