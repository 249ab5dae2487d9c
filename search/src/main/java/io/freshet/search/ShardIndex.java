package io.freshet.search;

import com.google.common.collect.Multimap;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's records and indexes on one node. One worker at a time calls it. After it has thrown,
 * it is only closed. Unless the machine was short of room, the replica is then dropped and rebuilt.
 */
public interface ShardIndex extends AutoCloseable {
  /** Opens and removes a node's indexes. */
  interface Factory {
    /** Opens what the disk holds of the shard in the configuration's index, or an empty one. */
    ShardIndex open(int shard, Configuration configuration);

    /** Removes a closed index from the disk. */
    void delete(int shard, long index);

    /**
     * As {@link #delete}, but the files stay on the disk until {@link #deleteSetAside}. If some are
     * set aside already, those stay instead: their replacement never became whole.
     */
    default void setAside(int shard, long index) {
      delete(shard, index);
    }

    default boolean hasSetAside(int shard, long index) {
      return false;
    }

    default void deleteSetAside(int shard, long index) {}

    /** Where to put the files of another node's index; null if these indexes have no files. */
    default IndexFiles.@Nullable Target receiveFiles(int shard, long index) {
      return null;
    }

    /**
     * Starts the next configuration's index from the present one's files on this node, with which
     * it shares all that stays the same. Its progress is then that of a scan that has just begun.
     * Both ends must come from this factory.
     */
    default void inherit(
        IndexFiles.Source from, IndexFiles.Target to, Configuration present, Configuration next) {
      throw new UnsupportedOperationException("these indexes have no files");
    }

    /** No file of the index holds anything that was replaced or deleted up to this sequence. */
    default long cleanThrough(int shard, long index) {
      return Long.MAX_VALUE;
    }

    /**
     * Begins to write an open index anew beside itself; null if the disk has no room for that.
     *
     * @param lastHash items with a higher unsigned hash are left out
     */
    default @Nullable CleanCopy beginCleanCopy(
        int shard, Configuration configuration, ShardIndex original, int lastHash) {
      return null;
    }

    /** Notes {@link #cleanThrough} for an open index that was filled from nothing. */
    default void markClean(int shard, long index, long sequence) {}

    /** By shard, the numbers of the indexes of which the disk holds anything. */
    Multimap<Integer, Long> stored();

    /** The heap that the open indexes need for the items that they hold. Any thread may call. */
    default long heldBytes() {
      return 0;
    }
  }

  /**
   * An index that is filled with another's present records alone, and so has no trace of any other.
   * The original's worker calls it. Closing it gives it up, unless it was installed.
   */
  interface CleanCopy extends AutoCloseable {
    /** Copies a few records, and says whether it has them all. */
    boolean copySome(Configuration configuration);

    /** Takes the records that the original has just been given. */
    void follow(Configuration configuration, List<ItemRecord> applied);

    /** Makes it durable. It then takes nothing more. */
    void finish();

    /** Puts its files in the place of the original's, which must be closed. */
    void install();

    @Override
    void close();
  }

  /** What the last apply gave; after a restart, what was last made durable. */
  Progress progress();

  /**
   * Replaces records, skipping any whose row is not newer than the one held. A value that a record
   * leaves out is the one held. A deleted item is forgotten, so no later record may be from before
   * its delete. The index makes itself durable now and then, with the progress.
   *
   * @param configuration knows every field in the records; later ones only add groups and fields
   */
  void apply(Configuration configuration, List<ItemRecord> records, Progress progress);

  /**
   * The same for an index that may have {@linkplain Factory#inherit inherited} its items.
   *
   * @param asServed the places of the records that the index which serves would hold too
   */
  default void apply(
      Configuration configuration, List<ItemRecord> records, BitSet asServed, Progress progress) {
    apply(configuration, records, progress);
  }

  /**
   * Lets the index do its upkeep while no generation comes.
   *
   * @return whether a view opened now would answer faster than the last, at the same sequence, or
   *     would let files go
   */
  default boolean tidy() {
    return false;
  }

  /** Has its node count at least so much memory and disk for it, until the next call. */
  default void reserve(long bytes, long diskBytes) {}

  /** What its files took a few seconds ago. */
  default long diskBytes() {
    return 0;
  }

  /** Its share of {@link Factory#heldBytes}. */
  default long heldBytes() {
    return 0;
  }

  /** Returns once everything applied is durable. */
  default void save() {}

  /** Its files as of about now, to be read on another thread; null if it has none. */
  default IndexFiles.@Nullable Source offerFiles() {
    return null;
  }

  /** A view of everything applied. It is asked for only while the progress is exact. */
  IndexView openView();

  /** Makes the index durable, and frees it once its last view has been released. */
  @Override
  void close();
}
