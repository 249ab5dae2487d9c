package io.freshet.search.index;

import io.freshet.runtime.disk.PageCache;
import io.freshet.search.IndexFiles;
import io.freshet.search.index.records.EntryCheck;
import io.freshet.search.index.upkeep.Job;
import io.freshet.search.index.upkeep.NamedFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads one checkpoint of an open index, and then the files that it names. The index removes none
 * of those meanwhile, and such a file changes only by growing.
 */
final class OfferedFiles implements IndexFiles.Source {
  private static final int PIECE_BYTES = 1 << 20;

  /**
   * A checkpoint that may still be under way.
   *
   * @param snapshot the number of the columns' snapshot that it saves
   * @param sequence it holds everything up to here
   * @param job gives the content of its own file
   */
  record Checkpoint(long snapshot, long sequence, NamedFiles files, Job<byte[]> job) {}

  private final Path folder;
  private final long origin;
  private final Checkpoint checkpoint;
  private final long heldBytes;
  private final long cachedBytes;
  private final BooleanSupplier indexIsOpen;
  private final Runnable whenClosed;
  private final Consumer<RuntimeException> whenDamaged;
  private final Queue<Map.Entry<Path, Long>> left = new ArrayDeque<>();
  private boolean staysCached;

  // The file that is being read.
  private @Nullable InputStream file;
  private Path path;
  private long size;
  private long offset;
  private EntryCheck check = new EntryCheck(Path.of(CheckpointFile.NAME));

  /**
   * @param heldBytes the memory that the index takes
   * @param cachedBytes if the files are larger, it leaves only what is in use in the page cache
   */
  OfferedFiles(
      Path folder,
      long origin,
      Checkpoint checkpoint,
      long heldBytes,
      long cachedBytes,
      BooleanSupplier indexIsOpen,
      Runnable whenClosed,
      Consumer<RuntimeException> whenDamaged) {
    this.folder = folder;
    this.origin = origin;
    this.checkpoint = checkpoint;
    this.heldBytes = heldBytes;
    this.cachedBytes = cachedBytes;
    this.indexIsOpen = indexIsOpen;
    this.whenClosed = whenClosed;
    this.whenDamaged = whenDamaged;
    this.path = folder.resolve(CheckpointFile.NAME);
  }

  @Override
  public IndexFiles.Round begin(IndexFiles.Holding receiver) {
    List<String> kept = new ArrayList<>();
    try {
      byte[] own = checkpoint.job.await();
      file = new ByteArrayInputStream(own);
      size = own.length;
      Map<Path, Long> sizes = checkpoint.files.sizes();
      staysCached = sizes.values().stream().mapToLong(Long::longValue).sum() <= cachedBytes;
      for (Map.Entry<Path, Long> named : sizes.entrySet()) {
        String name = folder.relativize(named.getKey()).toString();
        if (receiver.origin() == origin && named.getValue().equals(receiver.sizes().get(name))) {
          kept.add(name);
        } else {
          left.add(named);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new IndexFiles.Round(origin, heldBytes, checkpoint.sequence, kept);
  }

  @Override
  public IndexFiles.@Nullable Piece next() {
    try {
      IndexFiles.Piece piece = read();
      checkOpen();
      return piece;
    } catch (CorruptIndexException e) {
      whenDamaged.accept(new UncheckedIOException(e));
      throw new UncheckedIOException(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private IndexFiles.@Nullable Piece read() throws IOException {
    if (file == null) {
      if (left.isEmpty()) {
        return null;
      }
      path = left.element().getKey();
      size = left.remove().getValue();
      offset = 0;
      check = new EntryCheck(folder.relativize(path));
      file = Files.newInputStream(path);
    }
    byte[] bytes = new byte[(int) Math.min(PIECE_BYTES, size - offset)];
    if (file.readNBytes(bytes, 0, bytes.length) < bytes.length) {
      throw new IOException(path + " is cut short");
    }
    IndexFiles.Piece piece =
        new IndexFiles.Piece(folder.relativize(path).toString(), offset, bytes);
    offset += bytes.length;
    check.update(bytes);
    if (offset == size) {
      check.end();
      file.close();
      file = null;
      if (!staysCached) {
        PageCache.release(path, offset);
      }
    }
    return piece;
  }

  /** Gives another folder hard links to the files, in place of reading them. */
  void linkInto(Path other) throws IOException {
    Path own = Files.createDirectories(other).resolve(CheckpointFile.NAME);
    IOUtils.fsync(Files.write(own, checkpoint.job.await()), /* isDir= */ false);
    for (Path named : checkpoint.files.sizes().keySet()) {
      ReceivedFiles.link(other.resolve(folder.relativize(named)), named);
    }
    checkOpen();
  }

  private void checkOpen() throws IOException {
    if (!indexIsOpen.getAsBoolean()) {
      throw new IOException("the index has been closed or replaced");
    }
  }

  @Override
  public void close() {
    IOUtils.closeWhileHandlingException(file);
    whenClosed.run();
  }
}
