package io.freshet.staging;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The seqs of each writer that a shard has applied, so that a resend is applied once, in whatever
 * order it comes. At least the highest {@link #REMEMBERED} of a writer are kept.
 */
final class WriterWindows {
  static final int REMEMBERED = 32_768;

  /** What is known of a (writer, seq). */
  enum Standing {
    NEW,
    APPLIED,
    FORGOTTEN
  }

  private final SideKeys keys;
  private final Map<String, Window> touched = new LinkedHashMap<>();

  WriterWindows(SideKeys keys) {
    this.keys = keys;
  }

  Standing standing(Change.WriterSeq once) {
    Window window = window(once.writer());
    if (once.seq() < window.floor) {
      return Standing.FORGOTTEN;
    }
    return window.find(once.seq()) >= 0 ? Standing.APPLIED : Standing.NEW;
  }

  void markApplied(Change.WriterSeq once) {
    window(once.writer()).add(once.seq());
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
    return Bytes.concat(new byte[] {'w'}, writer.getBytes(UTF_8));
  }

  /** The applied seqs at or above {@code floor}, ascending. Stored as the floor and the gaps. */
  private static final class Window {
    private long floor;
    private long[] seqs = new long[4];
    private int size;

    Window(byte @Nullable [] stored) {
      if (stored != null) {
        ByteReader in = new ByteReader(stored);
        floor = in.varint();
        for (long seq = floor; in.hasMore(); ) {
          seq += in.varint();
          insert(size, seq);
        }
      }
    }

    int find(long seq) {
      return Arrays.binarySearch(seqs, 0, size, seq);
    }

    void add(long seq) {
      insert(-find(seq) - 1, seq);
      if (size == 2 * REMEMBERED) {
        floor = seqs[REMEMBERED - 1] + 1;
        System.arraycopy(seqs, REMEMBERED, seqs, 0, REMEMBERED);
        size = REMEMBERED;
      }
    }

    private void insert(int at, long seq) {
      if (size == seqs.length) {
        seqs = Arrays.copyOf(seqs, 2 * size);
      }
      System.arraycopy(seqs, at, seqs, at + 1, size - at);
      seqs[at] = seq;
      size++;
    }

    byte[] encode() {
      ByteWriter out = new ByteWriter(size + 16).varint(floor);
      for (int i = 0; i < size; i++) {
        out.varint(seqs[i] - (i == 0 ? floor : seqs[i - 1]));
      }
      return out.toByteArray();
    }
  }
}
