package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.sources.DeadLetter;
import io.freshet.sources.Sources;
import io.freshet.testbed.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables whose rows a real Debezium sends wrongly or in part, read without a database's login. */
class RealRowsTest {
  private static final AtomicInteger NAMES = new AtomicInteger();
  private static final String CATALOG = "catalog: {fields: {title: text}}";
  private static final String VERDICT =
      "verdict: {fields: {state: keyword}, hide_when: {state: removed}}";

  private static KafkaBroker broker;
  private static KafkaConnect connect;
  private static CapturedPostgres postgres;
  private static CapturedMySql mysql;

  @TempDir Path folder;
  private final String name = "rows" + NAMES.incrementAndGet();
  private CapturedDatabase database = postgres;
  private Rig rig;

  @BeforeAll
  static void startServers() throws IOException {
    broker = new KafkaBroker();
    connect = new KafkaConnect(broker, "offset.flush.interval.ms=1000");
    postgres = new CapturedPostgres();
    mysql = new CapturedMySql();
  }

  @AfterAll
  static void stopServers() {
    connect.close();
    mysql.close();
    postgres.close();
    broker.close();
  }

  @AfterEach
  void stop() {
    if (rig != null) {
      rig.close();
      connect.remove(name);
    }
    database.execute("drop table if exists verdicts; drop table if exists videos");
  }

  @Test
  void generatedColumnIsNotEmptiedByAnUpdate() throws IOException {
    database.execute(
        """
        create table videos (id int primary key, title text, ended int,
          gone boolean generated always as (ended is not null) stored);
        insert into videos values (1, 'a', null), (2, 'b', 1), (3, 'c', null)
        """);
    capture(Map.of());
    String yaml =
        yaml(
            "catalog: {fields: {title: text, gone: boolean}, hide_when: {gone: true}}",
            source("videos", "catalog", ""));
    start(yaml);
    rig.expect("3", "catalog", "{'title':'c','gone':false}");
    database.execute(
        """
        update videos set ended = 1 where id = 1;
        update videos set title = 'edited' where id = 2;
        insert into videos values (4, 'd', 1)
        """);

    Rig.eventually(() -> assertThat(rig.letters("videos")).hasSize(3));
    assertThat(servedAmong(1, 4)).containsExactly("3");
    assertThat(Run.of("sources check " + Files.writeString(folder.resolve("f.yaml"), yaml)).out())
        .contains("has no column 'gone'");

    database.execute("alter table videos alter gone drop expression");
    database.signal(CapturedDatabase.Snapshot.BLOCKING, "videos");
    rig.expect("2", "catalog", "{'title':'edited','gone':true}");
    rig.expect("4", "catalog", "{'title':'d','gone':true}");
    rig.expect("1", "catalog", "{'title':'a','gone':true}");
  }

  @Test
  void deleteOfOneOfTwoTakedownsLiftsNothing() throws InterruptedException {
    database.execute(
        """
        create table videos (id int primary key, title text);
        create table verdicts (id int, reason text, state text, primary key (id, reason));
        insert into videos values (1, 'a'), (2, 'b');
        insert into verdicts values (1, 'court', 'removed')
        """);
    capture(Map.of());
    start(withVerdicts(""));
    rig.expect("2", "catalog", "{'title':'b'}");
    Set<String> served = rig.watchServed("catalog");
    database.execute("insert into verdicts values (1, 'claim', 'removed')");
    database.execute("delete from verdicts where reason = 'claim'");

    Rig.eventually(
        () -> assertThat(reasons("verdicts")).singleElement().asString().contains("many"));
    assertThat(rig.gaps())
        .filteredOn(gap -> gap.kind() == Doubt.SECOND_ROWS)
        .singleElement()
        .matches(gap -> !gap.closes(rig.node.configuration()));
    assertThat(served).noneMatch(item -> item.startsWith("1 "));

    rig.node.apply(
        withVerdicts(", many: true, paths: {id: after.id}")
            .replace("verdict:", "blocks:")
            .replace("group: verdict", "group: blocks"));
    rig.node.finishBuild();
    rig.expect("1", "blocks", "{'state':['removed']}");
    assertThat(rig.isServed("1")).isFalse();
    database.execute("delete from verdicts");
    Rig.eventually(() -> assertThat(rig.isServed("1")).isTrue());
  }

