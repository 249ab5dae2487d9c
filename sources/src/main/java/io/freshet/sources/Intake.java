package io.freshet.sources;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.sources.resolve.Lookup;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.WakeUps;
import io.freshet.sources.wire.Owed;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The way of live changes into staging. An announcement gets one quick lookup first, so that most
 * never become debts. Whatever does make a debt wakes the resolver of its shard.
 */
final class Intake implements Context.Writer {
  private static final Rpc.Signal<Owed> OWED = new Rpc.Signal<>("sources.owed", Owed.parser());

  /** A woken resolver stays alert for longer than this, so a skipped signal is not missed. */
  private static final long SIGNAL_GAP_NANOS = Duration.ofMillis(20).toNanos();

  final WakeUps wakeUps = new WakeUps();

  private final Rpc rpc;
  private final Staging staging;
  private final ClusterView view;
  private final Function<Configuration, Map<Integer, Lookup>> lookups;
  private final Map<Long, Long> signalledAt = new ConcurrentHashMap<>();

  /**
   * @param lookups by group, the lookups that are running for a configuration
   */
  Intake(
      Rpc rpc,
      Staging staging,
      ClusterView view,
      Function<Configuration, Map<Integer, Lookup>> lookups) {
    this.rpc = rpc;
    this.staging = staging;
    this.view = view;
    this.lookups = lookups;
  }

  /** Call it on the loop. */
  void listen() {
    rpc.listen(OWED, (_, owed) -> wakeUps.ring(owed.getGroup(), owed.getShard()));
  }

  @Override
  public CompletableFuture<List<WriteResult>> write(
      Configuration configuration, Origin origin, List<? extends Change> changes) {
    Map<Integer, Lookup> byGroup =
        origin.bulk() || origin.isAtomic() ? Map.of() : lookups.apply(configuration);
    Set<ItemId> announced = new HashSet<>();
    for (Change change : changes) {
      if (change.unplaced() instanceof Change.Announce && byGroup.containsKey(change.group())) {
        announced.add(change.id());
      }
    }
    if (announced.isEmpty()) {
      return stage(configuration, origin, changes);
    }
    // Only the announced items wait, with all their changes, which keep their order.
    Map<Boolean, List<Change>> byWaiting =
        changes.stream()
            .collect(Collectors.partitioningBy(change -> announced.contains(change.id())));
    List<Change> waiting = requireNonNull(byWaiting.get(true));
    return stage(configuration, origin, requireNonNull(byWaiting.get(false)))
        .thenCombine(
            lookUp(waiting, byGroup)
                .thenCompose(found -> stageFound(configuration, origin, waiting, found, byGroup)),
            (prompt, late) -> {
              Iterator<WriteResult> nextPrompt = prompt.iterator();
              Iterator<WriteResult> nextLate = late.iterator();
              return changes.stream()
                  .map(change -> (announced.contains(change.id()) ? nextLate : nextPrompt).next())
                  .toList();
            });
  }

