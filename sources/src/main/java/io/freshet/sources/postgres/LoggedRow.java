package io.freshet.sources.postgres;

import io.freshet.model.Change;
import io.freshet.model.Version;
import io.freshet.sources.stream.Sink;
import org.jspecify.annotations.Nullable;

/**
 * A row as a change in the log left it.
 *
 * @param xid its transaction
 * @param mustBeRead whether the log and staging together cannot tell all its values
 * @param removal what to stage if the row is deleted, and so has only its id
 */
record LoggedRow(Table.Tuple row, long xid, boolean mustBeRead, @Nullable Change removal) {
  LoggedRow(Table.Tuple row, long xid, boolean mustBeRead) {
    this(row, xid, mustBeRead, null);
  }

  /**
   * Its version with the transaction, by which {@link RowFetcher} knows when the table shows it.
   */
  Version versionToRead() {
    return row.place().withPart(RowFetcher.XID_PART, xid);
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

  /** Hands a sink its values or, if they must still be read, the announcement of its version. */
  void stage(Sink sink) throws InterruptedException {
    if (removal != null) {
      sink.add(removal, row);
    } else if (!mustBeRead) {
      row.stage(sink, row.place(), versionToRead());
    } else if (row.isCreation()) {
      sink.add(
          new Change.AnnounceCreation(row.id(), group(), versionToRead(), null), row.abridged());
    } else {
      sink.add(new Change.Announce(row.id(), group(), versionToRead()), row.abridged());
    }
  }
}
