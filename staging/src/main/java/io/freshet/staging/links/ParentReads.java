package io.freshet.staging.links;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.Staging;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.wire.LinkBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads parents from their shards, a bounded number of bytes at a time. */
record ParentReads(StagingClient staging, Supplier<ClusterMap> map) {
  private static final int MOST_BYTES = 4 << 20;

  /**
   * The rows of some of the parents: at least one of each shard that answers. One that is owed is
   * listed as such in its shard, since the items that take it over will not ask for it again.
   */
  CompletableFuture<Map<ItemId, Row>> some(Stream<ItemId> parents) {
    Map<Integer, List<ItemId>> byHome =
        parents
            .distinct()
            .collect(Collectors.groupingBy(map.get()::shardOf, TreeMap::new, Collectors.toList()));
    return Futures.all(
            byHome.entrySet().stream()
                .map(home -> read(home.getKey(), home.getValue(), MOST_BYTES / byHome.size()))
                .toList())
        .thenApply(shards -> {
          Map<ItemId, Row> rows = new HashMap<>();
          shards.forEach(items -> items.forEach(item -> rows.put(item.id(), item.row())));
          return rows;
        });
  }

  /** By parent, a sequence up to which its changes have spread; 0 if its shard does not answer. */
  CompletableFuture<Map<ItemId, Long>> spreadThrough(Collection<ItemId> parents) {
    return Futures.all(
            parents.stream()
                .distinct()
                .map(parent ->
                    staging
                        .spreadThrough(map.get().shardOf(parent))
                        .handle((sequence, failure) ->
                            Map.entry(parent, failure == null ? sequence : 0L)))
                .toList())
        .thenApply(ImmutableMap::copyOf);
  }

  /** Hands on each item with its parent's row, and says whether every parent could be read. */
  <T> CompletableFuture<Boolean> each(
      List<T> items, Function<T, ItemId> parentOf, BiConsumer<T, Row> action) {
    if (items.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return some(items.stream().map(parentOf))
        .thenCompose(rows -> {
          List<T> unread = new ArrayList<>();
          for (T item : items) {
            Row parent = rows.get(parentOf.apply(item));
            if (parent == null) {
              unread.add(item);
            } else {
              action.accept(item, parent);
            }
          }
          return rows.isEmpty()
              ? CompletableFuture.completedFuture(false)
              : each(unread, parentOf, action);
        });
  }

  private CompletableFuture<List<Staging.Item>> read(int home, List<ItemId> parents, int bytes) {
    return staging
        .firstRows(home, parents, bytes)
        .thenCompose(rows -> listOwed(home, rows))
        .exceptionally(failure -> {
          if (Futures.cause(failure) instanceof UnavailableException) {
            return List.of();
          }
          throw new CompletionException(failure);
        });
  }

  private CompletableFuture<List<Staging.Item>> listOwed(int home, List<Staging.Item> parents) {
    LinkBatch.Builder owed = LinkBatch.newBuilder();
    for (Staging.Item parent : parents) {
      if (map.get().shardOf(parent.id()) != home) {
        return CompletableFuture.completedFuture(List.of());
      }
      if (!parent.row().owedCells().isEmpty()) {
        owed.addOwedParents(ByteString.copyFrom(parent.id().utf8()));
      }
    }
    return owed.getOwedParentsCount() == 0
        ? CompletableFuture.completedFuture(parents)
        : staging
            .link(home, owed.build(), 0)
            .thenApply(reply -> reply.isPresent() ? parents : List.of());
  }
}
