package io.freshet.testbed.sources;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.DerivationInputs;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.NodeId;
import io.freshet.staging.LetterStore;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.rules.WriteRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One shard of staging in memory, with the real write rules, to try a source on its own. */
public class MemoryStaging implements Staging {
  private final Supplier<Configuration> configuration;
  private final NavigableMap<ItemId, Row> rows = new TreeMap<>();
  private final NavigableSet<ItemId> owing = new TreeSet<>();
  private final SetMultimap<ItemId, Integer> announcedInBulk = HashMultimap.create();
  private final Queue<Notice> ring = EvictingQueue.create(10_000);
  private final LetterStore letters = new MemoryLetters();
  private long sequence;

  public MemoryStaging(Supplier<Configuration> configuration) {
    this.configuration = configuration;
  }

  public synchronized Row row(ItemId id) {
    return rows.getOrDefault(id, Row.EMPTY);
  }

  /** Takes a row of another staging, as a restore does. */
  public synchronized void load(Item item) {
    sequence = Math.max(sequence, item.row().sequence());
    store(item.id(), item.row());
  }

  private void store(ItemId id, Row row) {
    rows.put(id, row);
    if (row.isDeleted() || id.isApart() || row.owedCells().isEmpty()) {
      owing.remove(id);
    } else {
      owing.add(id);
    }
  }

  @Override
  public synchronized CompletableFuture<List<WriteResult>> write(
      Configuration checkedAgainst, Origin origin, List<? extends Change> changes) {
    return completedFuture(
        changes.stream()
            .map(change ->
                checkedAgainst.groups().stream()
                        .anyMatch(group -> group.id() == change.group() && group.isOfChildRows())
                    ? Parents.address(change)
                    : change)
            .map(change -> apply(origin, change))
            .toList());
  }

  private WriteResult apply(Origin origin, Change change) {
    WriteRules.Decision decision =
        new WriteRules(
                configuration.get(),
                row(change.id()),
                _ -> Fields.EMPTY,
                origin.bulk() && !origin.fetched(),
                sequence + 1)
            .asBulkWork(origin.bulk())
            .decide(change);
    Row row = decision.row();
    GroupSpec group = configuration.get().group(change.group());
    if (!origin.bulk()) {
      announcedInBulk.remove(change.id(), change.group());
    } else if (group != null
        && group.lookup() != null
        && row(change.id()).cell(group.id()).owed() == null) {
      announcedInBulk.put(change.id(), change.group());
    }
    if (row != null) {
      sequence++;
      store(change.id(), row);
      for (Cell cell : decision.touched()) {
        ring.add(
            new Notice(sequence, change.id(), cell.group(), requireNonNull(decision.version())));
      }
    }
    return new WriteResult(
        decision.outcome(), decision.version(), 0, sequence, decision.current(), decision.reason());
  }

  @Override
  public CompletableFuture<Row> read(ItemId id) {
    return completedFuture(row(id));
  }

  @Override
  public CompletableFuture<List<Item>> rows(int shard, List<ItemId> ids) {
    return completedFuture(ids.stream().map(id -> new Item(id, row(id))).toList());
  }

  @Override
  public CompletableFuture<Map<ItemId, Row>> rows(List<ItemId> ids, UnaryOperator<Row> part) {
    return completedFuture(
        ids.stream().distinct().collect(Collectors.toMap(id -> id, id -> part.apply(row(id)))));
  }

  @Override
  public LetterStore letters() {
    return letters;
  }

  @Override
  public CompletableFuture<List<Item>> firstRows(int shard, List<ItemId> ids, int bytes) {
    return rows(shard, ids);
  }

  @Override
  public synchronized CompletableFuture<Fence> fence() {
    return completedFuture(Fence.of(0, sequence));
  }

  @Override
  public CompletableFuture<Fence> settle(Fence fence, Duration patience) {
    return completedFuture(fence);
  }

  @Override
  public CompletableFuture<Row> readParent(int group, ItemId name) {
    GroupSpec spec = configuration.get().group(group);
    return read(spec != null && spec.many() ? Parents.id(group, name.utf8()) : name);
  }

  @Override
  public CompletableFuture<Page> scanWithParents(
      int shard, long changedAfter, @Nullable ItemId from, int limit) {
    return scan(shard, changedAfter, from, limit);
  }

  @Override
  public synchronized CompletableFuture<Page> scan(
      int shard, long changedAfter, @Nullable ItemId from, int limit) {
    List<Item> items =
        (from == null ? rows : rows.tailMap(from))
            .entrySet().stream()
                .filter(row -> row.getValue().sequence() > changedAfter)
                .limit(limit + 1L)
                .map(row -> new Item(row.getKey(), row.getValue()))
                .toList();
    return completedFuture(
        items.size() > limit
            ? new Page(items.subList(0, limit), sequence, items.getLast().id())
            : new Page(items, sequence, null));
  }

  @Override
  public synchronized CompletableFuture<List<Debt>> debts(
      int shard, int group, boolean bulk, @Nullable ItemId after, int limit) {
    GroupSpec.Derivation derivation = requireNonNull(configuration.get().group(group)).derive();
    List<Debt> debts = new ArrayList<>();
    for (ItemId id : after == null ? owing : owing.tailSet(after, false)) {
      if (debts.size() == limit) {
        break;
      }
      Cell cell = row(id).cell(group);
      boolean inLane =
          (derivation != null ? cell.bulk() : announcedInBulk.containsEntry(id, group)) == bulk;
      if (cell.owed() != null && inLane) {
        Fields inputs =
            derivation == null
                ? null
                : new DerivationInputs(configuration.get(), derivation)
                    .pack(input -> row(id).cell(input).valueOrEmpty(_ -> Fields.EMPTY));
        debts.add(Debt.of(id, cell, inputs));
      }
    }
    return completedFuture(debts);
  }

  @Override
  public synchronized CompletableFuture<Optional<List<Notice>>> notices(
      int shard, long after, int limit) {
    return completedFuture(
        !ring.isEmpty() && ring.element().sequence() > after + 1
            ? Optional.empty()
            : Optional.of(
                ring.stream().filter(notice -> notice.sequence() > after).limit(limit).toList()));
  }

  @Override
  public synchronized CompletableFuture<ShardStatus> status(int shard) {
    long version = configuration.get().version();
    return completedFuture(
        new ShardStatus(
            0,
            new NodeId("memory"),
            sequence,
            sequence,
            rows.size(),
            version,
            Map.of(),
            false,
            Map.of(),
            Map.of(),
            "",
            List.of(),
            null));
  }
}
