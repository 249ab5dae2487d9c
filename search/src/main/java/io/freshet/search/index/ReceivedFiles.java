package io.freshet.search.index;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import io.freshet.model.config.Configuration;
import io.freshet.runtime.disk.PageCache;
import io.freshet.search.IndexFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;

/** Gathers another index's files in a folder beside the index's own, and then swaps the two. */
final class ReceivedFiles implements IndexFiles.Target {
  /** An index loads these when it opens, if they fit in the page cache. */
  private static final String RECORDS = "records";

  private final Path folder;
  private final Path incoming;

  ReceivedFiles(Path folder) {
    this.folder = folder;
    this.incoming = incomingFor(folder);
    close();
  }

  static Path incomingFor(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".incoming");
  }

  @Override
  public void write(IndexFiles.Piece piece) {
    Path file = incoming.resolve(piece.path()).normalize();
    unchecked(() -> {
      if (!file.startsWith(incoming.normalize()) || file.toFile().length() != piece.offset()) {
        throw new IOException("a piece of " + piece.path() + " is out of place");
      }
      Files.createDirectories(requireNonNull(file.getParent()));
      Files.write(file, piece.bytes(), CREATE, APPEND);
      // Else the kernel would save it all at once, and hold up the fsyncs that writers wait for.
      IOUtils.fsync(file, /* isDir= */ false);
      if (file.startsWith(incoming.resolve(RECORDS))) {
        PageCache.release(file, Files.size(file));
      }
    });
  }

  /** Takes the files of the same shard's present index, as the start of the next one. */
  void inherit(OfferedFiles files, NodeResources node, Configuration present, Configuration next) {
    unchecked(() -> {
      files.linkInto(incoming);
      try (ColumnarIndex index = new ColumnarIndex(node, incoming, present)) {
        index.bequeathTo(next);
      }
    });
  }

  @Override
  public void install() {
    unchecked(() -> {
      try (Stream<Path> all = Files.walk(incoming)) {
        for (Path inner : all.filter(Files::isDirectory).toList()) {
          IOUtils.fsync(inner, /* isDir= */ true);
        }
      }
      IOUtils.rm(folder);
      Files.move(incoming, folder, ATOMIC_MOVE);
      IOUtils.fsync(requireNonNull(folder.getParent()), /* isDir= */ true);
    });
  }

  @Override
  public void close() {
    unchecked(() -> IOUtils.rm(incoming));
  }

  private static void unchecked(IORunnable step) {
    try {
      step.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
