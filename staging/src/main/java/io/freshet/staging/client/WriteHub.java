package io.freshet.staging.client;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.tick.CommitTick;
import io.freshet.staging.wire.WriteReplies;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import io.freshet.staging.wire.WriteRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gathers other gateways' writes, which {@link HubRoutes} sends here. They wait for their shard's
 * {@link CommitTick} on this node, and then not at the leader, so a leader hears once in a tick and
 * no write is later for it. It keeps nothing that a sender could not send again. On the loop only.
 */
final class WriteHub {
  private final Loop loop;
  private final Environment env;
  private final WriteSender sender;
  private final Map<Integer, Line> lines = new HashMap<>();

  WriteHub(Environment env, WriteSender sender) {
    this.env = env;
    this.loop = env.loop();
    this.sender = sender;
    env.rpc().serve(StagingMethods.GATHER, (_, requests) -> gather(requests));
  }

  private CompletableFuture<WriteReplies> gather(WriteRequests requests) {
    return Futures.all(
            requests.getRequestsList().stream()
                .map(request ->
                    lines.computeIfAbsent(request.getShard(), _ -> new Line()).add(request))
                .toList())
        .thenApply(replies -> WriteReplies.newBuilder().addAllReplies(replies).build());
  }

  /** What waits for one shard. A source's requests keep their order. */
  private final class Line {
    private final CommitTick tick = new CommitTick(env);
    private final Map<String, JoinedWrites> lastOfSource = new HashMap<>();
    private final List<JoinedWrites> waiting = new ArrayList<>();
    private Loop.@Nullable Timer timer;
    private long dueNanos;

    CompletableFuture<WriteReply> add(WriteRequest request) {
      JoinedWrites joined = lastOfSource.get(request.getSource());
      if (joined == null || !joined.takes(request)) {
        joined = new JoinedWrites();
        lastOfSource.put(request.getSource(), joined);
        waiting.add(joined);
      }
      CompletableFuture<WriteReply> reply = joined.add(request);
      long now = loop.nanoTime();
      tick.arrived(request, now);
      long remaining = tick.remainingNanos(now);
      if (remaining == 0) {
        flush();
      } else if (timer == null || dueNanos != now + remaining) {
        cancelTimer();
        dueNanos = now + remaining;
        timer = loop.schedule(Duration.ofNanos(remaining), this::flush);
      }
      return reply;
    }

    private void flush() {
      cancelTimer();
      tick.proposed(loop.nanoTime());
      for (JoinedWrites joined : waiting) {
        WriteRequest request = joined.request().setGathered(waiting.size()).build();
        Futures.guard(loop, sender.send(request, true).handle(joined::answer));
      }
      waiting.clear();
      lastOfSource.clear();
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }
  }
}
