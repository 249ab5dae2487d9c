package io.freshet.server.history;

import static io.freshet.server.history.Frames.PERIOD;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.control.ClusterMap;
import io.freshet.control.ControlStatus;
import io.freshet.control.node.SampleRelay;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.server.history.wire.CopyReply;
import io.freshet.server.history.wire.Cursor;
import io.freshet.server.history.wire.Frame;
import io.freshet.server.history.wire.ReadReply;
import io.freshet.server.history.wire.ReadRequest;
import io.freshet.server.history.wire.Sample;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.routes.Staleness;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in the history. It samples, and in the control group it records and copies. */
public final class History {
  private static final Logger LOG = LoggerFactory.getLogger(History.class);

  static final Rpc.Method<ReadRequest, ReadReply> READ =
      new Rpc.Method<>("history.read", ReadRequest.parser(), ReadReply.parser());
  private static final Rpc.Method<Cursor, CopyReply> COPY =
      new Rpc.Method<>("history.copy", Cursor.parser(), CopyReply.parser());

  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(5);
  private static final int RECENT_PERIODS = 5;

  private final Environment env;
  private final Backends backends;
  private final Function<Backend, Collection<Integer>> ledShards;
  private final SampleRelay relay;
  private final Sampler sampler;
  private final Recorder recorder = new Recorder();
  private final Map<NodeId, Cursor> cursors = new HashMap<>();
  private final Set<NodeId> copying = new HashSet<>();

  /** It owns the two fields after it, so that neither a fleet nor an hour holds up the loop. */
  private final Executor worker;

  private final Archive archive;
  private final Queue<Frame> recent = EvictingQueue.create(RECENT_PERIODS);

  /**
   * Starts it. Call it on the loop.
   *
   * @param ledShards the shards of a collection that this node leads
   */
  public History(
      Backends backends, SampleRelay relay, Function<Backend, Collection<Integer>> ledShards) {
    this.backends = backends;
    this.relay = relay;
    this.ledShards = ledShards;
    env = backends.first().environment();
    long run = env.loop().random().nextLong();
    sampler = new Sampler(env, run);
    archive = new Archive(run);
    worker = env.workers().serial("history");
    relay.deliverTo(this::heard);
    env.rpc()
        .serve(READ, (_, request) -> CompletableFuture.supplyAsync(() -> read(request), worker));
    env.rpc()
        .serve(
            COPY,
            (_, cursor) -> CompletableFuture.supplyAsync(() -> archive.after(cursor), worker));
    env.loop().repeat(PERIOD, this::sample);
    awaitEndOfPeriod();
  }

  private void sample() {
    Map<Backend, Collection<Integer>> led = new HashMap<>();
    backends.all().forEach(backend -> led.put(backend, ledShards.apply(backend)));
    Futures.guard(
        env.loop(),
        sampler
            .take(led)
            .thenAccept(sample -> {
              recorder.take(env.self().address(), sample, env.loop().nanoTime());
              relay.send(env.self().address(), sample.toByteString());
            }));
  }

  private void heard(String node, ByteString sample) {
    try {
      recorder.take(node, Sample.parseFrom(sample), env.loop().nanoTime());
    } catch (InvalidProtocolBufferException e) {
      LOG.debug("The sample of {} cannot be read", node, e);
    }
  }

  /** Periods follow the time of day, so that those of one leader continue those of the last. */
  private void awaitEndOfPeriod() {
    long period = PERIOD.toMillis();
    long left = period - Math.floorMod(env.loop().wallMillis(), period);
    env.loop().schedule(Duration.ofMillis(left + period / 20), this::endPeriod);
  }

  private void endPeriod() {
    awaitEndOfPeriod();
    Map<String, Sample> samples = recorder.endPeriod(env.loop().nanoTime());
    ClusterMap map = backends.first().view().map();
    if (map == null) {
      return;
    }
    ControlStatus control = backends.first().admin().status();
    boolean leads = env.self().equals(control.leader());
    Map<Long, Staleness> collections = new HashMap<>();
    backends.all().stream()
        .filter(backend -> backend.view().map() != null)
        .forEach(backend -> collections.put(backend.collection().number(), backend.staleness()));
    long now = env.loop().wallMillis();
    long at = (Math.floorDiv(now, PERIOD.toMillis()) - 1) * PERIOD.toMillis();
    worker.execute(() -> {
      Frame frame = Recorder.frame(at, samples, map.nodes().values(), collections);
      recent.add(frame);
      if (leads) {
        archive.add(at, Frames.shortened(frame).toByteString(), now);
      }
    });
    if (control.controllers().contains(env.self())) {
      cursors.keySet().retainAll(control.controllers());
      List<NodeId> others =
          control.controllers().stream().filter(node -> !node.equals(env.self())).toList();
      // By then the leader has made this period's frame.
      env.loop().schedule(PERIOD.dividedBy(4), () -> others.forEach(this::copyFrom));
    }
  }

  /** From every member, so that a node which leads at once after its start gets the past too. */
  private void copyFrom(NodeId node) {
    if (!copying.add(node)) {
      return;
    }
    Futures.guard(
        env.loop(),
        env.rpc()
            .call(node, COPY, cursors.getOrDefault(node, Cursor.getDefaultInstance()), COPY_TIMEOUT)
            .whenComplete((_, _) -> copying.remove(node))
            .thenAccept(reply -> copied(node, reply)));
  }

  private void copied(NodeId node, CopyReply reply) {
    cursors.put(node, reply.getNext());
    long now = env.loop().wallMillis();
    worker.execute(() -> reply.getFramesMap().forEach((at, frame) -> archive.add(at, frame, now)));
    if (reply.getMore()) {
      copyFrom(node);
    }
  }

  private ReadReply read(ReadRequest request) {
    ReadReply.Builder reply = archive.read(request, env.loop().wallMillis());
    long since = reply.getUntilMillis() - PERIOD.multipliedBy(RECENT_PERIODS).toMillis();
    recent.stream()
        .filter(frame -> frame.getAtMillis() >= since)
        .map(frame -> Frames.about(frame, request.getCollection()))
        .reduce(Frames::join)
        .ifPresent(reply::setRecent);
    return reply.build();
  }
}
