package io.freshet.consensus;

import io.freshet.consensus.wire.Endpoint;
import io.freshet.consensus.wire.GroupMessage;
import io.freshet.consensus.wire.Pairing;
import io.freshet.consensus.wire.Verdict;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica return from a reboot while one of three voters is away for long.
 *
 * <p>The replica promises on its disk to deal with no voter but the remaining one, its partner,
 * which keeps that promise's id with the disk's stamp. While the partner holds it, no copy of the
 * disk can have committed anything without the partner, whose word is therefore enough. The promise
 * binds until the partner has fsynced that it is over. See journal/absent-witness.md.
 */
final class Pairings {
  static final Duration ABSENCE = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(Pairings.class);

  /** The count of a sound peer rises several times within this. */
  private static final Duration LATELY = Duration.ofSeconds(2);

  private final Environment env;
  private final SharedLog log;
  private final Map<String, Pairing> byGroup = new TreeMap<>();

  /** When each peer's count last rose. It stands still on a disk that waits, fails or hangs. */
  private final Map<NodeId, Long> movedAt = new HashMap<>();

  private final Map<NodeId, Long> knownSince = new HashMap<>();

  /** Those that a partner has confirmed to this start. */
  private final Set<Long> confirmed = new HashSet<>();

  Pairings(Environment env, SharedLog log) {
    this.env = env;
    this.log = log;
    log.disk().getPairingsList().forEach(pairing -> byGroup.put(pairing.getGroup(), pairing));
  }

  Collection<Pairing> all() {
    return byGroup.values();
  }

  List<Long> idsInForce() {
    return all().stream().filter(pairing -> pairing.getEndedAt() == 0).map(Pairing::getId).toList();
  }

  Set<NodeId> partners() {
    return all().stream().map(Pairings::partnerIn).collect(Collectors.toSet());
  }

  void noteProgressOf(NodeId peer) {
    movedAt.put(peer, env.loop().nanoTime());
  }

  /**
   * Makes and ends pairings. Call it just before the disk's state is written with a new count.
   *
   * @param mayPair whether the disk is known to lack nothing
   */
  void review(long count, boolean mayPair, Set<NodeId> peers) {
    movedAt.keySet().retainAll(peers);
    knownSince.keySet().retainAll(peers);
    peers.forEach(peer -> knownSince.putIfAbsent(peer, env.loop().nanoTime()));
    // A replica that is given up has no vote, and is replaced only with the partner's.
    all().removeIf(pairing -> !isOfPresentReplica(pairing));
    byGroup.replaceAll((group, pairing) ->
        (pairing.getEndedAt() == 0 && !(isStillNeeded(pairing) && mayShow(pairing, mayPair)))
            ? pairing.toBuilder().setEndedAt(count).build()
            : pairing);
    if (mayPair && env.level().isSince07() && peers.stream().anyMatch(this::isAbsent)) {
      log.groups().stream()
          .filter(group -> !byGroup.containsKey(group.name()))
          .forEach(this::pairIfOneIsAbsent);
    }
  }

  private boolean isOfPresentReplica(Pairing pairing) {
    return log.group(pairing.getGroup()).state().getIncarnation() == pairing.getIncarnation();
  }

  /** A disk that may be an old copy must not give its partner a pairing that has since ended. */
  private boolean mayShow(Pairing pairing, boolean lacksNothing) {
    return lacksNothing || confirmed.contains(pairing.getId());
  }

  private boolean isStillNeeded(Pairing pairing) {
    NodeId absent = new NodeId(pairing.getAbsent());
    List<NodeId> others = otherVoters(log.group(pairing.getGroup()));
    return !hasMovedLately(absent)
        && others.size() == 2
        && others.containsAll(List.of(absent, partnerIn(pairing)));
  }

