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
import io.freshet.staging.wire.NamedPart;
import io.freshet.staging.wire.WriteReplies;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import io.freshet.staging.wire.WriteRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /**
   * A hub is probed once a call is this old, and given up if the probe is open as long again. Its
   * silence holds up many shards, and going round it costs only messages, so this is short.
   */
  private static final Duration SUSPICION = Duration.ofMillis(100);

  private static final Duration SHUN_TIME = Duration.ofSeconds(10);

  /**
   * @param name by which the leader knows the request again, if it comes by both ways
   */
  private record Part(WriteRequest request, long name, CompletableFuture<WriteReply> reply) {
    WriteRequest named() {
      int count = request.getBatch().getCount();
      return request.toBuilder()
          .addParts(NamedPart.newBuilder().setName(name).setCount(count))
          .build();
    }

    WriteRequest repeated() {
      return request.toBuilder().setRepeats(name).build();
    }
  }

  private final Environment env;
  private final Loop loop;
  private final ClusterView cluster;
  private final WriteMerger direct;
  private final StepTimer writeTimes;

  private final Map<NodeId, Long> failedAtNanos = new HashMap<>();
  private List<Part> pending = new ArrayList<>();

  HubRoutes(Environment env, ClusterView cluster, WriteMerger direct) {
    this.env = env;
    this.loop = env.loop();
    this.cluster = cluster;
    this.direct = direct;
    this.writeTimes = StepTimer.ofChanges(env, "write");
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
    pending.add(new Part(request, loop.random().nextLong() | 1, new CompletableFuture<>()));
    return pending.getLast().reply();
  }

  private void flush() {
    ClusterMap map = requireNonNull(cluster.map());
    Map<Integer, List<Part>> byHub = new TreeMap<>();
    for (Part part : pending) {
      byHub
          .computeIfAbsent(hubNumber(map, part.request().getShard()), _ -> new ArrayList<>())
          .add(part);
    }
    pending = new ArrayList<>();
    failedAtNanos.values().removeIf(at -> loop.nanoTime() - at > SHUN_TIME.toNanos());
    byHub.forEach((number, parts) -> {
      NodeId hub = spanManyShards(parts) ? hubOf(map, number) : null;
      if (hub == null || failedAtNanos.containsKey(hub)) {
        sendDirect(parts);
      } else {
        new Call(hub, parts).start();
      }
    });
  }

  /** Neighbours share a hub, since a client that sends by ranges of the hash spans only those. */
  private static int hubNumber(ClusterMap map, int shard) {
    int shards = map.shards().size();
    return shard * Math.ceilDiv(shards, SHARDS_A_HUB) / shards;
  }

  private static boolean spanManyShards(List<Part> parts) {
    return parts.stream().mapToInt(part -> part.request().getShard()).distinct().count()
        >= LEAST_REQUESTS;
  }

  /** A follower of one of its shards, since leaders have more to do. */
  private static @Nullable NodeId hubOf(ClusterMap map, int number) {
    for (Placement placement : map.shards()) {
      if (hubNumber(map, placement.shard()) != number) {
        continue;
      }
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
    private Loop.Timer watch = loop.schedule(SUSPICION, this::probe);
    private boolean isOver;

    Call(NodeId hub, List<Part> parts) {
      this.hub = hub;
      this.parts = parts;
    }

    void start() {
      WriteRequests.Builder requests = WriteRequests.newBuilder();
      parts.forEach(part -> requests.addRequests(part.named()));
      Futures.guard(
          loop,
          env.rpc()
              .call(hub, StagingMethods.GATHER, requests.build(), TIMEOUT)
              .handle((replies, failure) -> failure == null ? answer(replies) : giveUp()));
    }

    private boolean answer(WriteReplies replies) {
      if (end()) {
        for (int i = 0; i < parts.size(); i++) {
          parts.get(i).reply().complete(replies.getReplies(i));
        }
      }
      return true;
    }

    private void probe() {
      Duration left = SUSPICION.minus(env.rpc().silence(hub));
      if (env.rpc().isDetoured(hub) || !left.isPositive()) {
        giveUp();
      } else {
        env.rpc().suspect(hub);
        watch = loop.schedule(left, this::probe);
      }
    }

    /** Says whether it had not ended before. */
    private boolean end() {
      boolean wasOpen = !isOver;
      isOver = true;
      watch.cancel();
      return wasOpen;
    }

    private boolean giveUp() {
      if (end()) {
        failedAtNanos.put(hub, loop.nanoTime());
        parts.forEach(part ->
            Futures.forward(
                direct
                    .send(part.repeated(), true)
                    .thenApply(reply -> WriteSender.afterDoubt(part.request(), reply)),
                part.reply()));
      }
      return false;
    }
  }
}
