package io.freshet.search.query.execute;

import static io.freshet.search.index.docs.DocSet.WINDOW;
import static io.freshet.search.query.execute.MatchCollector.BATCH;

import io.freshet.search.index.ChangedItems;
import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.docs.DocBits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * The numbers of one field's keywords for a window of docs, in the order of the docs, so that a
 * facet reads memory in order. It holds for the items that are not among the {@link ChangedItems}.
 * Any thread may use it.
 */
final class WindowKeywords {
  private static final VarHandle CHAR = view(char[].class);
  private static final VarHandle INT = view(int[].class);
  private static final VarHandle LONG = view(long[].class);

  /** So many bytes are copied whatever a list's length, since a branch on it would often miss. */
  private static final int STRIDE = 2 * Long.BYTES;

  private static final int GATHERED_BYTES = 4096;

  /** Where each doc's numbers start, and then where the last one's end. */
  private final int[] starts;

  private final byte[] numbers;
  private final int width;
  private final int base;

  /** Every number is below this. */
  final int numberLimit;

  WindowKeywords(Segment segment, int base, KeywordReader keywords, Deadline deadline) {
    this.base = base;
    int docs = Math.min(WINDOW, segment.maxDoc() - base);
    starts = new int[docs + 1];
    IntsRefBuilder all = new IntsRefBuilder();
    int[] ordinals = new int[BATCH];
    for (int first = 0; first < docs; first += BATCH) {
      deadline.check();
      int count = Math.min(BATCH, docs - first);
      System.arraycopy(segment.contents().ordinals(), base + first, ordinals, 0, count);
      keywords.read(ordinals, count);
      for (int i = 0; i < count; i++) {
        starts[first + i + 1] = all.length() + keywords.end(i);
      }
      for (int i = 0; i < keywords.end(count - 1); i++) {
        all.append(keywords.number(i));
      }
    }
    numberLimit = Arrays.stream(all.ints(), 0, all.length()).max().orElse(-1) + 1;
    width = numberLimit <= 1 << Character.SIZE ? Character.BYTES : Integer.BYTES;
    numbers = new byte[width * all.length() + STRIDE];
    for (int i = 0; i < all.length(); i++) {
      INT.set(numbers, width * i, all.intAt(i));
    }
    for (int doc = 0; doc <= docs; doc++) {
      starts[doc] *= width;
    }
  }

  private static VarHandle view(Class<?> array) {
    return MethodHandles.byteArrayViewVarHandle(array, ByteOrder.LITTLE_ENDIAN);
  }

  long bytes() {
    return (long) Integer.BYTES * starts.length + numbers.length;
  }

  /**
   * Counts the keywords of the matches in its window.
   *
   * @param uncounted gets the ordinals of those that have changed
   */
  void count(
      Segment segment, DocBits matches, ChangedItems changed, int[] counts, BitSet uncounted) {
    int[] ordinals = segment.contents().ordinals();
    byte[] gathered = new byte[GATHERED_BYTES];
    int used = 0;
    for (int first = 0; first < starts.length - 1; first += Long.SIZE) {
      for (long word = matches.word(base + first); word != 0; word &= word - 1) {
        int doc = first + Long.numberOfTrailingZeros(word);
        int start = starts[doc];
        int length = starts[doc + 1] - start;
        if (changed.has(ordinals[base + doc])) {
          uncounted.set(ordinals[base + doc]);
        } else if (length > STRIDE) {
          add(numbers, start, start + length, counts);
        } else {
          LONG.set(gathered, used, (long) LONG.get(numbers, start));
          LONG.set(gathered, used + Long.BYTES, (long) LONG.get(numbers, start + Long.BYTES));
          used += length;
        }
      }
      if (used > GATHERED_BYTES - Long.SIZE * STRIDE) {
        add(gathered, 0, used, counts);
        used = 0;
      }
    }
    add(gathered, 0, used, counts);
  }

  private void add(byte[] some, int from, int to, int[] counts) {
    if (width == Character.BYTES) {
      for (int at = from; at < to; at += Character.BYTES) {
        counts[(char) CHAR.get(some, at)]++;
      }
    } else {
      for (int at = from; at < to; at += Integer.BYTES) {
        counts[(int) INT.get(some, at)]++;
      }
    }
  }
}
