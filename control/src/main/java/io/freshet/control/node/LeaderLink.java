package io.freshet.control.node;

import io.freshet.control.NodeSettings;
import io.freshet.control.group.Callbacks;
import io.freshet.control.group.Protocol;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.Request;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets requests to the control leader, wherever it is. In a large fleet they go by a deputy, and
 * past a cut link by a detour.
 */
public final class LeaderLink {
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final Duration CONTACT_LASTS = Duration.ofSeconds(5);

  /** A deputy that knows no leader for so long may be cut off from it. */
  private static final Duration LEADERLESS_DEPUTY_WAIT = Duration.ofSeconds(10);

  /** Any other node has equals to turn to. */
  private static final Rpc.Method<Request, Reply> TO_LEADER =
      Protocol.REQUEST.with(Rpc.Detour.OPEN_CALLS);

  private record Contact(NodeId leader, long atNanos, long recovery) {}

  private final Environment env;
  private final LocalLayout local;
  private final List<NodeId> seeds;
  private final List<String> founders;
  private final DeputyChoice deputies;

  private final WatermarkExchange watermarks;
  private final SampleRelay samples;
  private final Set<Call> calls = new LinkedHashSet<>();
  private final List<Runnable> targetListeners = new ArrayList<>();
  private @Nullable NodeId leader;
  private int guesses;
  private long redirectedAtNanos;
  private long pausedUntilNanos;
  private long hopefulAtNanos;
  private volatile @Nullable Contact contact;
  private volatile String lastProblem = "no node has answered yet";

  public LeaderLink(
      Environment env, LocalLayout local, NodeSettings node, WatermarkExchange watermarks) {
    this.watermarks = watermarks;
    this.env = env;
    this.local = local;
    seeds = node.seeds();
    founders = node.founders(env.self()).stream().map(NodeId::address).toList();
    samples = new SampleRelay(env.loop());
    deputies = new DeputyChoice(env, local);
    env.rpc().useCarriers(this::carriersTo);
    local.onChange(this::followDeputy);
    // So that a fleet's new nodes do not all ask the same seed.
    guesses = env.self().address().hashCode();
    pausedUntilNanos = env.loop().nanoTime();
    hopefulAtNanos = env.loop().nanoTime();
    redirectedAtNanos = env.loop().nanoTime() - RETRY_PAUSE.toNanos();
  }

  public SampleRelay samples() {
    return samples;
  }

  /** The founders by this node's seeds, which it names wherever it speaks for its cluster. */
  List<String> founders() {
    return founders;
  }

  /** Only a guess. */
  @Nullable NodeId leader() {
    return leader;
  }

  /** The leader that answered lately, for any thread. */
  public @Nullable NodeId recentLeader() {
    Contact last = contact;
    return last != null
            && !env.hasShutOut(last.recovery())
            && env.loop().nanoTime() - last.atNanos() < CONTACT_LASTS.toNanos()
        ? last.leader()
        : null;
  }

  /** The layout of a node that is cut off may be too old to say that the leader lives. */
  private List<NodeId> carriersTo(NodeId peer) {
    Layout layout = local.latest();
    if (!layout.exists()) {
      return seeds;
    }
    return layout.isAlive(peer.address()) || peer.equals(leader)
        ? layout.members().keySet().stream().filter(layout::isAlive).map(NodeId::new).toList()
        : List.of();
  }

  List<NodeId> knownDeputies() {
    return deputies.ranked();
  }

  /** Why the last request failed, for any thread. */
  String lastProblem() {
    return lastProblem;
  }

  /** Runs a listener whenever requests begin to go to another node. */
  void onNewTarget(Runnable listener) {
    targetListeners.add(listener);
  }

  /** Takes a hint. Waiting calls go to that node at once, in case the last one is frozen. */
  void follow(NodeId node) {
    if (!node.equals(leader)) {
      leader = node;
      pausedUntilNanos = env.loop().nanoTime();
      retarget();
    }
  }

  /** The leader has called, because it does not hear this node. */
  void answerCall(NodeId caller) {
    boolean hadDeputy = deputies.deputy() != null;
    deputies.goDirectForAWhile();
    follow(caller);
    if (hadDeputy) {
      retarget();
    }
  }

  private void retarget() {
    NodeId target = target();
    List.copyOf(calls).stream().filter(call -> !target.equals(call.sentTo)).forEach(Call::send);
    targetListeners.forEach(Runnable::run);
  }

  /** No call stays with a deputy that this node has left, since that one may be gone. */
  private void followDeputy() {
    NodeId deputy = calls.isEmpty() ? null : deputies.deputy();
    if (deputy != null) {
      List.copyOf(calls).stream()
          .filter(call -> call.sentTo != null && !deputy.equals(call.sentTo))
          .forEach(Call::send);
    }
  }

  /** Sends a request again and again until the leader answers, or fails at the limit. */
  CompletableFuture<Reply> call(Request.Builder request, Duration limit) {
    Call call = new Call(request);
    calls.add(call);
    Loop.Timer timer =
        env.loop()
            .schedule(
                limit,
                () ->
                    call.reply.completeExceptionally(
                        new UnavailableException(
                            "the control group did not answer in time: " + lastProblem)));
    call.send();
    return call.reply.whenComplete((_, _) -> {
      calls.remove(call);
      timer.cancel();
    });
  }

  /**
   * Sends a heartbeat once. Only its failure counts against the leader: another request may fail at
   * one that is alive, for example when its disk is full.
   */
  void probe(Request.Builder heartbeat) {
    if (isPaused()) {
      return;
    }
    probe(target(), heartbeat);
    deputies.spares().forEach(spare -> probe(spare, heartbeat));
  }

