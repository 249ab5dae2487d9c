package io.freshet.testbed.simulate;

import io.freshet.control.layout.KeeperPlanner;
import io.freshet.control.wire.KeeperCall;
import io.freshet.control.wire.KeeperReply;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.Network;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Notes when each shard's cut rises, which is when a second of its three keepers tells of the
 * sequence. It only listens to the network, so timing a change adds no message.
 */
final class CutTimes {
  private record Call(NodeId caller, long number) {}

  /** The highest sequence that any keeper has told, and which keeper that was. */
  private static final class Shard {
    final NavigableMap<Long, Duration> reachedAt = new TreeMap<>(Map.of(0L, Duration.ZERO));
    long highest;
    NodeId keeper = new NodeId("none");
  }

  private final World world;
  private final Map<Call, Integer> ranges = new HashMap<>();
  private final Map<Integer, Shard> shards = new HashMap<>();

  CutTimes(World world) {
    this.world = world;
    world.network().observe(this::hear);
  }

  /** When the cut first held the sequence, if it does. */
  Optional<Duration> of(int shard, long sequence) {
    return Optional.ofNullable(shard(shard).reachedAt.ceilingEntry(sequence))
        .map(Map.Entry::getValue);
  }

  private void hear(Network.Message message) {
    if (message.body() instanceof KeeperCall call) {
      ranges.put(new Call(message.from(), message.header().call()), call.getRange());
    } else if (message.body() instanceof KeeperReply reply) {
      Integer range = ranges.remove(new Call(message.to(), message.header().call()));
      int places = Math.min(reply.getSequencesCount(), KeeperPlanner.SHARDS_A_RANGE);
      for (int place = 0; range != null && place < places; place++) {
        note(
            shard(range * KeeperPlanner.SHARDS_A_RANGE + place),
            message.from(),
            reply.getSequences(place));
      }
    }
  }

  private void note(Shard shard, NodeId keeper, long sequence) {
    long shared = keeper.equals(shard.keeper) ? 0 : Math.min(sequence, shard.highest);
    if (shared > shard.reachedAt.lastKey()) {
      shard.reachedAt.put(shared, world.now());
    }
    if (sequence > shard.highest) {
      shard.highest = sequence;
      shard.keeper = keeper;
    }
  }

  private Shard shard(int number) {
    return shards.computeIfAbsent(number, _ -> new Shard());
  }
}
