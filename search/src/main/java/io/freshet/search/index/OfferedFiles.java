package io.freshet.search.index;

import static java.nio.file.FileVisitResult.CONTINUE;
import static java.util.Objects.requireNonNull;

import io.freshet.runtime.disk.PageCache;
import io.freshet.search.IndexFiles;
import io.freshet.search.index.upkeep.Job;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads an open index's checkpoint, and then every other file in its folder.
 *
 * <p>The index removes no file that a checkpoint names meanwhile, and such a file changes only by
 * growing. Any other may change or vanish while it is read, and is swept away when the copy opens.
 */
final class OfferedFiles implements IndexFiles.Source {
  private static final int PIECE_BYTES = 1 << 20;

  private final Path folder;
  private final @Nullable Job<?> checkpoint;
  private final BooleanSupplier indexIsOpen;
  private final Runnable whenClosed;
  private @Nullable Queue<Path> left;
  private @Nullable InputStream file;
  private Path path;
  private long offset;
  private long cachedBytesLeft;

  /**
   * @param cachedBytes if the files are larger, it leaves only what is in use in the page cache
   * @param checkpoint the one that is being written, if any
   */
  OfferedFiles(
      Path folder,
      long cachedBytes,
      @Nullable Job<?> checkpoint,
      BooleanSupplier indexIsOpen,
      Runnable whenClosed) {
    this.folder = folder;
    this.cachedBytesLeft = cachedBytes;
    this.checkpoint = checkpoint;
    this.indexIsOpen = indexIsOpen;
    this.whenClosed = whenClosed;
    this.path = folder.resolve(CheckpointFile.NAME);
  }

  @Override
  public IndexFiles.@Nullable Piece next() {
    try {
      IndexFiles.Piece piece = read();
      checkOpen();
      return piece;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private IndexFiles.@Nullable Piece read() throws IOException {
    if (left == null) {
      if (checkpoint != null) {
        checkpoint.await();
      }
      // The checkpoint comes first, so all that it names exists when the folder is listed.
      file = Files.newInputStream(path);
      left = otherFiles();
    }
    while (file == null) {
      if (left.isEmpty()) {
        return null;
      }
      path = left.remove();
      offset = 0;
      file = openIfThere(path);
    }
    IndexFiles.Piece piece =
        new IndexFiles.Piece(
            folder.relativize(path).toString(), offset, file.readNBytes(PIECE_BYTES));
    offset += piece.bytes().length;
    if (piece.bytes().length < PIECE_BYTES) {
      file.close();
      file = null;
      if (cachedBytesLeft < 0) {
        PageCache.release(path, offset);
      }
    }
    return piece;
  }

  /** Gives another folder hard links to the files, in place of reading them. */
  void linkInto(Path other) throws IOException {
    if (checkpoint != null) {
      checkpoint.await();
    }
    Files.createLink(Files.createDirectories(other).resolve(CheckpointFile.NAME), path);
    for (Path found : otherFiles()) {
      Path link = other.resolve(folder.relativize(found));
      Files.createDirectories(requireNonNull(link.getParent()));
      try {
        Files.createLink(link, found);
      } catch (NoSuchFileException _) {
        // No checkpoint names it.
      }
    }
    checkOpen();
  }

  private void checkOpen() throws IOException {
    if (!indexIsOpen.getAsBoolean()) {
      throw new IOException("the index has been closed");
    }
  }

  private static @Nullable InputStream openIfThere(Path path) throws IOException {
    try {
      return Files.newInputStream(path);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private Queue<Path> otherFiles() throws IOException {
    Queue<Path> files = new ArrayDeque<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path found, BasicFileAttributes attributes) {
            if (!folder.equals(found.getParent())) {
              files.add(found);
              cachedBytesLeft -= attributes.size();
            }
            return CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path found, IOException e) throws IOException {
            return e instanceof NoSuchFileException ? CONTINUE : super.visitFileFailed(found, e);
          }
        });
    return files;
  }

  @Override
  public void close() {
    IOUtils.closeWhileHandlingException(file);
    whenClosed.run();
  }
}
