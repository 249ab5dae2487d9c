package io.freshet.search.replica;

import java.util.HashSet;
import java.util.Set;

/**
 * Why a node's indexes hold less than they are about to, so that its free heap is not yet room.
 *
 * @param hasMap whether the node knows which indexes it has
 * @param opening how many are being read from the disk
 * @param behind the shards whose replica has not reached the cut since it was opened
 */
public record Loading(boolean hasMap, int opening, Set<Integer> behind) {
  static final Loading AT_START = new Loading(false, 0, Set.of());

  /** Whether the node cannot tell its room for any shard. */
  public boolean isOpening() {
    return !hasMap || opening > 0;
  }

  Loading withMap() {
    return new Loading(true, opening, behind);
  }

  Loading plusOpening(int indexes) {
    return new Loading(hasMap, opening + indexes, behind);
  }

  Loading withBehind(int shard, boolean isBehind) {
    Set<Integer> shards = new HashSet<>(behind);
    boolean differs = isBehind ? shards.add(shard) : shards.remove(shard);
    return differs ? new Loading(hasMap, opening, Set.copyOf(shards)) : this;
  }
}
