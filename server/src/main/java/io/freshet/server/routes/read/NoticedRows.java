package io.freshet.server.routes.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.runtime.Futures;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads the rows that one page's notices name, until the page is full. */
final class NoticedRows {
  static final int PAGE_BYTES = 4 << 20;

  /** Each gives at least one row, however large. */
  static final int SHARDS_AT_A_TIME = 8;

  private final Staging staging;
  private final Supplier<ClusterMap> maps;
  private final ReadTurns turns;
  private final Reservation memory;
  private final Map<ItemId, Staging.Item> rows = new LinkedHashMap<>();
  private long bytes;

  NoticedRows(Staging staging, Supplier<ClusterMap> maps, ReadTurns turns, Reservation memory) {
    this.maps = maps;
    this.turns = turns;
    this.staging = staging;
    this.memory = memory;
  }

  List<Staging.Item> rows() {
    return List.copyOf(rows.values());
  }

  /** Holds memory for more rows of the same page. */
  private List<Staging.Item> count(List<Staging.Item> items) {
    hold(items.stream().mapToLong(item -> item.row().bytes().length).sum());
    return items;
  }

  /**
   * Gives each shard's notices up to the first whose row was not read.
   *
   * @param urgency orders the shards, so that full pages starve none
   */
  CompletableFuture<SortedMap<Integer, List<Notice>>> cover(
      SortedMap<Integer, List<Notice>> notices, Comparator<Integer> urgency) {
    rows.clear();
    bytes = 0;
    List<Integer> shards = new ArrayList<>(notices.keySet());
    shards.sort(urgency);
    return read(shards, notices)
        .thenCompose(_ -> withNewerParents(rows()))
        .thenApply(reached -> {
          rows.clear();
          reached.forEach(item -> rows.put(item.id(), item));
          SortedMap<Integer, List<Notice>> covered = new TreeMap<>();
          notices.forEach((shard, all) ->
              covered.put(
                  shard, all.stream().takeWhile(notice -> rows.containsKey(notice.id())).toList()));
          return covered;
        });
  }

  /** The same for a page of a scan, which then goes on at the first row that was left out. */
  CompletableFuture<Staging.Page> cover(Staging.Page scanned) {
    List<Staging.Item> items = count(scanned.items());
    return withNewerParents(items)
        .thenApply(reached ->
            new Staging.Page(
                reached,
                scanned.sequence(),
                reached.size() < items.size() ? items.get(reached.size()).id() : scanned.next()));
  }

  private CompletableFuture<List<Staging.Item>> withNewerParents(List<Staging.Item> items) {
    return new NewerParents(staging, maps.get(), turns, this::hold, items).read();
  }

  private void hold(long more) {
    bytes += more;
    memory.holdForReply(bytes);
  }

  private CompletableFuture<Boolean> read(
      List<Integer> shards, Map<Integer, List<Notice>> notices) {
    if (shards.isEmpty() || bytes >= PAGE_BYTES) {
      return completedFuture(true);
    }
    int now = Math.min(shards.size(), SHARDS_AT_A_TIME);
    int each = (int) Math.ceilDiv(PAGE_BYTES - bytes, now);
    return Futures.all(
            shards.subList(0, now).stream()
                .map(shard ->
                    turns.take(
                        shard,
                        () ->
                            staging
                                .firstRows(
                                    shard, idsOf(notices.getOrDefault(shard, List.of())), each)
                                .thenApply(this::count)))
                .toList())
        .thenCompose(replies -> {
          replies.forEach(items -> items.forEach(item -> rows.put(item.id(), item)));
          return read(shards.subList(now, shards.size()), notices);
        });
  }

  private static List<ItemId> idsOf(List<Notice> notices) {
    return notices.stream().map(Notice::id).distinct().toList();
  }
}
