package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.wire.MovedBulkDebts;
import io.freshet.staging.wire.MovedRows;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Takes to a child which of the moved rows' lookups are bulk work, since no row says so. */
public final class MovingDebts {
  private final Shard child;
  private final Map<Integer, Set<Integer>> hashesByGroup = new TreeMap<>();

  MovingDebts(Shard child, MovedRows moved) {
    this.child = child;
    for (MovedBulkDebts debts : moved.getBulkDebtsList()) {
      hashesByGroup.put(debts.getGroup(), new HashSet<>(debts.getIdHashesList()));
    }
  }

  public static void noteIn(MovedRows.Builder moved, Shard parent) {
    for (GroupSpec group : parent.groups()) {
      if (group.lookup() != null && parent.debts.hasBulk(group.id())) {
        MovedBulkDebts.Builder debts = moved.addBulkDebtsBuilder().setGroup(group.id());
        for (ByteReader in = new ByteReader(moved.getRows()); in.hasMore(); ) {
          ItemId id = ItemId.fromUtf8(in.sized());
          if (parent.debts.isAnnouncedInBulk(id, Row.wrap(in.sized()), group)) {
            debts.addIdHashes(id.hash());
          }
        }
      }
    }
  }

  /** Call it once the child has the row. */
  void relist(ItemId id, long nowNanos) {
    hashesByGroup.forEach((group, hashes) ->
        child.debts.relist(
            id,
            child.rows.get(id).row,
            requireNonNull(child.configuration()).group(group),
            hashes.contains(id.hash()),
            nowNanos));
  }
}