  @Test
  void deleteWithAMadeUpKeyIsAGapAndSparesTheItemOfThatId() throws InterruptedException {
    database.execute(
        """
        create table videos (id int primary key, slug text not null unique, title text);
        alter table videos replica identity using index videos_slug_key;
        insert into videos values (0, 'nil', 'a'), (1, 'rye', 'b'), (2, 'oak', 'c')
        """);
    Map<String, String> settings = Map.of("snapshot.mode", "always");
    capture(settings);
    start(yaml(CATALOG, source("videos", "catalog", "")));
    rig.expect("2", "catalog", "{'title':'c'}");
    database.execute("update videos set slug = 'elm', title = 'renamed' where id = 2");
    rig.expect("2", "catalog", "{'title':'renamed'}");
    assertThat(losses()).isEmpty();

    database.execute("delete from videos where id = 1");
    Rig.eventually(() -> assertThat(losses()).singleElement().asString().contains("IDENTITY"));
    assertThat(rig.isServed("0")).isTrue();

    database.execute("alter table videos replica identity full");
    connect.remove(name);
    capture(settings);
    rig.expect("1", "catalog", "withdrawn");
    Rig.eventually(() -> assertThat(losses()).isEmpty());
    database.execute("delete from videos where id = 0");
    rig.expect("0", "catalog", "deleted");
    assertThat(losses()).isEmpty();
  }

  @Test
  void partitionsInOneTopicAreOneSnapshot() {
    database.execute(
        """
        create table videos (id int primary key, title text) partition by hash (id);
        create table videos_0 partition of videos for values with (modulus 3, remainder 0);
        create table videos_1 partition of videos for values with (modulus 3, remainder 1);
        create table videos_2 partition of videos for values with (modulus 3, remainder 2);
        insert into videos select n, 'a' from generate_series(1, 30) n
        """);
    capture(
        Map.of(
            "transforms", "route",
            "transforms.route.type", "io.debezium.transforms.ByLogicalTableRouter",
            "transforms.route.topic.regex", "(.*videos)_.*",
            "transforms.route.topic.replacement", "$1",
            "transforms.route.key.enforce.uniqueness", "false"));
    start(yaml(CATALOG, source("videos", "catalog", "")));

    Rig.eventually(() -> assertThat(servedAmong(1, 30)).hasSize(30));
    rig.expectState("videos", "running", "");
    assertThat(rig.letters("videos")).isEmpty();
  }

