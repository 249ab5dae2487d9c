package io.freshet.assembly.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.freshet.assembly.audit.wire.Difference;
import io.freshet.assembly.audit.wire.DigestRequest;
import io.freshet.assembly.audit.wire.Findings;
import io.freshet.assembly.audit.wire.ReplicaName;
import io.freshet.assembly.audit.wire.Verdict;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.search.replica.SearchReplicas;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the replicas that differed, one of a shard at a time. Until its turn such a replica
 * answers nothing, and its files go only once a sound copy is whole. It lives on the loop.
 */
final class Repairs {
  private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
  private static final Rpc.Method<ReplicaName, Empty> DROP =
      new Rpc.Method<>("audit.drop", ReplicaName.parser(), Empty.parser());
  private static final Rpc.Method<ReplicaName, Empty> MUTE =
      new Rpc.Method<>("audit.mute", ReplicaName.parser(), Empty.parser());

  /** Longer than a round of {@link #mend} can take. Each round renews it. */
  private static final Duration MUTED_FOR = Duration.ofSeconds(30);

  private static final Duration DROP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private record Damage(long index, boolean dropped) {}

  private final Environment env;
  private final ClusterView cluster;
  private final Staging staging;
  private final Digests digests;

  /** A shard is here for as long as its round of {@link #mend} goes on. */
  private final Map<Integer, Map<NodeId, Damage>> damaged = new TreeMap<>();

  Repairs(
      Environment env,
      ClusterView cluster,
      Staging staging,
      SearchReplicas replicas,
      Digests digests) {
    this.env = env;
    this.cluster = cluster;
    this.staging = staging;
    this.digests = digests;
    env.rpc()
        .serve(
            DROP,
            (_, name) ->
                replicas
                    .rebuild(name.getShard(), name.getIndex(), name.getKeepFiles())
                    .thenApply(_ -> Empty.getDefaultInstance()));
    env.rpc()
        .serve(
            MUTE,
            (_, name) -> {
              replicas.mute(name.getShard(), name.getIndex(), MUTED_FOR);
              return completedFuture(Empty.getDefaultInstance());
            });
    env.rpc().serve(Audits.FINDINGS, (_, _) -> completedFuture(findings()));
  }

  void add(int shard, long index, Verdict verdict) {
    Difference example = verdict.getDifferences(0);
    LOG.warn(
        "The search replica of shard {} on {} differs from staging in {} items or more, such as {} ({})",
        shard,
        verdict.getNode(),
        verdict.getDifferencesCount(),
        Names.quote(example.getId().toStringUtf8()),
        example.getKind());
    if (!damaged.containsKey(shard)) {
      env.loop().execute(() -> mend(shard));
    }
    damaged
        .computeIfAbsent(shard, _ -> new TreeMap<>())
        .putIfAbsent(new NodeId(verdict.getNode()), new Damage(index, false));
  }

  private Findings findings() {
    Findings.Builder findings = Findings.newBuilder();
    damaged.forEach((shard, replicas) ->
        replicas.forEach((node, damage) ->
            findings.addProblems(
                "the search replica of shard %d on %s differed from staging, and %s"
                    .formatted(
                        shard,
                        node,
                        damage.dropped()
                            ? "is being rebuilt"
                            : "answers nothing until its turn to be rebuilt"))));
    return findings.build();
  }

  private void mend(int shard) {
    ClusterMap map = requireNonNull(cluster.map());
    Configuration configuration = requireNonNull(map.configuration());
    List<NodeId> placed = map.placement(shard).search();
    Map<NodeId, Damage> replicas = requireNonNull(damaged.get(shard));
    replicas.keySet().retainAll(placed);
    replicas.values().removeIf(damage -> damage.index() != configuration.index());
    // Only the auditor drops replicas, so that two nodes do not each drop one.
    if (replicas.isEmpty() || !Audits.auditorOf(map, shard).equals(Optional.of(env.self()))) {
      damaged.remove(shard);
      return;
    }
    List<NodeId> live = placed.stream().filter(map::isAlive).toList();
    mute(shard, replicas);
    Futures.guard(
        env.loop(),
        upToDate(shard, configuration, live)
            .thenCompose(current -> {
              replicas
                  .entrySet()
                  .removeIf(
                      entry -> entry.getValue().dropped() && current.contains(entry.getKey()));
              mute(shard, replicas);
              boolean hasSoundCopy = !replicas.keySet().containsAll(current);
              // Without a sound copy nothing answers, so there are no queries to wait for.
              boolean isTurn =
                  hasSoundCopy
                      ? current.size() == live.size()
                      : live.stream()
                          .map(replicas::get)
                          .noneMatch(damage -> damage != null && damage.dropped());
              return isTurn
                  ? dropOne(shard, replicas, current, !hasSoundCopy)
                  : CompletableFuture.allOf();
            })
            .whenComplete((_, _) -> env.loop().schedule(PAUSE, () -> mend(shard))));
  }

  private void mute(int shard, Map<NodeId, Damage> replicas) {
    replicas.forEach((node, damage) -> {
      if (!damage.dropped()) {
        env.rpc().call(node, MUTE, nameOf(shard, damage).build(), DROP_TIMEOUT);
      }
    });
  }

  private static ReplicaName.Builder nameOf(int shard, Damage damage) {
    return ReplicaName.newBuilder().setShard(shard).setIndex(damage.index());
  }

  private CompletableFuture<List<NodeId>> upToDate(
      int shard, Configuration configuration, List<NodeId> nodes) {
    return staging
        .status(shard)
        .thenCompose(status -> {
          DigestRequest probe =
              DigestRequest.newBuilder()
                  .setShard(shard)
                  .setConfiguration(configuration.version())
                  .setFence(status.head())
                  .build();
          return Futures.all(
              nodes.stream()
                  .map(node ->
                      digests
                          .ask(node, probe)
                          .handle((_, failure) -> Optional.of(node).filter(_ -> failure == null)))
                  .toList());
        })
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Void> dropOne(
      int shard, Map<NodeId, Damage> replicas, List<NodeId> current, boolean keepFiles) {
    for (NodeId node : current) {
      Damage damage = replicas.get(node);
      if (damage != null) {
        return env.rpc()
            .call(node, DROP, nameOf(shard, damage).setKeepFiles(keepFiles).build(), DROP_TIMEOUT)
            .thenRun(() -> replicas.put(node, new Damage(damage.index(), true)));
      }
    }
    return CompletableFuture.allOf();
  }
}
