package io.freshet.consensus;

import io.freshet.consensus.wire.DiskState;
import io.freshet.consensus.wire.LogEnd;
import io.freshet.consensus.wire.PeerState;
import io.freshet.consensus.wire.Stamp;
import io.freshet.consensus.wire.Verdict;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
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
 * <p>A peer that the disk knows to have fallen behind is not waited for, or one dead machine would
 * block every restart. A folder that is known to be a copy gets no such allowance.
 */
final class DiskCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCheck.class);

  /** A witness was keeping up if it was at most this many counts behind the best one. */
  private static final int SLACK = 4;

  /** For so many counts a witness's longer log bars other candidates. It may be gone for good. */
  private static final int COUNTS_OF_DEFERENCE = 150;

  private static final int DISKS_KEPT_FOR_A_PEER = 4;

  private final Environment env;
  private final SharedLog log;
  private final long birthmark;
  private final TreeMap<NodeId, PeerState.Builder> peers = new TreeMap<>();

  /** While checking: the peers that have said they know of nothing later. */
  private final Set<NodeId> answered = new HashSet<>();

  private Map<NodeId, Stamp> witnessed = Map.of();
  private Stamp stamp;
  private boolean passed;
  private long lastWrite;

  DiskCheck(Environment env, SharedLog log) {
    this.env = env;
    this.log = log;
    this.birthmark = env.disk().birthmark();
    DiskState disk = log.disk();
    if (disk.getDisk() != 0 && !disk.getAddress().equals(env.self().address())) {
      throw new IllegalStateException(
          "this data folder belongs to node " + disk.getAddress() + ", not to " + env.self());
    }
    disk.getPeersList().forEach(peer -> peers.put(new NodeId(peer.getAddress()), peer.toBuilder()));
    stamp = newRun(disk.getDisk() == 0 ? Ids.fresh(env.loop()) : disk.getDisk(), disk.getCount());
    decide();
    persist(stamp.getCount());
  }

  private Stamp newRun(long disk, long count) {
    return Stamp.newBuilder()
        .setDisk(disk)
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

  /** Passes without a witness. A peer that knows better can still condemn the disk. */
  void waive() {
    passed = true;
  }

  Stamp stamp() {
    return stamp.toBuilder().setPosition(log.position()).build();
  }

  /** A peer's latest stamp that this disk is sure to remember. */
  Stamp witnessed(NodeId peer) {
    return witnessed.getOrDefault(peer, Stamp.getDefaultInstance());
  }

  /** Takes a new identity. The replicas that came with the disk must have been given up first. */
  void startAfresh() {
    peers.values().forEach(PeerState.Builder::clearConfirmed);
    stamp = newRun(Ids.fresh(env.loop()), 0);
    passed = true;
    persist(0);
  }

  /** Moves the count on, and keeps track of exactly the nodes that share a group with this one. */
  void advance(Set<NodeId> current) {
    peers.keySet().retainAll(current);
    for (NodeId peer : current) {
      peers.computeIfAbsent(peer, _ -> PeerState.newBuilder().setAddress(peer.address()));
    }
    decide();
    if (stamp.getCount() - stamp.getStart() > COUNTS_OF_DEFERENCE) {
      log.groups().forEach(StoredGroup::forgetWitnessedEnd);
    }
    if (passed && log.isDurable(lastWrite)) {
      persist(stamp.getCount() + 1);
    }
  }

  private void persist(long count) {
    long disk = stamp.getDisk();
    DiskState.Builder state =
        DiskState.newBuilder().setAddress(env.self().address()).setDisk(disk).setCount(count);
    state.setBirthmark(passed ? birthmark : log.disk().getBirthmark());
    Map<NodeId, Stamp> seen = new HashMap<>();
    peers.forEach((node, peer) -> {
      state.addPeers(peer);
      if (peer.getSeenCount() > 0) {
        seen.put(node, peer.getSeenList().getLast());
      }
    });
    lastWrite = log.write(state);
    log.whenDurable(
        lastWrite,
        () -> {
          if (stamp.getDisk() == disk) {
            stamp = stamp.toBuilder().setCount(count).build();
            witnessed = seen;
          }
        });
  }

  /** Judges a peer's stamp and, unless it is old, remembers it. */
  Verdict witness(NodeId from, Stamp shown) {
    Verdict.Builder verdict = Verdict.newBuilder().setRun(shown.getRun());
    PeerState.Builder peer = peers.get(from);
    if (peer == null) {
      return verdict.build();
    }
    for (int i = peer.getSeenCount() - 1; i >= 0; i--) {
      Stamp known = peer.getSeen(i);
      if (known.getDisk() != shown.getDisk()) {
        continue;
      }
      boolean sameRun = known.getRun() == shown.getRun();
      verdict.setCount(known.getCount());
      boolean later =
          known.getCount() > shown.getStart() || known.getPosition() > shown.getStartPosition();
      verdict.setOld(!sameRun && later && env.has(Defence.DISK_CHECK));
      if (verdict.getOld()
          || (sameRun
              && known.getCount() >= shown.getCount()
              && known.getPosition() >= shown.getPosition())) {
        return verdict.build();
      }
      peer.removeSeen(i);
    }
    peer.addSeen(shown);
    if (peer.getSeenCount() > DISKS_KEPT_FOR_A_PEER) {
      peer.removeSeen(0);
    }
    return verdict.build();
  }

  /** Where this node's logs end, in the groups that it shares with a peer and could lead. */
  List<LogEnd> endsSharedWith(NodeId peer) {
    return log.groups().stream()
        .filter(group -> group.isVoter(env.self()) && group.nodes().anyMatch(peer::equals))
        .map(StoredGroup::end)
        .toList();
  }

  /** Notes which of this disk's stamps a peer is sure to remember. */
  void confirm(NodeId from, Stamp kept) {
    PeerState.Builder peer = peers.get(from);
    if (passed && peer != null && kept.getDisk() == stamp.getDisk()) {
      peer.setConfirmed(Math.max(peer.getConfirmed(), kept.getCount()));
    }
  }

  /** Takes a peer's verdict on this disk, and returns whether it proves the disk old. */
  boolean hear(NodeId from, Verdict verdict) {
    if (verdict.getRun() != stamp.getRun()) {
      return false;
    }
    if (verdict.getOld()) {
      LOG.error(
          "This disk is an old copy: it started at count {}, and {} has seen {}",
          stamp.getStart(),
          from,
          verdict.getCount());
      return true;
    }
    if (!passed) {
      log.groups()
          .forEach(group ->
              verdict.getEndsList().stream()
                  .filter(end -> end.getGroup().equals(group.name()))
                  .forEach(group::witnessed));
    }
    answered.add(from);
    decide();
    return false;
  }

  private void decide() {
    passed = passed || !env.has(Defence.DISK_CHECK) || awaited().isEmpty();
  }

  /** The silent peers that may hold, with this disk alone, writes that it has forgotten. */
  List<NodeId> awaited() {
    if (passed) {
      return List.of();
    }
    boolean copied = log.disk().getBirthmark() != birthmark;
    Predicate<NodeId> suspect = copied ? _ -> true : witnesses()::contains;
    Predicate<NodeId> silent =
        suspect.and(node -> !node.equals(env.self()) && !answered.contains(node));
    return log.groups().stream()
        .filter(group -> group.isQuorum(silent.or(env.self()::equals)))
        .flatMap(StoredGroup::nodes)
        .filter(silent)
        .distinct()
        .sorted()
        .toList();
  }

  /** The peers that were keeping up with this disk. */
  private List<NodeId> witnesses() {
    long best = peers.values().stream().mapToLong(PeerState.Builder::getConfirmed).max().orElse(0);
    return peers.entrySet().stream()
        .filter(peer -> peer.getValue().getConfirmed() >= Math.max(1, best - SLACK))
        .map(Map.Entry::getKey)
        .toList();
  }
}
