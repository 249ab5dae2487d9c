package io.freshet.control.node;

import static io.freshet.control.Watermarks.NEVER;

import com.google.common.primitives.ImmutableLongArray;
import io.freshet.control.Watermarks;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Lags;
import io.freshet.control.wire.Proofs;
import io.freshet.runtime.AgeClock;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a node's {@link Watermarks}. Proofs go up to the control leader with the heartbeats, and
 * what it knows comes down with their replies, so they cost no message of their own.
 *
 * <p>No two clocks need agree. Each hop turns a moment into the receiver's time, and counts a
 * message's whole journey against it. Only the leader believes a proof, so a node hears of a gap no
 * later than of the progress past it. Use it on the loop, unless a method says otherwise.
 */
public final class WatermarkExchange {
  /** A shard that is further behind is named in replies. The others share one figure. */
  private static final long USUAL_LAG_MILLIS = 2000;

  /** How long proofs are repeated, and a peer's clock is taken not to have drifted. */
  private static final long KEPT_MILLIS = 30_000;

  private static final long MOST_DRIFT_MILLIS = 200;

  /** The peer's clock is at least {@code ahead} of this node's loop, whose clock never leaps. */
  private record PeerClock(long id, long ahead, long heardAt) {}

  private record Proof(long asOf, long gotAt) {
    Proof later(Proof other) {
      return other.asOf > asOf ? other : this;
    }
  }

  private final Loop loop;
  private final AgeClock ages;
  private final Supplier<Layout> layout;
  private final long clock;
  private final Map<NodeId, PeerClock> peers = new HashMap<>();
  private final Map<Integer, Proof> shardProofs = new TreeMap<>();
  private final Map<String, Proof> sourceProofs = new TreeMap<>();
  private final Map<Long, WatermarkExchange> others = new TreeMap<>();
  private final ServedSources served = new ServedSources();
  private volatile Supplier<Map<String, Long>> ownSources = Map::of;
  private LongSupplier timeAsOfNanos = () -> Long.MAX_VALUE;
  private volatile Watermarks known = Watermarks.NONE;

  /**
   * @param clock names this run of the process
   */
  public WatermarkExchange(Loop loop, Supplier<Layout> layout, long clock) {
    this(loop, new AgeClock(loop), layout, clock);
  }

  private WatermarkExchange(Loop loop, AgeClock ages, Supplier<Layout> layout, long clock) {
    this.loop = loop;
    this.ages = ages;
    this.layout = layout;
    this.clock = clock;
  }

  /** The exchange of a collection other than {@code default}. Its messages ride with this one's. */
  public WatermarkExchange open(long collection, Supplier<Layout> itsLayout) {
    return others.computeIfAbsent(
        collection, _ -> new WatermarkExchange(loop, ages, itsLayout, clock));
  }

  public void close(long collection) {
    others.remove(collection);
  }

  /** For any thread. */
  public Watermarks known() {
    return known;
  }

  /** The time by the watermarks' clock, for any thread. */
  public long now() {
    return millis(ages.nanoTime());
  }

  private long momentOf(long loopNanos) {
    return millis(ages.at(loopNanos));
  }

  private static long millis(long nanos) {
    return Math.floorDiv(nanos, 1_000_000L);
  }

  /**
   * Any thread may call.
   *
   * @param currentAsOfNanos by name, for the connectors on this node. It must not block
   */
  public void proveSourcesBy(Supplier<Map<String, Long>> currentAsOfNanos) {
    ownSources = currentAsOfNanos;
  }

  public void proveShard(int shard, long currentAsOfNanos) {
    keep(shardProofs, shard, momentOf(currentAsOfNanos));
  }

  private <K> void keep(Map<K, Proof> proofs, K key, long asOf) {
    proofs.merge(key, new Proof(asOf, now()), Proof::later);
  }

  /** What goes with a heartbeat. It is empty until the peer has answered one. */
  Proofs proofsFor(NodeId node) {
    ownSources.get().forEach((source, nanos) -> keep(sourceProofs, source, momentOf(nanos)));
    long expired = now() - KEPT_MILLIS;
    peers.values().removeIf(peer -> peer.heardAt < expired);
    shardProofs.values().removeIf(proof -> proof.gotAt < expired);
    sourceProofs.values().removeIf(proof -> proof.gotAt < expired);
    PeerClock peer = peers.get(node);
    if (peer == null) {
      return Proofs.getDefaultInstance();
    }
    long ahead = peer.ahead + millis(-ages.leaptNanos());
    Proofs.Builder proofs = Proofs.newBuilder().setClock(peer.id);
    shardProofs.forEach((shard, proof) -> proofs.putShards(shard, proof.asOf + ahead));
    sourceProofs.forEach((source, proof) -> proofs.putSources(source, proof.asOf + ahead));
    others.forEach((collection, other) -> {
      Proofs own = other.proofsFor(node);
      if (own.getShardsCount() + own.getSourcesCount() > 0) {
        proofs.putCollections(collection, own);
      }
    });
    return proofs.build();
  }

