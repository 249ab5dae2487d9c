package io.freshet.assembly;

import com.google.protobuf.ByteString;
import io.freshet.search.replica.wire.Generation;

/**
 * The records of one page of a scan.
 *
 * @param next the id from which the scan goes on; empty after the last page
 */
record ScanPage(Generation records, ByteString next) {
  long asOf() {
    return records.getAsOf();
  }

  long bytes() {
    return records.getRecords().size();
  }
}
