package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.runtime.Loop;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides what the sources, the bulk jobs and the viewers do, on a few hot items. */
final class Traffic {
  static final String HOT_PREFIX = "item";

  private static final int FIRST_ITEMS = 16;
  private static final int MAX_UNFINISHED = 200;
  private static final int MAX_PAUSE_MICROS = 30_000;

  private final World world;
  private final Checker checker;
  private final Cluster cluster;
  private final Clients clients;
  private final Channels channels;
  private final Owner owner;
  private final RandomGenerator random;
  private final List<ItemHistory> items = new ArrayList<>();
  private long lastSeq;
  private Loop.@Nullable Timer next;

  Traffic(World world, Checker checker, Cluster cluster, Clients clients, Channels channels) {
    this.channels = channels;
    this.world = world;
    this.checker = checker;
    this.cluster = cluster;
    this.clients = clients;
    this.random = world.random();
    this.owner = new Owner(world, clients);
    for (int i = 0; i < FIRST_ITEMS + cluster.shape().shards(); i++) {
      addItem();
    }
  }

  void start() {
    next =
        world.schedule(
            Duration.of(random.nextInt(MAX_PAUSE_MICROS), ChronoUnit.MICROS),
            () -> {
              act();
              start();
            });
  }

  void stop() {
    requireNonNull(next).cancel();
  }

  /** Adds items that are written once, and are checked like the rest. */
  void loadColdItems(String prefix, int count) {
    clients.write(
        Origin.bulk("cold"),
        IntStream.range(0, count)
            .mapToObj(number -> checker.track(ItemId.of(prefix + number)))
            .flatMap(item ->
                Stream.of(Schema.CATALOG, Schema.QUALITY)
                    .map(group -> put(item, group, item.nextVersion(group), true)))
            .toList());
  }

  private void act() {
    if (random.nextInt(30) == 0) {
      channels.rename(anyItem().id);
    }
    if (random.nextInt(12) == 0 && clients.unfinished() <= MAX_UNFINISHED) {
      owner.act(anyItem());
    }
    int roll = random.nextInt(100);
    if (roll < 35 || clients.unfinished() > MAX_UNFINISHED) {
      queryTwice(anyItem());
    } else if (roll < 42) {
      clients.readStaging(anyItem(), _ -> {}, () -> {});
    } else if (roll < 50) {
      sellOne(anyItem());
    } else if (roll < 56) {
      clients.write(Origin.bulk("nightly"), some(this::bulkRow));
    } else if (roll < 58) {
      importAsOf();
    } else if (roll < 63) {
      payDebts(
          random.nextInt(cluster.shards()),
          random.nextBoolean() ? Schema.MODERATION : Schema.TOKENS,
          random.nextBoolean(),
          _ -> {});
    } else {
      clients.write(
          Origin.live("source" + random.nextInt(2)),
          some(this::liveChange),
          (item, answer, _) -> {
            if (random.nextInt(8) == 0) {
              clients.get(item, answer.result());
            }
          });
    }
  }

  /** Back to back, through two nodes: the likeliest way to see a read go backwards. */
  private void queryTwice(ItemHistory item) {
    clients.query(item, _ -> clients.query(item, _ -> {}, () -> {}), () -> {});
  }

  private Change liveChange(ItemHistory item) {
    int roll = random.nextInt(200);
    if (roll == 0 && !item.lives.isDead()) {
      addItem();
      return new Change.Delete(item.id, Schema.CATALOG, item.nextVersion(Schema.CATALOG));
    } else if (roll < 20) {
      Version version = item.nextVersion(Schema.CATALOG);
      return new Change.Amend(item.id, Schema.CATALOG, version, Schema.amendment(item.id, version));
    } else if (roll < 40) {
      return new Change.Announce(item.id, Schema.MODERATION, item.nextVersion(Schema.MODERATION));
    } else if (roll < 80) {
      item.issued[Schema.ENGAGEMENT]++;
      return new Change.Add(item.id, Schema.ENGAGEMENT, Fields.of(1L), once());
    } else if (roll < 100) {
      item.issued[Schema.LABELS]++;
      return new Change.Patch(item.id, Schema.LABELS, Fields.of(++lastSeq), once());
    }
    int group = random.nextInt(Schema.QUALITY + 1);
    return put(
        item, group, roll < 180 ? item.nextVersion(group) : recentVersion(item, group), false);
  }