  /**
   * An item that appears or expires is a change of its shard, so none is ahead of the cut's time.
   */
  public void proveTimeBy(LongSupplier currentAsOfNanos) {
    timeAsOfNanos = currentAsOfNanos;
  }

  /** Takes a heartbeat's proofs, and gives what goes with its reply. */
  public Lags answer(Proofs proofs, boolean asLeader) {
    boolean fits = fitsOwnClock(proofs);
    if (fits && asLeader) {
      long timeAsOf = momentOf(timeAsOfNanos.getAsLong());
      raise(
          shard -> Math.min(timeAsOf, proofs.getShardsOrDefault(shard, NEVER)),
          source -> proofs.getSourcesOrDefault(source, NEVER));
    } else if (fits) {
      proofs.getShardsMap().forEach((shard, asOf) -> keep(shardProofs, shard, asOf));
      proofs.getSourcesMap().forEach((source, asOf) -> keep(sourceProofs, source, asOf));
    }
    Lags.Builder lags = lags(known, now());
    others.forEach((collection, other) ->
        lags.putCollections(
            collection,
            other.answer(
                proofs.getCollectionsOrDefault(collection, Proofs.getDefaultInstance()),
                asLeader)));
    return lags.build();
  }

  /** A proof from the future shows that this clock has stood still since the sender read it. */
  private boolean fitsOwnClock(Proofs proofs) {
    long latest = now() + MOST_DRIFT_MILLIS;
    return proofs.getClock() == clock
        && Stream.concat(
                proofs.getShardsMap().values().stream(), proofs.getSourcesMap().values().stream())
            .allMatch(asOf -> asOf <= latest);
  }

  private Lags.Builder lags(Watermarks marks, long now) {
    Lags.Builder lags =
        Lags.newBuilder().setClock(clock).setNow(now).setShardCount(marks.shards().length());
    for (int shard = 0; shard < marks.shards().length(); shard++) {
      long lag = lagOf(marks.ofShard(shard), now);
      if (lag > USUAL_LAG_MILLIS) {
        lags.putShards(shard, lag);
      } else {
        lags.setUsual(Math.max(lags.getUsual(), lag));
      }
    }
    marks.sources().forEach((source, asOf) -> lags.putSources(source, lagOf(asOf, now)));
    return lags;
  }

  /** Rounded up, since the clock's reading was rounded down. */
  private static long lagOf(long asOf, long now) {
    return asOf == NEVER ? Long.MAX_VALUE : Math.max(0, now + 1 - asOf);
  }

  private static long asOf(long lag, long askedAt) {
    return lag == Long.MAX_VALUE ? NEVER : askedAt - lag;
  }

  /** Takes the reply to a heartbeat that was sent at {@code askedAt}, after its deltas. */
  void heard(NodeId node, Lags lags, long askedAt) {
    long ahead = lags.getNow() - millis(loop.nanoTime()) - 1;
    peers.put(node, new PeerClock(lags.getClock(), ahead, now()));
    raise(
        shard ->
            shard < lags.getShardCount()
                ? asOf(lags.getShardsOrDefault(shard, lags.getUsual()), askedAt)
                : NEVER,
        source -> asOf(lags.getSourcesOrDefault(source, Long.MAX_VALUE), askedAt));

    lags.getCollectionsMap()
        .forEach((collection, own) ->
            Optional.ofNullable(others.get(collection))
                .ifPresent(other -> other.heard(node, own, askedAt)));
  }

  private void raise(IntToLongFunction ofShard, ToLongFunction<String> ofSource) {
    Layout present = layout.get();
    Watermarks before = known;
    ImmutableLongArray shards =
        ImmutableLongArray.copyOf(
            IntStream.range(0, present.shards().size())
                .mapToLong(shard -> Math.max(before.ofShard(shard), ofShard.applyAsLong(shard))));
    Map<String, Long> sources = new TreeMap<>();
    for (String source : present.connectors().getNodeBySourceMap().keySet()) {
      sources.put(source, Math.max(before.ofSource(source), ofSource.applyAsLong(source)));
    }
    long oldest = shards.subArray(0, present.servingShards()).stream().min().orElse(NEVER);
    known = new Watermarks(shards, oldest, sources, served.follow(sources, oldest, now()));
  }
}
