package io.freshet.staging.client;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.StepTimer;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.wire.WriteReplies;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import io.freshet.staging.wire.WriteRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends a write that is spread thinly over many shards by way of their {@link WriteHub}s. That is a
 * message for each 16 shards in place of one for each. Every node works the hubs out from the map,
 * and it does no harm if two differ. What a hub fails to answer goes straight to the leaders. On
 * the loop only.
 */
final class HubRoutes {
  private static final int SHARDS_A_HUB = 16;

  /** Fewer would not pay for the further hop. */
  private static final int LEAST_REQUESTS = 4;

  /** Longer than a leader keeps a live write. */
  private static final Duration TIMEOUT = StagingMethods.SLOW_COMMIT_WAIT.plusMillis(800);

  /** A hub is probed once a call is this old, and given up if the probe is open as long again. */
  private static final Duration SUSPICION = Duration.ofMillis(200);

  private static final Duration SHUN_TIME = Duration.ofSeconds(10);

  private record Part(WriteRequest request, CompletableFuture<WriteReply> reply) {}

  private final Environment env;
  private final Loop loop;
  private final ClusterView cluster;
  private final WriteMerger direct;
  private final StepTimer writeTimes;

  private final Map<NodeId, Long> failedAtNanos = new HashMap<>();
  private final Set<Call> underWay = new LinkedHashSet<>();
  private List<Part> pending = new ArrayList<>();

  HubRoutes(Environment env, ClusterView cluster, WriteMerger direct) {
    this.env = env;
    this.loop = env.loop();
    this.cluster = cluster;
    this.direct = direct;
    this.writeTimes = StepTimer.ofChanges(env, "write");

    loop.repeat(SUSPICION.dividedBy(2), () -> List.copyOf(underWay).forEach(Call::watch));
  }

  /** As {@link WriteSender#send}. The requests of one task of the loop go together. */
  CompletableFuture<WriteReply> send(WriteRequest request, boolean repeatable) {
    CompletableFuture<WriteReply> reply = route(request, repeatable);
    return request.getBatch().getBulk() ? reply : writeTimes.time(reply);
  }

  private CompletableFuture<WriteReply> route(WriteRequest request, boolean repeatable) {
    if (!repeatable
        || !WriteMerger.isSmallAndUnawaited(request)
        || requireNonNull(cluster.map()).shards().size() < LEAST_REQUESTS) {
      return direct.send(request, repeatable);
    }
    if (pending.isEmpty()) {
      loop.execute(this::flush);
    }
    pending.add(new Part(request, new CompletableFuture<>()));
    return pending.getLast().reply();
  }

  private void flush() {
    ClusterMap map = requireNonNull(cluster.map());
    int hubs = Math.ceilDiv(map.shards().size(), SHARDS_A_HUB);
    Map<Integer, List<Part>> byHub = new TreeMap<>();
    for (Part part : pending) {
      byHub.computeIfAbsent(part.request().getShard() % hubs, _ -> new ArrayList<>()).add(part);
    }
    pending = new ArrayList<>();
    failedAtNanos.values().removeIf(at -> loop.nanoTime() - at > SHUN_TIME.toNanos());
    byHub.forEach((number, parts) -> {
      NodeId hub = spanManyShards(parts) ? hubOf(map, number, hubs) : null;
      if (hub == null || failedAtNanos.containsKey(hub)) {
        sendDirect(parts);
      } else {
        new Call(hub, parts).start();
      }
    });
  }

  private static boolean spanManyShards(List<Part> parts) {
    return parts.stream().mapToInt(part -> part.request().getShard()).distinct().count()
        >= LEAST_REQUESTS;
  }

  /** A follower of one of its shards, since leaders have more to do. */
  private static @Nullable NodeId hubOf(ClusterMap map, int number, int hubs) {
    for (int shard = number; shard < map.shards().size(); shard += hubs) {
      Placement placement = map.placement(shard);
      NodeInfo node = map.nodes().get(placement.staging().get(1 % placement.staging().size()));
      if (node != null && node.isReady() && !node.slow() && !node.draining()) {
        return node.id();
      }
    }
    return null;
  }

  private void sendDirect(List<Part> parts) {
    parts.forEach(part -> Futures.forward(direct.send(part.request(), true), part.reply()));
  }

  /** One call to a hub. */
  private final class Call {
    private final NodeId hub;
    private final List<Part> parts;
    private final long sentAtNanos = loop.nanoTime();

    Call(NodeId hub, List<Part> parts) {
      this.hub = hub;
      this.parts = parts;
    }

    void start() {
      WriteRequests.Builder requests = WriteRequests.newBuilder();
      parts.forEach(part -> requests.addRequests(part.request()));
      underWay.add(this);
      Futures.guard(
          loop,
          env.rpc()
              .call(hub, StagingMethods.GATHER, requests.build(), TIMEOUT)
              .handle((replies, failure) -> failure == null ? answer(replies) : giveUp()));
    }

    private boolean answer(WriteReplies replies) {
      if (underWay.remove(this)) {
        for (int i = 0; i < parts.size(); i++) {
          parts.get(i).reply().complete(replies.getReplies(i));
        }
      }
      return true;
    }

    void watch() {
      if (loop.nanoTime() - sentAtNanos > SUSPICION.toNanos()) {
        if (env.rpc().isDetoured(hub) || env.rpc().silence(hub).compareTo(SUSPICION) >= 0) {
          giveUp();
        } else {
          env.rpc().suspect(hub);
        }
      }
    }

    private boolean giveUp() {
      if (underWay.remove(this)) {
        failedAtNanos.put(hub, loop.nanoTime());
        parts.forEach(part ->
            Futures.forward(
                direct
                    .send(part.request(), true)
                    .thenApply(reply -> WriteSender.afterDoubt(part.request(), reply)),
                part.reply()));
      }
      return false;
    }
  }
}
