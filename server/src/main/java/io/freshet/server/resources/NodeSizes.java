package io.freshet.server.resources;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.freshet.control.CollectionId;
import io.freshet.model.config.FieldRef;
import io.freshet.model.json.Json;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.search.index.ShardIndexes;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What one node's copies take. At either limit it is short of room.
 *
 * @param staging by shard, the bytes on the disk
 * @param search the same
 */
public record NodeSizes(
    long diskBytes,
    long diskLimit,
    long memoryBytes,
    long memoryLimit,
    Map<Integer, Long> staging,
    Map<Integer, Long> search,
    List<Field> fields) {
  private static final Rpc.Method<Empty, StringValue> METHOD =
      new Rpc.Method<>("node.sizes", Empty.parser(), StringValue.parser());
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final String STORES = "raft/stores";
  private static final Pattern OF_SHARD = Pattern.compile("shard-(\\d{1,9})-.*");

  /**
   * The id of a cluster has twelve digits, and that of a collection other than {@code default} goes
   * on.
   */
  private static final Pattern OF_COLLECTION =
      Pattern.compile("shard-\\d+-[^-]+-c(\\d+)(-.*|\\..*)?");

  /** What a field's index takes, in all of the node's search replicas. */
  public record Field(FieldRef field, long bytes) {}

  /** Has this node measure itself whenever a peer asks. */
  public static void serve(
      Environment env, CollectionId collection, Path data, ShardIndexes indexes) {
    Executor worker = env.workers().serial("node-sizes");
    env.rpc()
        .serve(
            METHOD,
            (_, _) ->
                CompletableFuture.supplyAsync(
                    () ->
                        StringValue.of(
                            Json.MAPPER.writeValueAsString(
                                measure(env, collection, data, indexes))),
                    worker));
  }

  public static CompletableFuture<NodeSizes> ask(Rpc rpc, NodeId node) {
    return rpc.call(node, METHOD, Empty.getDefaultInstance(), TIMEOUT)
        .thenApply(json -> Json.MAPPER.readValue(json.getValue(), NodeSizes.class));
  }

  /** By what factor its copies can grow before it is short. It is infinite if they take nothing. */
  public double growthLeft() {
    double copies = sum(staging) + sum(search);
    return Math.min(
        copies == 0 ? Double.POSITIVE_INFINITY : Math.max(0, diskLimit - diskBytes) / copies,
        memoryBytes == 0
            ? Double.POSITIVE_INFINITY
            : (double) Math.max(0, memoryLimit - memoryBytes) / memoryBytes);
  }

  private static double sum(Map<Integer, Long> byShard) {
    return byShard.values().stream().mapToDouble(Long::doubleValue).sum();
  }

  private static NodeSizes measure(
      Environment env, CollectionId collection, Path data, ShardIndexes indexes) {
    long diskBytes = ResourceWatch.sizeOf(data);
    ItemAccount items = new ItemAccount(ItemRoom.bytes(env.heapBytes()), indexes.heldBytes());
    return new NodeSizes(
        diskBytes,
        ResourceWatch.Level.dataLimit(diskBytes + env.disk().freeBytes()),
        items.heldBytes(),
        items.limitBytes(),
        stagingByShard(data, collection),
        byShard(searchFolder(data, collection), _ -> true),
        indexes.bytesByField().entrySet().stream()
            .map(size -> new Field(size.getKey(), size.getValue()))
            .toList());
  }

  static Path searchFolder(Path data, CollectionId collection) {
    return (collection.isDefault()
            ? data
            : data.resolve(CollectionId.folderOf(collection.number())))
        .resolve(ShardIndexes.FOLDER);
  }

  static Map<Integer, Long> stagingByShard(Path data, CollectionId collection) {
    return byShard(
        data.resolve(STORES),
        name -> {
          Matcher parts = OF_COLLECTION.matcher(name);
          return collection.number() == (parts.matches() ? Long.parseLong(parts.group(1)) : 0);
        });
  }

  private static Map<Integer, Long> byShard(Path parent, Predicate<String> counts) {
    Map<Integer, Long> sizes = new TreeMap<>();
    for (File folder : requireNonNullElse(parent.toFile().listFiles(), new File[0])) {
      Matcher name = OF_SHARD.matcher(folder.getName());
      if (name.matches() && counts.test(folder.getName())) {
        sizes.merge(
            Integer.valueOf(name.group(1)), ResourceWatch.sizeOf(folder.toPath()), Long::sum);
      }
    }
    return sizes;
  }
}
