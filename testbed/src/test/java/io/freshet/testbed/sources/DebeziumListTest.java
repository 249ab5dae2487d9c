package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.SourceState;
import io.freshet.model.config.Configuration;
import io.freshet.sources.Sources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The list of what gives right answers through Debezium, against real servers. Each refusal is
 * followed by its remedy, and then by a takedown and a delete that must both arrive.
 */
class DebeziumListTest {
  private static final String PLAIN = "(id int primary key, title varchar(40), status varchar(9))";
  private static final String FIELDS = "title: text, status: keyword";

  private static KafkaBroker broker;
  private static KafkaConnect connect;
  private static CapturedPostgres postgres;
  private static CapturedMySql mysql;
  private static int tables;

  @TempDir Path folder;

  /** In each statement, {@code @} stands for this. */
  private final String table = "t" + ++tables;

  /**
   * @param refusal words of it; empty if the table is listed
   */
  record Shape(String name, String create, String refusal, String remedy) {
    @Override
    public String toString() {
      return name;
    }
  }

  @BeforeAll
  static void start() throws IOException {
    broker = new KafkaBroker();
    connect = new KafkaConnect(broker, "offset.flush.interval.ms=500");
    postgres = new CapturedPostgres();
    mysql = new CapturedMySql();
    postgres.execute(
        "create role reader login password '%s'; alter default privileges grant select on tables to reader"
            .formatted(postgres.server().password()));
    mysql.execute(
        "create user reader identified by 'only-reads'; grant select on shop.* to reader; grant replication client on *.* to reader");
    connect.capture("pg", postgres, lossless("heartbeat.interval.ms=500"));
    connect.capture("my", mysql, lossless("heartbeat.interval.ms=500"));
  }

  @AfterAll
  static void stop() {
    connect.close();
    broker.close();
    postgres.close();
    mysql.close();
  }

  static Stream<Shape> postgresShapes() {
    String plain = "create table @ " + PLAIN + ";";
    String full = "alter table @ replica identity full";
    return Stream.of(
        new Shape(
            "partitioned",
            """
            create table @ %s partition by hash (id);
            create table @_0 partition of @ for values with (modulus 2, remainder 0);
            create table @_1 partition of @ for values with (modulus 2, remainder 1)
            """
                .formatted(PLAIN),
            "publish_via_partition_root",
            "alter publication pg set (publish_via_partition_root = true)"),
        new Shape(
            "unlogged", "create unlogged table @ " + PLAIN, "unlogged", "alter table @ set logged"),
        new Shape(
            "identity of another index",
            plain
                + "alter table @ add slug serial unique; alter table @ replica identity using index @_slug_key",
            "made-up row",
            full),
        new Shape(
            "no primary key",
            "create table @ (id int not null unique, title text, status text)",
            "logs no primary key",
            full),
        new Shape(
            "id that is not unique",
            "create table @ (n serial primary key, id int, title text, status text);" + full,
            "no unique index on id",
            "create unique index on @ (id)"),
        new Shape(
            "generated column",
            "create table @ (id int primary key, title text generated always as ('a video') stored, status text)",
            "generated column",
            "alter table @ alter title drop expression"),
        new Shape(
            "type that Debezium leaves out",
            "create type @_pair as (a int); create table @ (id int primary key, title @_pair, status text)",
            "is of type",
            "alter table @ alter title type text"),
        new Shape(
            "inherited",
            plain + "create table @_heir () inherits (@)",
            "inherit from",
            "alter table @_heir no inherit @"),
        new Shape(
            "row security",
            plain + "alter table @ enable row level security",
            "cannot read all rows",
            "alter table @ disable row level security"),
        new Shape(
            "oddities in columns that are not read",
            plain
                + "alter table @ add place point, add twice int generated always as (2 * id) stored",
            "",
            ""));
  }

  @ParameterizedTest
  @MethodSource
  void postgresShapes(Shape shape) {
    expectRightAfterRemedy(postgres, "pg", shape);
  }

