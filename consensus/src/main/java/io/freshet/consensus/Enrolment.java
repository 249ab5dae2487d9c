package io.freshet.consensus;

import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.GroupState;
import io.freshet.consensus.wire.Membership;
import io.freshet.consensus.wire.Standing;
import io.freshet.consensus.wire.StandingRequest;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which incarnation of which history this node's replica of a group is.
 *
 * <p>The first founder founds the group once every founder has said that it never held it. A wiped
 * node thus cannot found it again while any other founder remembers it. An incarnation joins one
 * history only, so even of two foundings that race, at most one gains a majority.
 */
final class Enrolment {
  static final Rpc.Method<StandingRequest, Standing> STANDING =
      new Rpc.Method<>("raft.v1.standing", StandingRequest.parser(), Standing.parser());

  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private final Services services;
  private final StoredGroup stored;
  private final List<String> founders;
  private boolean polling;

  Enrolment(Services services, StoredGroup stored, List<NodeId> founders) {
    this.services = services;
    this.stored = stored;
    this.founders = founders.stream().sorted().distinct().map(NodeId::address).toList();
  }

  /** A replica without data, under a new incarnation. The group is known to exist, or not. */
  static GroupState.Builder newcomer(Loop loop, StoredGroup group, boolean held) {
    return group.remains().setIncarnation(Ids.fresh(loop)).setHeld(held);
  }

  /** Asks a node about its replica. One that does not answer seems not to have opened the group. */
  static CompletableFuture<Standing> ask(Environment env, NodeId node, StandingRequest request) {
    return env.rpc()
        .call(node, STANDING, request, TIMEOUT)
        .exceptionally(_ -> Standing.getDefaultInstance());
  }

  /** Completes once what it says is durable. */
  CompletableFuture<Standing> standing() {
    Standing.Builder standing =
        Standing.newBuilder()
            .setIncarnation(stored.state().getIncarnation())
            .setHistory(stored.state().getHistory())
            .addAllFounders(mayFound() ? founders : List.of());
    if (services.check().hasPassed()) {
      standing.setEnd(stored.end());
    }
    return services.log().sync().thenApply(_ -> standing.build());
  }

  private boolean mayFound() {
    return !stored.state().getHeld() && services.check().hasPassed();
  }

  /** Whether a leader's word proves that this incarnation will never be needed again. */
  boolean accepts(StandingRequest.Dismissal dismissal) {
    if (dismissal.getIncarnation() != stored.state().getIncarnation()) {
      return false;
    }
    if (dismissal.getHistory() != stored.state().getHistory()) {
      return stored.lastIndex() == 0;
    }
    // The checkpoint's membership has this replica, so a later one without it removed it. An
    // earlier one comes from a deposed leader.
    return dismissal.getMembersIndex() > stored.checkpoint().getMembers().getIndex();
  }

  /** On the first founder: asks the others, and founds the group if all are ready. */
  void tryToFound(Runnable founded) {
    String self = services.env().self().address();
    if (polling || !mayFound() || founders.isEmpty() || !founders.getFirst().equals(self)) {
      return;
    }
    polling = true;
    StandingRequest request = StandingRequest.newBuilder().setGroup(stored.name()).build();
    List<CompletableFuture<Standing>> answers =
        founders.stream().map(node -> ask(services.env(), new NodeId(node), request)).toList();
    Outcomes.handle(
        services.loop(),
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)),
        _ -> {
          polling = false;
          Membership.Builder members = Membership.newBuilder();
          for (int i = 0; i < founders.size(); i++) {
            Standing answer = answers.get(i).join();
            if (!answer.getFoundersList().equals(founders)) {
              return;
            }
            members
                .addVotersBuilder()
                .setAddress(founders.get(i))
                .setIncarnation(answer.getIncarnation());
          }
          if (joinFounders(Ids.fresh(services.loop()), members.build())) {
            founded.run();
          }
        },
        _ -> polling = false);
  }

  /** Starts from an empty log, if this incarnation is waiting and is one of the founders. */
  boolean joinFounders(long history, Membership members) {
    Member self = new Member(services.env().self(), stored.state().getIncarnation());
    if (stored.hasJoined() || !members.getVotersList().contains(self.toWire())) {
      return false;
    }
    join(history, Ids.fresh(services.loop()), Checkpoint.newBuilder().setMembers(members).build());
    return true;
  }

  /**
   * In one record: switches to a store that reflects a checkpoint, and drops every entry but those
   * that follow on from it.
   */
  void join(long history, long store, Checkpoint checkpoint) {
    GroupState.Builder state =
        stored
            .edit()
            .setHistory(history)
            .setHeld(true)
            .setStore(store)
            .setCheckpoint(checkpoint)
            .setLastIndex(stored.holds(checkpoint) ? stored.lastIndex() : checkpoint.getIndex());
    if (checkpoint.getTerm() > state.getTerm()) {
      state.setTerm(checkpoint.getTerm()).clearVotedFor();
    }
    services.log().write(state);
  }
}
