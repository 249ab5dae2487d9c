package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.wire.HashRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A writer's seqs at or above a floor. It holds only one piece of them on the heap, and a new seq
 * changes only its piece and the window's head.
 *
 * <p>A short window is one {@link SeqPiece} under its own key. For any other that key has a head: a
 * mark, the ranges of the writer's restored windows, and each piece's base and size. Where the
 * pieces are cut is no part of the replicated state.
 */
final class SeqWindow {
  static final int MOST_PER_PIECE = 256;

  /** About what a full window takes on the heap. */
  static final int HEAP_BYTES = 8 << 10;

  /** No text has the second byte, so these keys follow those of all heads. */
  static final byte[] PIECES = {WriterWindows.KEY, (byte) 0xFF};

  /** No number is written this way, and no piece starts with it. */
  private static final byte[] HEAD_MARK = {(byte) 0x81, 0};

  private final SideKeys keys;
  private final byte[] key;
  private final List<HashRange> restored = new ArrayList<>();

  /** Each piece's base, with its size in place of a fingerprint. The first base is the floor. */
  private SeqPiece pieces;

  private int size;
  private boolean hasHead;
  private boolean changed;
  private @Nullable SeqPiece open;
  private boolean openChanged;

  SeqWindow(SideKeys keys, byte[] key) {
    this.keys = keys;
    this.key = key;
    byte[] stored = keys.getReadAhead(key);
    if (stored != null && isHead(stored)) {
      Head head = Head.of(stored);
      hasHead = true;
      restored.addAll(head.restored());
      pieces = head.pieces();
      size = Arrays.stream(pieces.prints, 0, pieces.size).sum();
      return;
    }
    SeqPiece whole = stored == null ? new SeqPiece(0) : SeqPiece.decode(stored);
    pieces = new SeqPiece(whole.base);
    size = whole.size;
    if (size > MOST_PER_PIECE) {
      cutUp(whole);
    } else {
      note(whole);
      open = whole;
      changed = stored == null;
    }
  }

  /** All of a stored window, with its floor as the base. */
  static SeqPiece readWhole(KeyValueStore.Snapshot store, byte[] key, byte[] stored) {
    if (!isHead(stored)) {
      return SeqPiece.decode(stored);
    }
    SeqPiece pieces = Head.of(stored).pieces();
    SeqPiece whole = new SeqPiece(pieces.base);
    for (long base : Arrays.copyOf(pieces.seqs, pieces.size)) {
      SeqPiece piece = SeqPiece.decode(requireNonNull(store.get(pieceKey(key, base))));
      for (int i = 0; i < piece.size; i++) {
        whole.insert(whole.size, piece.seqs[i], piece.prints[i]);
      }
    }
    return whole;
  }

  /** The keys that opening a window and asking it for a seq would read. Any thread may call. */
  static List<KeyValueStore.Write> readFor(KeyValueStore store, byte[] key, long seq) {
    byte[] stored = store.get(key);
    KeyValueStore.Write head = new KeyValueStore.Write(key, stored);
    if (stored == null || !isHead(stored)) {
      // Up to 0.3.0 a window of any length was one piece.
      return stored != null && stored.length > HEAP_BYTES ? List.of() : List.of(head);
    }
    SeqPiece pieces = Head.of(stored).pieces();
    byte[] piece = pieceKey(key, pieces.seqs[Math.max(0, placeOf(pieces, seq))]);
    return List.of(head, new KeyValueStore.Write(piece, store.get(piece)));
  }

  long floor() {
    return pieces.base;
  }

  List<HashRange> restored() {
    return List.copyOf(restored);
  }

  void addRestored(HashRange range) {
    if (!restored.contains(range)) {
      needsHead();
      restored.add(range);
    }
  }

  void removeRestored(HashRange range) {
    changed |= restored.remove(range);
  }

  /** Null if the window lacks the seq. */
  @Nullable Integer printOf(long seq) {
    if (seq < floor()) {
      return null;
    }
    SeqPiece piece = pieceOf(seq);
    int at = piece.find(seq);
    return at < 0 ? null : piece.prints[at];
  }

  /** Whether it says nothing of this seq or any higher one. */
  boolean endsBefore(long seq) {
    SeqPiece last = pieceOf(Long.MAX_VALUE);
    return floor() <= seq && (last.size == 0 || last.seqs[last.size - 1] < seq);
  }

  /** The seq must not be below the floor. */
  void put(long seq, int print) {
    SeqPiece piece = pieceOf(seq);
    int at = piece.find(seq);
    changed = true;
    openChanged = true;
    if (at >= 0) {
      piece.prints[at] = print;
      return;
    }
    piece.insert(-at - 1, seq, print);
    size++;
    note(piece);
    if (piece.size > MOST_PER_PIECE) {
      // Seqs mostly rise, and then leave full pieces behind.
      boolean isHighest = placeOf(seq) == pieces.size - 1 && piece.seqs[MOST_PER_PIECE] == seq;
      int cut = isHighest ? MOST_PER_PIECE : MOST_PER_PIECE / 2;
      needsHead();
      replaceOpen(piece.part(0, cut, piece.base));
      saveOpen();
      replaceOpen(piece.part(cut, piece.size, piece.seqs[cut]));
    }
  }

