package io.freshet.staging.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.wire.WriterWindow;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The seqs of each writer that a shard has applied, so that a resend is applied once, in whatever
 * order it comes. At least the highest {@link #REMEMBERED} of a writer are kept. Each has its
 * write's {@link Fingerprints fingerprint}, which tells a resend from a seq that is used again.
 */
final class WriterWindows {
  static final int REMEMBERED = 32_768;

  /** Set in a fingerprint, above its bits. */
  private static final int MET_A_TOMBSTONE = 1 << Fingerprints.BITS;

  /** Likewise. The seq was not applied, so another write may still use it. */
  private static final int MET_A_CONFLICT = 2 << Fingerprints.BITS;

  static final byte KEY = 'w';
  private static final int SEQS_PER_PIECE = 8192;
  private static final int EXPORT_PAGE_BYTES = 1 << 20;

  /** What is known of a (writer, seq). */
  enum Standing {
    NEW,
    APPLIED,
    /** It was applied for a different write. */
    TAKEN,
    /** It was answered {@code deleted}, so a late copy must not count for a new item. */
    DELETED,
    FORGOTTEN
  }

  private final SideKeys keys;
  private final Map<String, Window> touched = new LinkedHashMap<>();

  WriterWindows(SideKeys keys) {
    this.keys = keys;
  }

  Standing standing(Change.WriterSeq once, int fingerprint) {
    Window window = window(once.writer());
    if (once.seq() < window.floor) {
      return Standing.FORGOTTEN;
    }
    int at = window.find(once.seq());
    if (at < 0) {
      return Standing.NEW;
    }
    int print = window.prints[at];
    if (isConflict(print)) {
      return Standing.NEW;
    }
    if (Fingerprints.differ(print & ~MET_A_TOMBSTONE, fingerprint)) {
      return Standing.TAKEN;
    }
    return (print & MET_A_TOMBSTONE) != 0 ? Standing.DELETED : Standing.APPLIED;
  }

  void markApplied(Change.WriterSeq once, int fingerprint) {
    window(once.writer()).add(once.seq(), fingerprint);
  }

  void markDeleted(Change.WriterSeq once, int fingerprint) {
    markApplied(once, fingerprint | MET_A_TOMBSTONE);
  }

  /** Whether this very {@code expect} was answered {@code conflict}. */
  boolean hasConflicted(Change.WriterSeq once, int fingerprint) {
    Window window = window(once.writer());
    int at = window.find(once.seq());
    return at >= 0 && window.prints[at] == (fingerprint | MET_A_CONFLICT);
  }

  void markConflicted(Change.WriterSeq once, int fingerprint) {
    markApplied(once, fingerprint | MET_A_CONFLICT);
  }

  private static boolean isConflict(int print) {
    return (print & MET_A_CONFLICT) != 0;
  }

  /** Adds a backup's piece of a window. Where floors differ, the higher one holds. */
  void merge(WriterWindow piece) {
    window(piece.getWriter()).merge(piece);
  }

  /**
   * Gives a page of a store's windows, in pieces, from one writer on.
   *
   * @return the next page's first writer; null after the last
   */
  static @Nullable String export(
      KeyValueStore.Snapshot store, String from, Consumer<WriterWindow> out) {
    long[] bytes = {0};
    @Nullable String[] next = {null};
    store.scan(
        key(from),
        new byte[] {KEY + 1},
        (key, value) -> {
          String writer = new String(key, 1, key.length - 1, UTF_8);
          if (bytes[0] > EXPORT_PAGE_BYTES) {
            next[0] = writer;
            return false;
          }
          Window window = new Window(value);
          for (int first = 0; first < window.size; first += SEQS_PER_PIECE) {
            int end = Math.min(window.size, first + SEQS_PER_PIECE);
            out.accept(
                WriterWindow.newBuilder()
                    .setWriter(writer)
                    .setFloor(window.floor)
                    .addAllSeqs(Longs.asList(window.seqs).subList(first, end))
                    .addAllFingerprints(Ints.asList(window.prints).subList(first, end))
                    .build());
          }
          bytes[0] += key.length + (long) window.size * (Long.BYTES + Integer.BYTES);
          return true;
        });
    return next[0];
  }

  /** Hands the windows to the side keys, ahead of a write-back. */
  void save() {
    touched.forEach((writer, window) -> keys.put(key(writer), window.encode()));
    touched.clear();
  }

  private Window window(String writer) {
    return touched.computeIfAbsent(writer, _ -> new Window(keys.get(key(writer))));
  }

  private static byte[] key(String writer) {
    return Bytes.concat(new byte[] {KEY}, writer.getBytes(UTF_8));
  }

  /**
   * The applied seqs at or above {@code floor}, ascending. Stored as a mark, the floor, and each
   * gap with its fingerprint. Without the mark, as 0.2.0 stored it, there are no fingerprints.
   */
  private static final class Window {
    /** No number is written this way, so no unmarked window starts with it. */
    private static final byte[] MARK = {(byte) 0x80, 0};

    private long floor;
    private long[] seqs = new long[4];
    private int[] prints = new int[4];
    private int size;

    Window(byte @Nullable [] stored) {
      if (stored != null) {
        boolean marked = stored[0] == MARK[0] && stored[1] == MARK[1];
        ByteReader in = new ByteReader(stored);
        in.skip(marked ? MARK.length : 0);
        floor = in.varint();
        for (long seq = floor; in.hasMore(); ) {
          seq += in.varint();
          insert(size, seq, marked ? in.varint32() : Fingerprints.UNKNOWN);
        }
      }
    }

    int find(long seq) {
      return Arrays.binarySearch(seqs, 0, size, seq);
    }

    void add(long seq, int print) {
      int at = find(seq);
      if (at >= 0) {
        prints[at] = print;
      } else {
        insert(-at - 1, seq, print);
        forgetOldest();
      }
    }

    void merge(WriterWindow piece) {
      floor = Math.max(floor, piece.getFloor());
      SortedMap<Long, Integer> all = new TreeMap<>();
      for (int i = 0; i < size; i++) {
        all.put(seqs[i], prints[i]);
      }
      for (int i = 0; i < piece.getSeqsCount(); i++) {
        int print =
            i < piece.getFingerprintsCount() ? piece.getFingerprints(i) : Fingerprints.UNKNOWN;
        all.merge(piece.getSeqs(i), print, Window::either);
      }
      size = 0;
      all.tailMap(floor).forEach((seq, print) -> insert(size, seq, print));
      forgetOldest();
    }

    /** Two old shards may have seen one seq with different writes. */
    private static int either(int one, int other) {
      if (isConflict(one) || isConflict(other)) {
        return isConflict(one) ? other : one;
      }
      return one == other ? one : Fingerprints.UNKNOWN;
    }

    private void forgetOldest() {
      if (size >= 2 * REMEMBERED) {
        floor = seqs[size - REMEMBERED - 1] + 1;
        System.arraycopy(seqs, size - REMEMBERED, seqs, 0, REMEMBERED);
        System.arraycopy(prints, size - REMEMBERED, prints, 0, REMEMBERED);
        size = REMEMBERED;
      }
    }

    private void insert(int at, long seq, int print) {
      if (size == seqs.length) {
        seqs = Arrays.copyOf(seqs, 2 * size);
        prints = Arrays.copyOf(prints, 2 * size);
      }
      System.arraycopy(seqs, at, seqs, at + 1, size - at);
      System.arraycopy(prints, at, prints, at + 1, size - at);
      seqs[at] = seq;
      prints[at] = print;
      size++;
    }

    byte[] encode() {
      ByteWriter out = new ByteWriter(5 * size + 16).raw(MARK, 0, MARK.length).varint(floor);
      for (int i = 0; i < size; i++) {
        out.varint(seqs[i] - (i == 0 ? floor : seqs[i - 1])).varint(prints[i]);
      }
      return out.toByteArray();
    }
  }
}
