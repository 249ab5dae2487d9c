package io.freshet.sources.support;

import static java.util.Objects.requireNonNull;

import io.freshet.control.Metadata;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.level.Release;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Parents;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The cluster as a source sees it, under one configuration.
 *
 * @param clusterId names the collection among those of all clusters. For {@code default} it is the
 *     cluster's id
 * @param shardCount as of now, since a connector reads on through a split
 * @param writer stages live changes, with their quick lookups, and wakes the resolvers
 * @param scratch a folder on the node's disk, for files that need not outlive it
 * @param level the cluster's as of now, since a connector reads on when an upgrade is finished
 */
public record Context(
    Configuration configuration,
    String clusterId,
    IntSupplier shardCount,
    Staging staging,
    Metadata metadata,
    Writer writer,
    WakeUps wakeUps,
    Supplier<Path> scratch,
    IntSupplier level,
    Clock clock) {

  /** On the system's clock. */
  public Context(
      Configuration configuration,
      String clusterId,
      IntSupplier shardCount,
      Staging staging,
      Metadata metadata,
      Writer writer,
      WakeUps wakeUps,
      Supplier<Path> scratch,
      IntSupplier level) {
    this(
        configuration,
        clusterId,
        shardCount,
        staging,
        metadata,
        writer,
        wakeUps,
        scratch,
        level,
        Clock.SYSTEM);
  }

  /** Writes as {@link Staging#write} does. */
  public interface Writer {
    CompletableFuture<List<WriteResult>> write(
        Configuration configuration, Origin origin, List<? extends Change> changes);
  }

  /** Takes a page of rows. */
  public interface PageVisitor {
    void visit(List<Staging.Item> items) throws InterruptedException;
  }

  /** Says that the source has no value at this version: the item is gone, or the group is empty. */
  public static Change removal(Configuration configuration, ItemId id, int group, Version version) {
    return group == configuration.owner()
        ? new Change.Delete(id, group, version)
        : new Change.Remove(id, group, version);
  }

  /**
   * Whether the cell would be wrong if its source had no such row. Up to release 0.3.0 a removal
   * left only an empty value, which serves as well, unless the group is required.
   */
  public static boolean claimsRow(GroupSpec group, boolean owns, Cell cell) {
    return cell.hasRow() && (owns || group.required() || !Fields.EMPTY.equals(cell.fields()));
  }

  /** What a source says when it has deleted a parent whose value hides its items. */
  public static String banStands(GroupSpec group, ItemId parent) {
    return ("%s %s was deleted while it hid its items, and they stay hidden. To show them, write it"
            + " again with a value that does not hide. If every such delete is a pardon, give the"
            + " group `delete_pardons: true`")
        .formatted(group.name(), Names.quote(parent.toString()));
  }

  public SourceGaps gaps() {
    return new SourceGaps(metadata, clock);
  }

  /** Those of a source's gaps that count under this configuration. */
  public List<Gap> gapsInForce(String source) throws InterruptedException {
    return gaps().ofSource(source).stream().filter(gap -> gap.isInForce(configuration)).toList();
  }

  public Context with(Writer other) {
    return new Context(
        configuration,
        clusterId,
        shardCount,
        staging,
        metadata,
        other,
        wakeUps,
        scratch,
        level,
        clock);
  }

  /** The context in which a group's ids are the keys of its children's own rows. */
  public Context ofChildRows(GroupSpec many) {
    return new Context(
        configuration.ofChildRows(many),
        clusterId,
        shardCount,
        staging,
        metadata,
        writer,
        wakeUps,
        scratch,
        level,
        clock);
  }

  /** Whether the defaults of release 0.6.0 are in force. Its formats always are. */
  public boolean isSince06() {
    return level.getAsInt() >= Release.LEVEL_06;
  }

  /** Whether the formats and defaults of release 0.7.0 are in force. */
  public boolean isSince07() {
    return level.getAsInt() >= Release.LEVEL_07;
  }

  public int shards() {
    return shardCount.getAsInt();
  }

  /** The row that a write to this id and group goes to: an item's, or a parent's. */
  public CompletableFuture<Row> read(ItemId id, int group) {
    return isLinked(group) ? staging.readParent(group, id) : staging.read(id);
  }

  /** Whether writes to the group name parents, and not items. */
  public boolean isLinked(int group) {
    GroupSpec spec = configuration.group(group);
    return spec != null && spec.link() != null;
  }

  /**
   * A split may move rows to a new shard during a scan, so the shards are counted again at its end.
   */
  public boolean hasShard(int shard) throws InterruptedException {
    return shard < shards() || shard < Task.await(staging.fence()).sequences().size();
  }

  /** Returns once queries see all that is staged of a group. Only then may its gap end. */
  public void awaitSearchable(int group) throws InterruptedException {
    Fence token = Task.await(staging.fence());
    if (isLinked(group)) {
      for (Map.Entry<Integer, Long> head : token.sequences().entrySet()) {
        token = token.merge(Fence.of(Parents.SPREAD_TOKEN + head.getKey(), head.getValue()));
      }
    }
    Backoff backoff = new Backoff(clock, Duration.ofMillis(10), Duration.ofMillis(200));
    for (Map.Entry<Integer, Long> head :
        Task.await(staging.settle(token, Duration.ofMinutes(10))).sequences().entrySet()) {
      while (Task.await(staging.status(head.getKey())).released() < head.getValue()) {
        backoff.sleep();
      }
    }
  }

  /** Visits the rows of all shards, parents' included. A row that a split moves may come twice. */
  public void scan(PageVisitor visitor) throws InterruptedException {
    for (int shard = 0; hasShard(shard); shard++) {
      scan(shard, visitor);
    }
  }

  /** The same for one shard. */
  public void scan(int shard, PageVisitor visitor) throws InterruptedException {
    ItemId from = null;
    do {
      Staging.Page page = Task.await(staging.scanWithParents(shard, 0, from, 1000));
      visitor.visit(page.items());
      from = page.next();
    } while (from != null);
  }

  /** Sends the changes once. One that its item has no room for is invalid, as waiting is no use. */
  private List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    List<WriteResult> results =
        new ArrayList<>(Task.await(writer.write(configuration, origin, changes)));
    // An item's later changes are only held back by the first, and are judged when they come again.
    Set<ItemId> tooLarge = new HashSet<>();
    for (int i = 0; i < results.size(); i++) {
      WriteResult result = results.get(i);
      if (result.findsItemTooLarge() && tooLarge.add(changes.get(i).id())) {
        results.set(i, WriteResult.refused(Outcome.INVALID, requireNonNull(result.reason())));
      }
    }
    return results;
  }

  /** The same for an operator's request, which can be made again. */
  public List<WriteResult> writeOrFail(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    List<WriteResult> results = write(origin, changes);
    for (WriteResult result : results) {
      if (result.outcome().asksForResend()) {
        throw new UnavailableException(String.valueOf(result.reason()));
      }
    }
    return results;
  }

  /** Sends the changes until staging has decided each one, however long that takes. */
  public List<WriteResult> deliver(Origin origin, List<? extends Change> changes, Activity activity)
      throws InterruptedException {
    WriteResult[] results = new WriteResult[changes.size()];
    int[] open = IntStream.range(0, changes.size()).toArray();
    Backoff backoff = new Backoff(clock, Duration.ofMillis(5), Duration.ofMillis(200));
    while (open.length > 0) {
      List<? extends Change> sent = Arrays.stream(open).mapToObj(changes::get).toList();
      List<WriteResult> answers = write(origin, sent);
      for (int i = 0; i < open.length; i++) {
        results[open[i]] = answers.get(i);
      }
      open = Arrays.stream(open).filter(i -> results[i].outcome().asksForResend()).toArray();
      activity.count(sent.size() - open.length);
      if (open.length > 0) {
        WriteResult refusal = results[open[0]];
        if (!origin.bulk() || refusal.outcome() == Outcome.UNAVAILABLE) {
          activity.problem(
              "staging answers " + refusal.outcome().label() + ": " + refusal.reason());
        }
        backoff.sleep();
      }
    }
    return List.of(results);
  }

  /** When the group's last complete import began, in milliseconds since 1970. */
  public Stored<Long> lastCompleteImport(int group) {
    return new Stored<>(metadata(), "sources/complete-import/" + group, Long.class);
  }

  /** Whether this value of the group hides its item now. */
  public boolean hides(GroupSpec group, Fields value) {
    return configuration().hidesAt(group, value, clock.wallMillis());
  }
}
