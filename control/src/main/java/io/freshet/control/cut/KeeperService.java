package io.freshet.control.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.Recoveries;
import io.freshet.control.layout.KeeperPlanner;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Keeper;
import io.freshet.control.wire.KeeperCall;
import io.freshet.control.wire.KeeperReply;
import io.freshet.control.wire.KeeperReply.Standing;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Holds sequences for whoever names this run of the process. It need not know the layout. */
public final class KeeperService {
  static final Rpc.Method<KeeperCall, KeeperReply> CALL =
      new Rpc.Method<>("cut.keeper", KeeperCall.parser(), KeeperReply.parser());
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Environment env;
  private final Incarnation incarnation;
  private final Map<Integer, List<Long>> sequences = new HashMap<>();
  private final Map<Integer, Long> sealedEpochs = new HashMap<>();

  public KeeperService(Environment env, Incarnation incarnation) {
    this.env = env;
    this.incarnation = incarnation;
    env.rpc().serve(CALL, (_, call) -> completedFuture(answer(call)));
  }

  /** The latest time of the cut that it has been told; 0 if none. */
  public long millis() {
    return Sequences.at(sequences.getOrDefault(0, List.of()), KeeperPlanner.TIME_PLACE);
  }

  static CompletableFuture<KeeperReply> call(
      Rpc rpc, Epoch epoch, Keeper keeper, KeeperCall.Builder call) {
    call.setRange(epoch.getRange())
        .setEpoch(epoch.getNumber())
        .setIncarnation(keeper.getIncarnation());
    return rpc.call(new NodeId(keeper.getAddress()), CALL, call.build(), TIMEOUT);
  }

  private KeeperReply answer(KeeperCall call) {
    KeeperReply.Builder reply = KeeperReply.newBuilder();
    if (call.getAskClock()) {
      return reply.setClockMillis(env.loop().wallMillis()).build();
    }
    if (call.getIncarnation() != incarnation.current()) {
      return reply.setStanding(Standing.STANDING_RESTARTED).build();
    }
    if (env.hasShutOut(Recoveries.of(call.getEpoch()))) {
      return reply.setStanding(Standing.STANDING_SEALED).build();
    }
    if (call.getSeal()) {
      sealedEpochs.merge(call.getRange(), call.getEpoch(), Math::max);
    } else if (call.getEpoch() <= sealedEpochs.getOrDefault(call.getRange(), 0L)) {
      return reply.setStanding(Standing.STANDING_SEALED).build();
    }
    return reply
        .setStanding(Standing.STANDING_INTACT)
        .addAllSequences(
            sequences.merge(call.getRange(), call.getReleases().getSequencesList(), Sequences::max))
        .build();
  }
}
