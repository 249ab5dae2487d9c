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
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.sources.resolve.Asked;
import io.freshet.sources.resolve.HotItems;
import io.freshet.sources.resolve.HotQuestions;
import io.freshet.sources.resolve.Lookup;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.WakeUps;
import io.freshet.sources.wire.Owed;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Overtaking;
import io.freshet.staging.rules.Parents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The way of live changes into staging. An announcement gets one quick lookup first, so that most
 * never become debts, and those of {@link HotItems} wait longer. Whatever does make a debt wakes
 * the resolver of its shard.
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
  private final HotQuestions hotQuestions;
  private final HotItems hotItems;
  private final Map<Long, Long> signalledAt = new ConcurrentHashMap<>();

  /**
   * @param lookups by group, the lookups that are running for a configuration
   */
  Intake(
      Environment environment,
      Staging staging,
      ClusterView view,
      Function<Configuration, Map<Integer, Lookup>> lookups) {
    this.rpc = environment.rpc();
    this.staging = staging;
    this.view = view;
    this.lookups = lookups;
    hotQuestions = new HotQuestions(environment, this::resolverOf, this::presentLookups);
    hotItems = new HotItems(hotQuestions, () -> requireNonNull(view.map()).nodes().size());
  }

  /** Call it on the loop. */
  void listen() {
    rpc.listen(OWED, (_, owed) -> wakeUps.ring(owed.getGroup(), owed.getShard()));
    hotQuestions.serve();
  }

  private @Nullable NodeId resolverOf(int group, ItemId id) {
    ClusterMap map = view.map();
    if (map == null || map.configuration() == null) {
      return null;
    }
    GroupSpec spec = map.configuration().group(group);
    ItemId row = (spec == null || spec.link() == null) ? id : Parents.id(group, id.utf8());
    return Assignment.resolverOf(map, map.shardOf(row));
  }

  private Map<Integer, Lookup> presentLookups() {
    ClusterMap map = view.map();
    return (map == null || map.configuration() == null)
        ? Map.of()
        : lookups.apply(map.configuration());
  }

  @Override
  public CompletableFuture<List<WriteResult>> write(
      Configuration configuration, Origin origin, List<? extends Change> changes) {
    Map<Integer, Lookup> byGroup = origin.bulk() ? Map.of() : lookups.apply(configuration);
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
    return Intake.<Change>inTwo(
        changes,
        change -> announced.contains(change.id()),
        prompt -> stage(configuration, origin, prompt),
        waiting -> stageAnswered(configuration, origin, ask(waiting, byGroup), byGroup));
  }

  /** Takes two parts of a list their own ways, and gives the results in the list's order. */
  private static <T> CompletableFuture<List<WriteResult>> inTwo(
      List<? extends T> all,
      Predicate<T> waits,
      Function<List<T>, CompletableFuture<List<WriteResult>>> atOnce,
      Function<List<T>, CompletableFuture<List<WriteResult>>> later) {
    Map<Boolean, List<T>> byWaiting = all.stream().collect(Collectors.partitioningBy(waits));
    return atOnce
        .apply(requireNonNull(byWaiting.get(false)))
        .thenCombine(
            later.apply(requireNonNull(byWaiting.get(true))),
            (prompt, late) -> {
              Iterator<WriteResult> nextPrompt = prompt.iterator();
              Iterator<WriteResult> nextLate = late.iterator();
              return all.stream()
                  .map(one -> (waits.test(one) ? nextLate : nextPrompt).next())
                  .toList();
            });
  }

  private List<Asked> ask(List<Change> changes, Map<Integer, Lookup> byGroup) {
    List<Asked> asked = new ArrayList<>(changes.size());
    Set<ItemId> withLives = new HashSet<>();
    for (Change change : changes) {
      // It is of the life that its item will have by then, which the stored row cannot tell yet.
      boolean awaitsItsLife = change.life() == null && withLives.contains(change.id());
      boolean asks = change.unplaced() instanceof Change.Announce && !awaitsItsLife;
      asked.add(new Asked(change, asks ? byGroup.get(change.group()) : null, hotItems));
      if (change.life() != null) {
        withLives.add(change.id());
      }
    }
    return asked;
  }

  private CompletableFuture<List<WriteResult>> stageAnswered(
      Configuration configuration, Origin origin, List<Asked> asked, Map<Integer, Lookup> byGroup) {
    Function<List<Asked>, CompletableFuture<List<WriteResult>>> stage =
        some ->
            stageFound(
                configuration,
                origin,
                some.stream().map(Asked::sent).toList(),
                some.stream().map(Asked::end).toList(),
                byGroup);
    return Asked.answersWithin(Lookup.QUICK, asked)
        .thenCompose(_ -> {
          Set<ItemId> hot = itemsThatWaitLonger(configuration, asked);
          return inTwo(
              asked,
              one -> hot.contains(one.sent().id()),
              stage,
              late ->
                  Asked.answersWithin(HotItems.LONGEST_WAIT, late)
                      .thenCompose(_ -> stage.apply(late)));
        });
  }

  /** No takedown or delete waits for that. */
  private static Set<ItemId> itemsThatWaitLonger(Configuration configuration, List<Asked> asked) {
    Set<ItemId> hot = new HashSet<>();
    asked.stream().filter(Asked::waitsLonger).forEach(one -> hot.add(one.sent().id()));
    for (Asked one : asked) {
      Change change = one.sent();
      if (hot.contains(change.id())
          && !one.isLookedUp()
          && Overtaking.isUrgent(configuration, change, System.currentTimeMillis())) {
        hot.remove(change.id());
      }
    }
    return hot;
  }

  /** Stages the looked-up values, and answers for the announcements that they stand for. */
  private CompletableFuture<List<WriteResult>> stageFound(
      Configuration configuration,
      Origin origin,
      List<Change> sent,
      List<Change> found,
      Map<Integer, Lookup> byGroup) {
    if (origin.isAtomic()) {
      return stageAndPay(configuration, origin, sent, found);
    }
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

  /**
   * An atomic write is staged as it was sent: a refused value would undo its other lines, and
   * staging must know its copies. The debts that it makes are paid right after it, or else by their
   * resolver.
   */
  private CompletableFuture<List<WriteResult>> stageAndPay(
      Configuration configuration, Origin origin, List<Change> sent, List<Change> found) {
    return stage(configuration, origin, sent)
        .thenCompose(results -> {
          List<Change> payments = new ArrayList<>();
          // A value that names no life would land on the item that a later line has begun.
          Set<ItemId> mayHaveEnded = new HashSet<>();
          for (int i = sent.size() - 1; i >= 0; i--) {
            Change line = sent.get(i);
            if (results.get(i).outcome() == Outcome.APPLIED
                && line.unplaced() instanceof Change.Announce
                && found.get(i).unplaced() instanceof Change.Valued value
                && (found.get(i).life() != null || !mayHaveEnded.contains(line.id()))) {
              payments.add(value.in(found.get(i).life()));
            }
            if (line.deletes() || Overtaking.lifeNamedBy(line, configuration.owner()) != null) {
              mayHaveEnded.add(line.id());
            }
          }
          return stage(configuration, Origin.fetchedLive(origin.source()), payments.reversed())
              .handle((_, _) -> results);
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
