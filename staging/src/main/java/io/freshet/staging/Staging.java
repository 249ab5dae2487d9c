package io.freshet.staging;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.LifeVersion;
import io.freshet.model.Notice;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.VersionJson;
import io.freshet.runtime.NodeId;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.OversizedValues;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The whole staging store, from any node and any thread. Futures complete on the loop, so move
 * heavy work off it. Reads fail with {@link io.freshet.runtime.UnavailableException}.
 */
public interface Staging {
  /** An item and its row, with every value. */
  record Item(ItemId id, Row row) {
    /** If the row is a linked group's parent, the name that writes give it. */
    public @Nullable ItemId parentName() {
      return Parents.isParent(id) ? Parents.nameOf(id) : null;
    }
  }

  /**
   * A group that is owed.
   *
   * @param inputs for a derived group, its input group's value as of {@code version}
   */
  record Debt(ItemId id, LifeVersion owed, @Nullable Fields inputs) {
    /** What a cell owes, in the life that was named for it. */
    public static Debt of(ItemId id, Cell cell, @Nullable Fields inputs) {
      return new Debt(id, new LifeVersion(cell.namedLife(), requireNonNull(cell.owed())), inputs);
    }

    public Version version() {
      return owed.version();
    }

    /** See {@link Cell#isHeldForOtherSpelling}. */
    public boolean isForOtherSpelling() {
      return version().part(VersionJson.MAX_SOURCE_PARTS) == Cell.OTHER_SPELLING;
    }
  }

  /**
   * Part of a shard's rows.
   *
   * @param sequence the page holds each of its rows as at this sequence or later
   * @param next where the next page starts, or null after the last
   */
  record Page(List<Item> items, long sequence, @Nullable ItemId next) {}

  /**
   * How one shard is doing, as its leader sees it.
   *
   * @param head the sequence of its last change
   * @param released its cut
   * @param unservedFor by group id, how long its oldest acknowledged change has been unsearchable
   * @param undated whether its leader took over changes that may have been so for longer
   * @param owed by group id, how many items owe it
   * @param owedFor by group id, about how long its oldest live debt has stood
   * @param noRoom why it refuses new items or bulk rows; empty if it takes them
   * @param oversized the largest few of its values that are past a group's limit
   * @param leftoverItems about how many items it has handed to a child and not yet dropped; null
   *     once all are
   */
  record ShardStatus(
      int shard,
      NodeId leader,
      long head,
      long released,
      long items,
      long configuration,
      Map<Integer, Duration> unservedFor,
      boolean undated,
      Map<Integer, Long> owed,
      Map<Integer, Duration> owedFor,
      String noRoom,
      List<Oversized> oversized,
      @Nullable Long leftoverItems) {
    /** Whether {@code released} is the cut, of which a new leader has yet to hear. */
    public boolean knowsCut() {
      return released > 0 || head == 0;
    }
  }

  /**
   * A value that is staged and cannot be served.
   *
   * @param id the name that writes give its item or parent
   */
  record Oversized(ItemId id, int group, int bytes) {
    public boolean stopsSplits() {
      return bytes > OversizedValues.MOST_MOVABLE_BYTES;
    }
  }

  /**
   * Applies changes, and answers each in order. The future never fails. Changes to one item apply
   * in the list's order, except that takedowns and deletes may go through while the rest are
   * throttled. Bulk rows wait for their turn for some seconds before they are throttled.
   *
   * @param configuration the one that the changes were checked against
   */
  CompletableFuture<List<WriteResult>> write(
      Configuration configuration, Origin origin, List<? extends Change> changes);

  /** The shard that holds the row which a write went to. */
  static int shardOf(WriteResult result) {
    return result.shard() % Parents.SPREAD_TOKEN;
  }

  /** The acknowledged row, read linearizably; {@link Row#EMPTY} if there is none. */
  CompletableFuture<Row> read(ItemId id);

  /** As {@link #read}, for several items of one shard, in the order asked. */
  CompletableFuture<List<Item>> rows(int shard, List<ItemId> ids);

  /** The first of those rows: at least one, and no more once they come to so many bytes. */
  CompletableFuture<List<Item>> firstRows(int shard, List<ItemId> ids, int bytes);

  /** As {@link #read}, for items of any shards. */
  default CompletableFuture<Map<ItemId, Row>> rows(List<ItemId> ids) {
    return rows(ids, UnaryOperator.identity());
  }

  /** The same a page at a time, keeping only a part of each row. */
  CompletableFuture<Map<ItemId, Row>> rows(List<ItemId> ids, UnaryOperator<Row> part);

  /** Where dead letters are kept. */
  LetterStore letters();

  /** As {@link #read}, for the parent that a write to a linked group names. */
  CompletableFuture<Row> readParent(int group, ItemId name);

  /**
   * The fence that the cut must reach for queries to see what a token stands for. For a write to a
   * linked group, it waits until the change has reached all the parent's items. It also waits for
   * the parents of items whose links were just set. It fails if that takes too long.
   */
  CompletableFuture<Fence> settle(Fence token, Duration timeout);

  /** Completes once the links of every served group are indexed, as a parent's token would. */
  default CompletableFuture<?> awaitBackfills(Duration timeout) {
    return settle(Fence.of(Parents.SPREAD_TOKEN, 0), timeout);
  }

  /** Every shard's sequence, at or past each write acknowledged before this call. */
  CompletableFuture<Fence> fence();

  /** A fence's sequence for a shard, which may have been split off since. */
  default long sequenceOf(Fence fence, int shard) {
    return fence.sequence(shard);
  }

  /** Rows and tombstones changed after a sequence, in id order from {@code from} on. */
  CompletableFuture<Page> scan(int shard, long changedAfter, @Nullable ItemId from, int limit);

  /** As {@link #scan}, with the rows of linked groups' parents among the items. */
  CompletableFuture<Page> scanWithParents(
      int shard, long changedAfter, @Nullable ItemId from, int limit);

  /**
   * A scan of all rows, parents' included, that is sure to give only one group's versions and
   * marks.
   */
  default CompletableFuture<Page> scanMarks(
      int shard, int group, @Nullable ItemId from, int limit) {
    return scanWithParents(shard, 0, from, limit);
  }

  /**
   * Up to {@code limit} live or bulk debts of a group, in id order, above {@code after}. Those of a
   * linked group name parents.
   */
  CompletableFuture<List<Debt>> debts(
      int shard, int group, boolean bulk, @Nullable ItemId after, int limit);

  /** The notices after a sequence, in order; absent if they are too old and a scan must do. */
  CompletableFuture<Optional<List<Notice>>> notices(int shard, long after, int limit);

  /**
   * How long ago the shard's leader applied a sequence; absent if it no longer remembers. A leader
   * that got it late, or replayed it after a restart, counts from then.
   */
  default CompletableFuture<Optional<Duration>> age(int shard, long sequence) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  CompletableFuture<ShardStatus> status(int shard);

  /**
   * Whether, in a shard's cut, every item has its cells of the linked groups that an index under
   * construction adds or brings back.
   */
  default CompletableFuture<Boolean> areLinksBuilt(int shard, long index) {
    return CompletableFuture.completedFuture(true);
  }
}
