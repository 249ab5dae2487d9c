package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.outside.SourceServers;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes to PostgreSQL and to Kafka. Events come late, twice, and through any partition. */
final class SourceWriter implements Client {
  private static final Duration PACE = Duration.ofMillis(50);
  private static final int LONGEST_ROW_LIFE_MILLIS = 2000;

  private final Versions versions = new Versions();
  private final AtomicInteger created = new AtomicInteger();
  private final Recorder recorder;
  private final Operator operator;
  private final SourceServers servers;
  private final List<Item> items;
  private final String run;

  SourceWriter(Recorder recorder, Operator operator, SourceServers servers, String run) {
    this.recorder = recorder;
    this.operator = operator;
    this.servers = servers;
    this.run = run;
    items = Item.Pool.STITCHED.items(run);
  }

  @Override
  public void create() {
    for (Item item : items) {
      commit(versions.put(item, Group.TABLE));
      publish(versions.put(item, Group.TOPIC), 0);
    }
  }

  @Override
  public void start(Pacer pacer) {
    pacer.write(PACE, this::editRow);
    pacer.write(PACE, this::sendEvents);
    pacer.write(PACE, this::addItem);
  }

  @Override
  public void awaitArrival() {
    operator.awaitConnectors(recorder.writes());
  }

  private Runnable editRow(Random random) {
    Change change = versions.put(any(random), Group.TABLE);
    return () -> commit(change);
  }

  private Runnable sendEvents(Random random) {
    Change change = versions.put(any(random), Group.TOPIC);
    long older = Math.max(1, change.version() - random.nextInt(3));
    Change late = Change.versioned(Change.Kind.PUT, change.item(), Group.TOPIC, older);
    int partition = random.nextInt(SourceServers.PARTITIONS);
    return () -> {
      publish(change, partition);
      publish(late, (partition + 1) % SourceServers.PARTITIONS);
    };
  }

  /** One row in four is deleted a little later. */
  private Runnable addItem(Random random) {
    Item item = new Item(run, Item.Pool.SENT_ONCE, created.getAndIncrement());
    Duration life = Duration.ofMillis(random.nextInt(LONGEST_ROW_LIFE_MILLIS));
    return () -> {
      commit(versions.put(item, Group.TABLE));
      publish(versions.put(item, Group.TOPIC), item.number() % SourceServers.PARTITIONS);
      recorder.deliver("", List.of(Change.put(item, 1)));
      if (item.number() % 4 == 0) {
        Tasks.sleep(life);
        commit(Change.versioned(Change.Kind.PUT, item, Group.TABLE, Group.EMPTIED));
      }
    };
  }

  private void commit(Change change) {
    long start = recorder.now();
    servers.commit(change);
    recorder.wrote(start, List.of(change), Event.Answer.COMMITTED);
  }

  private void publish(Change change, int partition) {
    long start = recorder.now();
    servers.publish(change.toJson().toString(), partition);
    recorder.wrote(start, List.of(change), Event.Answer.COMMITTED);
  }

  private Item any(Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
