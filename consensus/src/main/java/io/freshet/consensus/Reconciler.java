package io.freshet.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.consensus.wire.MembershipChange.Kind;
import io.freshet.consensus.wire.Standing;
import io.freshet.consensus.wire.StandingRequest;
import io.freshet.runtime.NodeId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a group's membership towards the desired nodes, on its leader, and replaces members that
 * have lost their state. Each round asks the nodes in doubt who they are, then takes one step.
 */
final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

  /** The library's limit. */
  private static final int MAX_LEARNERS = 2;

  private final Services services;
  private final StoredGroup stored;
  private final RunningReplica<?, ?> replica;
  private final RaftDriver raft;
  private boolean busy;

  /** A learner has caught up once it has what was applied a round ago. */
  private long appliedLastRound = Long.MAX_VALUE;

  Reconciler(Services services, StoredGroup stored, RunningReplica<?, ?> replica) {
    this.services = services;
    this.stored = stored;
    this.replica = replica;
    this.raft = replica.raft();
  }

  /** With no desired nodes, the present ones are kept. */
  void round(List<NodeId> desired) {
    if (busy || !raft.canChangeMembers()) {
      return;
    }
    List<Member> members = raft.members();
    List<NodeId> target =
        desired.isEmpty() ? members.stream().map(Member::node).distinct().toList() : desired;
    Map<NodeId, CompletableFuture<Standing>> asked = new LinkedHashMap<>();
    for (NodeId node : target) {
      if (members.stream().noneMatch(m -> m.node().equals(node) && raft.isResponsive(m))) {
        asked.put(node, Enrolment.ask(services.env(), node, request().build()));
      }
    }
    long membersIndex = raft.membersIndex();
    busy = true;
    CompletableFuture<?> round =
        CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
            .thenCompose(_ -> {
              Map<NodeId, Standing> answers = new LinkedHashMap<>();
              asked.forEach((node, answer) -> answers.put(node, answer.join()));
              answers.values().removeIf(answer -> answer.getIncarnation() == 0);
              return isCurrent(membersIndex)
                  ? step(target, answers)
                  : CompletableFuture.<Long>completedFuture(0L);
            });
    Outcomes.handle(services.loop(), round, _ -> endRound(), _ -> endRound());
  }

  private void endRound() {
    busy = false;
    appliedLastRound = raft.lastApplied();
  }

  private boolean isCurrent(long membersIndex) {
    return raft.canChangeMembers() && raft.membersIndex() == membersIndex;
  }

  private CompletableFuture<Long> step(List<NodeId> target, Map<NodeId, Standing> answers) {
    List<Member> members = raft.members();
    List<Member> voters = raft.voters();
    List<Member> learners = members.stream().filter(m -> !voters.contains(m)).toList();
    Predicate<Member> unwanted = m -> !target.contains(m.node()) || isSuperseded(m, answers);

    for (Member learner : learners) {
      if (unwanted.test(learner)) {
        return change(Kind.REMOVE, learner);
      }
    }
    if (voters.size() > target.size()) {
      // The dead go first, and the leader last.
      Optional<Member> leaving =
          voters.stream()
              .filter(unwanted)
              .filter(m -> hasMajority(voters.stream().filter(v -> !v.equals(m)).toList()))
              .min(Comparator.comparing(raft::isResponsive).thenComparing(raft.self()::equals));
      if (leaving.isPresent() && !leaving.get().equals(raft.self())) {
        return change(Kind.REMOVE, leaving.get());
      }
      Optional<Member> successor = leaving.flatMap(_ -> replica.successor(target::contains));
      if (successor.isPresent()) {
        return raft.transferLeadership(successor.get());
      }
    }
    for (Member learner : learners) {
      if (raft.isResponsive(learner)
          && raft.matchIndex(learner) >= appliedLastRound
          && hasMajority(Stream.concat(voters.stream(), Stream.of(learner)).toList())) {
        // With two votes for one node, the loss of its next disk would cost the majority for good.
        return voters.stream()
            .filter(former -> former.node().equals(learner.node()))
            .findAny()
            .map(former -> change(Kind.REMOVE, former))
            .orElseGet(() -> change(Kind.PROMOTE, learner));
      }
    }
    for (Map.Entry<NodeId, Standing> answer : answers.entrySet()) {
      Member found = new Member(answer.getKey(), answer.getValue().getIncarnation());
      long history = answer.getValue().getHistory();
      boolean belongs =
          members.contains(found) && (history == 0 || history == stored.state().getHistory());
      // A learner that could never be committed would keep the last of two voters from going on.
      if (!belongs && learners.size() < MAX_LEARNERS && hasMajority(voters)) {
        return admit(found);
      }
    }
    return completedFuture(0L);
  }

  /** Whether another incarnation now answers at a member's address. */
  private boolean isSuperseded(Member member, Map<NodeId, Standing> answers) {
    Standing answer = answers.get(member.node());
    return answer != null
        ? answer.getIncarnation() != member.incarnation()
        : !raft.isResponsive(member)
            && raft.members().stream()
                .anyMatch(other -> other.node().equals(member.node()) && raft.isResponsive(other));
  }

  private boolean hasMajority(List<Member> voters) {
    return 2 * voters.stream().filter(raft::isResponsive).count() > voters.size();
  }

  /** Has a node take a new incarnation, since none may be a member twice, and adds that. */
  private CompletableFuture<Long> admit(Member found) {
    long membersIndex = raft.membersIndex();
    StandingRequest.Builder request = request();
    request
        .getDismissalBuilder()
        .setIncarnation(found.incarnation())
        .setHistory(stored.state().getHistory())
        .setMembersIndex(membersIndex);
    return Enrolment.ask(services.env(), found.node(), request.build())
        .thenCompose(answer -> {
          Member fresh = new Member(found.node(), answer.getIncarnation());
          boolean renewed =
              answer.getIncarnation() != 0 && answer.getHistory() == 0 && !fresh.equals(found);
          return renewed && isCurrent(membersIndex)
              ? change(Kind.ADD_LEARNER, fresh)
              : completedFuture(0L);
        });
  }

  private CompletableFuture<Long> change(Kind kind, Member member) {
    LOG.info("{}: {} {}", stored.name(), kind, member);
    return raft.change(kind, member);
  }

  private StandingRequest.Builder request() {
    return StandingRequest.newBuilder().setGroup(stored.name());
  }
}
