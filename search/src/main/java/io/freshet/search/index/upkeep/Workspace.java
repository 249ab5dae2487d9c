package io.freshet.search.index.upkeep;

import io.freshet.search.index.column.Columns;
import java.nio.file.Path;

/**
 * What the parts of one shard's index share.
 *
 * @param logBuffers their size is that at which a record log starts its next file
 */
public record Workspace(
    Path folder, Columns columns, Lanes lanes, Retired retired, Buffers logBuffers) {}
