package io.freshet.staging.shard;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.util.Arrays;

/**
 * Seqs in ascending order, each with a fingerprint. Stored as a mark, a base, and each gap with its
 * fingerprint. Without the mark, as 0.2.0 stored it, there are no fingerprints.
 */
final class SeqPiece {
  /** No number is written this way, so no unmarked piece starts with it. */
  private static final byte[] MARK = {(byte) 0x80, 0};

  /** No seq is lower. */
  long base;

  long[] seqs = new long[4];
  int[] prints = new int[4];
  int size;

  SeqPiece(long base) {
    this.base = base;
  }

  static SeqPiece decode(byte[] stored) {
    boolean marked = stored[0] == MARK[0] && stored[1] == MARK[1];
    ByteReader in = new ByteReader(stored, marked ? MARK.length : 0);
    SeqPiece piece = new SeqPiece(in.varint());
    for (long seq = piece.base; in.hasMore(); ) {
      seq += in.varint();
      piece.insert(piece.size, seq, marked ? in.varint32() : Fingerprint.UNKNOWN);
    }
    return piece;
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter(5 * size + 16).raw(MARK, 0, MARK.length).varint(base);
    for (int i = 0; i < size; i++) {
      out.varint(seqs[i] - (i == 0 ? base : seqs[i - 1])).varint(prints[i]);
    }
    return out.toByteArray();
  }

  /** As {@link Arrays#binarySearch(long[], long)}. */
  int find(long seq) {
    return Arrays.binarySearch(seqs, 0, size, seq);
  }

  void insert(int at, long seq, int print) {
    if (size == seqs.length) {
      seqs = Arrays.copyOf(seqs, size + size / 2 + 1);
      prints = Arrays.copyOf(prints, seqs.length);
    }
    System.arraycopy(seqs, at, seqs, at + 1, size - at);
    System.arraycopy(prints, at, prints, at + 1, size - at);
    seqs[at] = seq;
    prints[at] = print;
    size++;
  }

  /** A copy of the places in [from, to). */
  SeqPiece part(int from, int to, long newBase) {
    SeqPiece part = new SeqPiece(newBase);
    part.seqs = Arrays.copyOfRange(seqs, from, to);
    part.prints = Arrays.copyOfRange(prints, from, to);
    part.size = to - from;
    return part;
  }
}
