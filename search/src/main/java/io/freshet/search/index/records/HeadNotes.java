package io.freshet.search.index.records;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.freshet.model.ItemId;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * What the writer must know of each item's head to replace it, so that a counter's change reads no
 * file. It is not saved: after a restart a note is blank until its head has been read once.
 *
 * <p>A note is two longs: the row's sequence, and the id's fingerprint with the head's length and
 * visibility. Two ids are taken for one only if their 32-bit hashes and their 52-bit fingerprints
 * both agree. The fingerprint's key is secret, so nobody can look for such a pair.
 */
final class HeadNotes {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final int VISIBILITY_BITS = 2;
  private static final int LENGTH_BITS = 10;
  private static final long FINGERPRINT_MASK = -1L << (VISIBILITY_BITS + LENGTH_BITS);
  private static final HashFunction FINGERPRINT =
      Hashing.sipHash24(new SecureRandom().nextLong(), new SecureRandom().nextLong());

  private long[][] pages = {};

  static long fingerprint(ItemId id) {
    return FINGERPRINT.hashBytes(id.utf8()).asLong() & FINGERPRINT_MASK;
  }

  void makeRoomFor(int ordinal) {
    while (ordinal >>> PAGE_BITS >= pages.length) {
      pages = Arrays.copyOf(pages, pages.length + 1);
      pages[pages.length - 1] = new long[2 << PAGE_BITS];
    }
  }

  /**
   * @param visibility from 0 to 2
   */
  void put(int ordinal, long fingerprint, long sequence, int visibility, int length) {
    long[] page = pages[ordinal >>> PAGE_BITS];
    int shortLength = length < 1 << LENGTH_BITS ? length : 0;
    page[2 * (ordinal & PAGE_MASK)] = sequence;
    page[2 * (ordinal & PAGE_MASK) + 1] =
        fingerprint | (shortLength << VISIBILITY_BITS) | (visibility + 1);
  }

  void erase(int ordinal) {
    pages[ordinal >>> PAGE_BITS][2 * (ordinal & PAGE_MASK) + 1] = 0;
  }

  boolean isBlank(int ordinal) {
    return packed(ordinal) == 0;
  }

  boolean isOf(int ordinal, long fingerprint) {
    return (packed(ordinal) & FINGERPRINT_MASK) == fingerprint;
  }

  long sequence(int ordinal) {
    return pages[ordinal >>> PAGE_BITS][2 * (ordinal & PAGE_MASK)];
  }

  int visibility(int ordinal) {
    return ((int) packed(ordinal) & ((1 << VISIBILITY_BITS) - 1)) - 1;
  }

  /** The length of the head's entry, or 0 if that is too long to be noted. */
  int length(int ordinal) {
    return ((int) packed(ordinal) >>> VISIBILITY_BITS) & ((1 << LENGTH_BITS) - 1);
  }

  private long packed(int ordinal) {
    return pages[ordinal >>> PAGE_BITS][2 * (ordinal & PAGE_MASK) + 1];
  }

  long bytes() {
    return (long) pages.length * Long.BYTES * (2 << PAGE_BITS);
  }
}
