package io.freshet.sources.postgres;

import io.freshet.model.Change;
import io.freshet.model.Version;
import io.freshet.sources.stream.Sink;

/**
 * A row as a change in the log left it.
 *
 * @param xid its transaction
 * @param mustBeRead whether the log and staging together cannot tell all its values
 */
record LoggedRow(Table.Tuple row, long xid, boolean mustBeRead) {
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
    if (!mustBeRead) {
      row.stage(sink, row.place(), versionToRead());
    } else if (row.isCreation()) {
      sink.add(
          new Change.AnnounceCreation(row.id(), group(), versionToRead(), null), row.abridged());
    } else {
      sink.add(new Change.Announce(row.id(), group(), versionToRead()), row.abridged());
    }
  }
}
