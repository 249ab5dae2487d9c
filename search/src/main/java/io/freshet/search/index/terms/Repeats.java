package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.StoredLists.DIGIT_BITS;
import static io.freshet.search.index.terms.StoredLists.END;
import static io.freshet.search.index.terms.StoredLists.MORE;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/**
 * The positions that do not fit in an overlay's postings, as <em>runs</em>. A run starts with an
 * int of its newest position and a bit, which says that the {@link Positions} before it follow.
 * Then come its gaps as {@link StoredLists} has them, so a drain only copies them.
 */
final class Repeats {
  private byte[] bytes = {};
  private int used;

  // Of the run that is being written.
  private int run;
  private int newest;
  private int hasOlder;

  /** Starts a run that follows these {@link Positions}. */
  void start(int older) {
    makeRoom(2 * Integer.BYTES);
    run = used;
    hasOlder = older == Positions.NONE ? 0 : 1;
    newest = hasOlder == 0 ? 0 : Positions.newest(older, bytes);
    BitUtil.VH_LE_INT.set(bytes, run + Integer.BYTES, older);
    used += Integer.BYTES << hasOlder;
  }

  void add(int position) {
    makeRoom(ListsWriter.MOST_BYTES_PER_NUMBER);
    used = ListsWriter.encode(position - newest, bytes, used);
    newest = position;
  }

  /** Ends a run that has a position, and returns it as {@link Positions}. */
  int finish() {
    bytes[used - 1] |= (byte) END;
    BitUtil.VH_LE_INT.set(bytes, run, newest << 1 | hasOlder);
    return ~run;
  }

  private void makeRoom(int more) {
    if (used + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, used + more + used / 2);
    }
  }

  /** The runs so far, for any thread. */
  byte[] bytes() {
    return bytes;
  }

  static int newest(byte[] bytes, int run) {
    return (int) BitUtil.VH_LE_INT.get(bytes, run) >>> 1;
  }

  static int older(byte[] bytes, int run) {
    return (bytes[run] & 1) == 0
        ? Positions.NONE
        : (int) BitUtil.VH_LE_INT.get(bytes, run + Integer.BYTES);
  }

  static int startOfGaps(byte[] bytes, int run) {
    return run + (Integer.BYTES << (bytes[run] & 1));
  }

  static int count(byte[] bytes, int run) {
    int count = 1;
    for (int at = startOfGaps(bytes, run); (bytes[at] & END) == 0; at++) {
      count += (~bytes[at] & MORE) >>> DIGIT_BITS;
    }
    return count;
  }

  static void readGaps(byte[] bytes, int run, int[] gaps, int first) {
    int at = startOfGaps(bytes, run);
    for (int index = first, next = 0; (next & END) == 0; index++) {
      gaps[index] = 0;
      next = MORE;
      for (int shift = 0; (next & MORE) != 0; shift += DIGIT_BITS) {
        next = bytes[at++];
        gaps[index] |= (next & (MORE - 1)) << shift;
      }
    }
  }
}
