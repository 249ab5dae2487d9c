package io.freshet.control;

import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The control group as one node sees it.
 *
 * @param leader null unless this node has heard from a leader lately
 * @param moving how many replicas are catching up or handing over
 * @param problem why this node has no map yet or gets no news of it, for the operator
 * @param shardsWanted how many shards there will be once the splits that were begun or asked for
 *     have ended
 * @param dutiesLeft for each draining node, what the cluster still relies on it for
 */
public record ControlStatus(
    @Nullable NodeId leader,
    List<NodeId> controllers,
    int stagingCopies,
    int searchCopies,
    int moving,
    @Nullable String problem,
    int shardsWanted,
    boolean automaticSplits,
    Map<NodeId, List<String>> dutiesLeft) {}
