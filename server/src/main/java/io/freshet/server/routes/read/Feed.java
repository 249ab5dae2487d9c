package io.freshet.server.routes.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.Cell;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes after a cursor, from the shards' recent notices or else by a scan.
 *
 * <p>Nothing is skipped, but an entry may come twice, and a scan gives only each group's newest
 * version. Every row is at or past all writes acknowledged before the page was asked for.
 */
final class Feed {
  /**
   * @param notices from the shards' rings
   * @param scanned rows that changed after {@code scannedAfter}
   * @param scannedThrough the sequence from which the scanned shard's notices will go on
   */
  record Page(
      List<Notice> notices,
      List<Staging.Item> scanned,
      long scannedAfter,
      long scannedThrough,
      FeedCursor next) {
    /** Whether a reader would gain nothing by this page. */
    boolean isIdle(FeedCursor asked) {
      return notices.isEmpty() && next.scan() == null && asked.scan() == null && scanned.isEmpty();
    }
  }

  /** As {@link Staging#scan}. */
  interface Scans {
    CompletableFuture<Staging.Page> scan(int shard, long after, @Nullable ItemId from, int limit);
  }

  private final Staging staging;
  private final Scans scans;

  private final Supplier<ClusterMap> maps;
  private final boolean beginsByScan;

  Feed(Staging staging, Scans scans, Supplier<ClusterMap> maps) {
    this(staging, scans, maps, false);
  }

  private Feed(Staging staging, Scans scans, Supplier<ClusterMap> maps, boolean beginsByScan) {
    this.beginsByScan = beginsByScan;
    this.staging = staging;
    this.scans = scans;
    this.maps = maps;
  }

  /** For a reader that starts again, whom a shard's earliest notices would take back in time. */
  Feed beginningByScan() {
    return new Feed(staging, scans, maps, true);
  }

  /**
   * @param rows is to read the noticed rows and their parents, which may shorten the page; null for
   *     notices alone
   */
  CompletableFuture<Page> read(FeedCursor cursor, int limit, @Nullable NoticedRows rows) {
    ClusterMap map = maps.get();
    return staging
        .fence()
        .thenCompose(heads -> read(cursor.admitting(map), map, heads, limit, rows))
        .thenCompose(page -> {
          if (maps.get().shards().size() != map.shards().size()) {
            // A scan may have ended early, at the new end of a shard that was split meanwhile.
            return read(cursor, limit, rows);
          }
          boolean admitted =
              page.next().readable(map).size() > cursor.admitting(map).readable(map).size();
          return admitted && page.isIdle(cursor)
              ? read(page.next(), limit, rows)
              : completedFuture(page);
        });
  }

  private CompletableFuture<Page> read(
      FeedCursor cursor, ClusterMap map, Fence heads, int limit, @Nullable NoticedRows rows) {
    FeedCursor.Scan scan = cursor.scan();
    if (!isWithin(cursor.read(), heads)
        || (scan != null && !isWithin(Fence.of(scan.shard(), scan.through()), heads))) {
      throw new InvalidInputException(
          "the cursor is ahead of this cluster, so it comes from another");
    }
    List<Integer> behind =
        cursor.readable(map).stream()
            .filter(shard -> heads.sequence(shard) > cursor.read().sequence(shard))
            .filter(shard -> scan == null || scan.shard() != shard)
            .toList();
    int share = Math.max(1, limit / (behind.size() + 1));
    return Futures.all(
            behind.stream()
                .map(shard -> recentNotices(shard, cursor.read().sequence(shard), share))
                .toList())
        .thenCompose(replies -> {
          SortedMap<Integer, List<Notice>> recent = new TreeMap<>();
          for (int i = 0; i < behind.size(); i++) {
            int shard = behind.get(i);
            replies
                .get(i)
                .filter(some -> !some.isEmpty())
                .ifPresent(some -> recent.put(shard, some));
          }
          Comparator<Integer> furthestBehind =
              Comparator.comparingLong(
                  shard -> cursor.read().sequence(shard) - heads.sequence(shard));
          return (rows == null ? completedFuture(recent) : rows.cover(recent, furthestBehind))
              .thenApply(given -> gather(cursor, map, heads, behind, replies, given));
        })
        .thenCompose(page -> continueScan(page, heads, limit, rows));
  }