  static Stream<Shape> mySqlShapes() {
    String plain = "create table @ " + PLAIN;
    return Stream.of(
        new Shape("MyISAM", plain + " engine = MyISAM", "engine", "alter table @ engine = InnoDB"),
        new Shape(
            "statements in the log",
            plain + "; set global binlog_format = MIXED",
            "binlog_format=MIXED",
            "set global binlog_format = ROW"),
        new Shape(
            "partial rows in the log",
            plain + "; set global binlog_row_image = MINIMAL",
            "binlog_row_image=MINIMAL",
            "set global binlog_row_image = FULL"),
        new Shape(
            "partitioned, with an unsigned id",
            "create table @ (id bigint unsigned primary key, title text, status text) partition by hash (id) partitions 2",
            "",
            ""));
  }

  @ParameterizedTest
  @MethodSource
  void mySqlShapes(Shape shape) {
    expectRightAfterRemedy(mysql, "my", shape);
  }

  @Test
  void logThatDebeziumCannotReadIsRefused() {
    String create = "create table @ (id int primary key, title text, status text, extra json);";
    String variable = mysql.isMariaDb ? "log_bin_compress" : "binlog_row_value_options";
    expectRightAfterRemedy(
        mysql,
        "my",
        new Shape(
            variable,
            create + "set global " + variable + (mysql.isMariaDb ? " = ON" : " = PARTIAL_JSON"),
            variable,
            "set global " + variable + (mysql.isMariaDb ? " = OFF" : " = ''")));
  }

  @Test
  void systemVersionedTableIsListed() {
    assumeTrue(mysql.isMariaDb);
    run(
        mysql,
        """
        create table @ (id int primary key, title text, status text,
          since timestamp(6) generated always as row start,
          till timestamp(6) generated always as row end, period for system_time (since, till))
        with system versioning
        """);
    expectRight(mysql, yaml(mysql, "my"));
  }

  @Test
  void cascadeIsRefusedUnlessTheServerLogsIt() {
    run(
        mysql,
        """
        create table @_channels (id int primary key); insert into @_channels values (1), (2);
        create table @ (id int primary key, title text, status text, channel int,
          constraint @_key foreign key (channel) references @_channels (id) on delete cascade);
        insert into @ values (1, 'a video', 'ok', 1), (2, 'a video', 'ok', 2)
        """);
    String yaml = yaml(mysql, "my");
    if (mysql.isMariaDb) {
      assertThatThrownBy(() -> admit(yaml)).hasMessageContainingAll("RESTRICT", "trigger");
      admit(yaml.replace("format:", "unchecked: true, format:"));
      run(
          mysql,
          """
          alter table @ drop foreign key @_key;
          alter table @ add foreign key (channel) references @_channels (id) on delete restrict;
          create trigger @_ends before delete on @_channels for each row delete from @ where channel = old.id
          """);
    }
    admit(yaml);
    try (Rig rig = new Rig(yaml, folder).start()) {
      expectServed(rig, "1", "2");
      run(mysql, "delete from @_channels where id = 1");
      rig.expect("1", "catalog", "deleted");
    }
  }

  @Test
  void uuidOfMariaDbIsRefused() {
    assumeTrue(mysql.isMariaDb);
    String id = "7c9e6679-7425-40de-944b-e07fc1f90a00";
    run(mysql, "create table @ (id uuid primary key, title text, status text)");
    String yaml = yaml(mysql, "my");
    assertThatThrownBy(() -> admit(yaml)).hasMessageContainingAll("zero byte", "char(36)");

    run(mysql, "alter table @ modify id char(36); insert into @ values ('" + id + "', 'a', 'ok')");
    admit(yaml);
    try (Rig rig = new Rig(yaml, folder).start()) {
      expectServed(rig, id);
      run(mysql, "update @ set status = 'removed'");
      Rig.eventually(() -> assertThat(rig.isServed(id)).isFalse());
    }
  }

  @Test
  void unsignedIdIsRefusedOnceItPassesTheSignedRange() {
    String id = "18446744073709551615";
    run(mysql, "create table @ (id bigint unsigned primary key, title text, status text)");
    run(mysql, "insert into @ values (" + id + ", 'a video', 'ok')");
    assertThatThrownBy(() -> admit(yaml(mysql, "my"))).hasMessageContaining("mode=precise");

    String yaml = yaml(mysql, table);
    capture(mysql, "bigint.unsigned.handling.mode=precise");
    admit(yaml);
    try (Rig rig = new Rig(yaml, folder).start()) {
      expectServed(rig, id);
      run(mysql, "delete from @");
      rig.expect(id, "catalog", "deleted");
    } finally {
      connect.remove(table);
    }
  }

