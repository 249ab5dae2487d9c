package io.freshet.staging.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.staging.Bypass;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.Overtaking;
import io.freshet.staging.rules.WriteRules;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Allowance;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.Shortage;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard from growing while a node that holds it is short of heap or disk. Such a node tells
 * the shard's staging nodes, and the leader throttles what would add to the shard before it reaches
 * the log. Deletes and takedowns go on, and so do edits until they have all but filled a heap.
 * {@link Allowances} bound how fast the rest may add. On the loop only.
 */
public final class Room {
  /** A node repeats its report each second, so one that has stopped or died is soon forgotten. */
  static final Duration MEMORY = Duration.ofSeconds(5);

  private record Heard(Shortage shortage, long atNanos) {}

  /** Why a shard takes no new bulk rows, and perhaps no new live items either. */
  record Limit(String reason, boolean live) {}

  private final Environment env;
  private final ClusterView cluster;
  private final Allowances allowances;
  private final Map<NodeId, Heard> heard = new TreeMap<>();
  private boolean expectsGrants;

  public Room(Environment env, Bypass bypass, ClusterView cluster) {
    this.env = env;
    this.cluster = cluster;
    // Growth waits for grants, so one cut link must not stop them.
    this.allowances = new Allowances(bypass.environment(), cluster);
    env.rpc()
        .listen(
            StagingMethods.SHORTAGE,
            (from, shortage) -> heard.put(from, new Heard(shortage, env.loop().nanoTime())));
  }

  /** Says that every search node grants room, so that silence does not stand for plenty. */
  public void expectGrants() {
    expectsGrants = true;
  }

  /** Says that this node is short of something. Any thread may call. */
  public void report(Shortage shortage) {
    ClusterMap map = cluster.map();
    if (map != null) {
      map.placements().stream()
          .filter(shard -> holders(shard).anyMatch(env.self()::equals))
          .flatMap(shard -> shard.staging().stream())
          .distinct()
          .forEach(node -> env.rpc().send(node, StagingMethods.SHORTAGE, shortage));
    }
  }

  /** Says how much this node's search replicas may grow, all together. Any thread may call. */
  public void grant(Allowance allowance) {
    allowances.grant(allowance);
  }

  /** What the shard refuses and why; empty if nothing. */
  public String describe(int shard) {
    Limit limit = limit(shard);
    return limit == null ? "" : limit.reason();
  }

  /** The limit on an item's size in a shard that is known to have room; otherwise 0. */
  public long itemBytesWithRoom(int shard) {
    Allowances.Spending spending = allowances.spendingOf(shard);
    return spending == null || isUnknown(shard) || limit(shard) != null ? 0 : spending.itemBytes();
  }

  private boolean isUnknown(int shard) {
    return expectsGrants && allowances.isUnknown(shard);
  }

  /** Hands the leader those changes that there is room for, and answers the others throttled. */
  public CompletableFuture<WriteReply> write(
      ShardLeader leader, WriteRequest request, List<Change> changes) {
    Limit limit = limit(request.getShard());
    Batch batch = request.getBatch();
    if (limit != null && limit.live() && batch.getLetters().getKeepCount() > 0) {
      return completedFuture(WriteReply.newBuilder().setThrottled(limit.reason()).build());
    }
    Configuration configuration = leader.shard().configuration();
    if (batch.getLinks().getSpreadsCount() + batch.getLinks().getInheritancesCount() > 0) {
      Allowances.Spending spending = allowances.spendingOf(request.getShard());
      boolean isUnknown = isUnknown(request.getShard());
      return (limit == null && spending == null && !isUnknown)
          ? leader.write(request)
          : new CopyRoom(leader, limit, spending, isUnknown).write(request);
    }
    if (configuration == null || batch.getChanges().isEmpty()) {
      return leader.write(request);
    }
    String noGrowth = limit != null && (batch.getBulk() || limit.live()) ? limit.reason() : null;
    Allowances.Spending spending =
        Allowances.payFor(
            isUnknown(request.getShard())
                ? allowances.spendingInAdvance(
                    request.getShard(), leader.shard().livingRows(), configuration)
                : allowances.spendingOf(request.getShard()),
            batch,
            changes,
            configuration);
    if (noGrowth == null && spending == null) {
      return leader.write(request);
    }
    Overtaking<String> order = new Overtaking<>(configuration, changes);
    String noEdits = spending == null ? null : spending.noEdits();
    BitSet urgent =
        noEdits == null ? new BitSet() : Overtaking.urgentPlaces(configuration, changes);
    for (int place = 0; place < changes.size(); place++) {
      Change change = changes.get(place);
      boolean mayHide = mayHide(configuration, change);
      String why = order.heldBack(place);
      if (why == null
          && noGrowth != null
          && !mayHide
          && grows(leader.shard(), configuration, change, batch.getBulk())) {
        why = noGrowth;
      }
      if (why == null
          && noEdits != null
          && !urgent.get(place)
          && isPlainEdit(configuration, change)) {
        why = noEdits;
      }
      if (why == null && spending != null) {
        why = spending.refusal(configuration, change, leader.shard().rows(), mayHide);
      }
      if (why != null) {
        order.waits(place, why);
      }
    }
    Map<Integer, String> refused = order.refusals();
    CompletableFuture<WriteReply> reply =
        refused.isEmpty() ? leader.write(request) : writeSome(leader, request, changes, refused);
    if (spending != null) {
      spending.holdUntil(reply);
    }
    return reply;
  }

