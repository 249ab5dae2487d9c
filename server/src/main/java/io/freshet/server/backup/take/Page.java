package io.freshet.server.backup.take;

import io.freshet.server.backup.folder.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Some of a shard, or of the cluster's other state.
 *
 * @param lines the rows of a cluster of 0.4.0 or earlier
 * @param next where the next page starts; null after the last
 * @param diverged whether the run that it was to build on is of another history
 */
public record Page(
    @Nullable List<Block> blocks,
    @Nullable List<String> lines,
    List<JsonNode> state,
    @Nullable String next,
    @Nullable Boolean diverged) {}
