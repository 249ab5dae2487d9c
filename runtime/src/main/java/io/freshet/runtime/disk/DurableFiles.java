package io.freshet.runtime.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** File operations that survive a power cut. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Fsyncs a file's content, or a folder's names. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  static Path parent(Path path) {
    return requireNonNull(path.getParent());
  }

  /** Makes a folder and those above it. Its path must be absolute. */
  public static void createFolders(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolders(parent(folder));
      Files.createDirectories(folder);
      sync(parent(folder));
    }
  }

  static void replace(Path file, byte[] content) throws IOException {
    createFolders(parent(file));
    Path draft = file.resolveSibling("." + file.getFileName() + ".new");
    Files.write(draft, content);
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(parent(file));
  }

  /** See {@link io.freshet.runtime.Disk#link}. A file system without hard links gets a copy. */
  static void link(Path file, Path second) throws IOException {
    createFolders(parent(second));
    if (Files.exists(file) && !Files.exists(second)) {
      try {
        Files.createLink(second, file);
      } catch (FileSystemException | UnsupportedOperationException noLinks) {
        replace(second, Files.readAllBytes(file));
      }
    }
    sync(parent(second));
  }
}
