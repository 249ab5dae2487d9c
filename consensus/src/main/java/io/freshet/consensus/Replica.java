package io.freshet.consensus;

import com.google.protobuf.ByteString;
import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one Raft group. Use it on the loop, where its futures complete too.
 *
 * @param <M> the state machine
 * @param <R> the result of applying an entry
 */
public interface Replica<M extends StateMachine<R>, R> {
  /** The proposal of a larger entry fails. */
  int MAX_ENTRY_BYTES = 8 << 20;

  /**
   * The machine, or null while the replica must not answer. Installing a snapshot makes a new one.
   */
  @Nullable M machine();

  /** Whether it leads, and its machine has applied all that was committed before its term. */
  boolean isLeader();

  /** The leader as far as this node knows. */
  @Nullable NodeId leader();

  /**
   * Completes once a majority has fsynced the entry and it is applied here. Entries are applied in
   * the order of the calls. Fails with {@link NotLeaderException} if the entry surely never will be
   * applied, and else with {@link io.freshet.runtime.UnavailableException}. It never hangs.
   */
  default CompletableFuture<R> propose(ByteString entry) {
    return propose(entry, Urgency.ORDINARY);
  }

  /** The same for an entry that may use more of the disks' last room. */
  CompletableFuture<R> propose(ByteString entry, Urgency urgency);

  /**
   * Completes once the machine reflects every entry committed before this call, so that a read of
   * it is linearizable. Only a leader can; it fails as {@link #propose} does.
   */
  CompletableFuture<Void> readBarrier();

  /** The committed membership as far as this node knows. Empty until it has joined. */
  Members members();

  /** While it leads: the voters that lack entries which were committed seconds ago, sorted. */
  List<NodeId> lagging();

  /**
   * Whether entries may hold more than they must. Once much of the log is kept for a member that
   * lags, that would bring a copy of the whole store nearer.
   */
  boolean hasLogToSpare();

  /**
   * On a leader: sends a voter no entries for the next ten seconds, as long as the others are a
   * majority that commits them. It will need a copy of the store afterwards. Null ends that.
   */
  void leaveOut(@Nullable NodeId voter);

  /**
   * Sets the nodes that should be the voters. While this replica leads, it works towards them one
   * safe step at a time: it adds a node that has opened the group as a learner, promotes it once it
   * has caught up, and only then removes another, handing leadership over before it is removed
   * itself. A node's own former replica is removed just before the promotion. Give every replica
   * the current list, since any may come to lead.
   */
  void reconcile(List<NodeId> desired);

  /**
   * Hands leadership to a voter that is up to date. Completes once this replica no longer leads, or
   * fails with {@link io.freshet.runtime.UnavailableException} within a second.
   */
  CompletableFuture<Void> transferLeadership(NodeId to);

  /**
   * Runs a listener, as a loop task, after the machine, the leader, the members or those that lag
   * change.
   */
  void onChange(Runnable listener);
}