  private void probe(NodeId to, Request.Builder heartbeat) {
    Callbacks.whenDone(
        env.loop(),
        attempt(to, heartbeat, FIRST_TIMEOUT),
        _ -> {},
        _ -> {
          if (!isPaused()) {
            doubt(to);
          }
        });
  }

  private CompletableFuture<Reply> attempt(NodeId to, Request.Builder request, Duration timeout) {
    CompletableFuture<Reply> answer = new CompletableFuture<>();
    Consumer<String> fail =
        problem -> {
          lastProblem = problem;
          answer.completeExceptionally(new UnavailableException(problem));
        };
    if (isPaused()) {
      fail.accept(lastProblem);
      return answer;
    }
    if (request.hasHeartbeat()) {
      request.setProofs(watermarks.proofsFor(to)).clearSamples().putAllSamples(samples.unsent());
    }
    long askedAt = watermarks.now();
    Request sent =
        request
            .setCluster(local.latest().cluster())
            .clearFounders()
            .addAllFounders(founders)
            .setDirect(deputies.wantsLeader())
            .build();
    Callbacks.whenDone(
        env.loop(),
        env.rpc().call(to, to.equals(leader) ? TO_LEADER : Protocol.REQUEST, sent, timeout),
        reply -> {
          if (!reply.getRefusal().isEmpty()) {
            doubt(to);
            fail.accept(reply.getRefusal());
          } else if (reply.getPauseMillis() > 0 && !local.latest().exists()) {
            leader = to;
            pausedUntilNanos =
                env.loop().nanoTime() + Duration.ofMillis(reply.getPauseMillis()).toNanos();
            fail.accept(to + " has many nodes waiting to join");
          } else if (reply.hasRedirect()) {
            doubt(to);
            fail.accept(
                to + (isHint(reply, to) ? " is not the leader" : " is up, but knows no leader"));
            if (isHint(reply, to) && leader == null) {
              redirected(new NodeId(reply.getRedirect()));
            }
          } else {

            if (sent.getCluster().equals(local.latest().cluster())) {
              local.apply(reply.getDeltasList());
              if (reply.hasLags()) {
                watermarks.heard(to, reply.getLags(), askedAt);
              }
            }
            samples.answered(sent.getSamplesMap());
            answeredBy(to, reply);
            answer.complete(reply);
            if (sent.hasHeartbeat()) {
              followDeputy();
            }
          }
        },
        failure -> fail.accept(String.valueOf(failure.getMessage())));
    return answer;
  }

  private void answeredBy(NodeId node, Reply reply) {
    long now = env.loop().nanoTime();
    deputies.answered(node);
    if (reply.hasLeader() && reply.getLeader().isEmpty()) {
      lastProblem = "the deputy " + node + " knows no leader";
      if (now - hopefulAtNanos > LEADERLESS_DEPUTY_WAIT.toNanos()) {
        doubt(node);
      }
      return;
    }
    NodeId answering = reply.hasLeader() ? new NodeId(reply.getLeader()) : node;
    contact = new Contact(answering, now, local.latest().recovery());
    hopefulAtNanos = now;
    if (leader == null || reply.hasLeader()) {
      leader = answering;
    }
  }

  private void doubt(NodeId node) {
    if (node.equals(leader)) {
      leader = null;
    }
    if (deputies.doubt(node)) {
      hopefulAtNanos = env.loop().nanoTime();
      retarget();
    }
  }

  /** Two nodes may point at each other, so redirects are followed at once only now and then. */
  private void redirected(NodeId node) {
    long now = env.loop().nanoTime();
    if (now - redirectedAtNanos >= RETRY_PAUSE.toNanos()) {
      redirectedAtNanos = now;
      follow(node);
    } else {
      leader = node;
    }
  }

  private boolean isPaused() {
    return env.loop().nanoTime() - pausedUntilNanos < 0;
  }

  private static boolean isHint(Reply reply, NodeId from) {
    return !reply.getRedirect().isEmpty() && !reply.getRedirect().equals(from.address());
  }

  private NodeId target() {
    NodeId deputy = deputies.deputy();
    if (deputy != null) {
      return deputy;
    }
    if (leader != null) {
      return leader;
    }
    Set<NodeId> known =
        new LinkedHashSet<>(Layout.nodeIds(Layout.holders(local.latest().controllers())));
    known.addAll(seeds);
    if (env.hasShutOut(local.latest().recovery())) {
      // The new group may be on any nodes.
      known.addAll(Layout.nodeIds(local.latest().members().keySet()));
    }
    guesses++;
    return known.isEmpty()
        ? env.self()
        : List.copyOf(known).get(Math.floorMod(guesses, known.size()));
  }

  private final class Call {
    final CompletableFuture<Reply> reply = new CompletableFuture<>();
    final Request.Builder request;
    @Nullable NodeId sentTo;
    int attempts;

    Call(Request.Builder request) {
      this.request = request;
    }

    void send() {
      int attempt = ++attempts;
      sentTo = target();
      Callbacks.whenDone(
          env.loop(),
          attempt(sentTo, request, FIRST_TIMEOUT.multipliedBy(attempt)),
          reply::complete,
          _ -> {
            if (attempt == attempts) {
              sentTo = null;
              env.loop().schedule(RETRY_PAUSE, () -> retry(attempt));
            }
          });
    }

    private void retry(int failedAttempt) {
      if (failedAttempt == attempts && !reply.isDone()) {
        send();
      }
    }
  }
}
