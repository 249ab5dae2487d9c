package io.freshet.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.freshet.runtime.disk.DurableFiles;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A place on this machine. */
record DiskLocation(Path path) implements Location {
  @Override
  public String name() {
    return Objects.toString(path.getFileName(), "");
  }

  @Override
  public @Nullable Location parent() {
    Path above = path.getParent() == null ? path.toAbsolutePath().getParent() : path.getParent();
    return above == null ? null : new DiskLocation(above);
  }

  @Override
  public Location resolve(String names) {
    return new DiskLocation(path.resolve(names));
  }

  @Override
  public Location real() throws IOException {
    // A pipe's link leads to no path.
    return new DiskLocation(isFile() || isFolder() ? path.toRealPath() : path.toAbsolutePath());
  }

  @Override
  public @Nullable Facts facts() throws IOException {
    return isFile()
        ? new Facts(Files.size(path), Files.getLastModifiedTime(path).toInstant(), null)
        : null;
  }

  @Override
  public boolean isFile() {
    return Files.isRegularFile(path);
  }

  @Override
  public boolean isFolder() {
    return Files.isDirectory(path);
  }

  /** One that may not be looked at is taken to exist, so that reading it says why. */
  @Override
  public boolean exists() {
    return !Files.notExists(path);
  }

  @Override
  public List<Location> list() throws IOException {
    return isFolder() ? MoreFiles.listFiles(path).stream().map(Location::of).toList() : List.of();
  }

  @Override
  public List<Location> tree() throws IOException {
    try (Stream<Path> all = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      return all.skip(1).map(Location::of).toList();
    }
  }

  @Override
  public InputStream read() throws IOException {
    // A channel cannot say how much a pipe holds.
    return new FileInputStream(path.toFile());
  }

  @Override
  public ByteBuffer read(long from, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try (FileChannel file = FileChannel.open(path)) {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, from + bytes.position()) < 0) {
          throw new EOFException(path.toString());
        }
      }
    }
    return bytes.flip();
  }

  @Override
  public Draft write() throws IOException {
    DurableFiles.createFolders(folder());
    Path draft = Files.createTempFile(folder(), name(), ".tmp");
    OutputStream out = Files.newOutputStream(draft);
    return new Draft() {
      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        out.write(bytes, from, length);
      }

      @Override
      public @Nullable String commit() throws IOException {
        out.close();
        DurableFiles.sync(draft);
        Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(folder());
        return null;
      }

      @Override
      public void close() throws IOException {
        out.close();
        Files.deleteIfExists(draft);
      }
    };
  }

  @Override
  public void delete() throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      DurableFiles.sync(folder());
    }
  }

  @Override
  public @Nullable Lock tryLock() throws IOException {
    DurableFiles.createFolders(path.toAbsolutePath());
    FileChannel file = FileChannel.open(path.resolve(".lock"), CREATE, WRITE);
    boolean isHeld = false;
    try {
      isHeld = file.tryLock() != null;
    } finally {
      if (!isHeld) {
        file.close();
      }
    }
    return !isHeld
        ? null
        : new Lock() {
          @Override
          public void confirm() {}

          @Override
          public void close() throws IOException {
            file.close();
          }
        };
  }

  private Path folder() {
    return requireNonNull(path.toAbsolutePath().getParent());
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
