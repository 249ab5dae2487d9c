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
   * The whole files that a receiver has from earlier rounds.
   *
   * @param origin names the open index that they came from, which never uses a path twice, and
   *     whose files change only by growing; 0 for none
   * @param sizes by path
   */
  public record Holding(long origin, Map<String, Long> sizes) {
    public static final Holding NOTHING = new Holding(0, Map.of());
  }

  /**
   * What a round will bring.
   *
   * @param heldBytes the memory that the index takes while it is open
   * @param sequence the index holds everything up to here
   * @param kept the paths that are part of it, and are not sent since the receiver has them
   */
  public record Round(long origin, long heldBytes, long sequence, List<String> kept) {}

  /** The files of one durable state, which stay on the disk until this is closed. */
  public interface Source extends AutoCloseable {
    /** Call it once, before the first piece. */
    Round begin(Holding receiver);

    /** Null after the last piece. It fails if the index has been closed meanwhile. */
    @Nullable Piece next();

    @Override
    void close();
  }

  /**
   * Collects one state after another aside from the index, each in a <em>round</em>. A round that
   * breaks off leaves the state before it, if that has the same origin. Closing removes whatever
   * was not installed.
   */
  public interface Target extends AutoCloseable {
    Holding holding();

    /** Counts memory that the index will take once it is open, until this is closed. */
    void reserve(long heldBytes);

    void begin(Round round);

    void write(Piece piece);

    /** The round's last piece has been written. */
    void end();

    /** The sequence of the state that it holds whole; 0 if it holds none. Any thread may call. */
    long sequence();

    /** That state, to be passed on. It fails once another has taken its place. */
    Source offer();

    /**
     * Puts that state in the place of the index, which must be closed. A crash leaves all or none.
     */
    void install();

    @Override
    void close();
  }
}
