package io.freshet.sources.postgres.log;

import io.freshet.model.Change;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.refetch.HarmlessDebts;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.stream.Reading;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A row as a change in the log left it.
 *
 * @param xid its transaction
 * @param mustBeRead whether the log and staging together cannot tell all its values
 * @param given what to stage if the row has only its id: its removal, or a change of children
 */
record LoggedRow(Table.Tuple row, long xid, boolean mustBeRead, @Nullable Change given) {
  LoggedRow(Table.Tuple row, long xid, boolean mustBeRead) {
    this(row, xid, mustBeRead, null);
  }

  /**
   * Its version with the transaction, by which {@code RowFetcher} knows when the table shows it,
   * and with what {@link HarmlessDebts} must know.
   */
  Version versionToRead() {
    Table.Tuple verdict = verdict();
    boolean isHarmless = verdict != null && !mayHideOnceDeleted(verdict);
    return row.place().withPart(Epoch.XID_PART, isHarmless ? xid | HarmlessDebts.MARK : xid);
  }

  /**
   * The fields that would outlast a parent whose row the log gives in part. Null for any other row,
   * and if the log lacks one of them.
   */
  Table.@Nullable Tuple verdict() {
    GroupSpec group = row.table().group();
    Set<Integer> outlasting = row.table().mapping().outlastingFields();
    if (outlasting.isEmpty() || !row.isPartial()) {
      return null;
    }
    @Nullable Object[] values = row.values().clone();
    for (int i = 1; i < values.length; i++) {
      values[i] = outlasting.contains(group.fields().get(i - 1).id()) ? values[i] : null;
    }
    Table.Tuple verdict = new Table.Tuple(row.table(), row.place(), values, false);
    return !verdict.isPartial() && verdict.isUsable() ? verdict : null;
  }

  static boolean mayHideOnceDeleted(Table.Tuple verdict) {
    return verdict.hides() || !verdict.table().mapping().leavesOnlyBans();
  }

  /** The position of its transaction's commit. */
  long commit() {
    return row.place().part(1);
  }

  int group() {
    return row.table().group().id();
  }

  LoggedRow completedBy(Table.Tuple read) {
    return new LoggedRow(
        new Table.Tuple(row.table(), versionToRead(), read.values(), row.isCreation()), xid, false);
  }

  /** Its values or, if they must still be read, the announcement of its version. */
  Reading reading() {
    if (given != null) {
      return Reading.of(row, given);
    }
    if (!mustBeRead) {
      return row.reading(row.place(), versionToRead());
    }
    return Reading.of(
        row.abridged(),
        row.isCreation()
            ? new Change.AnnounceCreation(row.id(), group(), versionToRead(), null)
            : new Change.Announce(row.id(), group(), versionToRead()));
  }
}
