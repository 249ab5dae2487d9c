package io.freshet.consensus;

import com.google.protobuf.ByteString;
import io.freshet.runtime.NodeId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one Raft group. Use it on the loop, where its futures complete too.
 *
 * @param <M> the state machine
 * @param <R> the result of applying an entry
 */
public interface Replica<M extends StateMachine<R>, R> {
  /**
   * The machine, or null while the replica must not answer. Installing a snapshot makes a new one.
   */
  @Nullable M machine();

  boolean isLeader();

  /** The leader as far as this node knows. */
  @Nullable NodeId leader();

  /**
   * Completes once a majority has fsynced the entry and it is applied here. Entries are applied in
   * the order of the calls. Fails with {@link NotLeaderException} if the entry surely never will be
   * applied, and else with {@link io.freshet.runtime.UnavailableException}. It never hangs.
   */
  CompletableFuture<R> propose(ByteString entry);

  /**
   * Completes once the machine reflects every entry committed before this call, so that a read of
   * it is linearizable. Only a leader can; it fails as {@link #propose} does.
   */
  CompletableFuture<Void> readBarrier();
}