  /** The changes, with its value in the place of each announcement that was answered in time. */
  private static CompletableFuture<List<Change>> lookUp(
      List<Change> changes, Map<Integer, Lookup> byGroup) {
    List<CompletableFuture<Change>> answers = new ArrayList<>(changes.size());
    Set<ItemId> withLives = new HashSet<>();
    for (Change change : changes) {
      Lookup lookup = byGroup.get(change.group());
      // It is of the life that its item will have by then, which the stored row cannot tell yet.
      boolean awaitsItsLife = change.life() == null && withLives.contains(change.id());
      answers.add(
          change.unplaced() instanceof Change.Announce && lookup != null && !awaitsItsLife
              ? lookup.quick(change).exceptionally(_ -> change)
              : completedFuture(change));
      if (change.life() != null) {
        withLives.add(change.id());
      }
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .orTimeout(Lookup.QUICK.toNanos(), TimeUnit.NANOSECONDS)
        .handle((_, _) ->
            IntStream.range(0, changes.size())
                .mapToObj(i -> answers.get(i).getNow(changes.get(i)))
                .toList());
  }

  /** Stages the looked-up values, and answers for the announcements that they stand for. */
  private CompletableFuture<List<WriteResult>> stageFound(
      Configuration configuration,
      Origin origin,
      List<Change> sent,
      List<Change> found,
      Map<Integer, Lookup> byGroup) {
    return stage(configuration, origin, found)
        .thenCompose(staged -> {
          List<WriteResult> results = new ArrayList<>(staged);
          List<Integer> refused = new ArrayList<>();
          List<CompletableFuture<?>> contradictions = new ArrayList<>();
          for (int i = 0; i < sent.size(); i++) {
            WriteResult result = staged.get(i);
            Lookup lookup = byGroup.get(sent.get(i).group());
            if (sent.get(i).unplaced() instanceof Change.Announce announcement && lookup != null) {
              switch (result.outcome()) {
                case DUPLICATE -> results.set(i, superseded(result));
                case CONFLICT -> {
                  results.set(i, superseded(result));
                  contradictions.add(lookup.contradicted(found.get(i)));
                }
                case SUPERSEDED -> {
                  if (found.get(i).unplaced() instanceof Change.Announce
                      && announcement.version().equals(result.version())) {
                    lookup.askAgain(sent.get(i));
                  }
                }
                case INVALID -> refused.add(i);
                default -> {}
              }
            }
          }
          // A value that staging cannot take must not cost the announcement.
          return stage(configuration, origin, refused.stream().map(sent::get).toList())
              .thenCombine(
                  CompletableFuture.allOf(contradictions.toArray(CompletableFuture[]::new)),
                  (again, _) -> {
                    for (int i = 0; i < again.size(); i++) {
                      results.set(refused.get(i), again.get(i));
                    }
                    return results;
                  });
        });
  }

  private static WriteResult superseded(WriteResult held) {
    return new WriteResult(
        Outcome.SUPERSEDED, held.version(), held.shard(), held.sequence(), null, null);
  }

  private CompletableFuture<List<WriteResult>> stage(
      Configuration configuration, Origin origin, List<? extends Change> changes) {
    if (changes.isEmpty()) {
      return completedFuture(List.of());
    }
    return staging
        .write(configuration, origin, changes)
        .whenComplete((results, _) -> {
          if (results != null && !origin.bulk()) {
            wakeResolvers(configuration, changes, results);
          }
        });
  }

  private void wakeResolvers(
      Configuration configuration, List<? extends Change> changes, List<WriteResult> results) {
    List<GroupSpec> derived =
        configuration.groups().stream().filter(group -> group.derive() != null).toList();
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i).unplaced();
      if (results.get(i).outcome() != Outcome.APPLIED) {
        continue;
      }
      if (change instanceof Change.Announce
          || change instanceof Change.AnnounceCreation
          || (change instanceof Change.Children some && some.mayOwe())) {
        wake(change.group(), Staging.shardOf(results.get(i)));
      }
      if (change instanceof Change.AnnounceCreation creation && creation.over() != null) {
        wakeConnectors(change.group(), Staging.shardOf(results.get(i)));
      }
      for (GroupSpec group : derived) {
        if (group.dependsOn(change.group())) {
          wake(group.id(), results.get(i).shard());
        }
      }
    }
  }

  private void wake(int group, int shard) {
    long now = System.nanoTime();
    Long last = signalledAt.get(WakeUps.key(group, shard));
    ClusterMap map = view.map();
    if (map == null || (last != null && now - last < SIGNAL_GAP_NANOS)) {
      return;
    }
    signalledAt.put(WakeUps.key(group, shard), now);
    // A connector that reads rows again has its resolvers on its own node.
    wakeUps.ring(group, shard);
    NodeId resolver = Assignment.resolverOf(map, shard);
    if (resolver != null) {
      signal(resolver, group, shard);
    }
  }

  /** An operator's creation is the one debt of a connector that another node may make. */
  private void wakeConnectors(int group, int shard) {
    ClusterMap map = view.map();
    if (map != null) {
      map.connectors().values().stream().distinct().forEach(node -> signal(node, group, shard));
    }
  }

  private void signal(NodeId node, int group, int shard) {
    if (!node.equals(rpc.self())) {
      rpc.send(node, OWED, Owed.newBuilder().setGroup(group).setShard(shard).build());
    }
  }
}
