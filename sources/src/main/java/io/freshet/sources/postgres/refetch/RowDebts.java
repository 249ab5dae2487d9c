package io.freshet.sources.postgres.refetch;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.config.Configuration;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.session.ReusedIds;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.resolve.Budget;
import io.freshet.sources.resolve.Endpoint;
import io.freshet.sources.resolve.Resolver;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Pays the debts of a session's groups from their tables, also in shards that splits add. */
public final class RowDebts implements Running {
  private static final Duration FETCH_PATIENCE = Duration.ofSeconds(30);
  private static final Duration LOOK_PERIOD = Duration.ofMillis(100);

  private final Session session;
  private final Context paying;
  private final Map<Integer, Endpoint<Staging.Debt, Change>> rowsByGroup = new HashMap<>();
  private final List<Resolver> resolvers = new CopyOnWriteArrayList<>();
  private final Map<Integer, Integer> shardsCovered = new HashMap<>();
  private final Task follower;

  public RowDebts(Session session) {
    this.session = session;
    // An operator's creation comes as a debt, from any node.
    paying =
        ReusedIds.watch(session.context, session.tables, change -> change instanceof Change.Put);
    for (Table table : session.catalog.readable()) {
      rowsByGroup.put(
          table.group().id(),
          new Endpoint<>(
              table.name(), new RowFetcher(session, table), RowFetcher.LIMITS, Budget.UNLIMITED));
    }
    follower = Task.light("postgres-debts", session.activity, this::followSplits);
  }

  private void followSplits() throws InterruptedException {
    while (true) {
      rowsByGroup.forEach(this::startResolvers);
      Thread.sleep(LOOK_PERIOD);
    }
  }

  private void startResolvers(int group, Endpoint<Staging.Debt, Change> rows) {
    int shards = session.newItems.holds(group) ? 0 : paying.shards();
    for (int shard = shardsCovered.getOrDefault(group, 0); shard < shards; shard++) {
      resolvers.add(
          new Resolver(
              paying,
              new Resolver.Scope(group, shard, laneOf(group)),
              claim -> rows.ask(claim.debt(), claim.priority(), FETCH_PATIENCE),
              session.activity));
      shardsCovered.put(group, shard + 1);
    }
  }

  /** No bell rings when another writer's new item comes to owe a row. */
  private Resolver.Lane laneOf(int group) {
    Configuration configuration = paying.configuration();
    return configuration.outlivesItemsInItsTable(requireNonNull(configuration.group(group)))
        ? Resolver.Lane.LIVE
        : Resolver.Lane.RARE;
  }

  @Override
  public void close() {
    follower.close();
    rowsByGroup.values().forEach(Running::close);
    resolvers.forEach(Running::close);
  }
}
