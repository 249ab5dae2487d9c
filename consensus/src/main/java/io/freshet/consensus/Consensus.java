package io.freshet.consensus;

import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** All of a node's Raft groups. Make one for each node, and make and use it on the loop. */
@SuppressWarnings("DoNotCallSuggester")
public final class Consensus {
  private final Environment env;

  /** Recovers the log, which blocks. */
  public Consensus(Environment env) {
    this.env = env;
  }

  /**
   * Starts this node's replica of a group, from its disk if that holds the group. Otherwise the
   * group is founded if every founder has opened it with the same founders and none has ever held
   * it. In any other case the replica waits until a leader adds it.
   *
   * @param group lower-case letters, digits and dashes
   * @param founders empty if the group is known to exist
   * @param machines makes a machine over a store, at start and after each installed snapshot
   */
  public <M extends StateMachine<R>, R> Replica<M, R> open(
      String group, List<NodeId> founders, Function<KeyValueStore, M> machines) {
    throw new UnsupportedOperationException(env.self().address());
  }

  /**
   * Stops a replica, open or not, and deletes its data. Call it once the leader no longer lists
   * this node as a member. The group may be opened again when this completes.
   */
  public CompletableFuture<Void> remove(String group) {
    throw new UnsupportedOperationException();
  }

  /** The groups of which the disk holds a replica, sorted. */
  public List<String> groupsOnDisk() {
    throw new UnsupportedOperationException();
  }

  /** Hints that a peer's process has ended, so that the groups it led elect at once. */
  public void peerGone(NodeId peer) {
    throw new UnsupportedOperationException();
  }

  /** Hands over leadership where it can, then stops every replica and closes its store. */
  public CompletableFuture<Void> close() {
    throw new UnsupportedOperationException();
  }
}
