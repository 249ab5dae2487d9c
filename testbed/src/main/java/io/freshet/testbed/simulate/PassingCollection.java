package io.freshet.testbed.simulate;

import io.freshet.control.CollectionId;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Loop;
import io.freshet.server.CollectionServices;
import io.freshet.server.Node;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes, writes to and drops a collection of one name again and again. Each of them must hold only
 * what was sent to it, and in the end no node may have a file of any.
 */
final class PassingCollection {
  private static final String NAME = "passing";
  private static final ItemId ITEM = ItemId.of(Traffic.HOT_PREFIX + 0);
  private static final Configuration CONFIGURATION =
      Configuration.parse("{owner: a, groups: {a: {fields: {n: long}}}}");

  private final World world;
  private final Referee referee;
  private final Cluster cluster;
  private Loop.Timer next = () -> {};

  PassingCollection(World world, Referee referee, Cluster cluster) {
    this.world = world;
    this.referee = referee;
    this.cluster = cluster;
  }

  void start() {
    next =
        world.schedule(
            Duration.ofMillis(world.random().nextInt(500)),
            () -> {
              act();
              start();
            });
  }

  void stop() {
    next.cancel();
  }

  private void act() {
    switch (world.random().nextInt(30)) {
      case 0 -> drop();
      // It is refused while the name is taken.
      case 1, 2 ->
          ask(
              CollectionId.DEFAULT.name(),
              node -> node.control().admin().create(NAME, CONFIGURATION).handle((_, _) -> true));
      default -> ask(NAME, world.random().nextBoolean() ? this::write : this::read);
    }
  }

  private void drop() {
    ask(NAME, node -> node.control().admin().drop().thenApply(_ -> true));
  }

  private void ask(String name, Function<CollectionServices, CompletableFuture<Boolean>> request) {
    cluster.ask(cluster.anyMachine(), name, request, _ -> {}, () -> {});
  }

  /** The version is the collection's number, so a write that strays into another shows. */
  private CompletableFuture<Boolean> write(CollectionServices node) {
    Change put = new Change.Put(ITEM, 0, Version.of(node.id().number()), Fields.EMPTY);
    return node.staging()
        .write(CONFIGURATION, Origin.live(NAME), List.of(put))
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> read(CollectionServices node) {
    return node.staging()
        .read(ITEM)
        .thenApply(row -> {
          Version held = row.cell(0).version();
          referee.require(
              held == null || held.equals(Version.of(node.id().number())),
              Check.SERVED_EXACTLY_AT_THE_CUT,
              "collection %d holds version %s",
              node.id().number(),
              held);
          return true;
        });
  }

  /** Drops the present one, if there is one, and says what some node still has. */
  Optional<String> leftovers() {
    drop();
    for (SimulatedNode machine : cluster.machines()) {
      Node node = cluster.nodeOn(machine);
      if (node == null || cluster.servicesOn(machine, NAME) != null) {
        return Optional.of(machine + " is down, or still serves the collection " + NAME);
      }
      List<String> kept =
          node.collections().stream().map(each -> Long.toString(each.id().number())).toList();
      Optional<String> left =
          Stream.concat(
                  machine.environment().disk().list(CollectionId.FOLDERS).stream(),
                  Stream.concat(
                          node.consensus().groupsOnDisk().stream(),
                          machine.environment().disk().list("raft/stores").stream())
                      .filter(name -> name.matches("shard-[^-]+-[^-]+-c.*"))
                      .map(name -> name.replaceFirst("shard-[^-]+-[^-]+-c([0-9]+).*", "$1")))
              .filter(number -> !kept.contains(number))
              .findFirst();
      if (left.isPresent()) {
        return left.map(number -> machine + " still has files of the dropped collection " + number);
      }
    }
    return Optional.empty();
  }
}
