package io.freshet.control;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.Plan;
import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What an operator can ask of the cluster and of one of its collections, through any node and from
 * any thread. Futures complete on the loop. They fail with {@link
 * io.freshet.model.InvalidInputException} if the request is refused, and else with {@link
 * io.freshet.runtime.UnavailableException}; repeating one is safe.
 */
public interface Admin {
  /** What applying this text would do. It changes nothing. */
  CompletableFuture<Plan> plan(String yaml);

  /** What returning to the configuration that the present one replaced would do. */
  CompletableFuture<Plan> planRollback();

  /** The present configuration, read linearizably. */
  CompletableFuture<Configuration> configuration();

  /** Brings this node's map up to every change made before the call, or fails within seconds. */
  CompletableFuture<Void> catchUp();

  /**
   * Makes this the configuration, if it is the present one or has the next version. Completes once
   * every live node has it.
   */
  CompletableFuture<Void> install(Configuration next);

  /** Plans and installs. A change that needs a second index has then only begun. */
  default CompletableFuture<Plan> apply(String yaml) {
    return plan(yaml).thenCompose(plan -> install(plan.next()).thenApply(_ -> plan));
  }

  /**
   * Starts to move everything off a node. Once it holds nothing and is stopped, the cluster forgets
   * it. For a dead node, this ends the wait for its return.
   */
  CompletableFuture<Void> drain(NodeId node);

  CompletableFuture<Void> undrain(NodeId node);

  CompletableFuture<Void> setStagingCopies(int copies);

  /** With 0, the cluster chooses: three, and more where machines are spare or slow. */
  CompletableFuture<Void> setSearchCopies(int copies);

  /** Starts to split shards, the widest first, until there are this many. */
  CompletableFuture<Void> splitInto(int shards);

  /** Says whether shards are split as nodes join and items pile up. */
  CompletableFuture<Void> setAutomaticSplits(boolean automatic);

  /** What making a collection from this text would do. It changes nothing. */
  CompletableFuture<Plan> planCollection(String name, String yaml);

  /**
   * Makes a collection with its first configuration, which must have been checked. Completes once
   * every live node has it.
   */
  CompletableFuture<Void> create(String name, Configuration first);

  /** Drops this collection for good. Completes once every live node has stopped serving it. */
  CompletableFuture<Void> drop();

  /** By this node's map, and at once. */
  Upgrade upgrade();

  /**
   * Raises the cluster to the level that all its nodes have, after which none can go back.
   * Completes once every live node has reached it.
   */
  CompletableFuture<Void> finishUpgrade();

  /** The copies on live nodes that have not caught up, in words, as the control leader sees it. */
  CompletableFuture<List<String>> missingCopies();

  /** Names the slow nodes, slow disks and lossy links. The cluster works around all of these. */
  CompletableFuture<List<String>> warnings();

  /** Answers at once, from what this node knows. */
  ControlStatus status();
}
