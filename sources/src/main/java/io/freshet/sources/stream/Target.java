package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The group of an item, or of a parent, that an event is about. */
public record Target(ItemId id, int group) {
  public static Target of(Change change) {
    return new Target(change.id(), change.group());
  }

  /** The row of each, read in as few calls as may be. */
  public static Map<Target, Row> read(Context context, Collection<Target> targets)
      throws InterruptedException {
    List<ItemId> items =
        targets.stream()
            .filter(target -> !context.isLinked(target.group))
            .map(Target::id)
            .distinct()
            .toList();
    Map<Target, CompletableFuture<Row>> parents = new HashMap<>();
    for (Target target : targets) {
      if (context.isLinked(target.group)) {
        parents.computeIfAbsent(target, _ -> context.staging().readParent(target.group, target.id));
      }
    }
    Map<ItemId, Row> ofItems =
        items.isEmpty() ? Map.of() : Task.await(context.staging().rows(items));
    Map<Target, Row> rows = new HashMap<>();
    for (Target target : targets) {
      CompletableFuture<Row> parent = parents.get(target);
      rows.put(
          target, parent != null ? Task.await(parent) : requireNonNull(ofItems.get(target.id)));
    }
    return rows;
  }
}
