package io.freshet.consensus;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.freshet.consensus.wire.Pairs;
import io.freshet.runtime.KeyValueStore;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A store at one moment, as the sorted pairs that a copy of it is sent in. Its methods block, and
 * are for the stores' worker.
 */
sealed interface StoreImage {
  /** Adds the pairs of the page that starts at a key, and says whether that may not be the last. */
  boolean read(ByteString from, Pairs.Builder page);

  void close();

  /** The store's own keys and values, which is all that release 0.6.0 takes. */
  record OfKeys(KeyValueStore.Snapshot snapshot, long pageBytes) implements StoreImage {
    @Override
    public boolean read(ByteString from, Pairs.Builder page) {
      long[] bytes = {0};
      snapshot.scan(
          from.toByteArray(),
          null,
          (key, value) -> {
            page.addKeys(UnsafeByteOperations.unsafeWrap(key));
            page.addValues(UnsafeByteOperations.unsafeWrap(value));
            bytes[0] += key.length + value.length;
            return bytes[0] < pageBytes;
          });
      return bytes[0] >= pageBytes;
    }

    @Override
    public void close() {
      snapshot.close();
    }
  }

  /** Pieces of its files, which cost neither end anything for each key. */
  final class OfFiles implements StoreImage {
    private record Piece(String name, long offset, int length) {}

    private final KeyValueStore.FileSet files;
    private final long pageBytes;
    private final NavigableMap<ByteString, Piece> pieces =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());

    OfFiles(KeyValueStore.FileSet files, long pageBytes) {
      this.files = files;
      this.pageBytes = pageBytes;
      files
          .sizes()
          .forEach((name, size) -> {
            for (long offset = 0; offset == 0 || offset < size; offset += pageBytes) {
              pieces.put(
                  ByteString.copyFromUtf8(name + '\0')
                      .concat(ByteString.copyFrom(Longs.toByteArray(offset))),
                  new Piece(name, offset, (int) Math.min(pageBytes, size - offset)));
            }
          });
    }

    static String nameIn(ByteString key) {
      return key.substring(0, key.size() - 1 - Long.BYTES).toStringUtf8();
    }

    static long offsetIn(ByteString key) {
      return Longs.fromByteArray(key.substring(key.size() - Long.BYTES).toByteArray());
    }

    @Override
    public boolean read(ByteString from, Pairs.Builder page) {
      long bytes = 0;
      for (Map.Entry<ByteString, Piece> next : pieces.tailMap(from, true).entrySet()) {
        if (bytes >= pageBytes) {
          return true;
        }
        Piece piece = next.getValue();
        page.addKeys(next.getKey());
        page.addValues(
            UnsafeByteOperations.unsafeWrap(files.read(piece.name, piece.offset, piece.length)));
        bytes += piece.length;
      }
      return false;
    }

    @Override
    public void close() {
      files.close();
    }
  }
}