  @Test
  void publicationThatLeavesSomethingOutIsRefused() {
    run(postgres, "create table @ " + PLAIN + "; create publication @ with (publish = 'insert')");
    capture(postgres, "publication.autocreate.mode=disabled");
    String yaml = yaml(postgres, table);
    assertThatThrownBy(() -> admit(yaml)).hasMessageContainingAll("set (publish =", "add table");

    run(postgres, "alter publication @ set (publish = 'insert, update, delete, truncate')");
    for (String part : List.of("where (id > 1)", "(id, title)")) {
      run(postgres, "alter publication @ set table @ " + part);
      assertThatThrownBy(() -> admit(yaml)).hasMessageContaining("without a filter");
    }

    run(postgres, "alter publication @ set table @");
    expectRight(postgres, yaml);
    connect.remove(table);
  }

  @Test
  void everyTypeThatIsTestedIsListed() throws IOException {
    for (CapturedDatabase database : List.of(postgres, mysql)) {
      TypedTable typed = TypedTable.create(database);
      String prefix = prefixOf(database);
      admit(
          yaml(database, prefix)
              .replace(
                  "{" + FIELDS + "}, hide_when: {status: [removed]}",
                  TypedTable.fields(typed.columns()))
              .replace("." + table, ".typed"));
    }
  }

  /** The other listed types. Each line has a type and a value, which must come as it is. */
  static Stream<Arguments> otherTypes() {
    return Stream.of(
        Arguments.of(
            "pg",
            """
            cidr=10.1.0.0/16 macaddr=08:00:2b:01:02:03 int8range=[1,5) numrange=[1.5,2.5)
            daterange=[2026-03-01,2026-04-01) ltree=a.b
            """),
        Arguments.of("my", "tinytext=a mediumtext=b longtext=c smallint=7"));
  }

  @ParameterizedTest
  @MethodSource
  void otherTypes(String prefix, String types) {
    CapturedDatabase database = prefix.equals("pg") ? postgres : mysql;
    Map<String, String> values = pairs(types);
    postgres.execute("create extension if not exists ltree");
    run(database, "create table @ " + PLAIN);
    values.keySet().forEach(type -> run(database, "alter table @ add of_%s %1$s".formatted(type)));
    String row =
        "insert into @ values (%d, 'a', 'ok', '" + String.join("', '", values.values()) + "')";
    run(database, row.formatted(1));
    capture(database, "");
    run(database, row.formatted(2));
    String fields = ", of_" + String.join(": keyword, of_", values.keySet()) + ": keyword";
    String yaml = yaml(database, table).replace(FIELDS, FIELDS + fields);
    admit(yaml);
    try (Rig rig = new Rig(yaml, folder).start()) {
      expectServed(rig, "1", "2");
      values.forEach((type, value) ->
          assertThat(rig.shown("1", "catalog"))
              .containsPattern("of_" + type + "':.?'\\Q" + value + "'"));
      assertThat(rig.shown("2", "catalog")).isEqualTo(rig.shown("1", "catalog"));
    } finally {
      connect.remove(table);
    }
  }

  @Test
  void childrenMayBeDeletedWithTheirItemsRow() {
    run(
        mysql,
        """
        create table @ %s;
        create table @_tags (n int primary key, video int, tag text,
          foreign key (video) references @ (id) on delete cascade)
        """
            .formatted(PLAIN));
    String yaml = yaml(mysql, "my").replace("format:", "reuses_ids: false, format:");
    String tags =
        yaml.substring(yaml.indexOf("  rows:"))
            .replace("rows:", "tags:")
            .replace("." + table + ",", "." + table + "_tags,")
            .replace("group: catalog", "group: tags, many: true, paths: {id: after.video}");
    String both =
        yaml.replace("groups: {", "groups: {tags: {many: true, fields: {tag: keyword}}, ") + tags;
    admit(both);
    run(mysql, "insert into @ values (1, 'a', 'ok'); insert into @_tags values (7, 1, 'oak')");
    try (Rig rig = new Rig(both, folder).start()) {
      Rig.eventually(() -> assertThat(rig.shown("1", "tags")).contains("oak"));
      run(mysql, "delete from @");
      rig.expect("1", "tags", "deleted");
    }
    if (mysql.isMariaDb) {
      run(
          mysql,
          """
          drop table @_tags;
          create table @_tags (n int primary key, video int, tag text,
            foreign key (video) references @ (id) on delete cascade on update cascade)
          """);
      assertThatThrownBy(() -> admit(both))
          .as("rows that follow a changed id without an event")
          .hasMessageContainingAll("foreign key", "RESTRICT");
      admit(both.replace("format:", "unchecked: true, format:"));
    }
  }

