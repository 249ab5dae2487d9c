package io.freshet.consensus;

import com.google.common.collect.Iterables;
import io.freshet.consensus.wire.DiskState;
import io.freshet.consensus.wire.GroupMessage;
import io.freshet.consensus.wire.LogEnd;
import io.freshet.consensus.wire.Membership;
import io.freshet.consensus.wire.PeerState;
import io.freshet.consensus.wire.Stamp;
import io.freshet.consensus.wire.Verdict;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node's disk is an old copy, and witnesses the disks of its peers.
 *
 * <p>A disk has an identity, a count that rises five to ten times a second, and a position that
 * rises with each batch of entries. Both are shown only once fsynced, and peers keep the highest
 * that they have seen. So a process that starts below either has lost writes, and no honest restart
 * looks like that.
 *
 * <p>A peer that has lost touch cannot tell. So a start waits until the peers that have not
 * answered are too few to have made a majority with this disk in any group. The stamp stands still
 * until then, so an old disk cannot outgrow the evidence.
 *
 * <p>A start with a {@link DiskProof} waits for nobody. That proof knows only this machine, so
 * every other start takes a higher tenure, which witnesses fsync before they answer. If a copy of
 * the folder has run elsewhere meanwhile, each majority thus has a node that refuses this one. That
 * copy may only have waited, so a higher tenure alone condemns no disk: it voids the proof.
 *
 * <p>A witness whose disk takes no writes answers from memory. It revokes its own proof first, so
 * it can forget the tenure only in a start that asks witnesses. Enough of those have fsynced the
 * tenure, and tell it again. So it gives no such word to a partner in {@link Pairings}, the only
 * witness that its next start may ask. See journal/failing-witness.md.
 */
