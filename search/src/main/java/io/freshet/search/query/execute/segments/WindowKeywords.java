package io.freshet.search.query.execute.segments;

import static io.freshet.search.index.docs.DocSet.WINDOW;
import static io.freshet.search.index.docs.DocSet.WINDOW_LONGS;
import static io.freshet.search.query.execute.segments.MatchCollector.BATCH;

import io.freshet.search.index.ChangedItems;
import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.docs.DocBits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of one field's keywords for a window of docs, in the order of the docs, so that a
 * facet reads memory in order. It holds for the items that are not among the {@link ChangedItems}.
 * Any thread may use it.
 */
public final class WindowKeywords {
  private static final VarHandle CHAR = view(char[].class);
  private static final VarHandle INT = view(int[].class);
  private static final VarHandle LONG = view(long[].class);

  /** So many bytes are copied whatever a list's length, since a branch on it would often miss. */
  private static final int STRIDE = 2 * Long.BYTES;

  static final int GATHERED_BYTES = 4096;

  /** A doc with more is not listed, so that a char can count the bytes of 64 docs. */
  private static final int MOST_KEYWORDS = 255;

  /** Names it in a cache, without keeping it. */
  public final Object identity = new Object();

  /** For each 64 docs, where their numbers start. */
  private final int[] blockStarts = new int[WINDOW_LONGS];

  /** The low bits of where each doc's numbers start, and then of where the last one's end. */
  private final char[] starts = new char[WINDOW + 1];

  /** The docs that are listed as if they had no keywords. */
  private final long[] unlisted = new long[WINDOW_LONGS];

  private final byte[] numbers;
  private final int width;
  private final int base;

  /** Every number is below this. */
  public final int numberLimit;

  public WindowKeywords(
      Segment segment, int base, KeywordReader keywords, ChangedItems changed, Deadline deadline) {
    this.base = base;
    int docs = Math.min(WINDOW, segment.maxDoc() - base);
    int[] sizes = new int[WINDOW];
    IntsRefBuilder all = new IntsRefBuilder();
    int[] ordinals = new int[BATCH];
    for (int first = 0; first < docs; first += BATCH) {
      deadline.check();
      int count = Math.min(BATCH, docs - first);
      System.arraycopy(segment.contents().ordinals(), base + first, ordinals, 0, count);
      keywords.read(ordinals, count);
      for (int i = 0, from = 0; i < count; from = keywords.end(i++)) {
        int doc = first + i;
        if (changed.has(ordinals[i]) || keywords.end(i) - from > MOST_KEYWORDS) {
          unlisted[doc / Long.SIZE] |= 1L << doc;
          continue;
        }
        sizes[doc] = keywords.end(i) - from;
        for (int index = from; index < keywords.end(i); index++) {
          all.append(keywords.number(index));
        }
      }
    }
    numberLimit = Arrays.stream(all.ints(), 0, all.length()).max().orElse(-1) + 1;
    width = numberLimit <= 1 << Character.SIZE ? Character.BYTES : Integer.BYTES;
    numbers = new byte[width * all.length() + STRIDE];
    for (int i = 0; i < all.length(); i++) {
      INT.set(numbers, width * i, all.intAt(i));
    }
    for (int doc = 0, start = 0; doc < WINDOW; doc++) {
      if (doc % Long.SIZE == 0) {
        blockStarts[doc / Long.SIZE] = start;
      }
      start += width * sizes[doc];
      starts[doc + 1] = (char) start;
    }
  }

  private static VarHandle view(Class<?> array) {
    return MethodHandles.byteArrayViewVarHandle(array, ByteOrder.LITTLE_ENDIAN);
  }

  public long bytes() {
    return (long) Character.BYTES * WINDOW
        + (Integer.BYTES + Long.BYTES) * WINDOW_LONGS
        + numbers.length;
  }

  /**
   * Gives the bits of those matches in its window for which it holds.
   *
   * @param changedDocs null if each item must be asked for
   * @param uncounted gets the ordinals of the others
   */
  public void select(
      Segment segment,
      DocBits matches,
      ChangedItems changed,
      @Nullable DocBits changedDocs,
      long[] window,
      IntConsumer uncounted) {
    for (int block = 0; block < WINDOW_LONGS; block++) {
      int first = base + block * Long.SIZE;
      long word = matches.word(first);
      long doubtful =
          word == 0 || changedDocs == null
              ? word
              : word & (unlisted[block] | changedDocs.word(first));
      for (; doubtful != 0; doubtful &= doubtful - 1) {
        int ordinal = segment.ordinal(first + Long.numberOfTrailingZeros(doubtful));
        if (changed.has(ordinal) || (unlisted[block] & Long.lowestOneBit(doubtful)) != 0) {
          word ^= Long.lowestOneBit(doubtful);
          uncounted.accept(ordinal);
        }
      }
      window[block] = word;
    }
  }

  /** Counts the keywords of some of its docs. */
  public void add(long[] window, int[] counts) {
    count(window, 0, 1, counts);
  }

  /** Takes the keywords of all its other docs off the counts. */
  public void subtractOthers(long[] window, int[] counts) {
    count(window, -1, -1, counts);
  }

  private void count(long[] window, long flip, int step, int[] counts) {
    byte[] gathered = Batch.ofThisThread().gathered();
    int used = 0;
    for (int block = 0; block < WINDOW_LONGS; block++) {
      used = gather(block, window[block] ^ flip, gathered, used, step, counts);
      if (used > GATHERED_BYTES - Long.SIZE * STRIDE) {
        add(gathered, 0, used, step, counts);
        used = 0;
      }
    }
    add(gathered, 0, used, step, counts);
  }

  /**
   * Appends the short lists of some of 64 docs, and returns where they end. It counts the others.
   */
  private int gather(int block, long docs, byte[] gathered, int from, int step, int[] counts) {
    int used = from;
    for (long word = docs; word != 0; word &= word - 1) {
      int doc = block * Long.SIZE + Long.numberOfTrailingZeros(word);
      int start = blockStarts[block] + (char) (starts[doc] - blockStarts[block]);
      int length = (char) (starts[doc + 1] - starts[doc]);
      if (length > STRIDE) {
        add(numbers, start, start + length, step, counts);
      } else {
        LONG.set(gathered, used, (long) LONG.get(numbers, start));
        LONG.set(gathered, used + Long.BYTES, (long) LONG.get(numbers, start + Long.BYTES));
        used += length;
      }
    }
    return used;
  }

  private void add(byte[] some, int from, int to, int step, int[] counts) {
    if (width == Character.BYTES) {
      for (int at = from; at < to; at += Character.BYTES) {
        counts[(char) CHAR.get(some, at)] += step;
      }
    } else {
      for (int at = from; at < to; at += Integer.BYTES) {
        counts[(int) INT.get(some, at)] += step;
      }
    }
  }
}
