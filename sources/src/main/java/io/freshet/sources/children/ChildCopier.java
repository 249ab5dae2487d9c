package io.freshet.sources.children;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.FieldsReader;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * For a connector that stages each child as a row of its own, and so orders, withholds and sweeps
 * it like any other. After each write this copies the rows to their items, at the versions at which
 * the rows are served. It answers only then, so after a crash the write and the copy come again.
 *
 * @param items the context in which the group's ids are those of items
 * @param itemOfUnfit by key, the item that an event named whose other values could not be read
 */
public record ChildCopier(
    Context items,
    GroupSpec group,
    Activity activity,
    Function<ItemId, @Nullable ItemId> itemOfUnfit)
    implements WriteStep {
  private static final WriteResult TOO_LARGE =
      WriteResult.refused(Outcome.INVALID, "its item has more children than a group has room for");

  /** The context for the connector, in which the group's ids are the children's keys. */
  public Context ofChildRows() {
    return before(rows());
  }

  private Context rows() {
    return items.ofChildRows(group);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    List<WriteResult> results = Task.await(WriteStep.send(rows(), origin, changes));
    Set<ItemId> keys = new LinkedHashSet<>();
    for (int i = 0; i < changes.size(); i++) {
      if (!results.get(i).outcome().asksForResend() && !(changes.get(i) instanceof Change.Seen)) {
        keys.add(changes.get(i).id());
      }
    }
    Map<ItemId, OwnRow> read = new LinkedHashMap<>(OwnRow.read(items, group.id(), keys));
    read.putAll(withItemsOfUnfit(origin, List.copyOf(read.values())));
    Map<String, WriteResult> refusals = copy(origin, List.copyOf(read.values()));
    List<Change> departures =
        read.values().stream()
            .filter(row -> row.cell().owed() == null && !row.formerItems().isEmpty())
            .map(row -> row.withFormerItems(List.of()))
            .toList();
    var _ = WriteStep.send(rows(), origin, departures);
    List<WriteResult> answers = new ArrayList<>(results);
    for (int i = 0; i < changes.size() && !refusals.isEmpty(); i++) {
      if (changes.get(i).stated() instanceof Change.Valued value) {
        answers.set(i, refusals.getOrDefault(value.id().toString(), results.get(i)));
      }
    }
    return answers;
  }

  /** A child that cannot be read may be what hides its item, so the item must know of it. */
  private Map<ItemId, OwnRow> withItemsOfUnfit(Origin origin, List<OwnRow> rows)
      throws InterruptedException {
    List<Change> notes = new ArrayList<>();
    for (OwnRow row : rows) {
      ItemId item = row.cell().owed() == null ? null : itemOfUnfit.apply(row.key());
      if (item != null && !row.items().contains(item)) {
        List<ItemId> former = new ArrayList<>(row.formerItems());
        former.add(item);
        notes.add(row.withFormerItems(former));
      }
    }
    var _ = rows().deliver(origin, notes, activity);
    return OwnRow.read(items, group.id(), notes.stream().map(Change::id).toList());
  }

  /** Gives, by key, the answers to children that their items had no room for. Those are owed. */
  private Map<String, WriteResult> copy(Origin origin, List<OwnRow> rows)
      throws InterruptedException {
    Map<ItemId, List<Child>> byItem = new LinkedHashMap<>();
    for (OwnRow row : rows) {
      for (ItemId item : row.items()) {
        byItem.computeIfAbsent(item, _ -> new ArrayList<>()).add(childIn(item, row));
      }
    }
    List<Change.Children> copies = new ArrayList<>();
    byItem.forEach((item, children) -> copies.add(withinLimit(item, children)));
    List<WriteResult> results = items.deliver(origin, copies, activity);
    Map<String, WriteResult> refusals = new HashMap<>();
    List<Change> withheld = new ArrayList<>();
    for (int i = 0; i < copies.size(); i++) {
      Change.Children copy = copies.get(i);
      List<Child> meant = requireNonNull(byItem.get(copy.id()));
      WriteResult result = copy.children().equals(meant) ? results.get(i) : TOO_LARGE;
      if (result.outcome().isFailure()) {
        meant.stream()
            .filter(child -> child.state() == Child.State.LIVE)
            .forEach(child -> refusals.put(child.key(), result));
        withheld.add(withoutValues(copy.id(), meant));
      }
    }
    var _ = items.deliver(origin, withheld, activity);
    return refusals;
  }

  /** No log entry has room for much more than a group has. */
  private Change.Children withinLimit(ItemId item, List<Child> children) {
    Change.Children copy = Change.Children.some(item, group.id(), children);
    return copy.valueBytes() <= 2 * FieldsReader.MAX_GROUP_BYTES
        ? copy
        : withoutValues(item, children);
  }

  private Change.Children withoutValues(ItemId item, List<Child> children) {
    return Change.Children.some(
        item,
        group.id(),
        children.stream()
            .map(child ->
                child.state() == Child.State.LIVE
                    ? Child.owed(child.key(), child.version())
                    : child)
            .toList());
  }

  private static Child childIn(ItemId item, OwnRow row) {
    Cell cell = row.cell();
    String key = row.key().toString();
    Version version = requireNonNull(cell.highestShown());
    if (cell.owed() != null) {
      return Child.owed(key, version);
    }
    return item.equals(row.item())
        ? Child.live(key, version, cell.valueOrEmpty(_ -> Fields.EMPTY))
        : Child.removed(key, version);
  }
}
