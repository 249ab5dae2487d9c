package io.freshet.server.routes.read;

import static io.freshet.server.routes.read.NoticedRows.PAGE_BYTES;
import static io.freshet.server.routes.read.NoticedRows.SHARDS_AT_A_TIME;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.freshet.control.ClusterMap;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Futures;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.rules.SecondHops;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives one page's rows the parents' changes that have not reached them yet. A record must reflect
 * those, since they have been acknowledged, and a ban can take minutes to reach all its items. A
 * small row may have a large parent, so the parents can end the page early.
 */
final class NewerParents {
  private final Staging staging;
  private final ClusterMap map;
  private final ReadTurns turns;
  private final LongConsumer hold;
  private final List<Staging.Item> items;
  private final List<GroupSpec> linked;
  private final List<GroupSpec> secondHops;

  /** In the items' order, with the oldest of each parent's changes that an item shows. */
  private final SequencedMap<ItemId, Long> unread = new LinkedHashMap<>();

  private final Map<ItemId, Row> newer = new HashMap<>();
  private long newerBytes;

  /**
   * @param hold is told of all further bytes that stay in memory, and may refuse them
   */
  NewerParents(
      Staging staging,
      ClusterMap map,
      ReadTurns turns,
      LongConsumer hold,
      List<Staging.Item> items) {
    this.staging = staging;
    this.map = map;
    this.turns = turns;
    this.hold = hold;
    this.items = items;
    secondHops = SecondHops.in(requireNonNull(map.configuration()));
    linked =
        requireNonNull(map.configuration()).groups().stream()
            .filter(group -> group.link() != null)
            .toList();
    for (Staging.Item item : items) {
      for (GroupSpec group : linked) {
        ItemId parent = parentOf(item.row(), group);
        if (parent != null) {
          unread.merge(parent, item.row().cell(group.id()).precedence(), Math::min);
        }
      }
    }
  }

  /**
   * The first of the items, and at least one, as they will be once the changes have reached them.
   */
  CompletableFuture<List<Staging.Item>> read() {
    if (unread.isEmpty() || (newerBytes >= PAGE_BYTES && hasParentsRead(items.getFirst()))) {
      return completedFuture(reached());
    }
    Map<Integer, List<ItemId>> byShard =
        unread.keySet().stream().collect(groupingBy(map::shardOf, LinkedHashMap::new, toList()));
    int shards = Math.min(byShard.size(), SHARDS_AT_A_TIME);
    return Futures.all(
            byShard.entrySet().stream()
                .limit(shards)
                .map(some -> read(some.getKey(), some.getValue(), PAGE_BYTES / shards))
                .toList())
        .thenCompose(_ -> read());
  }

  private CompletableFuture<Boolean> read(int shard, List<ItemId> parents, int bytes) {
    return turns.take(
        shard,
        () ->
            staging
                .firstRows(shard, parents, bytes)
                .thenApply(rows -> {
                  rows.forEach(this::keepIfNewer);
                  return true;
                }));
  }

  private void keepIfNewer(Staging.Item parent) {
    if (parent.row().sequence() > requireNonNull(unread.remove(parent.id()))) {
      hold.accept(parent.row().bytes().length);
      newerBytes += parent.row().bytes().length;
      newer.put(parent.id(), parent.row());
    }
  }

  private boolean hasParentsRead(Staging.Item item) {
    return linked.stream().noneMatch(group -> unread.containsKey(parentOf(item.row(), group)));
  }

  private List<Staging.Item> reached() {
    List<Staging.Item> reached = new ArrayList<>();
    long grown = 0;
    for (Staging.Item item : items) {
      if (grown >= PAGE_BYTES || !hasParentsRead(item)) {
        break;
      }
      Row row = applyTo(item.row());
      int more = Math.max(0, row.bytes().length - item.row().bytes().length);
      if (more > 0) {
        hold.accept(more);
      }
      grown += more;
      reached.add(new Staging.Item(item.id(), row));
    }
    return reached;
  }

  private Row applyTo(Row row) {
    Row reached = row;
    for (GroupSpec group : linked) {
      Row parent = newer.get(parentOf(row, group));
      // A split gives a parent a new sequence, and no change of its items follows.
      Cell cell =
          parent == null || LinkRules.mirrors(row, group, parent)
              ? null
              : new LinkRules(Edition.CURRENT)
                  .spread(row, NewerParents::leftOut, group, parent, row.sequence());
      reached = cell == null ? reached : reached.with(cell);
    }
    return reached.equals(row)
        ? row
        : SecondHops.following(secondHops, row, reached, NewerParents::leftOut, true);
  }

  /** None while the link is unread: the group is then pending, whatever its parent says. */
  private static @Nullable ItemId parentOf(Row whole, GroupSpec group) {
    return LinkRules.isUnread(whole.cell(group.id()))
        ? null
        : Parents.of(whole, group, NewerParents::leftOut);
  }

  private static Fields leftOut(int group) {
    throw new IllegalStateException("the feed reads whole rows, but one lacks group " + group);
  }
}