  @Test
  void tablesWithEqualIdsAreRefusedUntilEachHasIdsOfItsOwn() {
    database.execute(
        """
        create table videos (id int primary key, name text not null, title text);
        create table verdicts (like videos including all);
        alter table videos replica identity full; alter table verdicts replica identity full;
        insert into videos values (6, 'video-6', 'a');
        insert into verdicts values (6, 'verdict-6', 'b')
        """);
    capture(Map.of());
    String bare =
        yaml(CATALOG, source("videos", "catalog", "") + source("verdicts", "catalog", ""));
    assertThat(Sources.refusalAsFirst(Configuration.parse(bare), false).orElseThrow())
        .hasMessageContaining("shared_ids");

    String apart =
        bare.replace("unchecked", "shared_ids: false, paths: {id: after.name}, unchecked");
    assertThat(Sources.refusalAsFirst(Configuration.parse(apart), false)).isEmpty();
    start(apart);
    rig.expect("verdict-6", "catalog", "{'title':'b'}");
    database.execute("delete from verdicts");
    rig.expect("verdict-6", "catalog", "deleted");
    rig.expect("video-6", "catalog", "{'title':'a'}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itemIsNeverServedAheadOfTheTakedownOfItsTransaction(boolean marksTransactions) {
    database.execute(
        """
        create table videos (id int primary key, title text);
        create table verdicts (id int primary key, state text);
        insert into videos values (0, 'a'); insert into verdicts values (0, 'ok')
        """);
    capture(Map.of("provide.transaction.metadata", Boolean.toString(marksTransactions)));
    start(withVerdicts(""));
    rig.expect("0", "catalog", "{'title':'a'}");
    Set<String> served = rig.watchServed("catalog");
    database.execute(
        """
        begin;
        insert into videos select n, 'secret' from generate_series(1, 3000) n;
        insert into verdicts select n, 'removed' from generate_series(1, 3000) n;
        commit;
        insert into videos values (-1, 'public')
        """);

    rig.expect("-1", "catalog", "{'title':'public'}");
    rig.expect("3000", "catalog", "{'title':'secret'}");
    assertThat(served).containsExactly("-1 {'title':'public'}");
  }

  @Test
  void takedownInAnotherCaseHidesItsItemUntilItIsLifted() {
    database = mysql;
    database.execute(
        """
        create table videos (id varchar(40) primary key, title text);
        create table verdicts (id varchar(40) primary key, state text,
          foreign key (id) references videos (id));
        insert into videos values ('SKU-1', 'a'), ('Café', 'b'), ('SKU-3', 'c');
        insert into verdicts values ('cafe', 'removed')
        """);
    capture(Map.of());
    start(withVerdicts(""));
    rig.expect("SKU-3", "catalog", "{'title':'c'}");
    database.execute("insert into verdicts values ('sku-1', 'removed')");

    rig.expect("SKU-1", "verdict", "pending");
    rig.expect("Café", "verdict", "pending");
    assertThat(List.of("SKU-1", "Café", "SKU-3")).filteredOn(rig::isServed).containsOnly("SKU-3");
    database.execute("delete from verdicts where id = 'SKU-1'");
    Rig.eventually(() -> assertThat(rig.isServed("SKU-1")).isTrue());
    assertThat(rig.isServed("Café")).isFalse();
  }

  @Test
  void uuidThatEndsInAZeroByteKeepsItsId() {
    Assumptions.assumeTrue(mysql.isMariaDb, "only MariaDB has the type");
    database = mysql;
    String copied = "7c9e6679-7425-40de-944b-e07fc1f90a00";
    String streamed = "5d1f3a42-8b07-4c6e-9a15-2be4c8d00000";
    String leadingZero = "005f3a42-8b07-4c6e-9a15-2be4c8d07f31";
    // Each of these is also a valid UUID when it is shifted.
    String copiedInDoubt = "7c9e6679-7445-409e-944b-e07fc1f90b00";
    String streamedInDoubt = "7c9e6679-7445-409e-944b-e07fc1f90c00";
    database.execute(
        """
        create table videos (id uuid primary key, title text);
        insert into videos values ('%s', 'a'), ('%s', 'a')
        """
            .formatted(copied, copiedInDoubt));
    capture(Map.of());
    start(yaml(CATALOG, source("videos", "catalog", "")));
    rig.expect(copied, "catalog", "{'title':'a'}");
    database.execute(
        "insert into videos values ('%s', 'a'), ('%s', 'a'); update videos set title = 'b'"
            .formatted(streamed, leadingZero));
    for (String id : List.of(copied, copiedInDoubt, streamed, leadingZero)) {
      rig.expect(id, "catalog", "{'title':'b'}");
    }
    database.execute("delete from videos");
    for (String id : List.of(copied, copiedInDoubt, streamed, leadingZero)) {
      rig.expect(id, "catalog", "deleted");
    }
    assertThat(rig.letters("videos")).isEmpty();

    database.execute("insert into videos values ('%s', 'c')".formatted(streamedInDoubt));
    Rig.eventually(
        () -> assertThat(reasons("videos")).singleElement().asString().contains("char(36)"));
    database.execute("alter table videos modify id char(36)");
    database.signal(CapturedDatabase.Snapshot.BLOCKING, "videos");
    rig.expect(streamedInDoubt, "catalog", "{'title':'c'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"long", "precise"})
  void unsignedIdIsNeverServedAsANegativeNumber(String mode) {
    database = mysql;
    database.execute(
        """
        create table videos (id bigint unsigned primary key, title text);
        insert into videos values (18446744073709551615, 'a')
        """);
    capture(Map.of("column.propagate.source.type", ".*", "bigint.unsigned.handling.mode", mode));
    start(yaml(CATALOG, source("videos", "catalog", "")));

    if (mode.equals("precise")) {
      rig.expect("18446744073709551615", "catalog", "{'title':'a'}");
    } else {
      Rig.eventually(() -> assertThat(reasons("videos").toString()).contains("mode=precise"));
    }
    assertThat(rig.isServed("-1")).isFalse();
  }

  private void capture(Map<String, String> settings) {
    Map<String, String> all = new HashMap<>(KafkaConnect.LOSSLESS);
    all.putAll(settings);
    connect.capture(name, database, all);
  }

  private void start(String yaml) {
    rig = new Rig(yaml, folder).start();
  }

  private String withVerdicts(String settings) {
    return yaml(
        CATALOG + ", " + VERDICT,
        source("videos", "catalog", ", reuses_ids: false")
            + source("verdicts", "verdict", settings));
  }

  private static String yaml(String groups, String sources) {
    return "owner: catalog\ngroups: {%s}\nsources:\n%s".formatted(groups, sources);
  }

  private String source(String table, String group, String settings) {
    return "  %s: {type: kafka, brokers: '%s', topic: %s.%s, group: %s, format: debezium, unchecked: true, connect: {url: '%s'}%s}\n"
        .formatted(
            table,
            broker.address(),
            name,
            database.qualified(table),
            group,
            connect.url(),
            settings);
  }

  private List<String> servedAmong(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(Integer::toString)
        .filter(rig::isServed)
        .toList();
  }

  private List<String> reasons(String source) {
    return rig.letters(source).stream().map(DeadLetter::reason).toList();
  }

  private List<String> losses() throws InterruptedException {
    return rig.gaps().stream().filter(gap -> gap.kind() == Doubt.LOSS).map(Gap::reason).toList();
  }
}