  @Test
  void wrongLoginIsRefusedAtOnce() {
    run(postgres, "create table @ " + PLAIN);
    String yaml = yaml(postgres, "pg");

    assertThatThrownBy(() -> admit(yaml.replace("reader:", "reader:wrong")))
        .hasMessageContaining("password authentication failed")
        .hasMessageNotContaining(postgres.server().password());
    assertThatThrownBy(() -> admit(yaml.replace(loginTo(postgres), loginTo(mysql))))
        .hasMessageContaining("another kind of database");
  }

  static Stream<String> ordinarySettings() {
    String shared =
        """
        tasks.max=1 heartbeat.interval.ms=500 max.batch.size=512 max.queue.size=4096
        poll.interval.ms=50 errors.log.enable=true errors.max.retries=5 snapshot.fetch.size=100
        topic.creation.default.partitions=2 topic.creation.default.replication.factor=1
        producer.override.compression.type=lz4 producer.override.max.request.size=5000000
        signal.enabled.channels=source,jmx notification.enabled.channels=log
        key.converter=org.apache.kafka.connect.json.JsonConverter custom.metric.tags=team=search
        column.exclude.list=.*[.]secret column.mask.with.3.chars=.*[.]card
        """;
    return Stream.of(
        shared
            + """
            snapshot.mode=when_needed decimal.handling.mode=double time.precision.mode=connect
            tombstones.on.delete=false provide.transaction.metadata=true snapshot.max.threads=2
            column.propagate.source.type=.* schema.name.adjustment.mode=avro
            binary.handling.mode=hex skip.messages.without.change=true snapshot.locking.mode=none
            transforms=head,changed transforms.changed.type=io.debezium.transforms.ExtractChangedRecordState
            transforms.changed.header.changed.name=changed
            transforms.head.type=org.apache.kafka.connect.transforms.InsertHeader
            transforms.head.header=team transforms.head.value.literal=search
            """,
        shared
            + """
            decimal.handling.mode=string time.precision.mode=isostring
            value.converter.schemas.enable=false key.converter.schemas.enable=false
            transforms=live,bare transforms.live.type=org.apache.kafka.connect.transforms.Filter
            transforms.live.predicate=dead predicates=dead
            predicates.dead.type=org.apache.kafka.connect.transforms.predicates.RecordIsTombstone
            transforms.bare.type=org.apache.kafka.connect.transforms.DropHeaders
            transforms.bare.headers=team
            """,
        shared
            + """
            time.precision.mode=microseconds binary.handling.mode=base64 interval.handling.mode=string
            transforms=route transforms.route.type=io.debezium.transforms.ByLogicalTableRouter
            transforms.route.topic.regex=(.*[.]t[0-9]+) transforms.route.topic.replacement=$1.routed
            """);
  }

  @ParameterizedTest
  @MethodSource
  void ordinarySettings(String settings) {
    for (CapturedDatabase database : List.of(postgres, mysql)) {
      boolean isPostgres = database instanceof CapturedPostgres;
      run(
          database,
          """
          create table @ (id int primary key, title text, status text, secret text, card text,
            price decimal(6, 2) default 12.5, seen %s default '2026-03-01 09:30:00')
          """
              .formatted(isPostgres ? "timestamp(3)" : "datetime(3)"));
      run(database, "insert into @ (id, status) values (9, 'ok')");
      String name = table + prefixOf(database);
      Map<String, String> all =
          lossless(
              settings
                  + (isPostgres
                      ? "database.sslmode=prefer publication.autocreate.mode=filtered"
                      : "database.connectionTimeZone=UTC include.schema.changes=false converters=flag"
                          + " flag.type=io.debezium.connector.binlog.converters.TinyIntOneToBooleanConverter"));
      all.put("table.include.list", database.qualified(table));
      connect.capture(name, database, all);
      String topic = topicOf(database, name) + (settings.contains("Router") ? ".routed" : "");
      String yaml =
          yamlFor(database, topic).replace(FIELDS, FIELDS + ", price: double, seen: timestamp");
      try (Rig rig = startRight(database, yaml)) {
        for (String id : List.of("9", "3")) {
          Rig.eventually(
              () -> assertThat(rig.shown(id, "catalog")).contains("12.5", "2026-03-01T09:30:00"));
        }
      }
      connect.remove(name);
    }
  }