  private void pairIfOneIsAbsent(StoredGroup group) {
    List<NodeId> others = otherVoters(group);
    List<NodeId> absent = others.stream().filter(this::isAbsent).toList();
    List<NodeId> present = others.stream().filter(this::hasMovedLately).toList();
    if (group.isVoter(env.self())
        && others.size() == 2
        && absent.size() == 1
        && present.size() == 1) {
      LOG.info(
          "{}: {} is away, so the word of {} will do after a reboot",
          group.name(),
          absent.getFirst(),
          present.getFirst());
      byGroup.put(
          group.name(),
          Pairing.newBuilder()
              .setId(Ids.fresh(env.loop()))
              .setGroup(group.name())
              .setIncarnation(group.state().getIncarnation())
              .setPartner(present.getFirst().address())
              .setAbsent(absent.getFirst().address())
              .build());
    }
  }

  private List<NodeId> otherVoters(StoredGroup group) {
    return group.voters().filter(voter -> !voter.equals(env.self())).toList();
  }

  private boolean isAbsent(NodeId peer) {
    return env.loop().nanoTime()
            - movedAt.getOrDefault(peer, knownSince.getOrDefault(peer, env.loop().nanoTime()))
        > ABSENCE.toNanos();
  }

  private boolean hasMovedLately(NodeId peer) {
    Long at = movedAt.get(peer);
    return at != null && env.loop().nanoTime() - at < LATELY.toNanos();
  }

  /** Takes a confirmation that the witness has fsynced. */
  void hear(NodeId from, Verdict verdict) {
    for (Pairing pairing : List.copyOf(all())) {
      if (!partnerIn(pairing).equals(from)) {
        continue;
      }
      if (verdict.getPairingsList().contains(pairing.getId())) {
        // A partner that names no log has lost its replica, and with it what the two committed.
        if (verdict.getEndsList().stream()
            .anyMatch(end ->
                end.getGroup().equals(pairing.getGroup())
                    && end.getHistory() == log.group(pairing.getGroup()).state().getHistory())) {
          confirmed.add(pairing.getId());
        }
      } else if (pairing.getEndedAt() != 0 && verdict.getCount() >= pairing.getEndedAt()) {
        byGroup.remove(pairing.getGroup());
      }
    }
  }

  /** Whether the group needs no witness but the partner, which has answered. */
  boolean covers(StoredGroup group) {
    Pairing pairing = byGroup.get(group.name());
    return pairing != null && confirmed.contains(pairing.getId());
  }

  void forgetConfirmations() {
    confirmed.clear();
  }

  void clear() {
    byGroup.clear();
  }

  /** The partners that have yet to say that a pairing is over. */
  Stream<NodeId> awaited() {
    return all().stream().filter(pairing -> pairing.getEndedAt() != 0).map(Pairings::partnerIn);
  }

  /** Whether a replica here may be given a peer's message. */
  boolean admitsFrom(NodeId peer, GroupMessage message) {
    boolean isReply = message.hasAccepted() || message.hasRefused() || message.hasPong();
    return isFreeToMeet(peer, message)
        || (isReply && isLearner(message.getGroup(), peer, message.getFrom()));
  }

  /**
   * Whether a replica here may send a message. A learner is sent only committed entries. A ping has
   * none, and wakes a voter that has yet to get its data, and so shows no stamp.
   */
  boolean admitsTo(NodeId peer, GroupMessage message) {
    return isFreeToMeet(peer, message)
        || message.hasPing()
        || (message.hasAppend() && isLearner(message.getGroup(), peer, message.getTo()));
  }

  private boolean isFreeToMeet(NodeId peer, GroupMessage message) {
    Pairing pairing = byGroup.isEmpty() ? null : byGroup.get(message.getGroup());
    return pairing == null || pairing.getPartner().equals(peer.address());
  }

  private boolean isLearner(String group, NodeId peer, long incarnation) {
    Endpoint member = new Member(peer, incarnation).toWire();
    return log.group(group).latestMembership().getLearnersList().contains(member);
  }

  private static NodeId partnerIn(Pairing pairing) {
    return new NodeId(pairing.getPartner());
  }
}
