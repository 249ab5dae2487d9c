package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.ChildList;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.sql.ReadOnlyLogin;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The source and the group that are compared.
 *
 * @param context the connector's own, so that a repair takes the same steps as an event
 * @param group for a child table, as the children's own rows have it
 * @param filled the group as items have it
 * @param cluster the context in which ids are those of items
 */
public record Subject(
    Context cluster,
    Context context,
    Activity activity,
    GroupSpec group,
    GroupSpec filled,
    ReadOnlyLogin login,
    Supplier<Feed> feeds) {
  String source() {
    return activity.name();
  }

  boolean isOwner() {
    return group.id() == context.configuration().owner();
  }

  /** Whether a row of it, or the lack of one, can take an item out of search. */
  boolean decides() {
    return cluster.configuration().decidesWhatIsServed(filled);
  }

  Set<Integer> allFields() {
    return group.fields().stream().map(FieldSpec::id).collect(Collectors.toSet());
  }

  /** A child's own row also says which item it belongs to. */
  Set<Integer> hidingFields() {
    Set<Integer> hiding = cluster.configuration().hidingFields(filled);
    return filled.many() ? Sets.union(hiding, Set.of(ChildList.LEDGER)) : hiding;
  }

  /** Stands for a topic's partition in the places of the values that a comparison has written. */
  long stream() {
    return Hashing.farmHashFingerprint64().hashUnencodedChars("compared " + source()).asLong()
        >>> 1;
  }

  /** What staging holds under these ids. Of other groups it keeps only what can hide. */
  Map<ItemId, Row> read(Collection<ItemId> ids) throws InterruptedException {
    Map<ItemId, ItemId> addresses =
        Maps.toMap(ids, id -> group.link() == null ? id : ItemId.apart(group.id(), id.utf8()));
    Map<ItemId, Row> rows =
        ids.isEmpty()
            ? Map.of()
            : Task.await(context.staging().rows(List.copyOf(addresses.values()), this::shrunk));
    return Maps.transformValues(addresses, address -> requireNonNull(rows.get(address)));
  }

  private Row shrunk(Row whole) {
    Row row = whole;
    for (Cell cell : whole.cellsWithLargeValues()) {
      if (cell.group() != group.id()) {
        row = row.with(Sweep.withJudgedFieldsOnly(context.configuration(), cell));
      }
    }
    return row;
  }
}