  @Test
  void unlistedSettingRefusesANewSourceAndClosesNoRunningOne() throws Exception {
    run(postgres, "create table @ " + PLAIN);
    capture(postgres, "");
    String yaml = yaml(postgres, table);
    try (Rig rig = startRight(postgres, yaml)) {
      capture(postgres, "column.truncate.to.3.chars=.*[.]title made.up.setting=hush");

      Rig.eventually(() ->
          assertThat(rig.status("rows").problems().toString())
              .contains("alters the values of public." + table + ".title", "made.up.setting")
              .doesNotContain("hush"));
      assertThat(rig.gaps()).noneMatch(gap -> gap.closes(rig.node.configuration()));
      assertThat(rig.node.metadata().get("sources/comparison-wanted/rows").join()).isPresent();
      assertThatThrownBy(() -> admit(yaml))
          .hasMessageContainingAll("remove made.up.setting", "unchecked: true");
      admit(yaml.replace("format:", "unchecked: true, format:"));
      Configuration inForce = rig.node.configuration();
      Sources.requireChecked(
              inForce, Configuration.parse(yaml.replace(FIELDS, FIELDS + ", n: long")))
          .join();
    } finally {
      connect.remove(table);
    }
  }

  @Test
  void tableThatIsTakenOutOfItsConnectorIsAGapAndAnotherTablesTransformIsNone() throws Exception {
    run(postgres, "create table @ " + PLAIN + "; create table @_orders " + PLAIN);
    capture(
        postgres,
        """
        transforms=flat transforms.flat.type=io.debezium.transforms.ExtractNewRecordState
        transforms.flat.predicate=orders predicates=orders predicates.orders.pattern=.*_orders
        predicates.orders.type=org.apache.kafka.connect.transforms.predicates.TopicNameMatches
        """);
    String yaml = yaml(postgres, table).replaceFirst("database: \\{.*?}", "unchecked: true");
    try (Rig rig = startRight(postgres, yaml)) {
      assertThat(rig.gaps()).isEmpty();

      capture(postgres, "table.include.list=public.@_orders".replace("@", table));

      expectLoss(rig, "no longer sends");
    } finally {
      connect.remove(table);
    }
  }

  @Test
  void runningSourceWhoseTableCeasesToBeLoggedHasAGap() throws Exception {
    run(postgres, "create table @ " + PLAIN + "; insert into @ values (1, 'a video', 'ok')");
    String yaml = yaml(postgres, "pg");
    try (Rig rig = new Rig(yaml, folder).start()) {
      expectServed(rig, "1");
      rig.stop();
      run(postgres, "alter table @ set unlogged");
      rig.start();
      expectLoss(rig, "unlogged");

      run(postgres, "alter table @ set logged");
      Rig.eventually(
          () -> assertThat(rig.gaps()).map(Gap::kind).doesNotContain(Doubt.LOSSY_SETTINGS));
    }
  }

  @Test
  void failedTaskLeavesTheSourceBehindUntilItRunsAgain() throws Exception {
    run(postgres, "create table @ " + PLAIN + "; alter table @ add transcript text");
    capture(postgres, "");
    String yaml = yaml(postgres, table).replaceFirst("database: \\{.*?}", "unchecked: true");
    try (Rig rig = startRight(postgres, yaml)) {
      // No producer takes a record of more than a megabyte by default.
      run(postgres, "update @ set transcript = repeat('word ', 300000) where id = 3");
      run(postgres, "update @ set status = 'removed' where id = 3");

      rig.expectState("rows", "behind", "is FAILED");
      assertThat(System.nanoTime() - rig.sources.wholeAsOfNanos().get("rows"))
          .isGreaterThan(SourceState.PROMISED.toNanos());
      assertThat(rig.gaps()).isEmpty();

      Map<String, String> mended = lossless("producer.override.max.request.size=5000000");
      mended.put("column.exclude.list", ".*[.]transcript");
      mended.put("table.include.list", "public." + table);
      connect.add(table, postgres, mended);
      rig.expectState("rows", "running", "");
      Rig.eventually(() -> assertThat(rig.isServed("3")).isFalse());
    } finally {
      connect.remove(table);
    }
  }

