package io.freshet.search.index.upkeep;

import io.freshet.search.index.column.Columns;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * What the parts of one shard's index share.
 *
 * @param logBuffers their size is that at which a record log starts its next file
 * @param cachedLogBytes a record log that is larger leaves the page cache to what ranking reads
 * @param heapBytes the node's heap, divided by its open indexes
 */
public record Workspace(
    Path folder,
    Columns columns,
    Lanes lanes,
    DiskRoom disk,
    Retired retired,
    Buffers logBuffers,
    LongSupplier cachedLogBytes,
    LongSupplier heapBytes,
    FileChecks checks) {
  public Workspace(
      Path folder,
      Columns columns,
      Lanes lanes,
      DiskRoom disk,
      Retired retired,
      Buffers logBuffers,
      LongSupplier cachedLogBytes,
      LongSupplier heapBytes) {
    this(
        folder,
        columns,
        lanes,
        disk,
        retired,
        logBuffers,
        cachedLogBytes,
        heapBytes,
        new FileChecks(lanes.urgent()));
  }
}
