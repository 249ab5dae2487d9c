package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Restoring;
import io.freshet.sources.support.Stored;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** A Debezium source is compared with its real database. Some tests need {@code -Dall.faults}. */
class ComparisonTest {
  private static final String VIDEOS = "videos: {fields: {title: text}}";
  private static final String VERDICTS =
      "verdicts: {fields: {state: keyword}, hide_when: {state: down}}";

  private static final AtomicInteger SETUPS = new AtomicInteger();
  private static ComparedServers servers;

  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    servers = new ComparedServers();
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  /** Ten videos, of which v1 and v2 are taken down, in tables and a connector of their own. */
  private final class Shop implements AutoCloseable {
    final String name = "shop" + SETUPS.incrementAndGet();
    final String videos = name + "_videos";
    final String verdicts = name + "_verdicts";
    final CapturedDatabase database;
    private final Closer closer = Closer.create();
    Rig rig;
    String yaml = "";

    Shop(String kind) throws IOException {
      database = servers.database(kind);
      run(
          """
          create table VIDEOS (id varchar(20) primary key, title text);
          create table VERDICTS (id varchar(20) primary key, state text);
          insert into VERDICTS values ('v1', 'down'), ('v2', 'down');
          insert into VIDEOS values
          """
              + IntStream.range(0, 10)
                  .mapToObj(i -> "('v" + i + "', 'old')")
                  .collect(Collectors.joining(",")));
      servers.broker.createTopic(topic(videos), 1);
      servers.broker.createTopic(topic(verdicts), 1);
      capture(Map.of());
      awaitEvents(videos, 10);
      awaitEvents(verdicts, 2);
    }

    /** Without this, a difference counts only after a silence. */
    Shop busy() {
      closer.register(ComparedServers.keepBusy(database)::close);
      return this;
    }

    void capture(Map<String, String> settings) {
      servers.capture(name, database, settings, videos, verdicts);
    }

    String topic(String table) {
      return ComparedServers.topic(name, database, table);
    }

    void awaitEvents(String table, int count) {
      Rig.eventually(() ->
          assertThat(servers.broker.records(topic(table))).hasSizeGreaterThanOrEqualTo(count));
    }

    void run(String sql) {
      database.execute(named(sql));
    }

    void runUnlogged(String sql) {
      ComparedServers.unlogged(name, database, videos + ", " + verdicts, named(sql));
    }

    private String named(String sql) {
      return sql.replace("VIDEOS", videos).replace("VERDICTS", verdicts);
    }

    /** As retention would. */
    void dropEvents(String table) throws Exception {
      try (Admin admin = servers.broker.admin()) {
        admin
            .deleteRecords(
                Map.of(new TopicPartition(topic(table), 0), RecordsToDelete.beforeOffset(-1)))
            .all()
            .get();
      }
    }

    Rig rig(String more) {
      yaml =
          """
          owner: videos
          groups: {%s, %s}
          sources:
            videos: {%s, group: videos, reuses_ids: false, %5$s}
            verdicts: {%s, group: verdicts, %5$s}
          """
              .formatted(
                  VIDEOS,
                  VERDICTS,
                  servers.source(name, database, videos),
                  servers.source(name, database, verdicts),
                  more);
      rig = new Rig(yaml, folder);
      return rig;
    }

    Rig startCompared(String more) {
      rig("database: {url: '" + database.url() + "'" + more + "}").start();
      awaitHealthy();
      return rig;
    }

    /** The setting that says that a relay leads to the database. */
    String sameAs(Relay wire) {
      return ", same_database: ['localhost:%d', 'localhost:%d']"
          .formatted(wire.port(), URI.create(database.url()).getPort());
    }

    void awaitHealthy() {
      Rig.eventually(() -> {
        assertThat(rig.sources.audits().join()).hasSize(2).allMatch(audit -> audit.passes() > 0);
        assertThat(rig.gaps()).isEmpty();
      });
    }

    List<String> served() {
      return IntStream.range(0, 12).mapToObj(i -> "v" + i).filter(rig::isServed).toList();
    }