  private CompletableFuture<Optional<List<Notice>>> recentNotices(
      int shard, long after, int limit) {
    return beginsByScan && after == 0
        ? completedFuture(Optional.empty())
        : staging.notices(shard, after, limit);
  }

  /**
   * The notices of a page, those that its scanned rows stand for included. What changed after the
   * scan began is left out: it follows in its turn, after the changes that came before it.
   */
  List<Notice> noticesOf(Page page, Configuration configuration) {
    List<Notice> notices = new ArrayList<>(page.notices());
    for (Staging.Item item : page.scanned()) {
      noticesOf(item, page.scannedAfter(), configuration.owner()).stream()
          .filter(notice -> notice.sequence() <= page.scannedThrough())
          .sorted(Comparator.comparingLong(Notice::sequence))
          .forEach(notices::add);
    }
    return notices;
  }

  private List<Notice> noticesOf(Staging.Item item, long after, int owner) {
    Version deletedAt = item.row().deletedAt();
    if (deletedAt != null) {
      // A takedown may change a tombstone, and then no notice of the delete follows.
      long deletedIn = item.row().cell(owner).changedAt();
      return List.of(
          new Notice(
              deletedIn > 0 ? deletedIn : item.row().sequence(),
              item.id(),
              owner,
              requireNonNull(Version.max(deletedAt, item.row().cell(owner).highestShown()))));
    }
    List<Notice> notices = new ArrayList<>();
    for (Cell cell : item.row().cellsChangedAfter(after)) {
      Version newest = cell.noticed();
      // A reader that has missed a delete may hold values that ended with it. A new one has none.
      if (newest != null && (after > 0 || beginsByScan || cell.latest() != null)) {
        notices.add(new Notice(cell.changedAt(), item.id(), cell.group(), newest));
      }
    }
    return notices;
  }

  private static boolean isWithin(Fence fence, Fence heads) {
    return heads.covers(fence)
        && heads.sequences().keySet().containsAll(fence.sequences().keySet());
  }

  private static Page gather(
      FeedCursor cursor,
      ClusterMap map,
      Fence heads,
      List<Integer> shards,
      List<Optional<List<Notice>>> replies,
      Map<Integer, List<Notice>> given) {
    SortedMap<Integer, Long> read = new TreeMap<>(cursor.read().sequences());
    List<Notice> notices = new ArrayList<>();
    FeedCursor.Scan scan = cursor.scan();
    long oldest = Long.MAX_VALUE;
    for (int i = 0; i < shards.size(); i++) {
      int shard = shards.get(i);
      List<Notice> recent = given.get(shard);
      if (recent != null) {
        notices.addAll(recent);
        if (!recent.isEmpty()) {
          read.put(shard, recent.getLast().sequence());
        }
      } else if (replies.get(i).isPresent()) {
        // It has no notice left, so none from before any of its splits.
        read.merge(shard, map.sharding().lastSealOf(shard), Math::max);
      } else if (cursor.scan() == null
          && cursor.read().sequence(shard) - heads.sequence(shard) < oldest) {
        // The shard furthest behind goes first, so that one which overflows again starves no other.
        oldest = cursor.read().sequence(shard) - heads.sequence(shard);
        scan = new FeedCursor.Scan(shard, heads.sequence(shard), null);
      }
    }
    return new Page(notices, List.of(), 0, 0, new FeedCursor(new Fence(read), scan).admitting(map));
  }

  private CompletableFuture<Page> continueScan(
      Page page, Fence heads, int limit, @Nullable NoticedRows noticed) {
    FeedCursor.Scan scan = page.next().scan();
    if (scan == null) {
      return completedFuture(page);
    }
    Fence read = page.next().read();
    long after = read.sequence(scan.shard());
    return scans
        .scan(scan.shard(), after, scan.from(), Math.max(1, limit - page.notices().size()))
        .thenCompose(rows -> noticed == null ? completedFuture(rows) : noticed.cover(rows))
        .thenApply(rows -> {
          if (rows.sequence() < heads.sequence(scan.shard())) {
            throw new UnavailableException("shard " + scan.shard() + " is changing its leader");
          }
          FeedCursor next =
              rows.next() == null
                  ? new FeedCursor(read.merge(Fence.of(scan.shard(), scan.through())), null)
                  : new FeedCursor(
                      read, new FeedCursor.Scan(scan.shard(), scan.through(), rows.next()));
          return new Page(page.notices(), rows.items(), after, scan.through(), next);
        });
  }
}
