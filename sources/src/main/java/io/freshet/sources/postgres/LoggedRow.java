package io.freshet.sources.postgres;

import io.freshet.model.Version;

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
}