    List<Doubt> doubts() throws InterruptedException {
      return rig.gaps().stream().map(Gap::kind).toList();
    }

    @Override
    public void close() throws IOException {
      closer.close();
      if (rig != null) {
        rig.close();
      }
      servers.remove(name);
    }
  }

  @Test
  void requestsValueIsWithheldAfterATruncationOnlyUntilTheComparison() throws Exception {
    try (Shop shop = new Shop("postgres")) {
      Rig rig = shop.startCompared("");
      rig.write(new Change.Put(ItemId.of("v11"), 0, Version.of(1), Fields.of("by request")));
      shop.run("truncate VIDEOS");

      Rig.eventually(
          () -> assertThat(rig.appliedTo("v11")).anyMatch(Change.Withhold.class::isInstance));
      Rig.eventually(() -> assertThat(shop.served()).containsExactly("v11"));
    }
  }

  @Test
  void topicsThatHaveLostTheirSnapshotsAreFilledFromTheTables() throws Exception {
    try (Shop shop = new Shop("postgres").busy()) {
      shop.dropEvents(shop.videos);
      shop.dropEvents(shop.verdicts);
      shop.run("update VIDEOS set title = 'edited' where id in ('v0', 'v1')");
      shop.awaitEvents(shop.videos, 2);

      Rig rig = shop.rig("database: {url: '" + shop.database.url() + "'}");
      Set<String> everServed = rig.watchServed();
      rig.start();
      shop.awaitHealthy();

      assertThat(shop.served()).containsExactly("v0", "v3", "v4", "v5", "v6", "v7", "v8", "v9");
      assertThat(everServed).doesNotContain("v1 ", "v2 ");
      assertThat(rig.shown("v0", "videos")).isEqualTo("{'title':'edited'}");
      // The stream orders its events against rows that it never brought.
      shop.run(
          "delete from VERDICTS where id = 'v2'; update VIDEOS set title = 'later' where id = 'v3'; delete from VIDEOS where id = 'v4'");
      rig.expect("v3", "videos", "{'title':'later'}");
      rig.expect("v4", "videos", "deleted");
      Rig.eventually(() -> assertThat(shop.served()).contains("v2"));
      assertThat(ComparedServers.audit(rig)).isEmpty();
    }
  }

  @Test
  void ownersNewFieldThatHidesNamesItsSourceBeforeAnyDifferenceCounts() throws Exception {
    try (Shop shop = new Shop("postgres").busy()) {
      shop.run("alter table VIDEOS add gone boolean; update VIDEOS set gone = (id = 'v0')");
      Rig rig = shop.startCompared("");
      CompletableFuture<Void> writes = rig.holdBack(Change.Correct.class::isInstance);
      rig.node.apply(
          shop.yaml.replace(
              VIDEOS, "videos: {fields: {title: text, gone: boolean}, hide_when: {gone: true}}"));
      rig.node.finishBuild();

      try {
        Rig.eventually(
            () -> assertThat(rig.gaps()).anyMatch(gap -> gap.reason().contains("may lack rows")));
      } finally {
        writes.complete(null);
      }
      shop.awaitHealthy();
      assertThat(shop.served()).contains("v3").doesNotContain("v0");
    }
  }

  @Test
  void uncheckedOwnerOnSuchATopicIsNamed() throws Exception {
    try (Shop shop = new Shop("mysql")) {
      shop.dropEvents(shop.videos);
      shop.run("update VIDEOS set title = 'edited' where id = 'v0'");
      Rig rig = shop.rig("unchecked: true").start();

      rig.expect("v0", "videos", "{'title':'edited'}");
      assertThat(rig.gaps())
          .singleElement()
          .satisfies(gap -> {
            assertThat(gap.source()).isEqualTo("videos");
            assertThat(gap.reason()).contains("dropped the first events");
            assertThat(gap.closes(rig.node.configuration())).isFalse();
          });
      rig.sources.resume("videos").join();
      assertThat(rig.gaps()).isEmpty();
    }
  }

