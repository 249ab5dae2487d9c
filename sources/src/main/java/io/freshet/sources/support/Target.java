package io.freshet.sources.support;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** The group of an item, or of a parent, that an event is about. */
public record Target(ItemId id, int group) {
  private static final int PARENTS_AT_ONCE = 32;

  public static Target of(Change change) {
    return new Target(change.id(), change.group());
  }

  /** The row of each without its large values, read in as few calls as may be. */
  public static Map<Target, Row> read(Context context, Collection<Target> targets)
      throws InterruptedException {
    return read(context, targets, cell -> cell.withFields(null));
  }

  /**
   * @param part makes a cell small as soon as it arrives, since thousands may be read
   */
  public static Map<Target, Row> read(
      Context context, Collection<Target> targets, UnaryOperator<Cell> part)
      throws InterruptedException {
    UnaryOperator<Row> shrink =
        whole -> {
          Row row = whole;
          for (Cell cell : whole.cells()) {
            row = cell.carriesLargeValue() ? row.with(part.apply(cell)) : row;
          }
          return row;
        };
    List<ItemId> items =
        targets.stream()
            .filter(target -> !context.isLinked(target.group))
            .map(Target::id)
            .distinct()
            .toList();
    Map<ItemId, Row> ofItems =
        items.isEmpty() ? Map.of() : Task.await(context.staging().rows(items, shrink));
    Map<Target, Row> rows = new HashMap<>();
    for (List<Target> some : Iterables.partition(new HashSet<>(targets), PARENTS_AT_ONCE)) {
      Map<Target, CompletableFuture<Row>> parents = new HashMap<>();
      for (Target target : some) {
        if (context.isLinked(target.group)) {
          parents.put(target, context.staging().readParent(target.group, target.id));
        } else {
          rows.put(target, requireNonNull(ofItems.get(target.id)));
        }
      }
      for (Map.Entry<Target, CompletableFuture<Row>> parent : parents.entrySet()) {
        rows.put(parent.getKey(), shrink.apply(Task.await(parent.getValue())));
      }
    }
    return rows;
  }
}
