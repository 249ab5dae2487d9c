package io.freshet.runtime;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's data folder. Calls block, and fail with {@link java.io.UncheckedIOException}. Names are
 * relative paths, whose folders are made as needed.
 */
public interface Disk {
  /** A file that is only appended to. One thread uses it at a time. */
  interface AppendFile extends AutoCloseable {
    void append(ByteBuffer bytes);

    /** Makes the file and all that was appended survive a power cut. */
    void sync();

    /** Takes what was synced out of the page cache. It is only advice. */
    default void uncache() {}

    @Override
    void close();
  }

  /**
   * A few bytes outside the data folder, which outlast a process but not its machine. No copy of a
   * disk includes them. Calls neither block nor fail, and a machine may keep no notes at all.
   */
  interface Note {
    /** What was last written on this machine since it booted; empty if nothing was. */
    byte[] read();

    /** Every content of one note must have the same length. */
    void write(byte[] content);
  }

  /**
   * What could be read of a file.
   *
   * @param whole false if zeros stand in for blocks that cannot be read
   */
  @SuppressWarnings("ArrayRecordComponent") // It is handed on, and never compared.
  record Salvage(byte[] bytes, boolean whole) {}

  /** Creates an empty file, in place of any of that name. */
  AppendFile create(String name);

  /** The whole file, or null if there is none. What an earlier run left is durable once read. */
  byte @Nullable [] read(String name);

  /** Reads a file block by block, going on past those that fail. */
  Salvage salvage(String name);

  /** Durably gives a file a second name, unless that is taken or the file is missing. */
  void link(String name, String second);

  /** Replaces a small file atomically and durably. */
  void replace(String name, byte[] content);

  /** The names directly in a folder, stores included, sorted. Empty if there is no such folder. */
  List<String> list(String folder);

  /** Durably removes a file, a closed store or a folder, if it exists. */
  void delete(String name);

  /** Opens the store of this name, or creates it. */
  KeyValueStore openStore(String name);

  /**
   * Reads a key of a closed store. Unlike opening it, this changes none of its files. A store that
   * is missing counts as damaged.
   */
  byte @Nullable [] peek(String store, byte[] key);

  /** A real folder for a library that does its own I/O. The simulator has none. */
  Path folder(String name);

  /** A file with no name, which is gone once it is closed or the process has ended. */
  ScratchFile scratch();

  long freeBytes();

  /** Says whether the compactions that a load has left should be slow. It does not block. */
  default void giveWayToSearches(boolean givesWay) {}

  /** The note of this name in the machine's memory. Call it once for a name. */
  Note note(String name);
}
