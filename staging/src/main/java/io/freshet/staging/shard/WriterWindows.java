package io.freshet.staging.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.wire.HashRange;
import io.freshet.staging.wire.WriterWindow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The seqs of each writer that a shard has applied, so that a resend is applied once, in whatever
 * order it comes. At least the highest {@link #REMEMBERED} of a writer are kept. Each has its
 * write's {@link Fingerprint}, which tells a resend from a seq that is used again.
 *
 * <p>A backup copies its shards at different moments, so an old shard's floor says nothing of
 * another's items. A restored window that covers only a part of this shard is therefore kept apart,
 * with its range, until the writer's own floor has passed it.
 */
final class WriterWindows {
  static final int REMEMBERED = 32_768;

  /** Set in a fingerprint, above its bits. */
  private static final int MET_A_TOMBSTONE = 1 << Fingerprint.BITS;

  /** Likewise. The seq was not applied, so another write may still use it. */
  private static final int MET_A_CONFLICT = 2 << Fingerprint.BITS;

  static final byte KEY = 'w';

  /** In the key of a restored window, between the writer and the range. No text has this byte. */
  private static final byte BEFORE_RANGE = (byte) 0xFE;

  /** Begins the name of a writer that gives up all its open seqs with each new round of them. */
  private static final String IN_ROUNDS = "in-rounds:";

  private static final long ROUND = 1_000_000_000_000L;
  private static final int SEQS_PER_MESSAGE = 8192;
  private static final int EXPORT_PAGE_BYTES = 1 << 20;
  private static final int FEWEST_OPEN = 16;

  /**
   * What is known of a (writer, seq). Of several windows' answers, the last in this order holds.
   */
  enum Standing {
    NEW,
    /** It was applied for a different write. */
    TAKEN,
    FORGOTTEN,
    /** It was answered {@code deleted}, so a late copy must not count for a new item. */
    DELETED,
    APPLIED
  }

  /**
   * @param range null for the window that takes the writer's new seqs
   */
  private record Name(String writer, @Nullable HashRange range) {
    static Name of(byte[] key) {
      int end = Bytes.indexOf(key, BEFORE_RANGE);
      if (end < 0) {
        return new Name(new String(key, 1, key.length - 1, UTF_8), null);
      }
      ByteReader in = new ByteReader(key, end + 1);
      return new Name(
          new String(key, 1, end - 1, UTF_8),
          HashRange.newBuilder().setFirst(in.varint()).setLast(in.varint()).build());
    }

    byte[] key() {
      ByteWriter suffix = new ByteWriter(16);
      if (range != null) {
        suffix.raw(new byte[] {BEFORE_RANGE}, 0, 1);
        suffix.varint(range.getFirst()).varint(range.getLast());
      }
      return Bytes.concat(new byte[] {KEY}, writer.getBytes(UTF_8), suffix.toByteArray());
    }
  }

  private final SideKeys keys;
  private final LongSupplier heapBytes;

  /** The least recently used first. */
  private final LinkedHashMap<Name, SeqWindow> open = new LinkedHashMap<>(16, 0.75f, true);

  /**
   * @param heapBytes for the windows that are kept decoded
   */
  WriterWindows(SideKeys keys, LongSupplier heapBytes) {
    this.keys = keys;
    this.heapBytes = heapBytes;
  }

  boolean isOpen(String writer) {
    return open.containsKey(new Name(writer, null));
  }

  /** Whether the writer has a window. Asking for a seq's standing would give it one. */
  boolean knows(String writer) {
    return isOpen(writer) || keys.get(new Name(writer, null).key()) != null;
  }

  /** As {@link SeqWindow#readFor}. */
  static List<KeyValueStore.Write> readFor(KeyValueStore store, List<Change.WriterSeq> writes) {
    return writes.stream()
        .flatMap(once ->
            SeqWindow.readFor(store, new Name(once.writer(), null).key(), once.seq()).stream())
        .toList();
  }

  Standing standing(Change.WriterSeq once, ItemId id, Fingerprint write) {
    Standing known = Standing.NEW;
    for (SeqWindow window : windowsOf(once, id)) {
      Standing standing = standing(window, once.seq(), write);
      known = standing.compareTo(known) > 0 ? standing : known;
    }
    return known;
  }

  private static Standing standing(SeqWindow window, long seq, Fingerprint write) {
    if (seq < window.floor()) {
      return Standing.FORGOTTEN;
    }
    Integer print = window.printOf(seq);
    if (print == null || isConflict(print)) {
      return Standing.NEW;
    }
    if (!write.matches(print & ~MET_A_TOMBSTONE)) {
      return Standing.TAKEN;
    }
    return (print & MET_A_TOMBSTONE) != 0 ? Standing.DELETED : Standing.APPLIED;
  }

  void endRoundsBefore(Change.WriterSeq once) {
    if (once.seq() >= ROUND && once.writer().startsWith(IN_ROUNDS)) {
      window(new Name(once.writer(), null)).raiseFloor(once.seq() - once.seq() % ROUND);
    }
  }

  void markApplied(Change.WriterSeq once, Fingerprint write) {
    mark(once, write.value());
  }

  void markDeleted(Change.WriterSeq once, Fingerprint write) {
    mark(once, write.value() | MET_A_TOMBSTONE);
  }

  /** Whether this very try of an {@code expect} was answered {@code conflict}. */
  boolean hasConflicted(Change.WriterSeq once, ItemId id, Fingerprint attempt) {
    return windowsOf(once, id).stream()
        .map(window -> window.printOf(once.seq()))
        .anyMatch(print ->
            print != null && isConflict(print) && attempt.matches(print & ~MET_A_CONFLICT));
  }

  void markConflicted(Change.WriterSeq once, Fingerprint attempt) {
    closeSome();
    mark(once, attempt.value() | MET_A_CONFLICT);
  }

  /** Adds a backup's piece of a window. Where floors of one range differ, the higher one holds. */
  void merge(WriterWindow piece) {
    closeSome();
    Name name = new Name(piece.getWriter(), piece.hasRange() ? piece.getRange() : null);
    if (piece.hasRange()) {
      window(new Name(name.writer(), null)).addRestored(piece.getRange());
    }
    SeqWindow window = window(name);
    window.raiseFloor(piece.getFloor());
    for (int i = 0; i < piece.getSeqsCount(); i++) {
      long seq = piece.getSeqs(i);
      int print = i < piece.getFingerprintsCount() ? piece.getFingerprints(i) : Fingerprint.UNKNOWN;
      if (seq >= window.floor()) {
        Integer held = window.printOf(seq);
        window.put(seq, held == null ? print : either(held, print));
      }
    }
    window.forgetOldest(REMEMBERED);
  }

  /**
   * Gives a page of a store's windows, in pieces.
   *
   * @param from empty for the first page
   * @return where the next page starts; null after the last
   */
  static @Nullable ByteString export(
      KeyValueStore.Snapshot store, ByteString from, Consumer<WriterWindow> out) {
    long[] bytes = {0};
    @Nullable ByteString[] next = {null};
    store.scan(
        Bytes.concat(new byte[] {KEY}, from.toByteArray()),
        SeqWindow.PIECES,
        (key, value) -> {
          if (bytes[0] > EXPORT_PAGE_BYTES) {
            next[0] = ByteString.copyFrom(key).substring(1);
            return false;
          }
          SeqPiece window = SeqWindow.readWhole(store, key, value);
          export(Name.of(key), window, out);
          bytes[0] += key.length + (long) window.size * (Long.BYTES + Integer.BYTES);
          return true;
        });
    return next[0];
  }

  private static void export(Name name, SeqPiece window, Consumer<WriterWindow> out) {
    for (int first = 0; first < window.size; first += SEQS_PER_MESSAGE) {
      int end = Math.min(window.size, first + SEQS_PER_MESSAGE);
      WriterWindow.Builder piece =
          WriterWindow.newBuilder()
              .setWriter(name.writer())
              .setFloor(window.base)
              .addAllSeqs(Longs.asList(window.seqs).subList(first, end))
              .addAllFingerprints(Ints.asList(window.prints).subList(first, end));
      HashRange range = name.range();
      out.accept((range == null ? piece : piece.setRange(range)).build());
    }
  }

  /** Hands the windows' changes to the side keys, ahead of a write-back. */
  void save() {
    open.values().forEach(SeqWindow::save);
  }

  /** Call it before their keys are set from outside. */
  void closeAll() {
    save();
    open.clear();
  }

  private void mark(Change.WriterSeq once, int print) {
    SeqWindow window = window(new Name(once.writer(), null));
    window.put(once.seq(), print);
    if (window.forgetOldest(REMEMBERED)) {
      for (HashRange range : window.restored()) {
        Name name = new Name(once.writer(), range);
        if (window(name).endsBefore(window.floor())) {
          window(name).delete();
          open.remove(name);
          window.removeRestored(range);
        }
      }
    }
  }

  /** The writer's own window, and the restored ones whose range holds the item. */
  private List<SeqWindow> windowsOf(Change.WriterSeq once, ItemId id) {
    closeSome();
    List<SeqWindow> windows = new ArrayList<>(2);
    windows.add(window(new Name(once.writer(), null)));
    long hash = Integer.toUnsignedLong(id.hash());
    for (HashRange range : windows.getFirst().restored()) {
      if (range.getFirst() <= hash && hash <= range.getLast()) {
        windows.add(window(new Name(once.writer(), range)));
      }
    }
    return windows;
  }

  private SeqWindow window(Name name) {
    return open.computeIfAbsent(name, _ -> new SeqWindow(keys, name.key()));
  }

  /** Call it only while no window is in use. */
  private void closeSome() {
    while (open.size() > FEWEST_OPEN
        && (long) open.size() * SeqWindow.HEAP_BYTES > heapBytes.getAsLong()) {
      open.pollFirstEntry().getValue().save();
    }
  }

  private static boolean isConflict(int print) {
    return (print & MET_A_CONFLICT) != 0;
  }

  /** Two old shards may have seen one seq with different writes. */
  private static int either(int one, int other) {
    if (isConflict(one) || isConflict(other)) {
      return isConflict(one) ? other : one;
    }
    return one == other ? one : Fingerprint.UNKNOWN;
  }
}
