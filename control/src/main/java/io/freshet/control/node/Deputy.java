package io.freshet.control.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.group.Protocol;
import io.freshet.control.wire.Bulletin;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.Request;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Stands in for the control leader toward some nodes of a large fleet, and toward any that is cut
 * off from it. It carries their heartbeats up with its own, passes deltas down, and makes one read
 * of many that are alike.
 *
 * <p>It decides nothing. A read serves only those that had arrived before it began, so each is
 * still linearizable.
 */
public final class Deputy {
  private static final Duration LONGEST_HOLD = Duration.ofMillis(200);
  private static final int PERIODS_UNTIL_GONE = 3;
  private static final Duration FORWARD_LIMIT = Duration.ofSeconds(2);
  private static final Duration READ_GAP = Duration.ofMillis(100);

  private final Environment env;
  private final LocalLayout local;
  private final LeaderLink link;
  private final Map<NodeId, Long> heardAtNanos = new TreeMap<>();
  private final Map<NodeId, Heartbeat> unsent = new TreeMap<>();

  /** The reads under way, each with the answer for those who have come too late for it. */
  private final Map<Request, NextRead> reads = new HashMap<>();

  private Runnable beat = () -> {};
  private Loop.Timer hold = () -> {};
  private long passedVersion;

  private static final class NextRead {
    final CompletableFuture<Reply> reply = new CompletableFuture<>();
    boolean wanted;
  }

  public Deputy(Environment env, LocalLayout local, LeaderLink link) {
    this.env = env;
    this.local = local;
    this.link = link;
    passedVersion = local.latest().version();
    local.onChange(this::passDeltasOn);
  }

  /** Names what makes this node send a heartbeat, which then calls {@link #takeUnsent}. */
  void sendsWith(Runnable heartbeat) {
    beat = heartbeat;
  }

  List<Heartbeat> takeUnsent() {
    List<Heartbeat> beats = List.copyOf(unsent.values());
    unsent.clear();
    hold.cancel();
    return beats;
  }

  CompletableFuture<Reply> answer(NodeId from, Request request) {
    CompletableFuture<Reply> reply =
        switch (request.getKindCase()) {
          case HEARTBEAT ->
              completedFuture(carry(from, request.getHeartbeat(), request.getCarriedList()));
          case COMMAND -> link.call(request.toBuilder(), FORWARD_LIMIT);
          default -> read(request.toBuilder().clearFounders().build());
        };
    return reply.thenApply(answer -> {
      NodeId leader = link.recentLeader();
      return answer.toBuilder().setLeader(leader == null ? "" : leader.address()).build();
    });
  }

  private Reply carry(NodeId from, Heartbeat heartbeat, List<Heartbeat> carried) {
    if (Protocol.isUrgent(heartbeat) || carried.stream().anyMatch(Protocol::isUrgent)) {
      beat.run();
    } else if (unsent.isEmpty()) {
      hold = env.loop().schedule(LONGEST_HOLD, beat);
    }
    unsent.put(from, heartbeat);
    carried.forEach(each -> unsent.put(new NodeId(each.getSelf().getAddress()), each));
    heardAtNanos.put(from, env.loop().nanoTime());
    return Reply.newBuilder().addAllDeltas(local.deltasAfter(heartbeat.getVersion())).build();
  }

  private CompletableFuture<Reply> read(Request request) {
    NextRead next = reads.get(request);
    if (next == null) {
      return beginRead(request);
    }
    next.wanted = true;
    return next.reply;
  }

  private CompletableFuture<Reply> beginRead(Request request) {
    NextRead next = new NextRead();
    reads.put(request, next);
    CompletableFuture<Reply> reply = link.call(request.toBuilder(), FORWARD_LIMIT);
    CompletableFuture<?> ended =
        CompletableFuture.allOf(reply, Futures.delay(env.loop(), READ_GAP));
    Futures.guard(
        env.loop(),
        ended.whenComplete((_, _) -> {
          reads.remove(request);
          if (next.wanted) {
            Futures.forward(beginRead(request), next.reply);
          }
        }));
    return reply;
  }

  private void passDeltasOn() {
    long before = passedVersion;
    passedVersion = local.latest().version();
    long goneBefore = env.loop().nanoTime() - PERIODS_UNTIL_GONE * period().toNanos();
    heardAtNanos.values().removeIf(heardAt -> heardAt - goneBefore < 0);
    if (heardAtNanos.isEmpty()) {
      return;
    }
    Bulletin bulletin =
        Bulletin.newBuilder()
            .setCluster(local.latest().cluster())
            .addAllDeltas(local.deltasAfter(before))
            .setPassedOn(true)
            .addAllFounders(link.founders())
            .build();
    heardAtNanos.keySet().forEach(node -> env.rpc().send(node, Protocol.BULLETIN, bulletin));
  }

  private Duration period() {
    return Protocol.heartbeatPeriod(local.latest().members().size());
  }
}
