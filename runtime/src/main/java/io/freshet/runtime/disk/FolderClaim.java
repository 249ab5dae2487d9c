package io.freshet.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.freshet.runtime.level.Release;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** One node's hold on a data folder that its release is not too old for. */
final class FolderClaim implements AutoCloseable {
  static final String FORMAT_FILE = "FORMAT";

  private static final String BEFORE_LEVEL = "freshet data ";

  /** Follows a level that is below the formats in the folder. Releases up to 0.6.0 refuse it. */
  private static final String CLOSED = ", closed to earlier releases";

  /** Closing any channel to a file drops this process's lock on it, so none may be opened twice. */
  private static final Set<Path> CLAIMED = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private final Release release;
  private final FileChannel lock;
  private final ReadWriteLock ending = new ReentrantReadWriteLock();
  private int level;

  private FolderClaim(Path folder, Release release, FileChannel lock) {
    this.folder = folder;
    this.release = release;
    this.lock = lock;
  }

  static FolderClaim take(Path folder, Release release) throws IOException {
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
      FolderClaim claim = new FolderClaim(folder, release, lock);
      claim.readLevel();
      return claim;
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

  int level() {
    return level;
  }

  void mark(int reached) throws IOException {
    Path file = folder.resolve(FORMAT_FILE);
    String format = formatAt(reached) + "\n";
    try {
      DurableFiles.replace(file, format.getBytes(UTF_8));
    } catch (IOException noNewFile) {
      if (!Files.exists(file)) {
        throw noNewFile;
      }
      // A full disk still takes this. The file never gets shorter, and one sector cannot tear.
      String padded = Strings.padEnd(format, (int) Files.size(file), '\n');
      Files.writeString(file, padded, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }
    level = reached;
  }

  private String formatAt(int at) {
    return BEFORE_LEVEL + at + (at < release.oldestLevel() ? CLOSED : "");
  }

  /** Only a folder that is new, or below the release's oldest level, is marked at a start. */
  private void readLevel() throws IOException {
    Path file = folder.resolve(FORMAT_FILE);
    if (!Files.exists(file)) {
      mark(Release.FIRST_LEVEL);
      return;
    }
    String format = Files.readString(file).strip();
    Integer found =
        format.startsWith(BEFORE_LEVEL)
            ? Ints.tryParse(format.substring(BEFORE_LEVEL.length()).replace(CLOSED, ""))
            : null;
    if (found == null || found < 1) {
      throw new IOException(
          "its format is '%s', which %s does not know".formatted(format, release));
    }
    level = Math.max(found, Release.FIRST_LEVEL);
    if (level > release.newestLevel()) {
      throw new IOException(
          ("its format is '%s', of level %d, and this %s is too old for that. A finished upgrade"
                  + " cannot be undone, so start the newer release")
              .formatted(format, found, release));
    }
    if (!format.equals(formatAt(level))) {
      mark(level);
    }
  }

  /** It fails once the claim has ended. */
  void createFolders(Path inner) throws IOException {
    ending.readLock().lock();
    try {
      if (!lock.isOpen()) {
        throw new IOException("the node has stopped");
      }
      DurableFiles.createFolders(inner);
    } finally {
      ending.readLock().unlock();
    }
  }

  @Override
  public void close() throws IOException {
    ending.writeLock().lock();
    try {
      if (lock.isOpen()) {
        lock.close();
        CLAIMED.remove(folder);
      }
    } finally {
      ending.writeLock().unlock();
    }
  }
}
