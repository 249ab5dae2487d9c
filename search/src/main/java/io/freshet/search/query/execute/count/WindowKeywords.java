package io.freshet.search.query.execute.count;

import static io.freshet.search.index.docs.DocSet.WINDOW;
import static io.freshet.search.index.docs.DocSet.WINDOW_LONGS;
import static io.freshet.search.query.execute.segments.MatchCollector.BATCH;

import io.freshet.search.index.ChangedItems;
import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.Segment;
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
final class WindowKeywords {
  private static final VarHandle INT = view(int[].class);
  private static final VarHandle LONG = view(long[].class);

  /** So many bytes are copied whatever a list's length, since a branch on it would often miss. */
  private static final int STRIDE = 2 * Long.BYTES;

  /** Where more of its docs are counted, the processor reads their keywords ahead by itself. */
  private static final int MOST_SCATTERED_DOCS = WINDOW / 12;

  /** A doc with more is not listed, so that a char can count the bytes of 64 docs. */
  private static final int MOST_KEYWORDS = 255;

  /** Names it in a cache, without keeping it. */
  final Object identity = new Object();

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
  final int numberLimit;

  WindowKeywords(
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

  long bytes() {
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
  void select(
      Segment segment,
      DocBits matches,
      ChangedItems changed,
      @Nullable DocBits changedDocs,
      long[] window,
      IntConsumer uncounted) {
    long[] doubts = Batch.ofThisThread().scratch();
    Arrays.fill(window, 0);
    matches.addTo(window, base);
    if (changedDocs == null) {
      Arrays.fill(doubts, -1);
    } else {
      System.arraycopy(unlisted, 0, doubts, 0, WINDOW_LONGS);
      changedDocs.addTo(doubts, base);
    }
    for (int block = 0; block < WINDOW_LONGS; block++) {
      for (long left = window[block] & doubts[block]; left != 0; left &= left - 1) {
        int ordinal = segment.ordinal(base + block * Long.SIZE + Long.numberOfTrailingZeros(left));
        if (changed.has(ordinal) || (unlisted[block] & Long.lowestOneBit(left)) != 0) {
          window[block] ^= Long.lowestOneBit(left);
          uncounted.accept(ordinal);
        }
      }
    }
  }

  /** Counts the keywords of some of its docs. */
  void add(long[] window, KeywordCounts counts) {
    count(window, 0, 1, counts);
  }

  /** Takes the keywords of all its other docs off the counts. */
  void subtractOthers(long[] window, KeywordCounts counts) {
    count(window, -1, -1, counts);
  }

  private void count(long[] window, long flip, int step, KeywordCounts counts) {
    int docs = 0;
    for (int block = 0; block < WINDOW_LONGS; block++) {
      docs += Long.bitCount(window[block] ^ flip);
    }
    counts.expect(docs);
    if (docs <= MOST_SCATTERED_DOCS) {
      countScattered(window, flip, step, counts);
      return;
    }
    byte[] gathered = Batch.ofThisThread().gathered();
    int used = 0;
    for (int block = 0; block < WINDOW_LONGS; block++) {
      used = gather(block, window[block] ^ flip, gathered, used, step, counts);
      if (used > gathered.length - Long.SIZE * STRIDE) {
        counts.add(gathered, 0, used, width, step);
        used = 0;
      }
    }
    counts.add(gathered, 0, used, width, step);
  }

  private int gather(
      int block, long docs, byte[] gathered, int from, int step, KeywordCounts counts) {
    int used = from;
    for (long word = docs; word != 0; word &= word - 1) {
      int doc = block * Long.SIZE + Long.numberOfTrailingZeros(word);
      used = append(startOf(block, doc), lengthOf(doc), gathered, used, step, counts);
    }
    return used;
  }

  private void countScattered(long[] window, long flip, int step, KeywordCounts counts) {
    Batch room = Batch.ofThisThread();
    int[] docs = room.docs();
    int count = 0;
    for (int first = 0; first < WINDOW_LONGS; first += Long.SIZE) {
      for (long filled = filled(window, first, flip); filled != 0; filled &= filled - 1) {
        int block = first + Long.numberOfTrailingZeros(filled);
        count = unpack(window[block] ^ flip, block * Long.SIZE, docs, count);
        if (count > room.gathered().length / STRIDE - Long.SIZE) {
          countListed(room, count, step, counts);
          count = 0;
        }
      }
    }
    countListed(room, count, step, counts);
  }

  /** A bit for each of 64 blocks, which is set if that has a doc. */
  private static long filled(long[] window, int first, long flip) {
    long filled = 0;
    for (int i = 0; i < Long.SIZE; i++) {
      long word = window[first + i] ^ flip;
      filled |= ((word | -word) >>> (Long.SIZE - 1)) << i;
    }
    return filled;
  }

  /**
   * It writes four docs at a time, also past the last, since a branch for each would often miss.
   */
  private static int unpack(long word, int first, int[] docs, int from) {
    long left = word;
    for (int at = from; left != 0; at += 4) {
      for (int i = 0; i < 4; i++) {
        docs[at + i] = first + Long.numberOfTrailingZeros(left);
        left &= left - 1;
      }
    }
    return from + Long.bitCount(word);
  }

  /** Each step is a loop of its own, so that its cache misses overlap. */
  private void countListed(Batch room, int count, int step, KeywordCounts counts) {
    int[] docs = room.docs();
    int[] from = room.ordinals();
    int[] lengths = room.codes();
    for (int i = 0; i < count; i++) {
      from[i] = startOf(docs[i] >>> 6, docs[i]);
      lengths[i] = lengthOf(docs[i]);
    }
    byte[] gathered = room.gathered();
    int used = 0;
    for (int i = 0; i < count; i++) {
      used = append(from[i], lengths[i], gathered, used, step, counts);
    }
    counts.add(gathered, 0, used, width, step);
  }

  private int startOf(int block, int doc) {
    return blockStarts[block] + (char) (starts[doc] - blockStarts[block]);
  }

  private int lengthOf(int doc) {
    return (char) (starts[doc + 1] - starts[doc]);
  }

  /** Appends a short list, and returns where the gathered ones end. It counts a long one. */
  private int append(
      int start, int length, byte[] gathered, int used, int step, KeywordCounts counts) {
    if (length > STRIDE) {
      counts.add(numbers, start, start + length, width, step);
      return used;
    }
    LONG.set(gathered, used, (long) LONG.get(numbers, start));
    LONG.set(gathered, used + Long.BYTES, (long) LONG.get(numbers, start + Long.BYTES));
    return used + length;
  }
}
