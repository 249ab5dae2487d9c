package io.freshet.consensus;

import io.freshet.consensus.wire.DiskState;
import io.freshet.consensus.wire.GroupMessage;
import io.freshet.consensus.wire.PeerState;
import io.freshet.consensus.wire.Stamp;
import io.freshet.consensus.wire.Verdict;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node's disk is an old copy, and witnesses the disks of its peers.
 *
 * <p>A disk has an identity, a count that rises five times a second, and a position that rises with
 * each batch of entries. Both are shown only once fsynced, and peers keep the highest that they
 * have seen. So a process that starts below either has lost writes, and no honest restart looks
 * like that.
 *
 * <p>A peer that has lost touch cannot tell. So a start waits until the peers that have not
 * answered are too few to have made a majority with this disk in any group. The stamp stands still
 * until then, so an old disk cannot outgrow the evidence.
 *
 * <p>A start with a {@link DiskProof} waits for nobody. That proof knows only this machine, so
 * every other start takes a higher tenure, which witnesses fsync before they answer. If a copy of
 * the folder has run elsewhere meanwhile, each majority thus has a node that refuses this one.
 */
final class DiskCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCheck.class);

  private static final int DISKS_KEPT_FOR_A_PEER = 4;

  private final Environment env;
  private final SharedLog log;
  private final Testimony testimony;
  private final TreeMap<NodeId, PeerState.Builder> peers = new TreeMap<>();

  private Stamp stamp;
  private boolean passed;

  /** The batch that holds the tenure. */
  private final long firstWrite;

  private long lastWrite;

  /** The first batch with which the disk is known to lack nothing, so that it deserves a proof. */
  private long currentFrom = Long.MAX_VALUE;

  DiskCheck(Environment env, SharedLog log) {
    this.env = env;
    this.log = log;
    this.testimony = new Testimony(log);
    DiskState disk = log.disk();
    if (disk.getDisk() != 0 && !disk.getAddress().equals(env.self().address())) {
      throw new IllegalStateException(
          "this data folder belongs to node " + disk.getAddress() + ", not to " + env.self());
    }
    disk.getPeersList().forEach(peer -> peers.put(new NodeId(peer.getAddress()), peer.toBuilder()));
    DiskProof proof = new DiskProof(env);
    passed = proof.holdsFor(log);
    stamp =
        newRun(
            disk.getDisk() == 0 ? Ids.fresh(env.loop()) : disk.getDisk(),
            passed ? disk.getTenure() : tenureAfter(disk.getTenure()),
            disk.getCount());
    log.onDurable(batch -> {
      if (batch >= currentFrom) {
        proof.renew(stamp.getDisk(), stamp.getTenure(), batch);
      }
    });
    decide();
    persist(stamp.getCount());
    firstWrite = lastWrite;
  }

  private long tenureAfter(long tenure) {
    return ((tenure >>> 32) + 1) << 32 | Integer.toUnsignedLong(env.loop().random().nextInt());
  }

  private Stamp newRun(long disk, long tenure, long count) {
    return Stamp.newBuilder()
        .setDisk(disk)
        .setTenure(tenure)
        .setRun(Ids.fresh(env.loop()))
        .setStart(count)
        .setCount(count)
        .setStartPosition(log.position())
        .build();
  }

  /** Whether this node's replicas may vote and answer. */
  boolean hasPassed() {
    return passed;
  }

  /** Whether witnesses have anything left to tell this node. */
  boolean wantsVerdicts() {
    return !passed || !testimony.isSettled();
  }

  /** Passes without a witness. A peer that knows better can still condemn the disk. */
  void waive() {
    passed = true;
    testimony.clear();
  }

  /** A tenure that a crash could take back would make the next start look old. */
  boolean mayShowStamp() {
    return log.isDurable(firstWrite);
  }

  Stamp stamp() {
    return stamp.toBuilder().setPosition(log.position()).build();
  }

  /** Takes a new identity. The replicas that came with the disk must have been given up first. */
  void startAfresh() {
    stamp = newRun(Ids.fresh(env.loop()), stamp.getTenure(), 0);
    waive();
    persist(0);
  }

  /** Moves the count on, and keeps track of exactly the nodes that share a group with this one. */
  void advance(Set<NodeId> current) {
    peers.keySet().retainAll(current);
    for (NodeId peer : current) {
      peers.computeIfAbsent(peer, _ -> PeerState.newBuilder().setAddress(peer.address()));
    }
    if (!testimony.isSettled()) {
      testimony.review();
    }
    decide();
    if (passed && log.isDurable(lastWrite)) {
      persist(stamp.getCount() + 1);
    }
  }

  private void persist(long count) {
    long disk = stamp.getDisk();
    DiskState.Builder state =
        DiskState.newBuilder()
            .setAddress(env.self().address())
            .setDisk(disk)
            .setTenure(stamp.getTenure())
            .setCount(count);
    peers.values().forEach(state::addPeers);
    lastWrite = log.write(state);
    if (!wantsVerdicts()) {
      currentFrom = Math.min(currentFrom, lastWrite);
    }
    log.whenDurable(
        lastWrite,
        () -> {
          if (stamp.getDisk() == disk) {
            stamp = stamp.toBuilder().setCount(count).build();
          }
        });
  }

  /** Judges a peer's stamp and, unless it is old, remembers it. */
  boolean isOld(NodeId from, Stamp shown) {
    PeerState.Builder peer = peers.get(from);
    if (peer == null) {
      return false;
    }
    boolean newTenure = true;
    for (int i = peer.getSeenCount() - 1; i >= 0; i--) {
      Stamp known = peer.getSeen(i);
      if (known.getDisk() != shown.getDisk()) {
        continue;
      }
      if (known.getRun() == shown.getRun()) {
        if (known.getCount() >= shown.getCount() && known.getPosition() >= shown.getPosition()) {
          return false;
        }
      } else if (isPastTheStartOf(known, shown) && env.has(Defence.DISK_CHECK)) {
        return true;
      }
      newTenure = known.getTenure() != shown.getTenure();
      peer.removeSeen(i);
    }
    peer.addSeen(shown);
    if (peer.getSeenCount() > DISKS_KEPT_FOR_A_PEER) {
      peer.removeSeen(0);
    }
    if (newTenure) {
      persist(log.disk().getCount());
    }
    return false;
  }

  private static boolean isPastTheStartOf(Stamp known, Stamp shown) {
    return known.getTenure() > shown.getTenure()
        || known.getCount() > shown.getStart()
        || known.getPosition() > shown.getStartPosition();
  }

  /**
   * Confirms a peer's stamp that is not old, with the ends of this node's logs in the groups that
   * it shares with the peer and could lead. It completes once they and the tenure are fsynced.
   */
  CompletableFuture<Verdict> confirm(NodeId peer, Stamp shown) {
    Verdict.Builder verdict = Verdict.newBuilder().setRun(shown.getRun());
    log.groups().stream()
        .filter(group -> group.isVoter(env.self()) && group.nodes().anyMatch(peer::equals))
        .forEach(group -> verdict.addEnds(group.end()));
    return log.sync().thenApply(_ -> verdict.build());
  }

  /** Takes a peer's verdict on this disk, and returns whether it proves the disk old. */
  boolean hear(NodeId from, Verdict verdict) {
    if (verdict.getRun() != stamp.getRun()) {
      return false;
    }
    if (verdict.getOld()) {
      LOG.error("This disk is an old copy: {} has seen a later state of it", from);
      return true;
    }
    if (testimony.isFrom(from)) {
      testimony.amend(from, verdict.getEndsList());
    } else if (!passed) {
      testimony.add(from, verdict.getEndsList());
    }
    decide();
    return false;
  }

  /** Whether a replica here may be given a message. */
  boolean admits(GroupMessage message) {
    return currentFrom != Long.MAX_VALUE || !testimony.outdates(message);
  }

  private void decide() {
    passed = passed || !env.has(Defence.DISK_CHECK) || silentWitnesses().findAny().isEmpty();
  }

  /**
   * The peers that may hold, with this disk alone, writes that it has forgotten: first those that
   * have not answered, and then those with a longer log in a group that has no leader.
   */
  List<NodeId> awaited(Predicate<String> leaderless) {
    return (passed ? testimony.ahead(leaderless) : silentWitnesses()).distinct().sorted().toList();
  }

  private Stream<NodeId> silentWitnesses() {
    Predicate<NodeId> silent = node -> !node.equals(env.self()) && !testimony.isFrom(node);
    return log.groups().stream()
        .filter(group -> group.isQuorum(silent.or(env.self()::equals)))
        .flatMap(StoredGroup::nodes)
        .filter(silent);
  }
}
