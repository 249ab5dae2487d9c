package io.freshet.sources.children;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.rules.ChildRows;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A child's own row, as staging had it. */
public record OwnRow(ItemId key, Cell cell) {
  /** By key, in as few calls as may be. */
  public static Map<ItemId, OwnRow> read(Context context, int group, Collection<ItemId> keys)
      throws InterruptedException {
    Map<ItemId, ItemId> ids = Maps.toMap(keys, key -> ItemId.apart(group, key.utf8()));
    Map<ItemId, Row> rows =
        ids.isEmpty()
            ? Map.of()
            : Task.await(context.staging().rows(List.copyOf(ids.values()), row -> row));
    return Maps.toMap(
        ids.keySet(), key -> new OwnRow(key, requireNonNull(rows.get(ids.get(key))).cell(group)));
  }

  /** Null if the child is gone, or belongs to no item. */
  public @Nullable ItemId item() {
    return ChildRows.itemIn(cell.fields());
  }

  public List<ItemId> formerItems() {
    return cell.marks().lineage().formerItems();
  }

  /** All that may list the child. */
  public List<ItemId> items() {
    return Stream.concat(formerItems().stream(), Optional.ofNullable(item()).stream()).toList();
  }

  /** The change that gives it other former items, unless it has changed since. */
  public Change withFormerItems(List<ItemId> items) {
    return new Change.FormerItems(key, cell.group(), requireNonNull(cell.highestShown()), items);
  }
}
