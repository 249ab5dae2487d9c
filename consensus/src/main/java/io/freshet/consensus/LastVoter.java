package io.freshet.consensus;

import com.google.protobuf.BoolValue;
import io.freshet.consensus.wire.Endpoint;
import io.freshet.consensus.wire.Entries;
import io.freshet.consensus.wire.Entry;
import io.freshet.consensus.wire.LossInquiry;
import io.freshet.consensus.wire.Membership;
import io.freshet.consensus.wire.MembershipChange;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one of two voters go on once the other has lost its replica, and so can never vote again.
 *
 * <p>Two voters commit nothing without both, so this one holds every acknowledged write. That is so
 * only while the group has no learner, which the other could have promoted by itself, and while
 * this one is wanted, or the other could have removed it.
 */
final class LastVoter {
  static final Rpc.Method<LossInquiry, BoolValue> IS_LOST =
      new Rpc.Method<>("raft.v1.is-lost", LossInquiry.parser(), BoolValue.parser());

  private static final Logger LOG = LoggerFactory.getLogger(LastVoter.class);
  private static final Duration TIMEOUT = Duration.ofMillis(900);

  /** A second apart, which leaves both nodes time to learn who is wanted. */
  private static final int ANSWERS_NEEDED = 3;

  private final Services services;
  private final StoredGroup stored;
  private int answers;

  LastVoter(Services services, StoredGroup stored) {
    this.services = services;
    this.stored = stored;
  }

  /** Call it each second while the group has no leader and this node is wanted in it. */
  void inquire(Runnable otherIsLost) {
    Optional<Endpoint> other = other();
    if (other.isEmpty()) {
      answers = 0;
      return;
    }
    LossInquiry inquiry =
        LossInquiry.newBuilder()
            .setGroup(stored.name())
            .setIncarnation(other.get().getIncarnation())
            .build();
    Outcomes.handle(
        services.loop(),
        services.env().rpc().call(new NodeId(other.get().getAddress()), IS_LOST, inquiry, TIMEOUT),
        lost -> {
          answers = lost.getValue() && other().equals(other) ? answers + 1 : 0;
          if (answers >= ANSWERS_NEEDED) {
            answers = 0;
            otherIsLost.run();
          }
        },
        _ -> answers = 0);
  }

  /** The other voter, if the group surely consists of it and this one. */
  private Optional<Endpoint> other() {
    Membership members = stored.latestMembership();
    boolean twoForSure =
        members.getVotersCount() == 2
            && members.getLearnersCount() == 0
            && members.equals(stored.committedMembership())
            && stored.isVoter(services.env().self())
            && !services.check().wantsVerdicts();
    return members.getVotersList().stream()
        .filter(voter -> twoForSure && !voter.equals(self()))
        .findFirst();
  }

  private Endpoint self() {
    return new Member(services.env().self(), stored.state().getIncarnation()).toWire();
  }

  /** Logs the other's removal, as the leader of a new term would. The replica must be halted. */
  void removeOther() {
    Endpoint other = other().orElseThrow();
    LOG.warn(
        "{} has lost its replica of {}, which goes on from this one",
        other.getAddress(),
        stored.name());
    int term = stored.state().getTerm() + 1;
    long index = stored.lastIndex() + 1;
    MembershipChange.Builder removal =
        MembershipChange.newBuilder()
            .setKind(MembershipChange.Kind.REMOVE)
            .setSubject(other)
            .setResult(Membership.newBuilder().setIndex(index).addVoters(self()));
    services.log().write(stored.edit().setTerm(term).setVotedFor(self()));
    services
        .log()
        .write(
            Entries.newBuilder()
                .setGroup(stored.name())
                .addEntries(Entry.newBuilder().setIndex(index).setTerm(term).setChange(removal)));
  }
}
