package io.freshet.server.routes.status;

import com.google.common.collect.Streams;
import io.freshet.control.ClusterMap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.server.resources.NodeSizes;
import io.freshet.server.routes.Backend;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The reply of {@code /v1/status/sizes}.
 *
 * @param partial whether a node or a shard did not answer
 * @param moreItemsFit until the fullest node is short; null if there are too few to tell
 */
record Sizes(
    boolean partial,
    long items,
    @Nullable Long moreItemsFit,
    List<Node> nodes,
    List<Shard> shards,
    List<Field> fields) {
  /** What fewer items take is mostly what an empty shard does. */
  private static final int LEAST_ITEMS_A_SHARD = 1000;

  record Node(String id, long diskBytes, long diskLimit, long memoryBytes, long memoryLimit) {}

  /** The largest copy of each kind. */
  record Shard(int shard, long stagingBytes, long searchBytes) {}

  /** In all copies together. */
  record Field(String field, long indexBytes) {}

  static CompletableFuture<Sizes> read(Backend backend) {
    ClusterMap map = backend.map();
    List<NodeId> ids = List.copyOf(map.nodes().keySet());
    return Futures.all(
            ids.stream()
                .map(id -> backend.attempt(NodeSizes.ask(backend.environment().rpc(), id)))
                .toList())
        .thenCombine(
            backend.shardStatuses(map),
            (answers, shards) -> {
              Map<NodeId, NodeSizes> nodes = new LinkedHashMap<>();
              Streams.forEachPair(
                  ids.stream(),
                  answers.stream(),
                  (id, answer) -> answer.ifPresent(sizes -> nodes.put(id, sizes)));
              return of(map, nodes, shards.stream().flatMap(Optional::stream).toList());
            });
  }

  private static Sizes of(
      ClusterMap map, Map<NodeId, NodeSizes> nodes, List<Staging.ShardStatus> answered) {
    Collection<NodeSizes> all = nodes.values();
    long items = answered.stream().mapToLong(Staging.ShardStatus::items).sum();
    double growth = all.stream().mapToDouble(NodeSizes::growthLeft).min().orElse(Double.NaN);
    boolean canTell = Double.isFinite(growth) && items / map.shards().size() >= LEAST_ITEMS_A_SHARD;
    return new Sizes(
        nodes.size() < map.nodes().size() || answered.size() < map.shards().size(),
        items,
        canTell ? (long) (items * growth) : null,
        nodes.entrySet().stream().map(node -> node(node.getKey(), node.getValue())).toList(),
        map.shards().stream()
            .map(at ->
                new Shard(
                    at.shard(),
                    largest(all, NodeSizes::staging, at.shard()),
                    largest(all, NodeSizes::search, at.shard())))
            .toList(),
        fields(map.configuration(), all));
  }

  private static Node node(NodeId id, NodeSizes sizes) {
    return new Node(
        id.address(),
        sizes.diskBytes(),
        sizes.diskLimit(),
        sizes.memoryBytes(),
        sizes.memoryLimit());
  }

  private static long largest(
      Collection<NodeSizes> nodes, Function<NodeSizes, Map<Integer, Long>> kind, int shard) {
    return nodes.stream()
        .map(kind)
        .mapToLong(sizes -> sizes.getOrDefault(shard, 0L))
        .max()
        .orElse(0);
  }

  private static List<Field> fields(
      @Nullable Configuration configuration, Collection<NodeSizes> nodes) {
    Map<FieldRef, Long> sums =
        nodes.stream()
            .flatMap(node -> node.fields().stream())
            .collect(Collectors.toMap(NodeSizes.Field::field, NodeSizes.Field::bytes, Long::sum));
    List<Field> fields = new ArrayList<>();
    for (GroupSpec group : configuration == null ? List.<GroupSpec>of() : configuration.groups()) {
      for (FieldSpec field : group.fields()) {
        fields.add(
            new Field(
                group.name() + "." + field.name(),
                sums.getOrDefault(new FieldRef(group.id(), field.id()), 0L)));
      }
    }
    return fields;
  }
}
