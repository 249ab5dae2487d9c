package io.freshet.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.sun.security.auth.module.UnixSystem;
import io.freshet.runtime.Disk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A note in a file of {@code /dev/shm}, in a folder that only this user may change. */
final class MemoryNote implements Disk.Note {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryNote.class);
  private static final Path MEMORY = Path.of("/dev/shm");
  private static final int MAX_BYTES = 256;

  /** Null once the note has failed, or if the machine has no place for it. */
  private @Nullable RandomAccessFile file;

  private MemoryNote() {}

  static MemoryNote open(String name) {
    MemoryNote note = new MemoryNote();
    try {
      Path path = privateFolder().resolve(Hashing.sha256().hashString(name, UTF_8).toString());
      note.file = new RandomAccessFile(path.toFile(), "rw");
    } catch (IOException e) {
      note.giveUp(e);
    }
    return note;
  }

  private static Path privateFolder() throws IOException {
    if (!Files.getFileStore(MEMORY).type().equals("tmpfs")) {
      throw new IOException("it is no tmpfs, so it could outlast the machine");
    }
    long user = new UnixSystem().getUid();
    Path folder =
        Files.createDirectories(
            MEMORY.resolve("freshet-" + user),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!Files.getAttribute(folder, "unix:uid", LinkOption.NOFOLLOW_LINKS).equals((int) user)) {
      throw new IOException(folder + " belongs to another user");
    }
    return folder;
  }

  @Override
  public synchronized byte[] read() {
    try {
      if (file != null) {
        byte[] content = new byte[(int) Math.min(file.length(), MAX_BYTES)];
        file.seek(0);
        file.readFully(content);
        return content;
      }
    } catch (IOException e) {
      giveUp(e);
    }
    return new byte[0];
  }

  /** It can fail only while the file is empty: later writes go to the page that it has by then. */
  @Override
  public synchronized void write(byte[] content) {
    try {
      if (file != null) {
        file.seek(0);
        file.write(content);
      }
    } catch (IOException e) {
      giveUp(e);
    }
  }

  private void giveUp(IOException why) {
    LOG.warn(
        "Cannot use {}, so each restart of this node counts as a reboot: {}",
        MEMORY,
        why.toString());
    close();
  }

  synchronized void close() {
    RandomAccessFile open = file;
    file = null;
    if (open != null) {
      Io.run("close a note in", MEMORY, open::close);
    }
  }
}
