package io.freshet.control;

import io.freshet.model.config.Plan;
import io.freshet.runtime.NodeId;
import java.util.concurrent.CompletableFuture;

/**
 * What an operator can ask of the cluster, through any node and from any thread. Futures complete
 * on the loop. They fail with {@link io.freshet.model.InvalidInputException} if the request is
 * refused, and else with {@link io.freshet.runtime.UnavailableException}; repeating one is safe.
 */
public interface Admin {
  /** What applying this text would do. It changes nothing. */
  CompletableFuture<Plan> plan(String yaml);

  /** Applies a configuration that needs no rebuild, and completes once every live node has it. */
  CompletableFuture<Plan> apply(String yaml);

  /**
   * Starts to move everything off a node. Once it holds nothing and is stopped, the cluster forgets
   * it. For a dead node, this ends the wait for its return.
   */
  CompletableFuture<Void> drain(NodeId node);

  CompletableFuture<Void> undrain(NodeId node);

  CompletableFuture<Void> setStagingCopies(int copies);

  CompletableFuture<Void> setSearchCopies(int copies);

  /** Answers at once, from what this node knows. */
  ControlStatus status();
}
