package io.freshet.staging.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.wire.WriterWindow;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The seqs of each writer that a shard has applied, so that a resend is applied once, in whatever
 * order it comes. At least the highest {@link #REMEMBERED} of a writer are kept.
 */
final class WriterWindows {
  static final int REMEMBERED = 32_768;

  static final byte KEY = 'w';
  private static final int SEQS_PER_PIECE = 8192;
  private static final int EXPORT_PAGE_BYTES = 1 << 20;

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
          for (List<Long> seqs :
              Lists.partition(Longs.asList(window.seqs).subList(0, window.size), SEQS_PER_PIECE)) {
            out.accept(
                WriterWindow.newBuilder()
                    .setWriter(writer)
                    .setFloor(window.floor)
                    .addAllSeqs(seqs)
                    .build());
          }
          bytes[0] += key.length + (long) window.size * Long.BYTES;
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
      forgetOldest();
    }

    void merge(WriterWindow piece) {
      floor = Math.max(floor, piece.getFloor());
      long[] all =
          LongStream.concat(
                  Arrays.stream(seqs, 0, size),
                  piece.getSeqsList().stream().mapToLong(Long::longValue))
              .filter(seq -> seq >= floor)
              .sorted()
              .distinct()
              .toArray();
      size = all.length;
      seqs = Arrays.copyOf(all, size + 1);
      forgetOldest();
    }

    private void forgetOldest() {
      if (size >= 2 * REMEMBERED) {
        floor = seqs[size - REMEMBERED - 1] + 1;
        System.arraycopy(seqs, size - REMEMBERED, seqs, 0, REMEMBERED);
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
