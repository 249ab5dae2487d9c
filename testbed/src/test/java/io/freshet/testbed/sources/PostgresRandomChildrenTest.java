package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.Metadata;
import io.freshet.runtime.level.Release;
import io.freshet.server.backup.take.Start;
import io.freshet.staging.Staging;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * {@link RandomChildTables} end as the join gives them, in its order. The connector is killed once
 * at each of its first writes after a start. {@code ChildrenFaultsTest} does the like to real
 * nodes.
 */
class PostgresRandomChildrenTest extends PostgresFixture {
  private static final int CRASHES_PER_FAULT = 4;
  private static final int SHARDS = 4;

  private enum Fault {
    NONE,
    BACKLOG,
    REWRITE,
    LOST_SLOT,
    FAILOVER,
    RESTORE
  }

  private Random random;
  private RandomChildTables children;

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("seed", 1), seed -> seed + 1)
        .limit(Long.getLong("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void listsEqualTheJoinAfterEachFaultAndItsCrashes(long seed) throws Exception {
    random = new Random(seed);
    children = new RandomChildTables(seed);
    sql(RandomChildTables.TABLES);
    replaceRig();
    rig.start();
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    faults.addAll(List.of(Fault.values()));
    Collections.shuffle(faults, random);
    List<Integer> steps =
        new ArrayList<>(
            IntStream.rangeClosed(1, CRASHES_PER_FAULT * faults.size()).boxed().toList());
    Collections.shuffle(steps, random);

    for (Fault fault : faults) {
      transact(40);
      strike(fault);
      for (int i = 0; i < CRASHES_PER_FAULT; i++) {
        runUntil(new Crash(steps.removeLast(), random.nextInt()));
      }
      rig.start();
      transact(random.nextInt(20));
      awaitTheJoin("seed %d, after %s".formatted(seed, fault));
    }
  }

  private void replaceRig() {
    rig.close();
    rig = new Rig(RandomChildTables.yaml(server.url(database)), folder);
  }

  /** It leaves the connector stopped. */
  private void strike(Fault fault) throws SQLException, IOException {
    switch (fault) {
      case NONE -> rig.stop();
      case BACKLOG -> {
        rig.stop();
        transact(200);
      }
      case REWRITE -> {
        rig.stop();
        transact(40);
        sql(children.rewrite());
      }
      case LOST_SLOT -> {
        loseSlot();
        transact(40);
      }
      case FAILOVER -> {
        server.copyToStandby();
        transact(random.nextInt(3) * 30);
        server.failOver();
        transact(20);
        rig.stop();
      }
      case RESTORE -> restoreBackupTakenUnderLoad();
    }
  }

  /** A backup takes the number of the last epoch, and then each shard at another moment. */
  private void restoreBackupTakenUnderLoad() throws SQLException {
    Rig.eventually(() -> assertThat(rig.node.metadata().get(Start.LAST_EPOCH).join()).isPresent());
    Metadata.Entry epoch = rig.node.metadata().get(Start.LAST_EPOCH).join().orElseThrow();
    List<Staging.Item> backup = new ArrayList<>();
    for (int shard = 0; shard < SHARDS; shard++) {
      for (Staging.Item item : rig.staging.scan(0, 0, null, 100_000).join().items()) {
        if (Math.floorMod(item.id().hashCode(), SHARDS) == shard) {
          backup.add(item);
        }
      }
      if (random.nextInt(SHARDS) == 0) {
        sql(children.rewrite());
      }
      transact(40);
    }
    replaceRig();
    backup.forEach(rig.staging::load);
    rig.node.metadata().put(epoch.key(), epoch.value()).join();
  }

  private void runUntil(Crash crash) throws SQLException, InterruptedException {
    rig.sources =
        rig.node.start(
            crash.before(Staging.class, rig.staging),
            crash.before(Metadata.class, rig.node.metadata()),
            Release.THIS.newestLevel());
    try (Connection connection = server.connect(database)) {
      while (!crash.hasHappened()) {
        children.transact(connection);
        Thread.sleep(10);
      }
    }
    rig.stop();
  }

  private void transact(int count) throws SQLException {
    try (Connection connection = server.connect(database)) {
      for (int i = 0; i < count; i++) {
        children.transact(connection);
      }
    }
  }

  /** A block that has gone without a DELETE stands until an operator lifts it. */
  private void awaitTheJoin(String when) throws SQLException {
    List<String> join = RandomChildTables.abridged(query(RandomChildTables.JOIN));
    awaitSlot();
    Rig.eventually(() -> {
      if (rig.status("db").state().equals("paused")) {
        rig.sources.resume("db").exceptionally(_ -> null).join();
      }
      assertThat(RandomChildTables.abridged(staged()))
          .as("%s; %s", when, rig.status("db"))
          .containsExactlyInAnyOrderElementsOf(join);
    });
    assertThat(rig.letters("db")).as(when).isEmpty();
  }

  private List<String> staged() {
    List<String> lines = new ArrayList<>();
    for (String item : RandomChildTables.ITEMS) {
      for (String group : RandomChildTables.GROUPS) {
        String shown = rig.shown(item, group);
        if (!shown.equals("absent") && !shown.equals("{}")) {
          lines.add(item + " " + group + " " + shown.replace('\'', '"'));
        }
      }
    }
    return lines;
  }
}
