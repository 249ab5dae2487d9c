package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.sources.sql.Database;
import io.freshet.testbed.sources.PostgresServer;
import io.freshet.testbed.sources.RandomChildTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Real nodes serve {@link RandomChildTables} as the join gives them, in its order, after faults.
 */
class ChildrenFaultsTest {
  private static final String DATABASE = PostgresServer.DATABASE;

  private final long seed = Long.getLong("seed", 1);
  private final Random random = new Random(seed);
  private final RandomChildTables children = new RandomChildTables(seed);
  private @TempDir Path folder;
  private PostgresServer postgres;

  @Test
  void searchesEqualTheJoinAfterKillsAFailoverAndARestoreOfABusyCluster() throws Throwable {
    try (PostgresServer server = PostgresServer.start("fsync=off")) {
      postgres = server;
      postgres.execute(
          DATABASE,
          "create table videos (id text primary key, name text);" + RandomChildTables.TABLES);
      RandomChildTables.ITEMS.forEach(
          id -> postgres.execute(DATABASE, "insert into videos values ('" + id + "', 'video')"));
      Path backup = folder.resolve("backup");
      try (LocalCluster cluster =
          start("cluster", RandomChildTables.yaml(postgres.url(DATABASE)))) {
        Caller node = new Caller(cluster.url(0));
        underLoad(() -> crash(cluster));
        expectTheJoin(node, "a kill");
        underLoad(() -> {
          postgres.copyToStandby();
          Thread.sleep(random.nextInt(1000));
        });
        postgres.failOver();
        underLoad(() -> crash(cluster));
        expectTheJoin(node, "a failover and a kill");
        underLoad(() -> succeed(node.command("backup", backup)));
      }
      try (LocalCluster restored =
          start("restored", Files.readString(backup.resolve("groups.yaml")))) {
        Caller node = new Caller(restored.url(0));
        succeed(node.command("restore", backup));
        expectTheJoin(node, "a restore");
        underLoad(() -> Thread.sleep(1000));
        expectTheJoin(node, "changes of restored children");
      }
    }
  }

  private LocalCluster start(String name, String yaml) throws IOException {
    return LocalCluster.builder(folder.resolve(name))
        .nodes(1)
        .nodeFlags("--shards=4")
        .yaml(yaml)
        .jvmOptions("-Xmx768m")
        .start();
  }

  private static void succeed(Caller.Run run) {
    assertThat(run.exitCode()).as(run.toString()).isZero();
  }

  private void crash(LocalCluster cluster) throws IOException, InterruptedException {
    Thread.sleep(500 + random.nextInt(3000));
    cluster.killAll();
    cluster.restart(0);
    cluster.awaitServing();
  }

  private void underLoad(Executable fault) throws Throwable {
    AtomicBoolean isOver = new AtomicBoolean();
    FutureTask<Void> load =
        new FutureTask<>(() -> {
          try (Connection connection = postgres.connect(DATABASE)) {
            while (!isOver.get()) {
              children.transact(connection);
              Thread.sleep(5);
            }
          }
          return null;
        });
    Thread.startVirtualThread(load);
    try {
      fault.execute();
    } finally {
      isOver.set(true);
    }
    load.get();
  }

  /** A block that has gone without a DELETE stands until an operator lifts it. */
  private void expectTheJoin(Caller node, String after) throws SQLException {
    List<String> join;
    try (Connection connection = postgres.connect(DATABASE)) {
      join = RandomChildTables.abridged(Database.column(connection, RandomChildTables.JOIN));
    }
    await()
        .atMost(Duration.ofMinutes(3))
        .untilAsserted(() -> {
          node.command("sources", "resume", "db");
          assertThat(RandomChildTables.abridged(served(node)))
              .as("seed %d, after %s", seed, after)
              .containsExactlyInAnyOrderElementsOf(join);
        });
  }

  private static List<String> served(Caller node) {
    Caller.Answer answer = node.send("POST", "/v1/search", "{\"include_hidden\":true}");
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    List<String> lines = new ArrayList<>();
    for (JsonNode hit : answer.json().path("hits")) {
      for (String name : RandomChildTables.GROUPS) {
        JsonNode group = hit.path("groups").path(name);
        assertThat(group.has("pending")).as("%s of %s is pending", name, hit.path("id")).isFalse();
        if (!group.path("fields").isEmpty()) {
          lines.add(hit.path("id").asString() + " " + name + " " + group.path("fields"));
        }
      }
    }
    return lines;
  }
}
