package io.freshet.control;

import io.freshet.consensus.Replica;
import io.freshet.consensus.StateMachine;
import io.freshet.control.wire.LedShard;
import io.freshet.control.wire.ShardReport;
import io.freshet.runtime.KeyValueStore;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The staging replicas that placement has put on this node. Use it on the loop.
 *
 * @param <M> the state machine
 * @param <R> the result of applying an entry
 */
public interface ShardReplicas<M extends StateMachine<R>, R> {
  /** Makes a shard's machine over its store, at start and after each installed snapshot. */
  interface Machines<M> {
    M create(int shard, KeyValueStore store);
  }

  /** By shard. It changes as replicas come and go. */
  SortedMap<Integer, Replica<M, R>> local();

  /** Tells the control leader how a shard stands while this node leads it, and null after that. */
  void report(int shard, @Nullable ShardReport report);

  /** Says how to read, for a recovery of the control group, what a shard's own log knows. */
  void describeBy(Function<M, LedShard.Builder> description);

  /** Tells it how many items a shard has that this node leads. */
  void reportItems(int shard, long items);

  /** Tells every node that a shard's cut holds all that it had acknowledged by this moment. */
  void reportCut(int shard, long currentAsOfNanos);
}
