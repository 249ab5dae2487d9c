package io.freshet.runtime.disk;

import static com.google.common.base.Verify.verify;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.freshet.runtime.Disk;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.ScratchFile;
import io.freshet.runtime.level.Release;
import io.freshet.runtime.system.MachineShare;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data folder on a real file system. Names that start with a dot are its own. */
public final class FileDisk implements Disk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
  private static final String TRASH = ".trash";
  private static final int BLOCK_BYTES = 4096;

  private final Path root;
  private final FolderClaim claim;
  private final RocksStores stores;
  private final List<MemoryNote> notes = new CopyOnWriteArrayList<>();

  private FileDisk(Path root, FolderClaim claim, RocksStores stores) {
    this.root = root;
    this.claim = claim;
    this.stores = stores;
  }

  /**
   * Makes or takes over a folder. It refuses one that is in use, or of a level that the release
   * lacks.
   *
   * @param storeMemoryBytes what all its stores together may use for their cache and write buffers
   */
  public static FileDisk open(Path folder, Release release, long storeMemoryBytes) {
    return Io.call(
        "use the data folder",
        folder,
        () -> {
          DurableFiles.createFolders(folder.toAbsolutePath());
          Path root = folder.toRealPath();
          FolderClaim claim = FolderClaim.take(root, release);
          try {
            emptyTrash(root.resolve(TRASH));
            return new FileDisk(root, claim, new RocksStores(storeMemoryBytes));
          } catch (IOException failure) {
            claim.close();
            throw failure;
          }
        });
  }

  /**
   * A node must start on a full disk, since its peers may need its word. So the folder itself
   * stays: another program could take its block. Deleting needs it too, and makes it if need be.
   */
  private static void emptyTrash(Path trash) throws IOException {
    try {
      DurableFiles.createFolders(trash);
    } catch (IOException noRoom) {
      LOG.warn("Cannot make {} yet: {}", trash, noRoom.toString());
      return;
    }
    MoreFiles.deleteDirectoryContents(trash, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private Path placeInTrash() {
    return folder(TRASH).resolve(UUID.randomUUID().toString());
  }

  /** The level with which the folder is marked. */
  public int level() {
    return claim.level();
  }

  /** Durably closes the folder to the releases that lack a level. */
  public void markLevel(int level) {
    Io.run("mark the level of", root, () -> claim.mark(level));
  }

  @Override
  public AppendFile create(String name) {
    Path file = resolve(name);
    return Io.call(
        "create",
        file,
        () -> {
          DurableFiles.createFolders(DurableFiles.parent(file));
          return new Appender(
              file,
              FileChannel.open(
                  file,
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.TRUNCATE_EXISTING));
        });
  }

  @Override
  public byte @Nullable [] read(String name) {
    Path file = resolve(name);
    if (Files.notExists(file)) {
      return null;
    }
    return Io.call(
        "read",
        file,
        () -> {
          // A killed process leaves bytes that can be read, but that a power cut would still take.
          DurableFiles.sync(file);
          DurableFiles.sync(DurableFiles.parent(file));
          return Files.readAllBytes(file);
        });
  }

  @Override
  public Salvage salvage(String name) {
    Path file = resolve(name);
    return Io.call(
        "read",
        file,
        () -> {
          try (FileChannel channel = FileChannel.open(file)) {
            byte[] bytes = new byte[Math.toIntExact(channel.size())];
            boolean whole = true;
            for (int at = 0; at < bytes.length; at += BLOCK_BYTES) {
              whole &=
                  readBlock(
                      channel,
                      ByteBuffer.wrap(bytes, at, Math.min(BLOCK_BYTES, bytes.length - at)));
            }
            return new Salvage(bytes, whole);
          }
        });
  }

  /** Fills a buffer whose position is also the place in the file, and says whether it could. */
  private static boolean readBlock(FileChannel channel, ByteBuffer block) {
    try {
      while (block.hasRemaining()) {
        if (channel.read(block, block.position()) < 0) {
          return false;
        }
      }
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  @Override
  public void link(String name, String second) {
    Path file = resolve(name);
    Io.run("link", file, () -> DurableFiles.link(file, resolve(second)));
  }

  @Override
  public void replace(String name, byte[] content) {
    Path file = resolve(name);
    Io.run("write", file, () -> DurableFiles.replace(file, content));
  }

  @Override
  public List<String> list(String folder) {
    Path path = resolve(folder);
    if (Files.notExists(path)) {
      return List.of();
    }
    return Io.call("list", path, () -> MoreFiles.listFiles(path)).stream()
        .filter(entry -> !entry.equals(root.resolve(FolderClaim.FORMAT_FILE)))
        .map(entry -> entry.getFileName().toString())
        .filter(name -> !name.startsWith("."))
        .sorted()
        .toList();
  }

  @Override
  public void delete(String name) {
    Path path = resolve(name);
    if (Files.notExists(path)) {
      return;
    }
    Io.run(
        "delete",
        path,
        () -> {
          Path doomed = path;
          if (Files.isDirectory(path)) {
            // Moved away first, so that a crash never leaves half a store under its name.
            doomed = placeInTrash();
            Files.move(path, doomed, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.sync(DurableFiles.parent(path));
          }
          removeAll(doomed);
          DurableFiles.sync(DurableFiles.parent(doomed));
        });
  }

  @Override
  public KeyValueStore openStore(String name) {
    return stores.open(folder(name));
  }

  @Override
  public byte @Nullable [] peek(String store, byte[] key) {
    return stores.peek(resolve(store), key);
  }

  /** A thread that outlives the node makes none, since the place may be another's by then. */
  @Override
  public Path folder(String name) {
    Path folder = resolve(name);
    Io.run("create", folder, () -> claim.createFolders(folder));
    return folder;
  }

  @Override
  public ScratchFile scratch() {
    return new TemporaryFile(placeInTrash());
  }

  @Override
  public long freeBytes() {
    return MachineShare.freeDiskBytes(root);
  }

  @Override
  public Note note(String name) {
    MemoryNote note = MemoryNote.open(name);
    notes.add(note);
    return note;
  }

  @Override
  public void giveWayToSearches(boolean givesWay) {
    stores.giveWayToSearches(givesWay);
  }

  /** Closes the stores that are still open, and frees the folder for another node. */
  @Override
  public void close() {
    stores.close();
    notes.forEach(MemoryNote::close);
    Io.run("unlock", root, claim::close);
  }

  private Path resolve(String name) {
    Path path = root.resolve(name).normalize();
    verify(path.startsWith(root), "%s lies outside the data folder", name);
    return path;
  }

  static void removeAll(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static final class Appender implements AppendFile {
    private final Path file;
    private final FileChannel channel;
    private boolean nameIsDurable;

    Appender(Path file, FileChannel channel) {
      this.file = file;
      this.channel = channel;
    }

    @Override
    public void append(ByteBuffer bytes) {
      while (bytes.hasRemaining()) {
        Io.call("append to", file, () -> channel.write(bytes));
      }
    }

    @Override
    public void sync() {
      Io.run("sync", file, () -> channel.force(false));
      if (!nameIsDurable) {
        Io.run("sync the folder of", file, () -> DurableFiles.sync(DurableFiles.parent(file)));
        nameIsDurable = true;
      }
    }

    @Override
    public void uncache() {
      PageCache.release(file, Long.MAX_VALUE);
    }

    @Override
    public void close() {
      Io.run("close", file, channel::close);
    }
  }
}