final class DiskCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCheck.class);

  private static final int DISKS_KEPT_FOR_A_PEER = 4;

  private static final Comparator<Stamp> BY_TENURE =
      Comparator.comparingInt(Stamp::getVouches).thenComparingLong(Stamp::getTenure);

  private final Environment env;
  private final SharedLog log;
  private final DiskProof proof;
  private final Testimony testimony;
  private final Pairings pairings;
  private final TreeMap<NodeId, PeerState.Builder> peers = new TreeMap<>();

  private Stamp stamp;
  private boolean passed;

  /** The batch that holds the tenure and the vouches. */
  private long firstWrite;

  private long lastWrite;

  /** The first batch with which the disk is known to lack nothing, so that it deserves a proof. */
  private long currentFrom = Long.MAX_VALUE;

  /** The first batch with which the disk holds every tenure that was confirmed from memory. */
  private long savedFrom;

  /** The partners in the pairings that a restart would find on the disk. */
  private Set<NodeId> savedPartners;

  DiskCheck(Environment env, SharedLog log, DiskProof proof) {
    this.env = env;
    this.proof = proof;
    this.log = log;
    this.testimony = new Testimony(log);
    this.pairings = new Pairings(env, log);
    this.savedPartners = pairings.partners();
    DiskState disk = log.disk();
    if (disk.getDisk() != 0 && !disk.getAddress().equals(env.self().address())) {
      throw new IllegalStateException(
          "this data folder belongs to node " + disk.getAddress() + ", not to " + env.self());
    }
    disk.getPeersList().forEach(peer -> peers.put(new NodeId(peer.getAddress()), peer.toBuilder()));

    passed = proof.holdsFor(log);
    stamp =
        newRun(
            disk.getDisk() == 0 ? Ids.fresh(env.loop()) : disk.getDisk(),
            passed ? disk.getTenure() : tenureAfter(disk.getTenure()),
            disk.getCount());
    log.onDurable(batch -> {
      if (batch >= Math.max(currentFrom, savedFrom)) {
        proof.renew(stamp.getDisk(), stamp.getTenure(), batch);
      }
    });
    decide();
    persistBeforeShowing();
  }

  private void persistBeforeShowing() {
    persist(Math.max(stamp.getCount(), log.disk().getCount()));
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
        .setStartTenure(log.disk().getTenure())
        .setVouches(log.disk().getVouches())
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

  /**
   * Passes without a witness. The replicas will vote and acknowledge on the strength of that, so no
   * peer may condemn them later for what it knew before.
   */
  void vouch() {
    stamp =
        newRun(stamp.getDisk(), stamp.getTenure(), stamp.getCount()).toBuilder()
            .setVouches(stamp.getVouches() + 1)
            .build();
    waive();
    persistBeforeShowing();
  }

  private void waive() {
    passed = true;
    testimony.clear();
    pairings.clear();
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
      pairings.review(stamp.getCount() + 1, !wantsVerdicts(), current);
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
            .setVouches(stamp.getVouches())
            .setCount(count)
            .addAllPairings(pairings.all());
    List<Long> inForce = pairings.idsInForce();
    Set<NodeId> partners = pairings.partners();
    peers.values().forEach(state::addPeers);
    lastWrite = log.write(state);
    if (!wantsVerdicts()) {
      currentFrom = Math.min(currentFrom, lastWrite);
    }
    log.whenDurable(
        lastWrite,
        () -> {
          savedPartners = partners;
          if (stamp.getDisk() == disk) {
            stamp =
                stamp.toBuilder().setCount(count).clearPairings().addAllPairings(inForce).build();
          }
        });
  }

  /** Judges a peer's stamp. It gives a verdict against it, or else remembers it and gives null. */
  @Nullable Verdict objectTo(NodeId from, Stamp shown) {
    PeerState.Builder peer = peers.get(from);
    if (peer == null) {
      return null;
    }
    int place = Iterables.indexOf(peer.getSeenList(), seen -> seen.getDisk() == shown.getDisk());
    Stamp known = place < 0 ? Stamp.getDefaultInstance() : peer.getSeen(place);
    boolean comparable = known.getVouches() == shown.getVouches();
    if (known.getRun() == shown.getRun()) {
      if (known.getCount() >= shown.getCount()
          && known.getPosition() >= shown.getPosition()
          && known.getTenure() >= shown.getTenure()) {
        return null;
      }
    } else if (env.has(Defence.DISK_CHECK)) {
      Verdict.Builder verdict = Verdict.newBuilder().setRun(shown.getRun());
      if (comparable ? isPastTheStartOf(known, shown) : known.getVouches() > shown.getVouches()) {
        return verdict.setOld(true).build();
      }
      if (comparable && known.getTenure() > shown.getTenure()) {
        return verdict.setRivalTenure(known.getTenure()).build();
      }
    }
    if (place >= 0) {
      peer.removeSeen(place);
    }
    Stamp.Builder next = shown.toBuilder().setPassedTenure(shown.getTenure());
    if (shown.getCount() <= shown.getStart()) {
      // A run that has not passed may be of an old copy, and changes neither of these.
      Stamp before = comparable ? known : Stamp.getDefaultInstance();
      next.setPassedTenure(before.getPassedTenure())
          .clearPairings()
          .addAllPairings(before.getPairingsList());
    } else if (shown.getCount() > known.getCount()) {
      pairings.noteProgressOf(from);
    }
    peer.addSeen(next);
    if (peer.getSeenCount() > DISKS_KEPT_FOR_A_PEER) {
      peer.removeSeen(0);
    }
    if (known.getTenure() != shown.getTenure()
        || !comparable
        || !known.getPairingsList().equals(next.getPairingsList())) {
      persist(log.disk().getCount());
    }
    return null;
  }

  private static boolean isPastTheStartOf(Stamp known, Stamp shown) {
    return known.getPassedTenure() > shown.getStartTenure()
        || known.getCount() > shown.getStart()
        || known.getPosition() > shown.getStartPosition();
  }

  /**
   * Confirms a peer's stamp that is not old, with the ends of this node's logs in the groups that
   * it shares with the peer and could lead. It completes once they and the tenure are fsynced.
   */
  CompletableFuture<Verdict> confirm(NodeId peer, Stamp shown) {
    Verdict verdict = confirmation(peer, shown, StoredGroup::end).build();
    return log.sync().thenApply(_ -> verdict);
  }

  /** Whether the disk takes no writes, and every peer knows what an unsaved word is worth. */
  boolean confirmsFromMemory() {
    return log.isFailing() && env.level().isSince07();
  }

  /** A partner is told only that the disk is failing: without a tenure, nothing is confirmed. */
  Verdict confirmFromMemory(NodeId peer, Stamp shown) {
    if (savedPartners.contains(peer)) {
      return Verdict.newBuilder().setRun(shown.getRun()).setUnsaved(true).build();
    }
    if (!log.isDurable(lastWrite)) {
      savedFrom = lastWrite;
      proof.revoke();
    }
    return confirmation(peer, shown, log::durableEnd).setUnsaved(true).build();
  }

  private Verdict.Builder confirmation(
      NodeId peer, Stamp shown, Function<StoredGroup, LogEnd> end) {
    List<StoredGroup> shared =
        log.groups().stream().filter(group -> group.nodes().anyMatch(peer::equals)).toList();
    return Verdict.newBuilder()
        .setRun(shown.getRun())
        .setTenure(shown.getTenure())
        .setCount(shown.getCount())
        .addAllPairings(
            Stream.ofNullable(peers.get(peer))
                .flatMap(state -> state.getSeenList().stream())
                .filter(seen -> seen.getDisk() == shown.getDisk())
                .flatMap(seen -> seen.getPairingsList().stream())
                .toList())
        .addAllEnds(shared.stream().filter(group -> group.isVoter(env.self())).map(end).toList())
        .addAllPeers(
            shared.stream()
                .flatMap(StoredGroup::nodes)
                .distinct()
                .filter(node -> !node.equals(peer))
                .flatMap(node -> Stream.ofNullable(peers.get(node)))
                .map(PeerState.Builder::build)
                .toList());
  }

  /** Takes from a witness the tenures of other peers that this node may have forgotten. */
  private void recall(PeerState told) {
    PeerState.Builder peer = peers.get(new NodeId(told.getAddress()));
    if (peer == null) {
      return;
    }
    for (Stamp seen : told.getSeenList().reversed()) {
      int place = Iterables.indexOf(peer.getSeenList(), own -> own.getDisk() == seen.getDisk());
      if (place < 0 && peer.getSeenCount() < DISKS_KEPT_FOR_A_PEER) {
        peer.addSeen(0, seen.toBuilder().clearPairings());
      } else if (place >= 0 && BY_TENURE.compare(seen, peer.getSeen(place)) > 0) {
        peer.setSeen(place, withTenureOf(seen, peer.getSeen(place)));
      }
    }
  }

  /** A witness may have taken an old copy for current, so a stamp that condemns that run stays. */
  private static Stamp.Builder withTenureOf(Stamp told, Stamp known) {
    boolean isOld =
        known.getVouches() == told.getVouches()
            && known.getRun() != told.getRun()
            && isPastTheStartOf(known, told);
    return isOld
        ? known.toBuilder().setTenure(told.getTenure())
        : told.toBuilder().clearPairings().addAllPairings(known.getPairingsList());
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
    if (verdict.getRivalTenure() > stamp.getTenure()) {
      LOG.warn("{} has seen another copy of this disk, so this one needs its witnesses", from);
      askAgainAbove(verdict.getRivalTenure());
    }
    if (verdict.getUnsaved()) {
      testimony.noteFailingDisk(from);
    }
    if (verdict.getTenure() != stamp.getTenure()) {
      return false;
    }
    if (!verdict.getUnsaved()) {
      testimony.noteSavedBy(from);
      pairings.hear(from, verdict);
    }
    if (!wantsVerdicts()) {
      return false;
    }
    if (!passed) {
      verdict.getPeersList().forEach(this::recall);
    }
    if (testimony.isFrom(from)) {
      testimony.amend(from, verdict.getEndsList());
    } else if (!passed) {
      testimony.add(from, verdict.getEndsList());
    }
    decide();
    return false;
  }

  /** The run stays the same, so it is still judged by what it found on the disk. */
  private void askAgainAbove(long rivalTenure) {
    stamp = stamp.toBuilder().setTenure(tenureAfter(rivalTenure)).build();
    passed = false;
    currentFrom = Long.MAX_VALUE;
    testimony.clear();
    pairings.forgetConfirmations();
    persistBeforeShowing();
  }

  /** Whether a replica here may be given a message. */
  boolean admitsFrom(NodeId peer, GroupMessage message) {
    return (currentFrom != Long.MAX_VALUE || !testimony.outdates(message))
        && pairings.admitsFrom(peer, message);
  }

  boolean admitsTo(NodeId peer, GroupMessage message) {
    return pairings.admitsTo(peer, message);
  }

  /** The peers that have yet to confirm that a pairing is over. */
  List<NodeId> awaitedPartners() {
    return pairings.awaited().toList();
  }

  private void decide() {
    passed = passed || !env.has(Defence.DISK_CHECK) || silentWitnesses().findAny().isEmpty();
  }

  /**
   * The peers that may hold, with this disk alone, writes that it has forgotten: first those that
   * have not answered, and then those with a longer log in a group that has no leader, and the
   * partners of pairings that are ending.
   */
  List<NodeId> awaited(Predicate<String> leaderless) {
    return (passed
            ? Stream.concat(testimony.ahead(leaderless), pairings.awaited())
            : silentWitnesses())
        .distinct()
        .sorted()
        .toList();
  }

  /** Whether a peer's last answer came from memory. */
  boolean hasFailingDisk(NodeId witness) {
    return testimony.hasFailingDisk(witness);
  }

  private Stream<NodeId> silentWitnesses() {
    return log.groups().stream()
        .filter(group -> !pairings.covers(group))
        .map(testimony::members)
        .flatMap(this::silentAmong);
  }

  /**
   * Those that have not answered must be too few to make a majority with this disk. Together with
   * those that may forget its tenure, they must be too few to make one among themselves.
   */
  private Stream<NodeId> silentAmong(Membership members) {
    Predicate<NodeId> silent = node -> !node.equals(env.self()) && !testimony.isFrom(node);
    Predicate<NodeId> forgetful = node -> !node.equals(env.self()) && !testimony.isSavedBy(node);
    if (StoredGroup.isQuorum(members, silent.or(env.self()::equals))) {
      return StoredGroup.nodes(members).filter(silent);
    }
    return StoredGroup.isQuorum(members, forgetful)
        ? StoredGroup.nodes(members).filter(forgetful)
        : Stream.empty();
  }
}
