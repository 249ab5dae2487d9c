package io.freshet.control.node;

import io.freshet.consensus.Consensus;
import io.freshet.consensus.Replica;
import io.freshet.consensus.StateMachine;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Copies;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's replica of one Raft group in step with the layout. */
final class HostedGroup<M extends StateMachine<R>, R> {
  private static final Logger LOG = LoggerFactory.getLogger(HostedGroup.class);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);

  private final Environment env;
  private final Consensus consensus;
  private final LocalLayout local;
  private final String name;
  private final Function<KeyValueStore, M> machines;
  private final Runnable onChange;
  private @Nullable Replica<M, R> replica;
  private Copies copies = Copies.getDefaultInstance();
  private List<NodeId> founders = List.of();
  private boolean held;
  private boolean removing;
  private CompletableFuture<?> removal = CompletableFuture.allOf();

  /**
   * @param onChange runs after the replica comes, changes or goes
   */
  HostedGroup(
      Environment env,
      Consensus consensus,
      LocalLayout local,
      String name,
      Function<KeyValueStore, M> machines,
      Runnable onChange) {
    this.env = env;
    this.consensus = consensus;
    this.local = local;
    this.name = name;
    this.machines = machines;
    this.onChange = onChange;
    held = consensus.groupsOnDisk().contains(name);
  }

  @Nullable Replica<M, R> replica() {
    return replica;
  }

  /** Whether the replica is open, or on the disk. */
  boolean isHeld() {
    return held;
  }

  /**
   * Opens, steers or removes the replica.
   *
   * @param foundedBy empty if the group is known to exist
   */
  void follow(Copies placed, List<NodeId> foundedBy) {
    copies = placed;
    founders = foundedBy;
    if (removing || local.hasLeft()) {
      return;
    }
    if (Layout.holders(placed).contains(env.self().address())) {
      open(foundedBy);
      steer();
    } else if (held) {
      remove();
    }
  }

  void open(List<NodeId> foundedBy) {
    if (replica == null && !removing && !local.hasLeft()) {
      held = true;
      replica = consensus.open(name, foundedBy, machines);
      replica.onChange(() -> {
        steer();
        onChange.run();
      });
      env.loop().execute(onChange);
    }
  }

  private void steer() {
    if (replica == null || copies.getWantedCount() == 0) {
      return;
    }
    // A voter that the layout does not mention shows that this node's copy of it is out of date.
    // Acting on it could shrink the group, so the group stays as it is until news comes.
    List<NodeId> voters = replica.members().voters();
    boolean current = Layout.nodeIds(Layout.holders(copies)).containsAll(voters);
    replica.reconcile(current ? Layout.nodeIds(copies.getWantedList()) : voters);
  }

  /**
   * Removes the replica for good. The future completes when its files are gone, or an attempt has
   * failed.
   */
  CompletableFuture<?> giveUp() {
    follow(Copies.getDefaultInstance(), List.of());
    return removal;
  }

  private void remove() {
    LOG.info("{} gives up its replica of {}", env.self(), name);
    removing = true;
    replica = null;
    onChange.run();
    removal =
        consensus
            .remove(name)
            .whenComplete((_, failure) -> env.loop().execute(() -> removed(failure)));
  }

  private void removed(@Nullable Throwable failure) {
    removing = false;
    if (failure == null) {
      held = false;
      follow(copies, founders);
    } else {
      LOG.warn("cannot remove {}, and will try again", name, failure);
      env.loop().schedule(RETRY_PAUSE, () -> follow(copies, founders));
    }
  }
}
