package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.sources.Finding;
import io.freshet.sources.Sources;
import io.freshet.staging.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresSnapshotTest extends PostgresFixture {
  private static final String THOUSAND_ROWS =
      "insert into videos select lpad(n::text, 4, '0'), 'old' from generate_series(1, 1000) n";
  private static final String MEND_BY_A_COPY =
      """
      create table fresh (like videos including all);
      insert into fresh select id, 'mended' from videos;
      drop table videos;
      alter table fresh rename to videos
      """;
  private static final String MEND_BY_A_REWRITE =
      "alter table videos alter name type text using 'mended'";

  @Test
  void liveEditsDoNotWaitForTheSnapshotAndAreNotOverwrittenByIt() {
    sql(THOUSAND_ROWS);
    startWithSnapshotHeld();
    sql(
        "update videos set name = 'live' where id in ('0001', '0999'); delete from videos where id = '0002'");
    expectTitle("0001", "live");
    assertThat(rig.shown("0003", "catalog")).isEqualTo("absent");
    releaseSnapshot();
    expectTitle("0001", "live");
    expectTitle("0999", "live");
    expectTitle("1000", "old");
    rig.expect("0002", "catalog", "deleted");
  }

  @Test
  void addedColumnReadsOnlyItsTableAgain() {
    String yaml = yamlWithVerdicts();
    sql(
        """
        insert into videos values ('a', 'Rye', null, 7), ('b', 'Spelt', null, 8);
        insert into verdicts values ('a', 'fine'), ('b', 'banned'), ('c', 'fine')
        """);
    startWithoutAudit(yaml);
    catchUp();
    Version kept = rig.cell("b", "verdict").version();
    rig.stop();
    sql("update verdicts set state = 'banned' where id = 'a'; delete from verdicts where id = 'c'");
    startWithViews(yaml);

    rig.expect("a", "catalog", "{'title':'Rye','views':7}");
    rig.expect("a", "verdict", "{'state':'banned'}");
    rig.expect("c", "verdict", "{}");
    assertThat(rig.cell("b", "verdict").version()).isEqualTo(kept);

    // A later sweep must not take the kept rows for ones that are gone.
    sql("truncate videos");
    expectWithdrawn("b");
    rig.expectState("db", "running", "");
    assertThat(rig.cell("b", "verdict").version()).isEqualTo(kept);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "truncate verdicts",
        "alter table verdicts alter state type text using null",
        "alter table verdicts rename to away; delete from away; commit; alter table away rename to verdicts"
      })
  void tableThatChangedWithNoRowEventIsReadAgainBesideAnAddedColumn(String change) {
    String yaml = yamlWithVerdicts();
    sql(
        "insert into videos values ('a', 'Rye', null, 7); insert into verdicts values ('a', 'fine')");
    startWithoutAudit(yaml);
    catchUp();
    rig.stop();
    sql(change);
    startWithViews(yaml);

    rig.expect("a", "catalog", "{'title':'Rye','views':7}");
    rig.expect("a", "verdict", "{}");
  }

  private void startWithViews(String yaml) {
    startWithoutAudit(yaml.replace("body: text}", "body: text, views: long}"));
  }

  /** The slot is lost, and the edit with it. The release comes by the snapshot, or by the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseDoesNotShowTheTitleOfAnEarlierEpoch(boolean isInTheLog) {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'slur'); insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml);
    loseSlot();
    String release = "update verdicts set state = 'fine'";
    sql("update videos set name = 'mended'; " + (isInTheLog ? "" : release));
    rig.applied.clear();
    if (isInTheLog) {
      startWithSnapshotHeld();
      sql(release);
      rig.expect("a", "verdict", "{'state':'fine'}");
      releaseSnapshot();
    } else {
      startStreaming();
    }

    expectTitle("a", "mended");
    assertThat(rig.appliedTo("a").getFirst().group()).isEqualTo(rig.group("catalog"));
  }

  /** The edit is in no log, and the release is in that of the epoch which the edit ends. */
  @ParameterizedTest
  @CsvSource({"replaced, running", "rewritten, running", "replaced, stopped", "rewritten, stopped"})
  void releaseDoesNotShowTheTitleOfAnEarlierTable(String change, String connector) {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'slur'); insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml);
    if (connector.equals("stopped")) {
      rig.stop();
    }
    rig.throttle = Origin::bulk;
    sql(change.equals("replaced") ? MEND_BY_A_COPY : MEND_BY_A_REWRITE);
    sql("update verdicts set state = 'fine'");
    if (connector.equals("stopped")) {
      rig.start();
    }

    rig.expect("a", "verdict", "{'state':'fine'}");
    assertThat(rig.shown("a", "catalog")).doesNotContain("slur");
    expectTitle("a", "mended");
    releaseSnapshot();
    expectTitle("a", "mended");
  }

  @Test
  void releaseShowsNoEarlierTitleIfTheTablesCannotBeLookedAt() {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'slur'); insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml);
    rig.throttle = Origin::bulk;
    sql(
        MEND_BY_A_COPY
            + "; update verdicts set state = 'fine'; select pg_terminate_backend(pid) from pg_stat_activity"
            + " where datname = current_database() and backend_type = 'client backend' and pid <> pg_backend_pid()");

    rig.expect("a", "verdict", "{'state':'fine'}");
    assertThat(rig.shown("a", "catalog")).doesNotContain("slur");
    releaseSnapshot();
    expectTitle("a", "mended");
  }

  @Test
  void inheritedReleaseShowsNoInheritedTitleAndBeatsNoLaterTakedown() {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    sql("insert into verdicts values ('b', 'banned')");
    startWithoutAudit(yaml);
    rig.stop();
    sql("insert into verdicts values ('a', 'banned')");
    sql("update videos set name = 'slur'");
    sql(MEND_BY_A_REWRITE);
    sql("delete from verdicts");
    sql("insert into verdicts values ('b', 'banned')");
    sql("delete from videos where id = 'b'");
    startWithSnapshotHeld();

    rig.expect("b", "catalog", "deleted");
    assertThat(rig.shown("a", "catalog")).doesNotContain("slur");
    expectTitle("a", "mended");
    releaseSnapshot();
    rig.expect("b", "catalog", "deleted");
  }

  @Test
  void vacuumBeforeAReleaseStartsNoEpoch() {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'old'); insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml);
    sql("vacuum full videos");
    sql("update verdicts set state = 'fine'");
    rig.expect("a", "verdict", "{'state':'fine'}");
    catchUp();
    assertThat(rig.cell("a", "verdict").version().size()).isEqualTo(3);
    assertThat(epochOf("a")).isOne();
  }

  @Test
  void transactionThatStraddlesTheSnapshotWins() throws SQLException {
    sql(THOUSAND_ROWS);
    startWithSnapshotHeld();
    try (Connection straddler = begin("update videos set name = 'straddled' where id = '0900'")) {
      releaseSnapshot();
      expectTitle("0900", "old");
      straddler.commit();
    }
    expectTitle("0900", "straddled");
  }

  @Test
  void transactionThatIsOpenWhenTheSlotIsMadeIsNotMissed() throws SQLException {
    sql("insert into videos values ('a', 'old'); create publication freshet_db for table videos");
    try (Connection straddler = begin("update videos set name = 'straddled'")) {
      rig.start().expectState("db", "starting", "open transactions");
      straddler.commit();
    }
    expectTitle("a", "straddled");
  }

  @Test
  void rowReadAheadOfTheStreamIsNeverShownEarly() throws InterruptedException {
    sql(THOUSAND_ROWS);
    startWithSnapshotHeld();
    rig.throttle = _ -> true;
    sql("update videos set name = 'first' where id = '0900'");
    sql("update videos set name = 'second' where id = '0900'");
    rig.throttle = origin -> !origin.bulk();
    expectTitle("0001", "old");
    Thread.sleep(500);
    assertThat(rig.shown("0900", "catalog")).isEqualTo("absent");
    releaseSnapshot();
    expectTitle("0900", "second");
  }

  @Test
  void toastUpdateBeforeItsSnapshotRowIsCompletedFromTheTable() {
    sql("insert into videos values ('a', 'old', '" + LONG_TEXT + "')");
    startWithSnapshotHeld();
    sql("update videos set name = 'live'");
    expectLongRow("a", "live");
    releaseSnapshot();
    expectLongRow("a", "live");
    assertThat(rig.letters("db")).isEmpty();
  }

  @Test
  void snapshotResumesAfterACrashWithoutANewSlot() {
    sql(THOUSAND_ROWS);
    startWithSnapshotHeld();
    rig.stop();
    sql("update videos set name = 'while down' where id = '0500'");
    rig.throttle = _ -> false;
    startStreaming();
    expectTitle("0500", "while down");
    expectTitle("1000", "old");
    assertThat(rig.cell("1000", "catalog").version().part(0)).as("the epoch").isEqualTo(1);
  }

  @Test
  void lostSlotIsFollowedByASnapshotAndASweep() {
    sql(THOUSAND_ROWS);
    startStreaming();
    loseSlot();
    sql(
        "delete from videos where id = '0007'; update videos set name = 'missed' where id = '0008'");
    startStreaming();
    expectWithdrawn("0007");
    expectTitle("0008", "missed");
    expectTitle("0009", "old");
  }

  @Test
  void toastValueFromBeforeALostSlotIsNotKept() {
    sql("insert into videos values ('a', 'old', repeat('o', 9000))");
    startStreaming();
    loseSlot();
    sql("update videos set body = '" + LONG_TEXT + "'");
    startWithSnapshotHeld();
    sql("update videos set name = 'live'");
    expectLongRow("a", "live");
  }

  @Test
  void tableTakesOverFromAnEarlierImportWithHigherVersions() {
    sql("insert into videos values ('a', 'from the table')");
    List<Change> imported =
        Stream.of("a", "only imported")
            .<Change>map(
                id -> new Change.Put(ItemId.of(id), 0, Version.of(20260301), Fields.of("imported")))
            .toList();
    rig.staging.write(rig.node.configuration(), Origin.bulk("import"), imported);
    startStreaming();
    expectTitle("a", "from the table");
    expectTitle("only imported", "imported");
  }

  @Test
  void tableSwappedByRenamingIsNoticed() {
    sql("insert into videos values ('a', 'old')");
    startStreaming();
    sql(
        """
        create table rebuilt (like videos including all);
        insert into rebuilt values ('a', 'rebuilt');
        alter table videos rename to retired;
        alter table rebuilt rename to videos
        """);
    expectTitle("a", "rebuilt");
    catchUp();
  }

  @Test
  void partitionedTableIsReadAsOne() {
    sql(
        """
        drop table videos;
        create table videos (id text primary key, name text, body text) partition by hash (id);
        create table even partition of videos for values with (modulus 2, remainder 0);
        create table odd partition of videos for values with (modulus 2, remainder 1);
        insert into videos select n, 'old' from generate_series(1, 9) n
        """);
    startStreaming();
    sql("update videos set name = 'new' where id > '3'; delete from videos where id = '9'");
    expectTitle("1", "old");
    expectTitle("8", "new");
    rig.expect("9", "catalog", "deleted");
  }

  @Test
  void removedSourceLeavesNoSlot() {
    startStreaming();
    rig.node.apply(yaml().substring(0, yaml().indexOf("sources:")));
    Rig.eventually(() ->
        assertThat(query("select 1 from pg_replication_slots where database = current_database()"))
            .isEmpty());
  }

  @Test
  void checkNamesEachProblemAndItsFix() throws IOException {
    assertThat(Sources.check(Configuration.parse(yaml()))).isEmpty();
    try (PostgresServer plain =
        PostgresServer.start("wal_level=replica", "max_replication_slots=0")) {
      plain.execute(
          "postgres",
          "create role reader login password '%s'; create table videos (id text, name text, bdy text)"
              .formatted(plain.password()));
      String yaml = yaml().replace(server.url(database), plain.url("reader", "postgres"));
      List<Finding> findings = Sources.check(Configuration.parse(yaml));
      assertThat(findings.toString())
          .contains("ALTER SYSTEM SET wal_level = logical")
          .contains("raise max_replication_slots")
          .contains("ALTER ROLE reader REPLICATION")
          .contains("GRANT SELECT ON public.videos TO reader")
          .contains("did you mean 'bdy'")
          .contains("REPLICA IDENTITY FULL")
          .contains("CREATE PUBLICATION freshet_db FOR TABLE public.videos");
    }
  }

  @Test
  void passwordComesFromAFileAndIsNeverReported() throws IOException {
    Path secret = Files.writeString(folder.resolve("secret"), "wrong-secret\n");
    rig.node.apply(yaml().replace(server.password(), "${file:" + secret + "}"));
    rig.start().expectState("db", "retrying", "password authentication failed");
    assertThat(rig.status("db").detail()).doesNotContain("wrong-secret");
    Files.writeString(secret, server.password());
    catchUp();
  }

  @Test
  void statementsThatTheCheckPrintsCanAllBePasted() {
    sql(
        "create table ratings (id text primary key, stars bigint);"
            + "create role pasting login password '%s'".formatted(server.password()));
    String yaml =
        yaml()
                .replace(server.url(database), server.url("pasting", database))
                .replace(
                    "groups:",
                    "groups:\n  rating: {fields: {stars: long}}\n  name: {fields: {name: text}}")
            + "      - {table: ratings, group: rating}\n      - {table: videos, group: name}\n";

    List<Finding> findings = Sources.check(Configuration.parse(yaml));
    findings.forEach(finding -> sql(finding.fix().replace("as the owner: ", "")));

    assertThat(findings).hasSize(4);
    assertThat(Sources.check(Configuration.parse(yaml))).isEmpty();
  }

  @Test
  void sourcesThatShareAMissingPublicationCreateItOnceInEachDatabase() {
    String elsewhere = database + "_elsewhere";
    server.execute("postgres", "create database " + elsewhere);
    server.execute(elsewhere, "create table videos (id text primary key, name text)");
    sql("create table ratings (id text primary key, stars bigint)");
    Configuration configuration =
        Configuration.parse(
            """
            owner: a
            groups:
              a: {fields: {name: text}}
              b: {fields: {stars: long}}
              c: {fields: {body: text}}
              d: {fields: {views: long}}
              e: {fields: {label: text}}
            sources:
              first: {type: postgres, url: "HERE", publication: shared, tables: [{table: videos, group: a}]}
              second: {type: postgres, url: "HERE", publication: shared, tables: [{table: ratings, group: b}, {table: videos, group: c}]}
              third: {type: postgres, url: "HERE", publication: shared, tables: [{table: videos, group: d}]}
              other: {type: postgres, url: "THERE", publication: shared, tables: [{table: videos, group: e, columns: {label: name}}]}
            """
                .replace("THERE", server.url(elsewhere))
                .replace("HERE", server.url(database)));

    for (Finding finding : Sources.check(configuration)) {
      server.execute(
          finding.source().equals("other") ? elsewhere : database,
          finding.fix().replace("as the owner: ", ""));
    }

    assertThat(Sources.check(configuration)).isEmpty();
  }

  @Test
  void checkRefusesTablesWhoseChangesTheLogWouldMisreport() {
    sql("create table child () inherits (videos)");
    assertThat(problems()).contains("other tables inherit from public.videos");

    // Two rows may swap such ids, which would read as a delete of one.
    sql(
        "drop table videos cascade; create table videos (id text unique deferrable, name text, body text);"
            + "alter table videos replica identity full");
    assertThat(problems()).contains("is not unique, or only at commit");

    sql(
        """
        drop table videos;
        create table videos (id text unique, name text, body text) partition by range (id);
        create unlogged table rest partition of videos default;
        alter table videos replica identity full;
        create publication freshet_db for table videos
        """);
    assertThat(problems())
        .contains(
            "ALTER TABLE rest SET LOGGED",
            "ALTER TABLE rest REPLICA IDENTITY FULL",
            "SET (publish_via_partition_root = true)")
        .doesNotContain("ADD TABLE");
  }

  @Test
  void partitionsThatComeAndGoAreNoticedThoughTheLogIsSilent() {
    sql(
        """
        drop table videos;
        create table videos (id text primary key, name text, body text) partition by range (id);
        create table low partition of videos for values from ('a') to ('b');
        create table rest partition of videos for values from ('b') to ('x');
        insert into videos values ('a', 'old'), ('b', 'old'), ('c', 'old');
        create table high (like videos including all);
        insert into high values ('x', 'attached')
        """);
    startStreaming();

    sql("alter table videos attach partition high for values from ('x') to ('z')");
    expectTitle("x", "attached");
    rig.expectState("db", "running", "");

    sql("truncate low");
    expectWithdrawn("a");
    sql("insert into low values ('a', 'loaded again')");
    expectTitle("a", "loaded again");

    sql("alter table videos detach partition high");
    expectWithdrawn("x");
    sql("alter table videos attach partition high for values from ('x') to ('z')");
    expectTitle("x", "attached");
    rig.expectState("db", "running", "");
  }

  private String problems() {
    return Sources.check(Configuration.parse(yaml())).toString();
  }
}
