package io.freshet.control.group;

import com.google.protobuf.ByteString;
import io.freshet.control.CollectionId;
import io.freshet.control.layout.Layout;
import io.freshet.control.layout.Observations;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Split;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the control leader keeps for one collection, beside the layout. */
final class CollectionWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CollectionWatch.class);

  private final CollectionId id;
  private final EpochEnder epochEnder;
  private final Map<Integer, Split.Stage> stages = new HashMap<>();
  private ByteString configuration = ByteString.EMPTY;
  private Collection<String> sources = List.of();

  CollectionWatch(Environment env, CollectionId id, ControlServer.Sealer sealer, Runnable replan) {
    this.id = id;
    epochEnder = new EpochEnder(env, epoch -> sealer.seal(id, epoch), replan);
  }

  /**
   * Begins to seal the epochs that are ending, and gives what the planner must know of this
   * collection.
   */
  Observations follow(Layout whole, Observations ofNodes) {
    Layout own = whole.of(id);
    epochEnder.follow(own.epochs());
    if (!configuration.equals(own.configuration())) {
      configuration = own.configuration();
      sources = Configuration.decode(configuration).sources().keySet();
    }
    return ofNodes.of(id, sources, Map.copyOf(epochEnder.floors()));
  }

  void logSplits(List<Shard> changed) {
    for (Shard shard : changed) {
      Split split = shard.getSplit();
      if (shard.hasSplit() && stages.put(shard.getNumber(), split.getStage()) != split.getStage()) {
        LOG.info(
            id.about("shard {}, split from shard {}, is at {}"),
            shard.getNumber(),
            split.getParent(),
            split.getStage());
      }
    }
  }
}
