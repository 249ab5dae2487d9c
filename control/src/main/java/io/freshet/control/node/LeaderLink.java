package io.freshet.control.node;

import io.freshet.control.group.Callbacks;
import io.freshet.control.group.Protocol;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.Request;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gets requests to the control leader, wherever it is. */
public final class LeaderLink {
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final Duration CONTACT_LASTS = Duration.ofSeconds(5);

  private record Contact(NodeId leader, long atNanos) {}

  private final Environment env;
  private final LocalLayout local;
  private final List<NodeId> seeds;
  private final Set<Call> calls = new LinkedHashSet<>();
  private final List<Runnable> leaderListeners = new ArrayList<>();
  private @Nullable NodeId leader;
  private int guesses;
  private long redirectedAtNanos;
  private volatile @Nullable Contact contact;
  private volatile String lastProblem = "no node has answered yet";

  public LeaderLink(Environment env, LocalLayout local, List<NodeId> seeds) {
    this.env = env;
    this.local = local;
    this.seeds = seeds;
    redirectedAtNanos = env.loop().nanoTime() - RETRY_PAUSE.toNanos();
  }

  /** Where requests go now; only a guess. */
  @Nullable NodeId leader() {
    return leader;
  }

  /** The leader that answered lately, for any thread. */
  @Nullable NodeId recentLeader() {
    Contact last = contact;
    return last != null && env.loop().nanoTime() - last.atNanos() < CONTACT_LASTS.toNanos()
        ? last.leader()
        : null;
  }

  /** Why the last request failed, for any thread. */
  String lastProblem() {
    return lastProblem;
  }

  void onNewLeader(Runnable listener) {
    leaderListeners.add(listener);
  }

  /** Takes a hint. Waiting calls go to that node at once, in case the last one is frozen. */
  void follow(NodeId node) {
    if (!node.equals(leader)) {
      leader = node;
      List.copyOf(calls).stream().filter(call -> !node.equals(call.sentTo)).forEach(Call::send);
      leaderListeners.forEach(Runnable::run);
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
    NodeId to = target();
    Callbacks.whenDone(env.loop(), attempt(to, heartbeat, FIRST_TIMEOUT), _ -> {}, _ -> doubt(to));
  }

  private CompletableFuture<Reply> attempt(NodeId to, Request.Builder request, Duration timeout) {
    CompletableFuture<Reply> answer = new CompletableFuture<>();
    Consumer<String> fail =
        problem -> {
          lastProblem = problem;
          answer.completeExceptionally(new UnavailableException(problem));
        };
    Request sent = request.setCluster(local.latest().cluster()).build();
    Callbacks.whenDone(
        env.loop(),
        env.rpc().call(to, Protocol.REQUEST, sent, timeout),
        reply -> {
          if (!reply.getRefusal().isEmpty()) {
            doubt(to);
            fail.accept(reply.getRefusal());
          } else if (reply.hasRedirect()) {
            doubt(to);
            fail.accept(to + " is not the leader" + (isHint(reply, to) ? "" : ", and knows none"));
            if (isHint(reply, to) && leader == null) {
              redirected(new NodeId(reply.getRedirect()));
            }
          } else {
            contact = new Contact(to, env.loop().nanoTime());
            if (sent.getCluster().equals(local.latest().cluster())) {
              local.apply(reply.getDeltasList());
            }
            answer.complete(reply);
            if (leader == null) {
              leader = to;
            }
          }
        },
        failure -> fail.accept(String.valueOf(failure.getMessage())));
    return answer;
  }

  private void doubt(NodeId node) {
    if (node.equals(leader)) {
      leader = null;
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

  private static boolean isHint(Reply reply, NodeId from) {
    return !reply.getRedirect().isEmpty() && !reply.getRedirect().equals(from.address());
  }

  private NodeId target() {
    if (leader != null) {
      return leader;
    }
    Set<NodeId> known =
        new LinkedHashSet<>(Layout.nodeIds(Layout.holders(local.latest().controllers())));
    known.addAll(seeds);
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