  /** Once it has twice so many seqs, it keeps so many. Says whether it forgot any. */
  boolean forgetOldest(int kept) {
    if (size < 2 * kept) {
      return false;
    }
    int last = size - kept - 1;
    int place = 0;
    while (last >= pieces.prints[place]) {
      last -= pieces.prints[place++];
    }
    raiseFloor(pieceOf(pieces.seqs[place]).seqs[last] + 1);
    return true;
  }

  void raiseFloor(long to) {
    if (to <= floor()) {
      return;
    }
    SeqPiece first = pieceOf(to);
    int at = first.find(to);
    removePieces(placeOf(to) + 1, to);
    SeqPiece rest = first.part(at < 0 ? -at - 1 : at, first.size, to);
    size += rest.size;
    replaceOpen(rest);
  }

  /** Hands what has changed to the side keys. */
  void save() {
    saveOpen();
    if (changed) {
      keys.put(key, hasHead ? encodeHead() : requireNonNull(open).encode());
      changed = false;
    }
  }

  /** It must not be used again. */
  void delete() {
    removePieces(pieces.size, floor());
    keys.remove(key);
  }

  private void removePieces(int count, long newFloor) {
    for (int place = 0; place < count; place++) {
      size -= pieces.prints[place];
      if (hasHead) {
        keys.remove(pieceKey(key, pieces.seqs[place]));
      }
    }
    pieces = pieces.part(count, pieces.size, newFloor);
  }

  private void note(SeqPiece piece) {
    int at = pieces.find(piece.base);
    if (at < 0) {
      pieces.insert(-at - 1, piece.base, piece.size);
    } else {
      pieces.prints[at] = piece.size;
    }
  }

  private int placeOf(long seq) {
    return placeOf(pieces, seq);
  }

  private static int placeOf(SeqPiece pieces, long seq) {
    int at = pieces.find(seq);
    return at < 0 ? -at - 2 : at;
  }

  private SeqPiece pieceOf(long seq) {
    long base = pieces.seqs[placeOf(seq)];
    if (open == null || open.base != base) {
      saveOpen();
      open = SeqPiece.decode(requireNonNull(keys.getReadAhead(pieceKey(key, base))));
    }
    return open;
  }

  private void replaceOpen(SeqPiece piece) {
    note(piece);
    open = piece;
    openChanged = true;
    changed = true;
  }

  private void saveOpen() {
    if (hasHead && openChanged && open != null) {
      keys.put(pieceKey(key, open.base), open.encode());
    }
    openChanged = false;
  }

  private void needsHead() {
    openChanged |= !hasHead;
    hasHead = true;
    changed = true;
  }

  /** Up to 0.3.0 a window of any length was one piece. */
  private void cutUp(SeqPiece whole) {
    List<KeyValueStore.Write> writes = new ArrayList<>();
    for (int from = 0; from < whole.size; from += MOST_PER_PIECE) {
      int to = Math.min(whole.size, from + MOST_PER_PIECE);
      SeqPiece piece = whole.part(from, to, from == 0 ? whole.base : whole.seqs[from]);
      note(piece);
      writes.add(new KeyValueStore.Write(pieceKey(key, piece.base), piece.encode()));
    }
    hasHead = true;
    writes.add(new KeyValueStore.Write(key, encodeHead()));
    keys.rearrange(writes);
  }

  private record Head(List<HashRange> restored, SeqPiece pieces) {
    static Head of(byte[] stored) {
      ByteReader in = new ByteReader(stored, HEAD_MARK.length);
      List<HashRange> restored = new ArrayList<>();
      for (int left = in.varint32(); left > 0; left--) {
        restored.add(HashRange.newBuilder().setFirst(in.varint()).setLast(in.varint()).build());
      }
      return new Head(restored, SeqPiece.decode(in.sized()));
    }
  }

  private byte[] encodeHead() {
    ByteWriter out = new ByteWriter(64).raw(HEAD_MARK, 0, HEAD_MARK.length);
    out.varint(restored.size());
    restored.forEach(range -> out.varint(range.getFirst()).varint(range.getLast()));
    return out.sized(pieces.encode()).toByteArray();
  }

  private static boolean isHead(byte[] stored) {
    return stored[0] == HEAD_MARK[0] && stored[1] == HEAD_MARK[1];
  }

  private static byte[] pieceKey(byte[] key, long base) {
    return Bytes.concat(PIECES, Arrays.copyOfRange(key, 1, key.length), Longs.toByteArray(base));
  }
}