  private Change bulkRow(ItemHistory item) {
    int group = random.nextInt(4) == 0 ? Schema.CATALOG : Schema.QUALITY;
    return put(
        item,
        group,
        random.nextInt(4) == 0 ? item.nextVersion(group) : recentVersion(item, group),
        true);
  }

  /** A compare-and-swap on what a read showed. */
  private void sellOne(ItemHistory item) {
    clients.readStaging(
        item,
        row -> {
          Cell stock = row.cell(Schema.STOCK);
          item.issued[Schema.STOCK]++;
          Fields sold = Fields.of(Schema.number(stock.fields()) + 1);
          clients.write(
              Origin.live("shop"),
              List.of(new Change.Expect(item.id, Schema.STOCK, stock.version(), sold, once())));
        },
        () -> {});
  }

  /** Takes a fence, and loads rows as of it once the export has taken its time. */
  private void importAsOf() {
    cluster.ask(
        cluster.anyMachine(),
        node -> node.staging().fence(),
        fence -> {
          Duration knownAt = world.now();
          world.schedule(
              Duration.ofMillis(random.nextInt(800)),
              () -> {
                ClusterMap map = cluster.map();
                if (map != null && map.sharding().isWhole(fence)) {
                  clients.write(
                      Origin.bulk("export"),
                      some(item ->
                          asOfRow(item, map.sharding().sequenceOf(fence, map.shardOf(item.id)))),
                      (item, answer, earlier) ->
                          checker.answeredAsOf(item, answer, earlier, knownAt));
                }
              });
        },
        () -> {});
  }

  /** A file holds one value for an item, and so do two files that have the same fence. */
  private static Change asOfRow(ItemHistory item, long fence) {
    item.issued[Schema.LABELS]++;
    return new Change.AsOf(item.id, Schema.LABELS, fence, Fields.of(Long.MAX_VALUE - fence));
  }

  /** Answers a shard's debts as a resolver would, and says whether it surely had none. */
  void payDebts(int shard, int group, boolean bulk, Consumer<Boolean> hadNone) {
    cluster.ask(
        cluster.anyMachine(),
        node -> node.staging().debts(shard, group, bulk, null, 100),
        all -> {
          var debts = all.stream().filter(debt -> !Listings.has(debt.id())).toList();
          if (!debts.isEmpty()) {
            clients.write(
                Origin.live("resolver"), debts.stream().map(debt -> answer(group, debt)).toList());
          }
          hadNone.accept(debts.isEmpty());
        },
        () -> hadNone.accept(false));
  }

  private Change answer(int group, Staging.Debt debt) {
    return group == Schema.TOKENS
        ? new Change.Put(
            debt.id(), group, debt.version(), Schema.tokensOf(requireNonNull(debt.inputs())))
        : put(checker.track(debt.id()), group, debt.version(), false);
  }

  private static Change put(ItemHistory item, int group, Version version, boolean bulk) {
    return new Change.Put(item.id, group, version, Schema.value(item.id, group, version, bulk));
  }

  /** A version that arrives late or twice. */
  private Version recentVersion(ItemHistory item, int group) {
    if (item.issued[group] == 0) {
      item.nextVersion(group);
    }
    return Version.of(Math.max(1, item.issued[group] - random.nextInt(3)));
  }

  private Change.WriterSeq once() {
    return new Change.WriterSeq("writer" + random.nextInt(2), ++lastSeq);
  }

  private List<Change> some(Function<ItemHistory, Change> change) {
    return Stream.generate(this::anyItem).limit(random.nextInt(1, 6)).map(change).toList();
  }

  private ItemHistory anyItem() {
    // The product of two draws makes the first items hot.
    return items.get((int) (random.nextDouble() * random.nextDouble() * items.size()));
  }

  private void addItem() {
    items.add(
        random.nextInt(items.size() + 1), checker.track(ItemId.of(HOT_PREFIX + items.size())));
  }
}
