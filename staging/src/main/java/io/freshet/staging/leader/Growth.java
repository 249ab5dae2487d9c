package io.freshet.staging.leader;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.config.Configuration;
import io.freshet.staging.rules.FieldEdits;
import io.freshet.staging.rules.Overtaking;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.wire.Batch;
import org.jspecify.annotations.Nullable;

/** Upper bounds on the memory that changes add to a search replica, for as long as they stand. */
final class Growth {
  /** A value in the emptiest page that a column makes for new values. */
  static final int VALUE_BYTES = 48;

  /** An item's place, before it has any value. */
  static final int ITEM_BYTES = 128;

  /** A value is encoded in no less. */
  private static final int LEAST_ENCODED_BYTES = 2;

  private Growth() {}

  /** Reads neither the changes nor their rows. */
  static long atMost(Batch batch, Configuration configuration) {
    int widest = configuration.groups().stream().mapToInt(g -> g.fields().size()).max().orElse(0);
    long values =
        Math.min((long) batch.getCount() * widest, batch.getChanges().size() / LEAST_ENCODED_BYTES);
    return values * VALUE_BYTES + (long) batch.getCount() * ITEM_BYTES;
  }

  /** Of so many items that have a value in every field. */
  static long ofFullItems(long items, Configuration configuration) {
    long fields = configuration.groups().stream().mapToInt(g -> g.fields().size()).sum();
    return items * (ITEM_BYTES + fields * VALUE_BYTES);
  }

  /** A new item costs its place, and any change costs the fields that had no value. */
  static long of(Change change, Rows.Held held) {
    if (held.row.isDeleted() && !Overtaking.creates(change)) {
      return 0;
    }
    boolean isNew = held.row.isDeleted() || held.row.sequence() == 0;
    Fields before = isNew ? Fields.EMPTY : held.row.cell(change.group()).valueOrEmpty(held);
    return (isNew ? ITEM_BYTES : 0) + between(before, valuesOf(change));
  }

  static long between(Fields before, Fields value) {
    @Nullable Object[] after = value.toArray(0);
    @Nullable Object[] old = before.toArray(after.length);
    long bytes = 0;
    for (int field = 0; field < after.length; field++) {
      boolean isValue = after[field] != null && !(after[field] instanceof Fields.Marker);
      bytes += isValue && old[field] == null ? VALUE_BYTES : 0;
    }
    return bytes;
  }

  /** Whether the change may add to a stored value that it keeps. */
  static boolean merges(Change change) {
    return switch (change.unplaced()) {
      case Change.Patch _, Change.Amend _ -> true;
      case Change.Replay replay -> merges(replay.change());
      default -> false;
    };
  }

  /** The bytes of a group's value once the change is applied to the staged one. */
  static int bytesAfter(Change change, Rows.Held held) {
    Fields sent = valuesOf(change);
    if (!merges(change)) {
      return sent.bytes().length;
    }
    Fields stored = held.row.cell(change.group()).valueOrEmpty(held);
    return (change.unplaced() instanceof Change.Patch
            ? FieldEdits.patch(stored, sent)
            : FieldEdits.amend(stored, sent))
        .bytes()
        .length;
  }

  /** The bytes of a group's value as it is staged. */
  static int bytesOf(Cell cell, Rows.Held held) {
    return cell.valueOrEmpty(held).bytes().length;
  }

  static Fields valuesOf(Change change) {
    return switch (change.unplaced()) {
      case Change.Valued valued -> valued.fields();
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
