package io.freshet.control.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.consensus.Replica;
import io.freshet.control.ClusterSettings;
import io.freshet.control.CollectionId;
import io.freshet.control.Recoveries;
import io.freshet.control.layout.FurtherCopies;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Command;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Lags;
import io.freshet.control.wire.Listing;
import io.freshet.control.wire.Policy;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.Request;
import io.freshet.control.wire.StoredValue;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers requests for the control group: as its leader, or by leaving them to the node's desk. */
public final class ControlServer {
  /** This node's standing in the cluster. */
  public interface Seat {
    /** The replica of the control group, if this node has one that is not shut out. */
    @Nullable Replica<ControlMachine, Reply> replica();

    /** Runs a listener after that replica comes, changes or goes. */
    void onChange(Runnable listener);

    List<NodeId> seeds();

    List<String> founders();

    /** For how long this node has seen another as not alive. */
    Duration absenceOf(String node);

    /** Notes that a peer spoke for a cluster, and gives the reason if it is not this node's. */
    @Nullable String refusal(NodeId peer, String cluster, List<String> itsFounders);
  }

  /** Takes the requests that this node does not answer as the leader. */
  public interface Desk {
    /** Whether the sender should have asked a deputy. */
    boolean isForDeputy(NodeId from, Request request);

    CompletableFuture<Reply> answer(NodeId from, Request request);
  }

  /** Takes the proofs and samples that ride on a heartbeat, and gives what goes with its reply. */
  public interface Exchange {
    Lags answer(Request heartbeat, boolean asLeader);
  }

  /** Ends an epoch of a collection's cut, as {@link io.freshet.control.cut.Sealing} does. */
  public interface Sealer {
    CompletableFuture<List<Long>> seal(CollectionId collection, Epoch epoch);
  }

  private static final Duration FOUNDING_RETRY = Duration.ofMillis(200);

  private final Environment env;
  private final Seat seat;
  private final Desk desk;
  private final Exchange exchange;
  private final ClusterSettings settings;
  private final Sealer sealer;
  private @Nullable Controller controller;
  private @Nullable NodeId formerLeader;

  public ControlServer(
      Environment env,
      Seat seat,
      Desk desk,
      Exchange exchange,
      ClusterSettings settings,
      Sealer sealer) {
    this.sealer = sealer;
    this.env = env;
    this.seat = seat;
    this.desk = desk;
    this.exchange = exchange;
    this.settings = settings;
  }

  public void start() {
    env.rpc().serve(Protocol.REQUEST, this::serve);
    seat.onChange(this::followReplica);
  }

  private void followReplica() {
    Replica<ControlMachine, Reply> replica = seat.replica();
    if (replica != null && replica.leader() != null && !env.self().equals(replica.leader())) {
      formerLeader = replica.leader();
    }
    ControlMachine machine = replica != null && replica.isLeader() ? replica.machine() : null;
    if (controller != null && !controller.machine().equals(machine)) {
      controller.stop();
      controller = null;
    }
    if (controller == null && replica != null && machine != null) {
      if (machine.layout().exists()) {
        controller = new Controller(env, replica, machine, seat, sealer, formerLeader);
        formerLeader = null;
      } else if (Recoveries.of(machine.revision()) == 0) {
        // A later group gets its first layout from the recovery that founds it.
        found(replica);
      }
    }
  }

  private void found(Replica<ControlMachine, Reply> replica) {
    Delta first =
        Layout.NONE
            .change()
            .setWhole(true)
            .setCluster(HexFormat.of().toHexDigits(env.loop().random().nextLong(), 12))
            .setControllers(
                Copies.newBuilder().addAllWanted(Layout.report(replica.members()).getVotersList()))
            .setPolicy(
                FurtherCopies.withSearchCopies(Policy.newBuilder(), settings.searchCopies())
                    .setNodes(Math.max(settings.nodes(), replica.members().voters().size()))
                    .setShards(settings.shards())
                    .setStagingCopies(settings.stagingCopies())
                    .setReplaceAfterMillis(settings.replaceAfter().toMillis()))
            .build();
    Callbacks.whenDone(
        env.loop(),
        replica.propose(Command.newBuilder().setChange(first).build().toByteString()),
        _ -> followReplica(),
        _ -> env.loop().schedule(FOUNDING_RETRY, this::followReplica));
  }

  private CompletableFuture<Reply> serve(NodeId from, Request request) {
    String refusal = seat.refusal(from, request.getCluster(), request.getFoundersList());
    if (refusal != null) {
      return completedFuture(Reply.newBuilder().setRefusal(refusal).build());
    }
    CompletableFuture<Reply> reply =
        controller == null || desk.isForDeputy(from, request)
            ? desk.answer(from, request)
            : answer(controller, from, request);
    Futures.guard(env.loop(), reply);
    return request.hasHeartbeat() ? reply.thenApply(answer -> withLags(request, answer)) : reply;
  }

  private Reply withLags(Request heartbeat, Reply reply) {
    boolean asLeader = !reply.hasLeader();
    return reply.hasRedirect()
        ? reply
        : reply.toBuilder().setLags(exchange.answer(heartbeat, asLeader)).build();
  }

  private static CompletableFuture<Reply> answer(Controller leader, NodeId from, Request request) {
    Reply.Builder reply = Reply.newBuilder();
    return switch (request.getKindCase()) {
      case HEARTBEAT ->
          completedFuture(leader.heartbeat(from, request.getHeartbeat(), request.getCarriedList()));
      case COMMAND -> leader.propose(request.getCommand());
      case OLDEST_VERSION -> completedFuture(reply.setNumber(leader.oldestVersion()).build());

      case MISSING_COPIES ->
          completedFuture(reply.addAllMissingCopies(leader.missingCopies()).build());
      case WARNINGS -> completedFuture(reply.addAllWarnings(leader.warnings()).build());
      case DELTAS_AFTER ->
          leader.read(
              state -> reply.addAllDeltas(state.deltasAfter(request.getDeltasAfter())).build());
      case GET ->
          leader.read(state -> reply.addAllValues(state.metadata().get(request.getGet())).build());
      case COUNT ->
          leader.read(state ->
              reply.setNumber(state.metadata().under(request.getCount(), "").count()).build());
      case LIST -> leader.read(state -> reply.addAllValues(list(state, request.getList())).build());
      case KIND_NOT_SET ->
          completedFuture(reply.setRefusal("the request is of an unknown kind").build());
    };
  }

  private static List<StoredValue> list(ControlMachine state, Listing listing) {
    return state
        .metadata()
        .under(listing.getPrefix(), listing.getAfter())
        .limit(listing.getLimit())
        .toList();
  }
}
