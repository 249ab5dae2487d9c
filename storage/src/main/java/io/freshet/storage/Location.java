package io.freshet.storage;

import io.freshet.model.InvalidInputException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a file or a folder, which need not exist. Any thread may use it. Its text is what
 * {@link #parse} takes, and holds no secret.
 *
 * <p>In S3, a folder exists while there is a file under it. A location that came from a listing
 * keeps what the listing said, and reads that content or fails.
 */
public interface Location extends Comparable<Location> {
  /**
   * @param size in bytes
   * @param seal from a store that guards the content, which an equal seal then proves; else null
   */
  record Facts(long size, Instant writtenAt, @Nullable String seal) {}

  /** A file that is being written. It appears whole or not at all, and replaces any other. */
  abstract class Draft extends OutputStream {
    /**
     * Returns once the file is durable. Closing without this drops what was written.
     *
     * @return its {@linkplain Facts seal}, if it has one
     */
    public abstract @Nullable String commit() throws IOException;

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public abstract void write(byte[] bytes, int from, int length) throws IOException;
  }

  /** Keeps other writers out of a folder, until it is closed or its process has ended. */
  interface Lock extends Closeable {
    /** Fails if another writer took the lock while this process stood still, or was cut off. */
    void confirm() throws IOException;
  }

  /**
   * @param text a path, or {@code s3://bucket/path}
   * @throws InvalidInputException for any other URL, without the part that may hold a password
   */
  static Location parse(String text) {
    String scheme = schemeOf(text);
    if (scheme == null) {
      return of(Path.of(text));
    }
    if (scheme.equalsIgnoreCase(S3Location.SCHEME)) {
      return S3Location.parse(text.substring(scheme.length()));
    }
    throw new InvalidInputException(
        "'" + scheme + "' begins a URL, but this takes a path or an s3:// URL");
  }

  /** How the text begins, such as {@code gs://}, if it is a URL. */
  static @Nullable String schemeOf(String text) {
    Matcher url = Pattern.compile("[A-Za-z][A-Za-z0-9+.:-]+:/+").matcher(text);
    return url.lookingAt() ? url.group() : null;
  }

  static Location of(Path path) {
    return new DiskLocation(path);
  }

  /** The path, if it is on this machine. */
  @Nullable Path path();

  /** The last part of its name; empty at the top. */
  String name();

  /** The folder that holds it, also above the working folder; null at the top. */
  @Nullable Location parent();

  /**
   * @param names joined by slashes
   */
  Location resolve(String names);

  /** The same place, which must exist, spelled from the top and without links. */
  Location real() throws IOException;

  /** Null unless it is a plain file. */
  @Nullable Facts facts() throws IOException;

  boolean isFolder() throws IOException;

  /** Whether it is a file, a folder or a pipe. */
  default boolean exists() throws IOException {
    return isFile() || isFolder();
  }

  default boolean isFile() throws IOException {
    return facts() != null;
  }

  /** 0 unless it is a plain file. */
  default long size() throws IOException {
    Facts facts = facts();
    return facts == null ? 0 : facts.size();
  }

  /** What lies directly in it; nothing unless it is a folder. */
  List<Location> list() throws IOException;

  /** The files and folders at any depth in a folder. */
  List<Location> tree() throws IOException;

  /** The file as it is now. In S3, reading it fails once it has another content. */
  default Location pinned() throws IOException {
    return this;
  }

  InputStream read() throws IOException;

  /** Exactly these bytes of the file. */
  ByteBuffer read(long from, int length) throws IOException;

  default byte[] readAll() throws IOException {
    try (InputStream in = read()) {
      return in.readAllBytes();
    }
  }

  /** Makes the folders above it too. On a disk, only its owner can read the file. */
  Draft write() throws IOException;

  default void replace(byte[] content) throws IOException {
    try (Draft draft = write()) {
      draft.write(content);
      draft.commit();
    }
  }

  /** Removes a file, or a folder with all in it, durably. It need not exist. */
  void delete() throws IOException;

  /** Locks a folder, which it makes if need be; null if another writer has it. */
  @Nullable Lock tryLock() throws IOException;

  /** Whether it is that folder, or lies in it at any depth. Both must be {@link #real}. */
  default boolean isWithin(Location folder) {
    String text = toString();
    String start = folder.toString();
    return text.equals(start) || text.startsWith(start.endsWith("/") ? start : start + "/");
  }

  /** Its names below a folder that it is {@linkplain #isWithin within}, joined by slashes. */
  default String below(Location folder) {
    return toString().substring(folder.toString().length()).replaceFirst("^/", "");
  }

  @Override
  default int compareTo(Location other) {
    return toString().compareTo(other.toString());
  }
}
