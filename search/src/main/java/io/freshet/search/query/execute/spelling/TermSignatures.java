package io.freshet.search.query.execute.spelling;

import io.freshet.search.index.terms.TermList;
import io.freshet.search.query.execute.segments.Deadline;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * The {@link NearWord#signature}s of a list's terms, by their first letter and their length. It
 * grows with the list. Any thread may call.
 */
public final class TermSignatures {
  private static final int LETTERS = 127;
  private static final int LENGTHS = 16;
  private static final int BUCKETS = LETTERS * LENGTHS;
  private static final long BYTES_PER_TERM = 14;
  private static final int TERMS_BETWEEN_CHECKS = 4096;

  // By bucket. An entry never changes once it is counted.
  private final long[][] signatures = new long[BUCKETS][];
  private final int[][] marks = new int[BUCKETS][];
  private final int[] sizes = new int[BUCKETS];
  private int end;

  public TermSignatures() {
    Arrays.fill(signatures, new long[0]);
    Arrays.fill(marks, new int[0]);
  }

  public static long bytes(int terms) {
    return BYTES_PER_TERM * (terms + 2L * BUCKETS);
  }

  /** Gives the list's terms that the word may accept. */
  public void forEachLike(
      NearWord word, TermList list, Deadline deadline, Consumer<BytesRef> each) {
    int last = bucketOf(word.firstLetter(), word.longest());
    for (int bucket = bucketOf(word.firstLetter(), word.shortest()); bucket <= last; bucket++) {
      forEachIn(bucket, word, list, deadline, each);
    }
  }

  private static int bucketOf(int firstLetter, int length) {
    return firstLetter % LETTERS * LENGTHS + Math.clamp(length, 0, LENGTHS - 1);
  }

  private void forEachIn(
      int bucket, NearWord word, TermList list, Deadline deadline, Consumer<BytesRef> each) {
    long[] own;
    int[] ownMarks;
    int size;
    synchronized (this) {
      extend(list, deadline);
      own = signatures[bucket];
      ownMarks = marks[bucket];
      size = sizes[bucket];
    }
    BytesRefBuilder term = new BytesRefBuilder();
    for (int i = word.next(own, 0, size); i < size; i = word.next(own, i + 1, size)) {
      if (ownMarks[i] < list.end()) {
        list.read(ownMarks[i], term);
        each.accept(term.get());
      }
    }
  }

  private void extend(TermList list, Deadline deadline) {
    BytesRefBuilder term = new BytesRefBuilder();
    IntsRefBuilder letters = new IntsRefBuilder();
    for (int added = 1; end < list.end(); added++) {
      if (added % TERMS_BETWEEN_CHECKS == 0) {
        deadline.check();
      }
      int next = list.read(end, term);
      long signature = NearWord.signature(term.get(), letters);
      int bucket = letters.length() == 0 ? 0 : bucketOf(letters.intAt(0), letters.length());
      int place = sizes[bucket]++;
      signatures[bucket] = ArrayUtil.grow(signatures[bucket], place + 1);
      marks[bucket] = ArrayUtil.grow(marks[bucket], place + 1);
      signatures[bucket][place] = signature;
      marks[bucket][place] = end;
      end = next;
    }
  }
}