  private void expectRightAfterRemedy(CapturedDatabase database, String prefix, Shape shape) {
    run(database, shape.create());
    String yaml = yaml(database, prefix);
    if (!shape.refusal().isEmpty()) {
      try {
        assertThatThrownBy(() -> admit(yaml)).hasMessageContaining(shape.refusal());
        assertThat(Sources.check(Configuration.parse(yaml)).toString()).contains(shape.refusal());
      } finally {
        run(database, shape.remedy());
      }
    }
    expectRight(database, yaml);
  }

  private void expectRight(CapturedDatabase database, String yaml) {
    startRight(database, yaml).close();
  }

  /** Leaves the item 3 served. */
  private Rig startRight(CapturedDatabase database, String yaml) {
    admit(yaml);
    run(
        database,
        "insert into @ (id, title, status) values (1, 'a', 'ok'), (2, 'b', 'ok'), (3, 'c', 'ok')");
    Rig rig = new Rig(yaml, folder.resolve(prefixOf(database))).start();
    expectServed(rig, "1", "2", "3");
    run(database, "update @ set status = 'removed' where id = 1; delete from @ where id = 2");
    Rig.eventually(() -> assertThat(rig.isServed("1") || rig.isServed("2")).isFalse());
    assertThat(rig.isServed("3")).isTrue();
    assertThat(rig.status("rows").problems()).isEmpty();
    return rig;
  }

  private static void expectServed(Rig rig, String... ids) {
    Rig.eventually(
        () -> assertThat(ids).as("%s", rig.sources.status().join()).allMatch(rig::isServed));
  }

  private static void expectLoss(Rig rig, String words) {
    Rig.eventually(() ->
        assertThat(rig.gaps())
            .anyMatch(gap ->
                gap.kind() == Doubt.LOSSY_SETTINGS
                    && gap.reason().contains(words)
                    && gap.closes(rig.node.configuration())));
  }

  private static void admit(String yaml) {
    Configuration configuration = Configuration.parse(yaml);
    Sources.admit(null, configuration).join();
    Sources.requireChecked(null, configuration).join();
  }

  /** Gives this test's table a connector of its own, which has the table's name. */
  private void capture(CapturedDatabase database, String settings) {
    Map<String, String> all = lossless(settings);
    all.putIfAbsent("table.include.list", database.qualified(table) + "(_.*)?");
    connect.capture(table, database, all);
  }

  private static Map<String, String> lossless(String more) {
    Map<String, String> settings = new HashMap<>(KafkaConnect.LOSSLESS);
    settings.put("poll.interval.ms", "50");
    settings.putAll(pairs(more));
    return settings;
  }

  private static Map<String, String> pairs(String text) {
    return Splitter.onPattern("\\s+")
        .omitEmptyStrings()
        .withKeyValueSeparator(Splitter.on('=').limit(2))
        .split(text);
  }

  private void run(CapturedDatabase database, String sql) {
    database.execute(sql.replace("@", table));
  }

  private static String prefixOf(CapturedDatabase database) {
    return database instanceof CapturedPostgres ? "pg" : "my";
  }

  private String topicOf(CapturedDatabase database, String prefix) {
    return prefix + "." + database.qualified(table);
  }

  /** The login can only read. */
  private static String loginTo(CapturedDatabase database) {
    return database instanceof CapturedPostgres
        ? postgres.server().url("reader", PostgresServer.DATABASE)
        : database.url().replaceFirst("//.*@", "//reader:only-reads@");
  }

  private String yaml(CapturedDatabase database, String prefix) {
    return yamlFor(database, topicOf(database, prefix));
  }

  private static String yamlFor(CapturedDatabase database, String topic) {
    return """
    owner: catalog
    groups: {catalog: {fields: {%s}, hide_when: {status: [removed]}}}
    sources:
      rows: {type: kafka, brokers: '%s', topic: %s, group: catalog, format: debezium,
             connect: {url: '%s'}, database: {url: '%s'}}
    """
        .formatted(FIELDS, broker.address(), topic, connect.url(), loginTo(database));
  }
}
