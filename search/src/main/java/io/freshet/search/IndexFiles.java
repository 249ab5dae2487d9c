package io.freshet.search;

import java.util.List;
import java.util.Map;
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

  /**
   * What a receiver has from its last copy.
   *
   * @param origin names one open index, in which a path and a size determine a file's content
   */
  public record Holdings(long origin, Map<String, Long> sizes) {
    public static final Holdings NONE = new Holdings(0, Map.of());
  }

  /**
   * What comes before the pieces.
   *
   * @param kept those of the receiver's files that are part of this copy, and are not sent
   * @param heldBytes the memory that the index takes while it is open
   */
  public record Start(long origin, List<String> kept, long heldBytes) {}

  /** The files of one durable state, which stay on the disk until this is closed. */
  public interface Source extends AutoCloseable {
    /** Leaves out what the receiver has. It may be called once, before the first piece. */
    Start begin(Holdings held);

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
    Holdings holdings();

    void begin(Start start);

    void write(Piece piece);

    /** Removes what a copy that failed has brought. */
    default void discard() {}

    /**
     * Puts the files in the place of the index, which must be closed. A crash leaves all or none.
     */
    void install();

    /**
     * The copy that was installed last, if it is of this origin. The source fails once another has
     * been installed, or this has been closed.
     */
    default @Nullable Source passOn(long origin) {
      return null;
    }

    @Override
    void close();
  }
}
