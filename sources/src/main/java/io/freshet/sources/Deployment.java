package io.freshet.sources;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Restoring;
import io.freshet.runtime.Environment;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.sources.audit.Check;
import io.freshet.sources.audit.SourceAudits;
import io.freshet.sources.postgres.slot.LeftSlots;
import io.freshet.sources.resolve.Budget;
import io.freshet.sources.resolve.Deriver;
import io.freshet.sources.resolve.Lookup;
import io.freshet.sources.resolve.LookupCheck;
import io.freshet.sources.resolve.LookupSettings;
import io.freshet.sources.resolve.Rederivation;
import io.freshet.sources.resolve.Resolver;
import io.freshet.sources.rows.OtherSpellings;
import io.freshet.sources.stream.Source;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.CatchingUp;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Task;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one node runs under one configuration and number of shards. A change of either gets a new
 * deployment. The supervisor's thread assigns and closes; any thread may read.
 */
final class Deployment implements Running {
  private static final Logger LOG = LoggerFactory.getLogger(Deployment.class);

  private record Connector(Activity activity, Running running) {}

  final Context context;
  final int shards;
  final Blocks blocks;
  final SourceAudits audits;
  final Map<Integer, Lookup> lookups = new TreeMap<>();

  private final MeterRegistry meters;
  private final Errands errands;
  private final Map<Integer, Deriver> derivers = new TreeMap<>();
  private final Map<String, Connector> connectors;
  private final Map<Integer, List<Running>> workByShard = new ConcurrentHashMap<>();

  private final Map<String, Thread> practices = new HashMap<>();

  /** Whether the next deployment has the connectors. */
  private boolean handedOver;

  /**
   * @param beforeSplit one of the same configuration, whose connectors go on. To start them again
   *     would hold their changes up for seconds
   */
  Deployment(
      Environment environment,
      Context context,
      Errands errands,
      int shards,
      @Nullable Deployment beforeSplit) {
    this.errands = errands;
    this.context = context;
    this.shards = shards;
    connectors = beforeSplit == null ? new ConcurrentHashMap<>() : beforeSplit.handOverConnectors();
    meters = environment.meters();
    blocks = new Blocks(context.configuration(), context::isSince07, context.clusterId());
    blocks.sources.keySet().forEach(this::errandsRun);
    Function<LookupSettings, Budget> budgets =
        Budget.byPrimary(blocks.lookups.values(), this::share);
    blocks.lookups.forEach((group, settings) ->
        lookups.put(group, new Lookup(environment, context, settings, budgets.apply(settings))));
    blocks.derivations.forEach((group, settings) ->
        derivers.put(
            group,
            new Deriver(
                settings,
                meters,
                environment.bytesFor(HeapShare.DERIVATION_INPUTS) / blocks.derivations.size())));
    audits = new SourceAudits(context, checks(), meters);
  }

  private Map<String, Connector> handOverConnectors() {
    handedOver = true;
    return connectors;
  }

  private Map<Integer, Check> checks() {
    Map<Integer, Check> checks = new TreeMap<>();
    blocks.lookups.forEach(
        (group, settings) -> checks.put(group, new LookupCheck(context, settings)));
    blocks.sources.forEach((name, source) -> {
      for (GroupSpec group : source.groups()) {
        source
            .audit(context, group, new Activity(name, source.kind(), meters))
            .ifPresent(check -> checks.put(group.id(), check));
      }
    });
    return checks;
  }

  /**
   * Starts and stops work, so that exactly this runs. A stop may take seconds, so it comes last.
   */
  void assign(Assignment assignment) {
    for (String name : assignment.connectors()) {
      if (blocks.sources.containsKey(name) && !connectors.containsKey(name)) {
        timed("started source " + name, () -> connectors.put(name, startConnector(name)));
      }
    }
    // While a backup is loaded, shards take nothing else.
    if (context.configuration().restoring() != Restoring.LOADING) {
      assignment
          .shards()
          .forEach(shard -> workByShard.computeIfAbsent(shard, this::startResolvers));
    }
    for (String name : Set.copyOf(connectors.keySet())) {
      if (!assignment.connectors().contains(name)) {
        timed("stopped source " + name, requireNonNull(connectors.remove(name)).running()::close);
      }
    }
    for (int shard : Set.copyOf(workByShard.keySet())) {
      if (!assignment.shards().contains(shard)) {
        List<Running> work = requireNonNull(workByShard.remove(shard));
        timed("stopped the resolvers of shard " + shard, () -> work.forEach(Running::close));
      }
    }
    if (assignment.standsBy()) {
      for (String name : Sets.difference(blocks.sources.keySet(), assignment.connectors())) {
        practices.computeIfAbsent(name, this::startPractice);
      }
    }
  }

