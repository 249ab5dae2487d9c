package io.freshet.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One node's hold on a data folder whose format it knows. */
final class FolderClaim implements AutoCloseable {
  static final String FORMAT_FILE = "FORMAT";

  private static final String FORMAT = "freshet data 3";

  /** Up to release 0.3.0, and of 0.4.0. Those releases refuse any other, and then touch nothing. */
  private static final Set<String> EARLIER_FORMATS = Set.of("freshet data 1", "freshet data 2");

  /** Closing any channel to a file drops this process's lock on it, so none may be opened twice. */
  private static final Set<Path> CLAIMED = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private final FileChannel lock;

  private FolderClaim(Path folder, FileChannel lock) {
    this.folder = folder;
    this.lock = lock;
  }

  static FolderClaim take(Path folder) throws IOException {
    if (!CLAIMED.add(folder)) {
      throw inUse();
    }
    FileChannel lock = null;
    try {
      lock =
          FileChannel.open(
              folder.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (lock.tryLock() == null) {
        throw inUse();
      }
      checkFormat(folder.resolve(FORMAT_FILE));
      return new FolderClaim(folder, lock);
    } catch (IOException refused) {
      if (lock != null) {
        lock.close();
      }
      CLAIMED.remove(folder);
      throw refused;
    }
  }

  private static IOException inUse() {
    return new IOException("another node is using it");
  }

  private static void checkFormat(Path file) throws IOException {
    if (!Files.exists(file) || EARLIER_FORMATS.contains(Files.readString(file).strip())) {
      DurableFiles.replace(file, (FORMAT + "\n").getBytes(UTF_8));
    }
    String found = Files.readString(file).strip();
    if (!found.equals(FORMAT)) {
      throw new IOException(
          "its format is '%s', and this version of Freshet reads only '%s' and earlier ones"
              .formatted(found, FORMAT));
    }
  }

  @Override
  public void close() throws IOException {
    if (lock.isOpen()) {
      lock.close();
      CLAIMED.remove(folder);
    }
  }
}
