package io.freshet.control.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.group.ControlServer;
import io.freshet.control.group.Deputies;
import io.freshet.control.group.Protocol;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.Request;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests for the control group in the leader's stead: as a deputy, by saying whom to ask,
 * or by telling a crowd of new nodes to wait.
 */
public final class Reception implements ControlServer.Desk {
  /** For each node that waits here, so that together they ask 200 times a second. */
  private static final int PAUSE_MILLIS_A_NODE = 5;

  private static final int MAX_PAUSE_MILLIS = 10_000;
  private static final long GONE_NANOS = Duration.ofMillis(2 * MAX_PAUSE_MILLIS).toNanos();

  /** How often one of a crowd is sent on to a leader that has no deputies yet. */
  private static final long ADMISSION_GAP_NANOS = Duration.ofMillis(50).toNanos();

  private final Environment env;
  private final LocalLayout local;
  private final LeaderLink link;
  private final ControlSeat seat;
  private final Deputy deputy;

  /** When each new node last asked, the earliest first. */
  private final SequencedMap<NodeId, Long> waiting = new LinkedHashMap<>();

  private long nextAdmissionNanos;

  public Reception(
      Environment env, LocalLayout local, LeaderLink link, ControlSeat seat, Deputy deputy) {
    this.env = env;
    this.local = local;
    this.link = link;
    this.seat = seat;
    this.deputy = deputy;
    nextAdmissionNanos = env.loop().nanoTime();
  }

  @Override
  public boolean isForDeputy(NodeId from, Request request) {
    return !request.getDirect()
        && !Deputies.goesDirect(local.latest(), from.address())
        && !link.knownDeputies().isEmpty();
  }

  @Override
  public CompletableFuture<Reply> answer(NodeId from, Request request) {
    if (isForDeputy(from, request)) {
      List<NodeId> deputies = link.knownDeputies();
      return deputies.contains(env.self())
          ? deputy.answer(from, request)
          : redirect(deputies.get(env.loop().random().nextInt(deputies.size())));
    }
    NodeId leader = seat.leader();
    long now = env.loop().nanoTime();
    if (request.getCluster().isEmpty() && crowdWith(from, now) > Protocol.MOST_DIRECT_NODES) {
      if (leader == null || now - nextAdmissionNanos < 0) {
        int pause = Math.min(MAX_PAUSE_MILLIS, waiting.size() * PAUSE_MILLIS_A_NODE);
        return completedFuture(Reply.newBuilder().setRedirect("").setPauseMillis(pause).build());
      }
      nextAdmissionNanos = now + ADMISSION_GAP_NANOS;
    }
    return redirect(leader);
  }

  private int crowdWith(NodeId newcomer, long now) {
    waiting.putLast(newcomer, now);
    while (now - waiting.firstEntry().getValue() > GONE_NANOS) {
      waiting.pollFirstEntry();
    }
    return waiting.size();
  }

  private static CompletableFuture<Reply> redirect(@Nullable NodeId node) {
    return completedFuture(
        Reply.newBuilder().setRedirect(node == null ? "" : node.address()).build());
  }
}