  private static void timed(String step, Runnable work) {
    Stopwatch watch = Stopwatch.createStarted();
    work.run();
    LOG.info("{} in {} ms", step, watch.elapsed().toMillis());
  }

  Map<String, Long> wholeAsOfNanos() {
    Map<String, Long> moments = new HashMap<>();
    connectors.forEach((name, connector) ->
        connector.activity().wholeAsOfNanos().ifPresent(nanos -> moments.put(name, nanos)));
    return moments;
  }

  List<Activity> activities() {
    return Stream.concat(
            connectors.values().stream().map(Connector::activity), resolving().stream())
        .toList();
  }

  /** The lookups and derivations, which every node has. */
  List<Activity> resolving() {
    return Stream.concat(
            lookups.values().stream().map(Lookup::activity),
            derivers.values().stream().map(Deriver::activity))
        .toList();
  }

  private double share() {
    return (double) workByShard.size() / shards;
  }

  private Connector startConnector(String name) {
    Source source = blocks.source(name);
    Activity activity = new Activity(name, source.kind(), meters);
    Context watched = context;
    List<Task> spellings = new ArrayList<>();
    for (GroupSpec group : source.groups()) {
      if (group.id() != context.configuration().owner()) {
        OtherSpellings others =
            new OtherSpellings(context, activity, group, source.mayIgnoreCaseOfIds(group));
        watched = others.watching(watched);
        spellings.add(Task.heavy("spellings-" + name, activity, others::watch));
      }
    }
    Running connector = source.start(watched, activity, errands);
    Task proofs =
        Task.light("proofs-" + name, activity, () -> new CatchingUp(context).answer(activity));
    return new Connector(
        activity,
        () -> {
          spellings.forEach(Task::close);
          proofs.close();
          connector.close();
        });
  }

  private Counter errandsRun(String source) {
    return meters.counter("freshet.source.errands", "source", source);
  }

  /** The sender counts the changes, so they are not counted here. */
  Object runErrand(String name, ByteString order, Errands.Sender sender) {
    Source source = blocks.source(name);
    errandsRun(name).increment();
    Activity activity = new Activity(name, source.kind(), new SimpleMeterRegistry());
    try {
      return source.runErrand(context, activity, order, sender);
    } catch (Exception e) {
      throw new UnavailableException(activity.secrets().redact(Activity.describe(e)));
    }
  }

  /** It is tried once, and a failure costs only speed. The connector reports the same troubles. */
  private Thread startPractice(String name) {
    return Thread.ofPlatform()
        .name("practice-" + name)
        .daemon()
        .start(() -> {
          Secrets secrets = new Secrets();
          try {
            blocks.source(name).practise(context, secrets);
          } catch (Exception e) {
            LOG.debug(
                "source {} could not be tried: {}", name, secrets.redact(Activity.describe(e)));
          }
        });
  }

  private List<Running> startResolvers(int shard) {
    List<Running> work = new ArrayList<>(audits.startFor(shard));
    if (shard == 0) {
      work.add(LeftSlots.start(context, new Activity("slots", "postgres", meters)));
    }
    lookups.forEach((group, lookup) -> {
      Resolver.Scope live = new Resolver.Scope(group, shard, Resolver.Lane.LIVE);
      Resolver.Scope bulk = new Resolver.Scope(group, shard, Resolver.Lane.BULK);
      work.add(new Resolver(context, live, lookup, lookup.activity()));
      work.add(new Resolver(context, bulk, lookup.ofBulkDebts(), lookup.activity()));
    });
    derivers.forEach((group, deriver) -> {
      for (Resolver.Lane lane : List.of(Resolver.Lane.LIVE, Resolver.Lane.BULK)) {
        Resolver.Scope scope = new Resolver.Scope(group, shard, lane);
        work.add(new Resolver(context, scope, deriver.payer(lane), deriver.activity()));
      }
      GroupSpec derived = requireNonNull(context.configuration().group(group));
      work.add(Rederivation.start(context, derived, shard, deriver.activity()));
    });
    for (GroupSpec discarded : context.configuration().discardedGroups()) {
      work.add(
          Rederivation.start(
              context, discarded, shard, new Activity(discarded.name(), "clear", meters)));
    }
    return work;
  }

  @Override
  public void close() {
    assign(
        new Assignment(handedOver ? Set.copyOf(connectors.keySet()) : Set.of(), Set.of(), false));
    practices.values().forEach(Thread::interrupt);
    audits.close();
    lookups.values().forEach(Lookup::close);
    derivers.values().forEach(Deriver::close);
  }
}
