package io.freshet.search.index.records;

import static com.google.common.base.Verify.verify;

import io.freshet.model.ItemId;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.column.ItemMemory;
import io.freshet.search.index.column.Longs;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * What the writer must know of each item's record to amend it without reading a file.
 *
 * <p>The row's sequence, the marks of its {@link Amendment} and whether it is hidden lie in a
 * column, and so outlast a restart. The id's fingerprint is worked out again in each run. Two ids
 * are taken for one only if their 32-bit hashes and their 61-bit fingerprints both agree. The
 * fingerprint's key is secret, so nobody can look for such a pair.
 */
final class RecordNotes {
  static final long NO_FINGERPRINT = 0;

  private static final int PAGE_BITS = 12;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final long HIDDEN = 1 << Amendment.MARK_BITS;
  private static final int SEQUENCE_SHIFT = Amendment.MARK_BITS + 1;
  private static final int PRIME_BITS = 61;
  private static final long PRIME = (1L << PRIME_BITS) - 1;
  private static final int BYTES_PER_TERM = 7;
  private static final long KEY = new SecureRandom().nextLong(1, PRIME);

  private final ItemMemory memory;
  private final Column lastChanges;
  private long[] fingerprints = {};

  RecordNotes(Columns columns) {
    memory = columns.memory();
    lastChanges = columns.column("last change");
  }

  /**
   * The id's bytes are the terms of a polynomial, which is worked out at the key, modulo a prime.
   * Two polynomials agree at no more points than they have terms, whoever chose them.
   */
  static long fingerprint(ItemId id) {
    byte[] utf8 = id.utf8();
    long sum = utf8.length;
    for (int from = 0; from < utf8.length; from += BYTES_PER_TERM) {
      long term = 0;
      for (int at = from; at < Math.min(utf8.length, from + BYTES_PER_TERM); at++) {
        term = (term << Byte.SIZE) | Byte.toUnsignedLong(utf8[at]);
      }
      sum = timesKey(sum) + term;
    }
    return timesKey(sum) + 1;
  }

  /** Modulo the prime, except that the result may be a few above it. */
  private static long timesKey(long value) {
    long low = value * KEY;
    long high = (Math.multiplyHigh(value, KEY) << (Long.SIZE - PRIME_BITS)) | (low >>> PRIME_BITS);
    long sum = (low & PRIME) + high;
    return (sum & PRIME) + (sum >>> PRIME_BITS);
  }

  void makeRoomFor(int ordinal) {
    while (ordinal >>> PAGE_BITS >= fingerprints.length) {
      fingerprints = Arrays.copyOf(fingerprints, fingerprints.length + 1);
      fingerprints[fingerprints.length - 1] = memory.allocate(1 << PAGE_BITS);
    }
  }

  /** {@link #NO_FINGERPRINT} until one has been put in this run. */
  long fingerprintAt(int ordinal) {
    return Longs.get(fingerprints[ordinal >>> PAGE_BITS], ordinal & PAGE_MASK);
  }

  void putFingerprint(int ordinal, long fingerprint) {
    Longs.set(fingerprints[ordinal >>> PAGE_BITS], ordinal & PAGE_MASK, fingerprint);
  }

  void put(int ordinal, LastChange last, int marks) {
    verify(last.sequence() >>> (Long.SIZE - SEQUENCE_SHIFT) == 0, "a sequence is too high");
    lastChanges.set(
        ordinal, (last.sequence() << SEQUENCE_SHIFT) | (last.hidden() ? HIDDEN : 0) | marks);
  }

  /** The item's record has been packed anew. */
  void clearMarks(int ordinal) {
    lastChanges.set(ordinal, lastChanges.get(ordinal) & -HIDDEN);
  }

  void erase(int ordinal) {
    lastChanges.set(ordinal, 0);
    putFingerprint(ordinal, NO_FINGERPRINT);
  }

  /** Brings a note into the cache, and returns a number that means nothing. */
  long touch(int ordinal) {
    return fingerprintAt(ordinal) + lastChanges.touch(ordinal);
  }

  boolean isBlank(int ordinal) {
    return lastChanges.get(ordinal) == 0;
  }

  long sequence(int ordinal) {
    return lastChanges.get(ordinal) >>> SEQUENCE_SHIFT;
  }

  boolean isHidden(int ordinal) {
    return (lastChanges.get(ordinal) & HIDDEN) != 0;
  }

  int marks(int ordinal) {
    return (int) (lastChanges.get(ordinal) & (HIDDEN - 1));
  }
}
