package io.freshet.server.routes.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The parents' changes that have not reached one page's rows yet. A record must reflect them, since
 * they have been acknowledged, and a ban can take minutes to reach all its items.
 */
final class NewerParents {
  private static final int PARENTS_AT_A_TIME = 64;

  private final Staging staging;
  private final List<GroupSpec> linked;
  private final Map<ItemId, Row> newer = new HashMap<>();

  NewerParents(Staging staging, Configuration configuration) {
    this.staging = staging;
    linked = configuration.groups().stream().filter(group -> group.link() != null).toList();
  }

  /**
   * @param kept is shown the parents' rows that stay in memory
   */
  CompletableFuture<Void> read(List<Staging.Item> items, Consumer<List<Staging.Item>> kept) {
    Map<ItemId, Long> oldestSeen = new LinkedHashMap<>();
    for (Staging.Item item : items) {
      for (GroupSpec group : linked) {
        ItemId parent = parentOf(item.row(), group);
        if (parent != null) {
          oldestSeen.merge(parent, item.row().cell(group.id()).precedence(), Math::min);
        }
      }
    }
    CompletableFuture<Void> reads = CompletableFuture.allOf();
    for (List<ItemId> some : Iterables.partition(oldestSeen.keySet(), PARENTS_AT_A_TIME)) {
      reads =
          reads
              .thenCompose(_ -> staging.rows(some))
              .thenAccept(rows ->
                  rows.forEach((parent, row) -> {
                    if (row.sequence() > requireNonNull(oldestSeen.get(parent))) {
                      kept.accept(List.of(new Staging.Item(parent, row)));
                      newer.put(parent, row);
                    }
                  }));
    }
    return reads;
  }

  /** The row as it will be once those changes have reached it. */
  Row applyTo(Row row) {
    Row reached = row;
    for (GroupSpec group : linked) {
      Row parent = newer.get(parentOf(row, group));
      Cell cell =
          parent == null
              ? null
              : new LinkRules(Edition.CURRENT)
                  .spread(row, NewerParents::leftOut, group, parent, row.sequence());
      reached = cell == null ? reached : reached.with(cell);
    }
    return reached;
  }

  private static @Nullable ItemId parentOf(Row whole, GroupSpec group) {
    return Parents.of(whole, group, NewerParents::leftOut);
  }

  private static Fields leftOut(int group) {
    throw new IllegalStateException("the feed reads whole rows, but one lacks group " + group);
  }
}
