package io.freshet.server.history;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.freshet.control.ClusterMap;
import io.freshet.control.CollectionId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.server.history.wire.CollectionFigures;
import io.freshet.server.history.wire.Load;
import io.freshet.server.history.wire.Sample;
import io.freshet.server.history.wire.Trouble;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.SearchTimers;
import io.freshet.server.routes.Backend;
import io.freshet.sources.SourceStatus;
import io.freshet.staging.Staging;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Measures this node. It reads meters that exist anyway, so it costs a search nothing. */
final class Sampler {
  private static final Duration PULSE = Duration.ofMillis(100);

  /** A timer may be this late on any busy machine. */
  private static final Duration USUAL_LATENESS = Duration.ofMillis(25);

  private static final int MOST_CHARS_OF_A_DETAIL = 300;

  private final Environment env;
  private final long run;
  private final long beganNanos;
  private long number;
  private long stalledNanos;
  private Load counted = Loads.NONE;
  private Map<String, Load> countedCalls = Map.of();

  Sampler(Environment env, long run) {
    this.env = env;
    this.run = run;
    beganNanos = env.loop().nanoTime();
    pulse();
  }

  private void pulse() {
    long due = env.loop().nanoTime() + PULSE.toNanos();
    env.loop()
        .schedule(
            PULSE,
            () -> {
              long late = env.loop().nanoTime() - due;
              stalledNanos += late > USUAL_LATENESS.toNanos() ? late : 0;
              pulse();
            });
  }

  /**
   * What has happened since the last call. It completes on the loop.
   *
   * @param led for each collection, the shards that this node leads
   */
  CompletableFuture<Sample> take(Map<Backend, Collection<Integer>> led) {
    Map<String, Load> callsBefore = countedCalls;
    countedCalls = calls();
    Load before = counted;
    counted =
        searches().toBuilder()
            .setMillis((env.loop().nanoTime() - beganNanos) / 1_000_000)
            .setStalledMillis(stalledNanos / 1_000_000)
            .build();
    Load load = Loads.minus(counted, before);
    long millis = load.getMillis();
    Sample.Builder sample = Sample.newBuilder().setRun(run).setNumber(++number);
    Map<Long, CompletableFuture<CollectionFigures>> parts = new HashMap<>();
    for (Backend backend : led.keySet()) {
      String name = backend.collection().name();
      Load calls =
          Loads.minus(
              countedCalls.getOrDefault(name, Loads.NONE),
              callsBefore.getOrDefault(name, Loads.NONE));
      load = Loads.plus(load, calls);
      parts.put(
          backend.collection().number(),
          delays(backend, led.getOrDefault(backend, List.of()))
              .thenApply(own -> own.setLoad(calls.toBuilder().setMillis(millis)).build()));
    }
    sample.setLoad(
        load.toBuilder()
            .setBusyMillis(Math.round(millis * env.workers().busyShare()))
            .setTakenMillis(Math.round(millis * (1 - env.workers().cpuShare()))));
    return Futures.all(List.copyOf(parts.values()))
        .thenApplyAsync(
            _ -> {
              parts.forEach((collection, own) -> sample.putCollections(collection, own.join()));
              return sample.build();
            },
            env.loop());
  }

  /** Since the node started. */
  private Load searches() {
    Load all = Loads.NONE;
    for (Timer timer : SearchTimers.in(env.meters())) {
      int status = Integer.parseInt(requireNonNullElse(timer.getId().getTag("status"), "0"));
      Load.Builder own = Load.newBuilder();
      if (status == ErrorCode.THROTTLED.status()) {
        own.setRefused(timer.count());
      } else if (status >= 500) {
        own.setFailed(timer.count());
      } else {
        addTimes(own, timer.takeSnapshot());
      }
      all = Loads.plus(all, own.build());
    }
    return all;
  }

  private static void addTimes(Load.Builder load, HistogramSnapshot snapshot) {
    long below = 0;
    for (CountAtBucket bucket : snapshot.histogramCounts()) {
      long upTo = (long) bucket.count();
      load.addTimes(Math.max(0, upTo - below));
      below = upTo;
    }
  }

  /** By the name of the collection, since the node started. */
  private Map<String, Load> calls() {
    Map<String, Load> calls = new HashMap<>();
    for (Timer timer : env.meters().find("freshet.query.step").tag("step", "serve").timers()) {
      calls.put(
          requireNonNullElse(timer.getId().getTag("collection"), CollectionId.DEFAULT.name()),
          Load.newBuilder()
              .setCalls(timer.count())
              .setCallMicros((long) timer.totalTime(TimeUnit.MICROSECONDS))
              .build());
    }
    return calls;
  }

  private static CompletableFuture<CollectionFigures.Builder> delays(
      Backend backend, Collection<Integer> shards) {
    CollectionFigures.Builder figures = CollectionFigures.newBuilder();
    for (SourceStatus source : backend.sources().onThisNode()) {
      if (!SourceStatus.isCurrent(source) || !source.detail().isEmpty()) {
        figures.putTroubles(
            source.name(),
            Trouble.newBuilder()
                .setNode(source.node())
                .setState(source.state())
                .setDetail(Ascii.truncate(source.detail(), MOST_CHARS_OF_A_DETAIL, "…"))
                .build());
      }
    }
    ClusterMap map = backend.view().map();
    Configuration configuration = map == null ? null : map.configuration();
    List<GroupSpec> groups = configuration == null ? List.of() : configuration.groups();
    return Futures.all(
            shards.stream().map(shard -> backend.attempt(backend.staging().status(shard))).toList())
        .thenApply(statuses -> {
          statuses.stream()
              .flatMap(Optional::stream)
              .filter(status -> !status.undated())
              .forEach(status -> add(figures, status, groups));
          return figures;
        });
  }

  private static void add(
      CollectionFigures.Builder figures, Staging.ShardStatus shard, List<GroupSpec> groups) {
    long worst = 0;
    for (GroupSpec group : groups) {
      long unserved = shard.unservedFor().getOrDefault(group.id(), Duration.ZERO).toMillis();
      long owed = shard.owedFor().getOrDefault(group.id(), Duration.ZERO).toMillis();
      if (unserved > figures.getUnservedOrDefault(group.name(), 0)) {
        figures.putUnserved(group.name(), unserved);
      }
      if (owed > figures.getOwedOrDefault(group.name(), 0)) {
        figures.putOwed(group.name(), owed);
      }
      worst = Math.max(worst, unserved);
    }
    figures.putShards(shard.shard(), worst);
  }
}
