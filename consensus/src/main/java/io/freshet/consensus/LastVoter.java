package io.freshet.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.BoolValue;
import io.freshet.consensus.wire.Endpoint;
import io.freshet.consensus.wire.Entries;
import io.freshet.consensus.wire.Entry;
import io.freshet.consensus.wire.LogEnd;
import io.freshet.consensus.wire.LossInquiry;
import io.freshet.consensus.wire.MembershipChange;
import io.freshet.consensus.wire.Standing;
import io.freshet.consensus.wire.StandingRequest;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one of two voters go on once the other has lost its replica, and so can never vote again.
 *
 * <p>Two voters commit nothing without both, so this one holds every acknowledged write unless the
 * other has changed the members. It could have removed this one only if the group was to have one
 * copy. With any other change it needed a third node, whose log would then be ahead of this one's.
 * So every third node that this one knows of must show that its log is not.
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

  /** Call it each second while the group has no leader, and is not to be the other node alone. */
  void inquire(List<NodeId> desired, Consumer<Endpoint> otherIsLost) {
    Endpoint other = other();
    if (other == null) {
      answers = 0;
      return;
    }
    LogEnd end = stored.end();
    Outcomes.handle(
        services.loop(),
        isLost(other)
            .thenCompose(lost -> lost ? noneIsAhead(other, desired) : completedFuture(false)),
        safe -> {
          answers = safe && other.equals(other()) && end.equals(stored.end()) ? answers + 1 : 0;
          if (answers >= ANSWERS_NEEDED) {
            answers = 0;
            otherIsLost.accept(other);
          }
        },
        _ -> answers = 0);
  }

  /** The other voter, if there are just it and this one. */
  private @Nullable Endpoint other() {
    List<Endpoint> voters = stored.latestMembership().getVotersList();
    return voters.size() == 2 && voters.contains(self()) && !services.check().wantsVerdicts()
        ? voters.get(1 - voters.indexOf(self()))
        : null;
  }

  private CompletableFuture<Boolean> isLost(Endpoint other) {
    LossInquiry inquiry =
        LossInquiry.newBuilder()
            .setGroup(stored.name())
            .setIncarnation(other.getIncarnation())
            .setMembersIndex(stored.latestMembership().getIndex())
            .build();
    return services
        .env()
        .rpc()
        .call(new NodeId(other.getAddress()), IS_LOST, inquiry, TIMEOUT)
        .thenApply(BoolValue::getValue);
  }

  /** A node that is to leave also asks those that are to stay, since it may be long out of date. */
  private CompletableFuture<Boolean> noneIsAhead(Endpoint other, List<NodeId> desired) {
    Stream<CompletableFuture<Boolean>> members =
        Stream.of(stored.committedMembership(), stored.latestMembership())
            .flatMap(
                all -> Stream.concat(all.getVotersList().stream(), all.getLearnersList().stream()))
            .distinct()
            .filter(member -> !member.equals(self()) && !member.equals(other))
            .map(member ->
                ask(new NodeId(member.getAddress()))
                    .thenApply(
                        at -> at.getIncarnation() == member.getIncarnation() && isNotAhead(at)));
    Stream<CompletableFuture<Boolean>> successors =
        desired.contains(services.env().self())
            ? Stream.empty()
            : desired.stream().map(node -> ask(node).thenApply(this::isNotAhead));
    return Stream.concat(members, successors)
        .reduce(completedFuture(true), (all, one) -> all.thenCombine(one, Boolean::logicalAnd));
  }

  private CompletableFuture<Standing> ask(NodeId node) {
    return Enrolment.ask(
        services.env(), node, StandingRequest.newBuilder().setGroup(stored.name()).build());
  }

  private boolean isNotAhead(Standing standing) {
    LogEnd theirs = standing.getEnd();
    LogEnd own = stored.end();
    return standing.hasEnd()
        && (theirs.getHistory() == 0 || theirs.getHistory() == own.getHistory())
        && (theirs.getTerm() < own.getTerm()
            || (theirs.getTerm() == own.getTerm() && theirs.getIndex() <= own.getIndex()));
  }

  private Endpoint self() {
    return new Member(services.env().self(), stored.state().getIncarnation()).toWire();
  }

  /** Logs the other's removal, as the leader of a new term would. The replica must be halted. */
  void removeOther(Endpoint other) {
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
            .setResult(
                stored.latestMembership().toBuilder()
                    .setIndex(index)
                    .clearVoters()
                    .addVoters(self()));
    services.log().write(stored.edit().setTerm(term).setVotedFor(self()));
    services
        .log()
        .write(
            Entries.newBuilder()
                .setGroup(stored.name())
                .addEntries(Entry.newBuilder().setIndex(index).setTerm(term).setChange(removal)));
  }
}
