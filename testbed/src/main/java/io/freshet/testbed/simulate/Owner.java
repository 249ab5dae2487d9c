package io.freshet.testbed.simulate;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The owner group's connector: it deletes items, uses their ids again, and sweeps. */
final class Owner {
  private static final Origin ORIGIN = Origin.live("catalog");
  private static final int MAX_SOURCE_READ_MILLIS = 400;

  private final Clients clients;
  private final RandomGenerator random;

  Owner(World world, Clients clients) {
    this.clients = clients;
    this.random = world.random();
  }

  /** Half of the ids are never used again, so that their counters can be checked exactly. */
  void act(ItemHistory item) {
    boolean reuses = item.id.hash() % 2 == 0;
    Version earlier = item.lives.firstCreation();
    int roll = random.nextInt(10);
    if (earlier != null && roll == 0) {
      send(create(item, earlier));
    } else if (reuses && item.lives.isFree()) {
      createAgain(item);
    } else if (reuses && !item.lives.isDead() && roll < 5) {
      Change delete = new Change.Delete(item.id, Schema.CATALOG, item.nextVersion(Schema.CATALOG));
      // At once, a generation or a split may see neither step alone.
      boolean atOnce = random.nextBoolean();
      clients.write(
          ORIGIN,
          List.of(delete),
          (_, _, _) -> {
            if (atOnce) {
              createAgain(item);
            }
          });
    } else {
      clients.readStaging(item, row -> sweep(item, row), () -> {});
    }
  }

  private void createAgain(ItemHistory item) {
    send(create(item, item.nextVersion(Schema.CATALOG)));
  }

  private static Change create(ItemHistory item, Version version) {
    return new Change.Create(item.id, Schema.CATALOG, version, value(item, version));
  }

  /** Reads the source, which takes a while, and finds the row or does not. Both may be sent. */
  private void sweep(ItemHistory item, Row row) {
    Cell owner = row.cell(Schema.CATALOG);
    Version examined = owner.version();
    if (examined == null) {
      return;
    }
    if (owner.isWithdrawn()) {
      item.lives.reread(row);
    } else {
      sendLater(new Change.Withdraw(item.id, Schema.CATALOG, examined, null));
    }
    if (owner.isWithdrawn() || random.nextBoolean()) {
      Version found = Version.of(examined.part(0));
      sendLater(
          new Change.Found(item.id, Schema.CATALOG, found, value(item, found), row.sequence()));
    }
  }

  private static Fields value(ItemHistory item, Version version) {
    return Schema.value(item.id, Schema.CATALOG, version, false);
  }

  private void sendLater(Change change) {
    clients.writeLater(Duration.ofMillis(random.nextInt(MAX_SOURCE_READ_MILLIS)), ORIGIN, change);
  }

  private void send(Change change) {
    clients.write(ORIGIN, List.of(change));
  }
}
