package io.freshet.staging.room;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.wire.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit of room in a search replica's memory. A value fills one slot, and an item three more.
 */
public final class ItemSlots {
  /** No value takes more, even in the emptiest page of a column. Most take a tenth of it. */
  private static final int BYTES = 48;

  private static final int OF_AN_ITEM = 3;

  /** A larger write to a group that can hide has to fit like any other. */
  static final int OF_A_TAKEDOWN = OF_AN_ITEM + 8;

  /** A value is encoded in no less. */
  private static final int LEAST_ENCODED_BYTES = 2;

  private ItemSlots() {}

  /** How many are sure to fit in so much memory. */
  public static long in(long bytes) {
    return bytes / BYTES;
  }

  static long ofAFullItem(List<GroupSpec> groups) {
    return OF_AN_ITEM + groups.stream().mapToLong(group -> group.fields().size()).sum();
  }

  /** Reads neither the changes nor their rows. */
  static long atMost(Batch batch, Configuration configuration) {
    int widest = configuration.groups().stream().mapToInt(g -> g.fields().size()).max().orElse(0);
    long values =
        Math.min((long) batch.getCount() * widest, batch.getChanges().size() / LEAST_ENCODED_BYTES);
    return values + (long) batch.getCount() * OF_AN_ITEM;
  }

  /** For a change that the row's tombstone, if it has one, does not refuse. */
  static long addedBy(Change change, Rows.Held held) {
    return held.row.isDeleted() || held.row.sequence() == 0
        ? OF_AN_ITEM + between(Fields.EMPTY, valuesOf(change))
        : between(held.row.cell(change.group()).valueOrEmpty(held), valuesOf(change));
  }

  /** The fields that had no value. */
  static long between(Fields before, Fields value) {
    @Nullable Object[] after = value.toArray(0);
    @Nullable Object[] old = before.toArray(after.length);
    long slots = 0;
    for (int field = 0; field < after.length; field++) {
      boolean isValue = after[field] != null && !(after[field] instanceof Fields.Marker);
      slots += isValue && old[field] == null ? 1 : 0;
    }
    return slots;
  }

  static Fields valuesOf(Change change) {
    return switch (change.unplaced()) {
      case Change.Valued valued -> valued.fields();
      case Change.Children some when !some.children().isEmpty() ->
          some.children().getFirst().fields();
      case Change.Expect expect -> expect.fields();
      case Change.Add add -> add.amounts();
      case Change.Patch patch -> patch.fields();
      case Change.AsOf row -> row.fields();
      case Change.Restore restore -> restore.fields();
      case Change.Replay replay -> valuesOf(replay.change());
      default -> Fields.EMPTY;
    };
  }
}