  /**
   * @param refused the reasons, by the changes' places in the batch
   */
  private static CompletableFuture<WriteReply> writeSome(
      ShardLeader leader,
      WriteRequest request,
      List<Change> changes,
      Map<Integer, String> refused) {
    Batch batch = request.getBatch();
    ByteWriter kept = new ByteWriter(batch.getChanges().size());
    IntStream.range(0, changes.size())
        .filter(place -> !refused.containsKey(place))
        .forEach(place -> ChangeCodec.write(kept, changes.get(place)));
    int count = changes.size() - refused.size();
    CompletableFuture<WriteReply> reply =
        count == 0
            ? completedFuture(WriteReply.getDefaultInstance())
            : leader.write(
                request.toBuilder()
                    .setUrgent(Math.min(request.getUrgent(), count))
                    .setBatch(batch.toBuilder().setCount(count).setChanges(kept.toByteString()))
                    .build());
    return reply.thenApply(answer ->
        answer.hasRedirect() || !answer.getThrottled().isEmpty()
            ? answer
            : withRefusals(answer, batch.getCount(), refused));
  }

  private static boolean mayHide(Configuration configuration, Change change) {
    GroupSpec group = configuration.group(change.group());
    return change.unplaced() instanceof Change.Delete
        || change instanceof Change.Withdraw
        || (group != null && group.canHide() && group.id() != configuration.owner());
  }

  /** Whether the change brings values, and is sure not to hide its item. */
  private static boolean isPlainEdit(Configuration configuration, Change change) {
    GroupSpec group = configuration.group(change.group());
    Fields values = Growth.valuesOf(change);
    if (group == null || values.equals(Fields.EMPTY) || mayHide(configuration, change)) {
      return false;
    }
    return change.unplaced() instanceof Change.Valued
        ? !group.hides(values)
        : group.hideWhen().keySet().stream().allMatch(field -> values.get(field) == null);
  }

  /** A bulk job that fills a new group takes as much room as one that adds items. */
  private static boolean grows(
      Shard shard, Configuration configuration, Change change, boolean bulk) {
    Row row = shard.rows().get(change.id()).row;
    if (row.isDeleted() || change.deletes()) {
      return Overtaking.creates(change);
    }
    return (bulk || change.group() == configuration.owner())
        ? row.cell(change.group()).latest() == null
        : row.sequence() == 0;
  }

  private static WriteReply withRefusals(
      WriteReply answer, int count, Map<Integer, String> refused) {
    ByteReader decided = new ByteReader(answer.getDecisions());
    ByteWriter out = new ByteWriter(8 * count);
    for (int place = 0; place < count; place++) {
      WriteResult result =
          refused.containsKey(place)
              ? WriteResult.refused(Outcome.THROTTLED, refused.get(place))
              : ChangeCodec.readResult(decided, 0, 0);
      ChangeCodec.write(
          out,
          new WriteRules.Decision(
              result.outcome(),
              result.version(),
              null,
              List.of(),
              result.current(),
              result.reason()));
    }
    return answer.toBuilder().setDecisions(out.toByteString()).build();
  }

  /**
   * A node dies of a full heap, so one such node stops live items. It outlasts a full disk, so
   * those stop them only when the other replicas could not carry the shard.
   */
  private @Nullable Limit limit(int shard) {
    if (heard.isEmpty()) {
      return null;
    }
    heard.values().removeIf(last -> env.loop().nanoTime() - last.atNanos() > MEMORY.toNanos());
    Placement placement = requireNonNull(cluster.map()).placement(shard);
    List<NodeId> lacking = holders(placement).filter(heard::containsKey).toList();
    if (lacking.isEmpty()) {
      return null;
    }
    List<NodeId> outOfHeap =
        lacking.stream().filter(node -> shortage(node).getOutOfHeap()).toList();
    List<NodeId> outOfDisk =
        lacking.stream().filter(node -> shortage(node).getOutOfDisk()).toList();
    boolean noDisks =
        2 * placement.staging().stream().filter(outOfDisk::contains).count()
                >= placement.staging().size()
            || (!placement.search().isEmpty() && outOfDisk.containsAll(placement.search()));
    boolean live = !outOfHeap.isEmpty() || noDisks;
    NodeId node = (!outOfHeap.isEmpty() ? outOfHeap : noDisks ? outOfDisk : lacking).getFirst();
    return new Limit(
        "there is no room for new %s, because node %s is short of %s"
            .formatted(live ? "items" : "bulk rows", node, shortage(node).getResource()),
        live);
  }

  private Shortage shortage(NodeId node) {
    return requireNonNull(heard.get(node)).shortage();
  }

  private static Stream<NodeId> holders(Placement shard) {
    return Stream.concat(shard.staging().stream(), shard.search().stream()).distinct();
  }
}
