package io.freshet.sources.postgres.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.sources.children.OwnRow;
import io.freshet.sources.postgres.catalog.ChildKey;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes changes of children that were read from their table. Call it only once staging has every
 * commit that the reading showed.
 */
public record ReadChildren(Context context, Activity activity, Origin origin, Table table) {
  private ChildKey key() {
    return requireNonNull(table.childKey());
  }

  /** Stages one page of a snapshot of a table that has a key. */
  public void stagePage(List<Table.Tuple> rows, Version version, Sink sink)
      throws InterruptedException {
    refuseUnusableIds(rows, version, sink);
    List<ItemId> items = ChildReader.itemsOf(rows);
    ListMultimap<ItemId, Table.Tuple> lodged = lodge(rows, Maps.toMap(items, _ -> version));
    for (ItemId item : lodged.keySet()) {
      stage(item, lodged.get(item), version, Extent.SOME, sink);
    }
  }

  public void refuseUnusableIds(List<Table.Tuple> rows, Version version, Sink sink)
      throws InterruptedException {
    for (Table.Tuple row : rows) {
      if (row.values()[0] != null && row.item() == null) {
        row.stage(sink, version, version);
      }
    }
  }

  /**
   * The rows that these items are to list. It goes by the children's own rows, which are ahead of
   * their items, so the answer may show part of a transaction until the stream has passed them.
   */
  public ListMultimap<ItemId, Table.Tuple> lodgeAll(
      ChildReader.Families families, List<ItemId> items, Version version)
      throws InterruptedException {
    return lodge(
        families.isTooMany() ? List.of() : families.rows().values(),
        Maps.toMap(items, _ -> version));
  }

  /** Stages all that the table has of some items, as {@link #lodgeAll} gave it. */
  public void stageAll(
      ChildReader.Families families,
      List<ItemId> items,
      ListMultimap<ItemId, Table.Tuple> lodged,
      Version version,
      Sink sink)
      throws InterruptedException {
    for (ItemId item : items) {
      if (families.isTooMany()) {
        String reason = table.mapping().table() + ": the item has more children than fit a group";
        sink.reject(
            table.naming(item, version), new Rejection(item, table.group().id(), version, reason));
      } else {
        stage(item, lodged.get(item), version, Extent.ALL_FOUND, sink);
      }
    }
  }

  private void stage(ItemId item, List<Table.Tuple> rows, Version version, Extent extent, Sink sink)
      throws InterruptedException {
    List<Child> children = childrenOf(rows, version);
    sink.add(
        new Change.Children(item, table.group().id(), version, children, extent, null),
        table.naming(item, version));
    for (int i = 0; i < rows.size(); i++) {
      if (children.get(i).state() == Child.State.OWED) {
        rows.get(i).stage(sink, version, version);
      }
    }
  }

  /**
   * The answers to some items' debts.
   *
   * @param floor the table's, as it was after the reading; null if the log names each deleted
   *     takedown
   */
  public List<Change> paying(
      ChildReader.Families families, Map<ItemId, Version> debts, @Nullable Version floor)
      throws InterruptedException {
    ListMultimap<ItemId, Table.Tuple> rows = lodge(families.rows().values(), debts);
    Map<ItemId, Row> staged =
        floor != null && !debts.isEmpty()
            ? Task.await(context.staging().rows(List.copyOf(debts.keySet()), row -> row))
            : Map.of();

    List<Change> answers = new ArrayList<>();
    debts.forEach((item, debt) -> {
      List<Child> children = childrenOf(rows.get(item), debt);
      if (floor != null) {
        children.addAll(deleted(requireNonNull(staged.get(item)), children, floor, debt));
      }
      answers.add(
          new Change.Children(item, table.group().id(), debt, children, Extent.ALL_FOUND, null));
    });
    return answers;
  }

  /** A row that was there after the table's floor, and is gone, has gone by a change in the log. */
  private List<Child> deleted(Row staged, List<Child> found, Version floor, Version debt) {
    Set<String> keys = found.stream().map(Child::key).collect(Collectors.toSet());
    return ChildList.read(staged.cell(table.group().id()).valueOrEmpty(_ -> Fields.EMPTY)).stream()
        .filter(child ->
            child.state() != Child.State.REMOVED
                && !keys.contains(child.key())
                && !floor.isAfter(child.version()))
        .map(child -> Child.removed(child.key(), debt))
        .toList();
  }

  /** One for each row. A row that does not fit is owed. */
  public List<Child> childrenOf(List<Table.Tuple> rows, Version version) {
    Multiset<String> seen = HashMultiset.create();
    List<Child> children = new ArrayList<>();
    for (Table.Tuple row : rows) {
      String name =
          key().isMissing() ? row.keyByValues(seen.add(row.keyByValues(0), 1)) : row.childKey();
      children.add(row.asChild(name, version));
    }
    return children;
  }

  /**
   * Writes each child's item to its own row, before the item lists it, so that the stream knows
   * where to delete it. Gives the rows by item, without those that the stream has taken elsewhere.
   *
   * @param versions by item; the rows of any other are left out
   */
  private ListMultimap<ItemId, Table.Tuple> lodge(
      Collection<Table.Tuple> all, Map<ItemId, Version> versions) throws InterruptedException {
    List<Table.Tuple> rows =
        all.stream().filter(row -> row.item() != null && versions.containsKey(row.id())).toList();
    if (!key().needsOwnRows()) {
      return Multimaps.index(rows, Table.Tuple::id);
    }
    int group = table.group().id();
    List<Change.Put> puts =
        rows.stream()
            .map(row ->
                new Change.Put(
                    ItemId.of(row.childKey()),
                    group,
                    requireNonNull(versions.get(row.id())),
                    Fields.of(row.id().toString())))
            .toList();
    List<WriteResult> results = context.ofChildRows(table.group()).deliver(origin, puts, activity);
    Set<ItemId> lost = new HashSet<>();
    for (int i = 0; i < puts.size(); i++) {
      if (results.get(i).outcome() != Outcome.APPLIED) {
        lost.add(puts.get(i).id());
      }
    }
    Map<ItemId, OwnRow> own = OwnRow.read(context, group, lost);
    List<Table.Tuple> staying = new ArrayList<>();
    for (int i = 0; i < puts.size(); i++) {
      OwnRow later = own.get(puts.get(i).id());
      if (later == null || rows.get(i).id().equals(later.item())) {
        staying.add(rows.get(i));
      }
    }
    return Multimaps.index(staying, Table.Tuple::id);
  }
}