  @Test
  void rowsThatALoadedDumpLacksAreWithdrawnUnasked() throws Exception {
    try (Shop shop = new Shop("mysql")) {
      Rig rig = shop.startCompared("");
      shop.run(
          """
          drop table VIDEOS; create table VIDEOS (id varchar(20) primary key, title text);
          insert into VIDEOS values ('v0', 'loaded')
          """);

      rig.expect("v9", "videos", "withdrawn");
      // It was no delete, so the row may come back.
      shop.run("insert into VIDEOS values ('v9', 'back')");
      rig.expect("v9", "videos", "{'title':'back'}");
      assertThat(shop.served()).containsExactly("v0", "v9");
    }
  }

  @Test
  void migrationThatRewritesAColumnIsFollowedAtOnce() throws Exception {
    try (Shop shop = new Shop("postgres")) {
      Rig rig = shop.startCompared("");
      shop.run("alter table VIDEOS alter title type text using upper(title)");

      rig.expect("v9", "videos", "{'title':'OLD'}");
    }
  }

  @Test
  void onlyAYesLiftsWhatTheTableContradicts() throws Exception {
    try (Shop shop = new Shop("mysql").busy()) {
      Rig rig = shop.startCompared("");
      // Such a hold is left if the broker drops a waiting change while its node is down.
      Version held = rig.cell("v6", "videos").version();
      rig.write(
          new Change.Withhold(ItemId.of("v6"), rig.group("videos"), held, Cell.CHANGE_IN_DOUBT));
      shop.run("delete from VIDEOS where id = 'v3'");
      rig.expect("v3", "videos", "deleted");
      shop.runUnlogged(
          """
          update VERDICTS set state = 'fine' where id = 'v1'; delete from VERDICTS where id = 'v2';
          insert into VIDEOS values ('v3', 'restored'); update VIDEOS set title = 'new' where id = 'v4'
          """);
      compareBoth(rig);

      Rig.eventually(
          () -> assertThat(shop.doubts()).containsExactly(Doubt.CONTRADICTED, Doubt.CONTRADICTED));
      rig.expect("v4", "videos", "{'title':'new'}");
      rig.expect("v6", "videos", "{'title':'old'}");
      assertThat(shop.served()).doesNotContain("v1", "v2", "v3");
      assertThat(rig.letters("verdicts"))
          .hasSize(2)
          .allMatch(letter -> letter.reason().contains("stays hidden"));
      assertThat(rig.letters("videos"))
          .singleElement()
          .matches(letter -> letter.reason().contains("'v3' stays deleted"));

      // The yes holds for what was listed, and not for a takedown that comes after it.
      Rig.eventually(() -> assertThat(shop.doubts()).containsOnly(Doubt.CONTRADICTED));
      shop.run("insert into VERDICTS values ('v5', 'down')");
      rig.expect("v5", "verdicts", "{'state':'down'}");
      shop.runUnlogged("delete from VERDICTS where id = 'v5'");
      rig.sources.resume("verdicts").join();
      rig.sources.resume("videos").join();
      Rig.eventually(() -> {
        assertThat(shop.served()).contains("v1", "v2", "v3");
        assertThat(rig.letters("verdicts"))
            .singleElement()
            .matches(letter -> letter.reason().contains("'v5'"));
      });
      assertThat(shop.served()).doesNotContain("v5");
    }
  }

  private static void compareBoth(Rig rig) throws InterruptedException {
    for (String source : List.of("videos", "verdicts")) {
      new Stored<>(rig.node.metadata(), "sources/comparison-wanted/" + source, Long.class)
          .update(_ -> System.currentTimeMillis());
    }
  }

