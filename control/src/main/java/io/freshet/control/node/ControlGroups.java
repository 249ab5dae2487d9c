package io.freshet.control.node;

import io.freshet.consensus.Consensus;
import io.freshet.consensus.Replica;
import io.freshet.control.group.ControlMachine;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Reply;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * This node's replicas of the control group. Each recovery founds another Raft group, and only the
 * latest is ever answered from. An earlier one is kept until its successor has all its members, so
 * that a further recovery can still read it.
 */
public final class ControlGroups {
  private static final String FIRST = "control";
  private static final String LATER = FIRST + "-";

  private final Environment env;
  private final Consensus consensus;
  private final LocalLayout local;
  private final Runnable onChange;

  /** By the recovery that founded them. */
  private final NavigableMap<Long, HostedGroup<ControlMachine, Reply>> groups = new TreeMap<>();

  /**
   * @param onChange runs after a replica comes, changes, goes or is shut out
   */
  ControlGroups(Environment env, Consensus consensus, LocalLayout local, Runnable onChange) {
    this.env = env;
    this.consensus = consensus;
    this.local = local;
    this.onChange = onChange;
    first();
    consensus.groupsOnDisk().stream()
        .filter(name -> name.startsWith(LATER))
        .forEach(name -> group(Long.parseLong(name.substring(LATER.length()))));
    env.rpc().watchRecoveries(onChange);
  }

  /** The name of the Raft group that a recovery founds. */
  public static String nameOf(long recovery) {
    return recovery == 0 ? FIRST : LATER + recovery;
  }

  /** The group that a new cluster founds. */
  HostedGroup<ControlMachine, Reply> first() {
    return group(0);
  }

  private HostedGroup<ControlMachine, Reply> group(long recovery) {
    return groups.computeIfAbsent(
        recovery,
        _ ->
            new HostedGroup<>(
                env,
                consensus,
                local,
                nameOf(recovery),
                store -> new ControlMachine(env.loop(), local.worker(), store, recovery),
                onChange));
  }

  /** Null if this node has none, or only one that is shut out. */
  public @Nullable Replica<ControlMachine, Reply> present() {
    return env.hasShutOut(groups.lastKey()) ? null : groups.lastEntry().getValue().replica();
  }

  /** Every open one, the latest first. */
  public List<Replica<ControlMachine, Reply>> all() {
    return groups.reversed().values().stream()
        .map(HostedGroup::replica)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Begins a recovery's group, with this node as its only voter. */
  public @Nullable Replica<ControlMachine, Reply> found(long recovery) {
    group(recovery).open(List.of(env.self()));
    return group(recovery).replica();
  }

  /** Has the control server look again, since that group now has its layout. */
  public void founded() {
    onChange.run();
  }

  void follow(Layout saved) {
    group(saved.recovery()).follow(saved.controllers(), List.<NodeId>of());
    groups.tailMap(saved.recovery(), false).values().stream()
        .filter(HostedGroup::isHeld)
        .forEach(unpublished -> unpublished.open(List.of()));
    for (HostedGroup<ControlMachine, Reply> former : groups.headMap(saved.recovery()).values()) {
      // One that cannot be read would only keep this node waiting for that group's witnesses.
      Replica<ControlMachine, Reply> replica = former.replica();
      if (replica == null || replica.machine() == null || Layout.isSettled(saved.controllers())) {
        former.follow(Copies.getDefaultInstance(), List.of());
      }
    }
  }
}
