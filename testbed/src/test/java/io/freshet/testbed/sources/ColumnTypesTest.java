package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.freshet.cli.files.FileOptions;
import io.freshet.cli.files.Row;
import io.freshet.cli.files.TypedRows;
import io.freshet.cli.init.InitCommand;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import io.freshet.sources.Finding;
import io.freshet.sources.Sources;
import io.freshet.storage.Location;
import io.freshet.testbed.sources.TypedTable.Column;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Every common type of column, from real servers, through every way in. */
class ColumnTypesTest {
  private static KafkaBroker broker;
  private static KafkaConnect connect;
  private static TypedTable postgres;
  private static TypedTable mysql;
  private static String url;

  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    broker = new KafkaBroker();
    connect = new KafkaConnect(broker);
    CapturedPostgres server = new CapturedPostgres();
    url = server.server().url(PostgresServer.DATABASE);
    postgres = TypedTable.create(server);
    mysql = TypedTable.create(new CapturedMySql());
    postgres.insert("copied");
    mysql.insert("copied");
  }

  @AfterAll
  static void stop() {
    connect.close();
    broker.close();
    postgres.database().close();
    mysql.database().close();
  }

  @ParameterizedTest
  @CsvSource({
    "postgres, envelope, true",
    "postgres, envelope, false",
    "postgres, unwrapped, true",
    "postgres, unwrapped, false",
    "mysql, envelope, true",
    "mysql, envelope, false",
    "mysql, unwrapped, true",
    "mysql, unwrapped, false",
    "postgres, rewritten, false"
  })
  void debezium(String database, String form, boolean schemas) {
    TypedTable table = database.equals("mysql") ? mysql : postgres;
    String name = form + "_" + schemas;
    String connector = database + "_" + name;
    String topic = connector + "." + table.database().qualified("typed");
    Map<String, String> settings = new HashMap<>(KafkaConnect.LOSSLESS);
    if (!schemas) {
      settings.put("value.converter.schemas.enable", "false");
      settings.put("time.precision.mode", "isostring");
      settings.put("decimal.handling.mode", "string");
    }
    String format = "format: debezium, paths: {version: after.version}";
    if (!form.equals("envelope")) {
      settings.put(
          "transforms.unwrap.delete.tombstone.handling.mode",
          form.equals("rewritten") ? "rewrite" : "tombstone");
      settings.put("transforms", "unwrap");
      settings.put("transforms.unwrap.type", "io.debezium.transforms.ExtractNewRecordState");
      format = "paths: {fields: ., key: id}";
    }
    List<Column> columns = schemas ? table.columns() : table.selfEvident();
    String source =
        "sources: {rows: {type: kafka, brokers: '%s', topic: %s, group: typed, %s}}"
            .formatted(broker.address(), topic, format);
    broker.createTopic(topic, 1);
    connect.capture(connector, table.database(), settings);
    try (Rig rig = new Rig(group(columns, "") + source, folder).start()) {
      table.insert(name);
      expectRows(rig, "copied", columns, Column::fromJson);
      expectRows(rig, name, columns, Column::fromJson);
      table.database().execute("delete from typed where id = '" + name + "'");
      await(rig, name, "deleted");
      if (schemas) {
        expectMisfitsRefused(table, changed -> group(changed, "") + source);
      }
    } finally {
      connect.remove(connector);
    }
  }

  @Test
  void connector() {
    String source =
        "sources: {rows: {type: postgres, url: '%s', tables: [{table: typed, group: typed}]}}"
            .formatted(url);
    try (Rig rig = new Rig(group(postgres.columns(), "") + source, folder).start()) {
      expectRows(rig, "copied", postgres.columns(), Column::fromSql);
      postgres.insert("streamed");
      expectRows(rig, "streamed", postgres.columns(), Column::fromSql);
    }
    expectMisfitsRefused(postgres, columns -> group(columns, "") + source);
  }

  @Test
  void sqlLookup() {
    String lookup =
        ", lookup: {url: '%s', query: 'select * from typed where id = any(?)'}".formatted(url);
    try (Rig rig = new Rig(group(postgres.columns(), lookup), folder).start()) {
      for (String id : List.of("copied", "copied-null")) {
        rig.write(new Change.Announce(ItemId.of(id), rig.group("typed"), Version.of(1)));
      }
      expectRows(rig, "copied", postgres.columns(), Column::fromSql);
    }
    expectMisfitsRefused(postgres, columns -> group(columns, lookup));
  }

  @Test
  void exportAsJsonLines() throws Exception {
    expectFile(
        "a.jsonl",
        "(select to_json(typed) from typed where id = 'copied') to stdout (format csv, quote e'\\1', delimiter e'\\2')",
        "money|char.*",
        Column::fromJson);
  }

  @Test
  void exportAsCsv() throws Exception {
    expectFile(
        "a.csv",
        "(select * from typed where id = 'copied') to stdout (format csv, header)",
        "money|.*\\[]",
        column -> column.expected().equals("\"\"") ? "null" : column.fromSql());
  }

  @Test
  void initDraftsTheFieldThatSortsAndFiltersAsTheColumnDoes() {
    GroupSpec draft = draft("typed");
    assertThat(postgres.columns())
        .filteredOn(column -> column.marks().contains("draft"))
        .allSatisfy(column ->
            assertThat(draft.field(column.name()).type().label()).isEqualTo(column.field()));
  }

  @Test
  void initDraftsAKeywordForWordsThatRecur() {
    postgres
        .database()
        .execute(
            """
            create table posts (id int primary key, "Sta'te" text, title text);
            insert into posts select n, 'state' || n % 3, 'title' || n from generate_series(1, 20) n
            """);
    assertThat(draft("posts").fields())
        .map(field -> field.type().label())
        .containsExactly("keyword", "text");
  }

  private static GroupSpec draft(String table) {
    StringWriter out = new StringWriter();
    new CommandLine(new InitCommand())
        .setOut(new PrintWriter(out))
        .execute("--postgres", url, "--table", table);
    return Configuration.parse(out.toString()).group("catalog");
  }

  /** The check passes every pair in the table, and refuses a date for a number. */
  private static void expectMisfitsRefused(TypedTable table, Function<List<Column>, String> yaml) {
    List<Column> columns = new ArrayList<>(table.columns());
    Column date =
        columns.stream().filter(column -> column.type().equals("date")).findFirst().orElseThrow();
    columns.set(columns.indexOf(date), new Column(date.name(), "date", "", "long", "", ""));
    assertThat(Sources.check(Configuration.parse(yaml.apply(columns))))
        .map(Finding::problem)
        .filteredOn(problem -> problem.contains("can never fill"))
        .singleElement()
        .asString()
        .endsWith("the long field " + date.name());
  }

  /**
   * @param skipped the types whose spelling an import refuses, or whose padding it keeps
   */
  private void expectFile(
      String name, String copy, String skipped, Function<Column, String> expected)
      throws Exception {
    Path file = folder.resolve(name);
    try (Connection connection = postgres.database().connect();
        Writer out = Files.newBufferedWriter(file)) {
      connection.unwrap(PGConnection.class).getCopyAPI().copyOut("copy " + copy, out);
    }
    List<Column> columns =
        postgres.selfEvident().stream().filter(column -> !column.type().matches(skipped)).toList();
    GroupSpec group = Configuration.parse(group(columns, "")).group("typed");
    FileOptions options = new FileOptions();
    new CommandLine(options)
        .parseArgs(
            Stream.concat(
                    Stream.of("--null="),
                    columns.stream()
                        .filter(column -> column.type().equals("text"))
                        .map(column -> "--list-separator=" + column.name() + "="))
                .toArray(String[]::new));
    var wanted = new ArrayList<>(List.of(io.freshet.cli.files.Column.id(options)));
    group
        .fields()
        .forEach(field ->
            wanted.add(io.freshet.cli.files.Column.field(field.name(), field.type(), options)));
    try (TypedRows rows = TypedRows.open(Location.of(file), wanted, options)) {
      Row row = rows.next();
      assertThat(row.problem()).isNull();
      Object[] values = new Object[group.fieldSlots()];
      for (FieldSpec field : group.fields()) {
        values[field.id()] = read(row.cell(1 + group.fields().indexOf(field)), field);
      }
      expectFields(group, Fields.of(values), columns, expected);
    }
  }

  private static String group(List<Column> columns, String more) {
    return "owner: typed\ngroups: {typed: {fields: %s%s}}\n"
        .formatted(TypedTable.fields(columns), more);
  }

  private static void expectRows(
      Rig rig, String id, List<Column> columns, Function<Column, String> expected) {
    GroupSpec group = rig.node.configuration().group("typed");
    expectFields(group, awaitFields(rig, id), columns, expected);
    expectFields(group, awaitFields(rig, id + "-null"), columns, _ -> "null");
  }

  private static Fields awaitFields(Rig rig, String id) {
    await(rig, id, "{");
    return rig.cell(id, "typed").fields();
  }

  private static void await(Rig rig, String id, String shown) {
    Rig.eventually(() -> {
      for (String source : rig.node.configuration().sources().keySet()) {
        if (!rig.letters(source).isEmpty()) {
          throw new IllegalStateException(rig.letters(source).getFirst().toString());
        }
      }
      assertThat(rig.shown(id, "typed"))
          .as("%s; %s", id, rig.sources.status().join())
          .startsWith(shown);
    });
  }

  private static void expectFields(
      GroupSpec group, Fields fields, List<Column> columns, Function<Column, String> expected) {
    assertSoftly(softly -> {
      for (Column column : columns) {
        FieldSpec field = group.field(column.name());
        softly
            .assertThat(fields.get(field.id()))
            .as("%s", column)
            .isEqualTo(read(Json.readExactTree(expected.apply(column).getBytes(UTF_8)), field));
      }
    });
  }

  private static Object read(JsonNode value, FieldSpec field) {
    return value == null || value.isNull() ? null : ValueReader.read(value, field);
  }
}