  /** A restore waits for such a gap, so the comparison must not wait for the restore. */
  @Test
  void idsAndTakedownsReopenSearchesAndAllFieldsEndTheGap() throws Exception {
    try (Shop shop = new Shop("postgres").busy()) {
      Rig rig = shop.startCompared("");
      rig.stop();
      rig.node.restoring(Restoring.CATCHING_UP);
      shop.run(
          "delete from VIDEOS where id = 'v3'; update VIDEOS set title = 'lost' where id = 'v4'");
      shop.awaitEvents(shop.videos, 13);
      shop.dropEvents(shop.videos);
      CompletableFuture<Void> withdrawal =
          rig.holdBack(change -> change instanceof Change.Withdraw);
      rig.start();

      Rig.eventually(
          () -> assertThat(rig.gaps()).anyMatch(gap -> gap.closes(rig.node.configuration())));
      CompletableFuture<Void> correction = rig.holdBack(change -> change instanceof Change.Correct);
      withdrawal.complete(null);
      Rig.eventually(() -> assertThat(shop.doubts()).containsExactly(Doubt.UNCOMPARED));
      assertThat(rig.shown("v3", "videos")).isEqualTo("withdrawn");
      assertThat(rig.shown("v4", "videos")).isEqualTo("{'title':'old'}");

      correction.complete(null);
      shop.awaitHealthy();
      assertThat(rig.shown("v4", "videos")).isEqualTo("{'title':'lost'}");
      rig.expectState("videos", "running", "");
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "all.faults", matches = "true")
  void holdForATakedownInAnotherCaseIsNoDifference() throws Exception {
    try (Shop shop = new Shop("mysql").busy()) {
      Rig rig = shop.startCompared("");
      shop.run("insert into VERDICTS values ('V5', 'down')");
      Rig.eventually(() -> assertThat(shop.served()).doesNotContain("v5"));

      assertThat(ComparedServers.audit(rig)).isEmpty();
      assertThat(rig.letters("verdicts")).isEmpty();
      assertThat(shop.served()).doesNotContain("v5");
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "all.faults", matches = "true")
  void versionsLivesAndBinaryIdsAreReadAsTheirEventsAre() throws Exception {
    CapturedDatabase database = servers.database("mysql");
    database.execute(
        """
        create table lives (id binary(2) primary key, revision int, born datetime(6), views varchar(9));
        insert into lives values ('aa', 5, '2026-01-01', '1'), ('bb', 5, '2026-01-01', '1'),
          ('cc', 5, '2026-01-01', '1'), ('dd', 5, '2026-01-01', '1')
        """);
    servers.capture("lives", database, Map.of("binary.handling.mode", "hex"), "lives");
    String yaml =
        """
        owner: lives
        groups: {lives: {fields: {views: long}}, notes: {fields: {note: text}}}
        sources:
          lives: {%s, group: lives, database: {url: '%s'}, paths: {version: after.revision, life: after.born}}
        """
            .formatted(servers.source("lives", database, "lives"), database.url());
    try (Rig rig = new Rig(yaml, folder).start();
        ExecutorService _ = ComparedServers.keepBusy(database)) {
      Rig.eventually(
          () -> assertThat(rig.sources.audits().join()).anyMatch(audit -> audit.passes() > 0));
      rig.write(
          new Change.Put(
              ItemId.of("6262"), rig.group("notes"), Version.of(1), Fields.of("of the first")));
      rig.write(
          new Change.Put(ItemId.of("6464"), rig.group("lives"), Version.of(9), Fields.of(9L)));
      database.execute(
          """
          set sql_log_bin = 0;
          update lives set revision = 2, views = '2' where id = 'aa';
          update lives set revision = 1, born = '2026-02-02', views = '3' where id = 'bb';
          update lives set revision = 6, views = 'many' where id = 'cc'
          """);

      assertThat(ComparedServers.audit(rig)).containsExactlyInAnyOrder("6161", "6262");
      assertThat(rig.shown("6161", "lives")).as("a restored row").isEqualTo("{'views':2}");
      assertThat(rig.shown("6262", "lives")).as("a new item").isEqualTo("{'views':3}");
      assertThat(rig.shown("6262", "notes")).isEqualTo("absent");
      assertThat(rig.shown("6363", "lives")).as("an unfit row").isEqualTo("pending");
      assertThat(rig.shown("6464", "lives")).as("a writer that is ahead").isEqualTo("{'views':9}");

      database.execute(
          """
          update lives set revision = 3, views = '4' where id = 'aa';
          set sql_log_bin = 0; update lives set revision = 7, views = '5' where id = 'cc'
          """);
      rig.expect("6161", "lives", "{'views':4}");
      assertThat(ComparedServers.audit(rig)).containsExactly("6363");
      assertThat(rig.shown("6363", "lives")).isEqualTo("{'views':5}");
    } finally {
      servers.remove("lives");
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "all.faults", matches = "true")
  void changeThatAStoppedDebeziumHasYetToSendIsNoDifference() throws Exception {
    try (Shop shop = new Shop("postgres")) {
      Rig rig = shop.startCompared(", compare_hiding_seconds: 10");
      servers.connect.kill();
      shop.run("insert into VERDICTS values ('v5', 'down'); delete from VIDEOS where id = 'v6'");
      Rig.eventually(() -> assertThat(shop.doubts()).contains(Doubt.OVERDUE));

      servers.connect.restart();
      rig.expect("v6", "videos", "deleted");
      Rig.eventually(() -> assertThat(shop.doubts()).doesNotContain(Doubt.OVERDUE));
      assertThat(rig.sources.audits().join()).allMatch(audit -> audit.repaired() == 0);
    }
  }

  /** Connect shows the task as running, and the server has handed its whole log to the network. */
  @Test
  void debeziumThatWasOnlyHeldUpTakesNoValueBack() throws Exception {
    try (Shop shop = new Shop("mysql");
        Relay wire = new Relay(URI.create(shop.database.url()).getPort())) {
      shop.capture(Map.of("database.port", Integer.toString(wire.port())));
      Rig rig = shop.startCompared(shop.sameAs(wire));
      shop.run("update VIDEOS set title = 'streamed' where id = 'v0'");
      rig.expect("v0", "videos", "{'title':'streamed'}");
      wire.pause();
      shop.run(
          """
          update VIDEOS set title = 'first' where id in ('v3', 'v4', 'v5');
          insert into VIDEOS values ('v10', 'first');
          update VIDEOS set title = 'second' where id in ('v3', 'v10');
          delete from VIDEOS where id = 'v4'
          """);
      try (Connection open = shop.database.connect();
          Statement statement = open.createStatement()) {
        statement.execute("begin; update " + shop.videos + " set title = 'open' where id = 'v5'");
        assertThat(ComparedServers.audit(rig)).containsExactlyInAnyOrder("v3", "v4", "v5", "v10");
        statement.execute("commit");
      }
      Set<String> served = rig.watchServed("videos");
      wire.resume();

      rig.expect("v4", "videos", "deleted");
      rig.expect("v5", "videos", "{'title':'open'}");
      shop.awaitHealthy();
      assertThat(served)
          .doesNotContain("v3 {'title':'first'}", "v4 {'title':'first'}", "v10 {'title':'first'}");
      assertThat(rig.shown("v3", "videos")).isEqualTo("{'title':'second'}");
    }
  }

  /** Kafka Connect shows the task as running while it waits for its database. */
  @Test
  void debeziumThatPostgresHasLostLeavesTheSourceBehind() throws Exception {
    try (Shop shop = new Shop("postgres").busy();
        Relay wire = new Relay(URI.create(shop.database.url()).getPort())) {
      shop.capture(
          Map.of(
              "database.port",
              Integer.toString(wire.port()),
              "retriable.restart.connector.wait.ms",
              "1000"));
      shop.startCompared(shop.sameAs(wire)).expectState("verdicts", "running", "");

      wire.pause();
      shop.run(
          "select pg_terminate_backend(active_pid) from pg_replication_slots where slot_name = '%s'"
              .formatted(shop.name));

      expectBehindUntil(shop, wire::resume);
    }
  }

  @Test
  void debeziumThatMySqlHasLockedOutLeavesTheSourceBehind() throws Exception {
    try (Shop shop = new Shop("mysql").busy()) {
      String user = shop.name;
      shop.run("create user %s identified by '%1$s'; grant all on *.* to %1$s".formatted(user));
      shop.capture(
          Map.of(
              "database.user",
              user,
              "database.password",
              user,
              "connect.keep.alive.interval.ms",
              "1000",
              "retriable.restart.connector.wait.ms",
              "1000"));
      shop.startCompared("").expectState("verdicts", "running", "");

      shop.run(
          """
          alter user %s account lock;
          select concat('kill ', id) into @it from information_schema.processlist
          where user = '%1$s' and command like 'Binlog%%';
          prepare it from @it; execute it
          """
              .formatted(user));

      expectBehindUntil(shop, () -> shop.run("alter user %s account unlock".formatted(user)));
    }
  }

  private static void expectBehindUntil(Shop shop, Runnable mend) throws InterruptedException {
    shop.run("insert into VERDICTS values ('v3', 'down')");
    shop.rig.expectState("verdicts", "behind", "does not read the database's log");
    assertThat(shop.rig.gaps()).isEmpty();
    mend.run();
    shop.rig.expectState("verdicts", "running", "");
    Rig.eventually(() -> assertThat(shop.rig.isServed("v3")).isFalse());
  }

  @Test
  void loginToACopyThatHasLoggedMoreReplacesNoRow() throws Exception {
    try (Shop shop = new Shop("mysql").busy();
        CapturedMySql copy = CapturedMySql.withGtids()) {
      copy.execute(
          shop.named(
                  """
                  create table VIDEOS (id varchar(20) primary key, title text);
                  create table VERDICTS (id varchar(20) primary key, state text);
                  insert into VIDEOS values ('v0', 'test'), ('v11', 'deleted long ago');
                  """)
              + (copy.isMariaDb ? "set gtid_seq_no = 1000000000;" : "")
              + "create table later (id int)");
      Rig rig = shop.rig("database: {url: '" + copy.url() + "'}").start();

      Rig.eventually(() ->
          assertThat(rig.sources.audits().join())
              .hasSize(2)
              .allMatch(audit -> audit.passes() > 0 || audit.problem() != null));
      assertThat(rig.applied)
          .noneMatch(
              change -> change instanceof Change.Correct || change instanceof Change.Withdraw);
      assertThat(rig.sources.audits().join())
          .allSatisfy(audit -> assertThat(audit.problem()).contains("not known to be the same"));
      assertThat(rig.gaps()).isNotEmpty();
    }
  }

  @Test
  void replicaThatLagsUndoesNoChange() throws Exception {
    try (Shop shop = new Shop("postgres");
        PostgresServer replica =
            ((CapturedPostgres) shop.database).server().startReplica(Duration.ZERO)) {
      Rig rig = shop.rig("database: {url: '" + replica.url(PostgresServer.DATABASE) + "'}").start();
      shop.awaitHealthy();
      replica.execute(PostgresServer.DATABASE, "select pg_wal_replay_pause()");
      shop.run(
          "update VIDEOS set title = 'new' where id = 'v4'; insert into VIDEOS values ('v10', 'new')");
      rig.expect("v10", "videos", "{'title':'new'}");

      CompletableFuture<List<String>> repaired =
          CompletableFuture.supplyAsync(() -> ComparedServers.audit(rig));
      // Later changes show that the stream has passed whatever the replica has been asked.
      for (int edit = 0; edit < 8; edit++) {
        shop.run(
            "update VIDEOS set title = 'edit %d' where id = 'v0'; select pg_sleep(0.5)"
                .formatted(edit));
      }
      assertThat(repaired).isNotDone();
      replica.execute(PostgresServer.DATABASE, "select pg_wal_replay_resume()");

      assertThat(repaired.join()).isEmpty();
      assertThat(rig.applied)
          .noneMatch(
              change -> change instanceof Change.Correct || change instanceof Change.Withdraw);
    }
  }
}
