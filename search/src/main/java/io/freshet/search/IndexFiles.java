package io.freshet.search;

import org.jspecify.annotations.Nullable;

/** An index's files on their way to another node. One thread at a time uses either end. */
public final class IndexFiles {
  private IndexFiles() {}

  /**
   * The next bytes of a file.
   *
   * @param path within the index's folder, with slashes
   */
  public record Piece(String path, long offset, byte[] bytes) {}

  /** The files of one durable state, which stay on the disk until this is closed. */
  public interface Source extends AutoCloseable {
    /**
     * Gives the memory that the open index takes. It may be called once, before the first piece.
     */
    long begin();

    /** Null after the last piece. It fails if the index has been closed meanwhile. */
    @Nullable Piece next();

    @Override
    void close();
  }

  /**
   * Collects pieces aside from the index. Closing it removes whatever was not installed. Another
   * copy may begin at any time.
   */
  public interface Target extends AutoCloseable {
    /** Counts the memory that the index will take once it is open. */
    void begin(long heldBytes);

    void write(Piece piece);

    /**
     * Puts the files in the place of the index, which must be closed. A crash leaves all or none.
     */
    void install();

    @Override
    void close();
  }
}
