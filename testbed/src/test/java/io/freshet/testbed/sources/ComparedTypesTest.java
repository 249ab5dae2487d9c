package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sources.audit.AuditStatus;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A comparison reads each type of column as Debezium's events have it. So it finds no difference in
 * the rows of a snapshot or of the log.
 */
class ComparedTypesTest {
  /**
   * @param field the type of its usual field. Each column also fills a keyword or a text
   */
  private record Column(String type, String field, String... values) {}

  private static final List<Column> OF_BOTH =
      List.of(
          new Column("smallint", "long", "-32768", "7"),
          new Column("bigint", "long", "9223372036854775807", "0"),
          new Column("decimal(12, 3)", "double", "-12345.670", "0", "0.001"),
          new Column("decimal(18, 0)", "long", "123456789012345678", "-1"),
          new Column("real", "double", "0.1", "1234567.875", "-3e-7"),
          new Column("double precision", "double", "0.1", "1e100", "-2"),
          new Column("boolean", "boolean", "true", "false"),
          new Column("bit(1)", "boolean", "b'1'", "b'0'"),
          new Column("bit(11)", "long", "b'00100000101'", "b'00000000000'"),
          new Column("char(5)", "keyword", "'ab'", "''"),
          new Column("varchar(20)", "keyword", "'trailing '", "'[\"a\"]'", "'Größe'"),
          new Column("text", "text", "'two\nlines'", "''"),
          new Column("date", "timestamp", "'2026-03-01'", "'1969-12-31'", "'1000-01-01'"),
          new Column("time", "double", "'09:30:00'", "'00:00:00'"),
          new Column("time(3)", "double", "'23:59:59.120'"),
          new Column("time(6)", "double", "'01:02:03.000004'"),
          new Column(
              "json",
              "json",
              "'{\"b\": [1, 2.50, null], \"a\": \"x y\"}'",
              "'[\"oak\", \"ash\"]'",
              "'7'"));

  private static final List<Column> OF_POSTGRES =
      List.of(
          new Column("numeric", "double", "1.50", "100", "'NaN'"),
          new Column("float8", "double", "'Infinity'", "'NaN'", "'-0'"),
          new Column("money", "double", "-1234.5", "0"),
          new Column("varbit", "keyword", "b'0101'", "b'1'"),
          new Column("citext", "keyword", "'MiXed'"),
          new Column("xml", "text", "'<a>b</a>'"),
          new Column("mood", "keyword", "'so so'"),
          new Column("price", "double", "12.5"),
          new Column("uuid", "keyword", "'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A00'"),
          new Column("inet", "keyword", "'10.0.0.1'", "'10.0.0.0/8'"),
          new Column("int4range", "keyword", "'[1,5]'", "'empty'"),
          new Column("tsrange", "keyword", "'[2026-01-01,2026-02-01)'"),
          new Column("bytea", "keyword", "'\\x00fffe01'", "''"),
          new Column("date", "timestamp", "'infinity'", "'-infinity'"),
          new Column(
              "timestamp",
              "timestamp",
              "'2026-03-01 09:30:00.123456'",
              "'-infinity'",
              "'infinity'"),
          new Column(
              "timestamp(0)", "timestamp", "'2026-03-01 09:30:00'", "'-infinity'", "'1960-01-01'"),
          new Column(
              "timestamptz",
              "timestamp",
              "'2026-03-01 09:30:00.12+02'",
              "'2026-03-01'",
              "'infinity'"),
          new Column("timetz", "keyword", "'09:30:00+02'", "'09:30:00.25+00'"),
          new Column(
              "interval", "double", "'1 year 2 mons 3 days 04:05:06.78'", "'-01:30:00'", "'0'"),
          new Column("jsonb", "json", "'{\"b\": 1e2, \"a\": {}}'", "'null'"),
          new Column("hstore", "json", "'b=>1, a=>NULL, cc=>\"x y\"'", "''"),
          new Column("text[]", "keyword", "'{a,NULL,\"b c\"}'", "'{}'"),
          new Column("int[]", "keyword", "'{1,-2}'"),
          new Column("mood[]", "keyword", "'{good}'"),
          new Column("uuid[]", "keyword", "'{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}'"),
          new Column("boolean[]", "keyword", "'{t,f}'"),
          new Column("date[]", "keyword", "'{2026-03-01}'"),
          new Column("numeric(5, 2)[]", "keyword", "'{1.5}'"),
          new Column("real[]", "{type: vector, dimensions: 2}", "'{0.1,-3}'"));

  private static final List<Column> OF_MYSQL =
      List.of(
          new Column("int unsigned", "long", "4294967295"),
          new Column("int(5) zerofill", "long", "12"),
          new Column("bigint unsigned", "long", "9223372036854775807"),
          new Column("tinyint(1)", "boolean", "1", "0"),
          new Column("year", "long", "2026"),
          new Column("float", "double", "0.1", "1234567.875"),
          new Column("float(7, 2)", "double", "12.34"),
          new Column("varchar(9) character set latin1", "keyword", "'Größe'"),
          new Column("enum('b', 'so so')", "keyword", "'so so'"),
          new Column("set('b', 'a')", "keyword", "'a,b'", "''"),
          new Column("binary(4)", "keyword", "x'00fffe01'", "x'0100'"),
          new Column("blob", "keyword", "x'00fffe01'", "''"),
          new Column("datetime", "timestamp", "'2026-03-01 09:30:00'", "'9999-12-31 23:59:59'"),
          new Column("datetime(6)", "timestamp", "'1960-03-01 09:30:00.123456'"),
          new Column("datetime(2)", "timestamp", "'2026-03-01 09:30:00.12'", "'0000-00-00'"),
          new Column(
              "timestamp(3) null", "timestamp", "'2026-03-01 09:30:00.120'", "'2026-03-01'"));

  private static final Map<String, Map<String, String>> MODES =
      Map.of(
          "defaults",
          Map.of(),
          "bare",
          Map.of("value.converter.schemas.enable", "false"),
          "advised",
          Map.of(
              "value.converter.schemas.enable", "false",
              "time.precision.mode", "isostring",
              "decimal.handling.mode", "double"),
          "others",
          Map.of(
              "time.precision.mode",
              "connect",
              "decimal.handling.mode",
              "string",
              "binary.handling.mode",
              "hex",
              "hstore.handling.mode",
              "map",
              "converters",
              "flags",
              "flags.type",
              "io.debezium.connector.binlog.converters.TinyIntOneToBooleanConverter",
              "bigint.unsigned.handling.mode",
              "precise",
              "interval.handling.mode",
              "string"));

  /** The last has only NULLs. */
  private static final int ROWS = 4;

  private static ComparedServers servers;

  private final Set<String> wrong = new ConcurrentSkipListSet<>();

  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    servers = new ComparedServers();
    servers
        .database("postgres")
        .execute(
            """
            create extension hstore; create extension citext;
            create type mood as enum ('good', 'so so'); create domain price as numeric(6, 2)
            """);
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql"})
  void findsNoDifferenceInAnyMode(String kind) throws Exception {
    CapturedDatabase database = servers.database(kind);
    List<Column> columns =
        Stream.concat(OF_BOTH.stream(), (kind.equals("mysql") ? OF_MYSQL : OF_POSTGRES).stream())
            .toList();
    database.execute(
        IntStream.range(0, columns.size())
            .mapToObj(i -> "c" + i + " " + columns.get(i).type())
            .collect(
                Collectors.joining(", ", "create table kinds (id varchar(20) primary key, ", ")")));
    insert(database, columns, "copied");
    MODES.forEach((mode, settings) -> servers.capture(kind + mode, database, settings, "kinds"));
    insert(database, columns, "logged");
    try (Tasks tasks = new Tasks()) {
      MODES
          .keySet()
          .forEach(mode ->
              tasks.start(() -> compare(kind + mode, database, columns, mode.equals("bare"))));
    } finally {
      MODES.keySet().forEach(mode -> servers.remove(kind + mode));
    }
    assertThat(wrong).isEmpty();
  }

  private static void insert(CapturedDatabase database, List<Column> columns, String prefix) {
    for (int row = 0; row < ROWS; row++) {
      int place = row;
      database.execute(
          (database instanceof CapturedMySql ? "set sql_mode = ''; " : "")
              + columns.stream()
                  .map(column -> place < column.values().length ? column.values()[place] : "null")
                  .collect(
                      Collectors.joining(
                          ", ", "insert into kinds values ('" + prefix + row + "', ", ")")));
    }
  }

  private void compare(
      String connector, CapturedDatabase database, List<Column> columns, boolean hasOnlyTexts) {
    String source = servers.source(connector, database, "kinds");
    try (Rig events = rig(connector, source + ", unchecked: true", columns, hasOnlyTexts)) {
      Rig.eventually(() -> assertThat(events.isServed("logged" + (ROWS - 1))).isTrue());
      events.letters("kinds").forEach(letter -> wrong.add(connector + ": " + letter.reason()));
      try (Rig compared =
          rig(
              connector + "-compared",
              source + ", database: {url: '" + database.url() + "'}",
              columns,
              hasOnlyTexts)) {
        Rig.eventually(() ->
            assertThat(compared.sources.audits().join())
                .as("%s", compared.status("kinds"))
                .anyMatch(audit -> audit.passes() > 0));
        for (int row = 0; row < 2 * ROWS; row++) {
          String id = (row < ROWS ? "copied" : "logged") + row % ROWS;
          if (events.cell(id, "kinds").hasRow()) {
            differences(events, compared, id)
                .forEach(each -> wrong.add(connector + ": " + id + " " + each));
          }
        }
        AuditStatus audit = compared.sources.audits().join().getFirst();
        if (audit.problem() != null || audit.repaired() != 0 || audit.compared() < 4 * ROWS) {
          wrong.add(connector + ": " + audit);
        }
      }
    }
  }

  private static List<String> differences(Rig events, Rig compared, String id) {
    return events.node.configuration().group("kinds").fields().stream()
        .map(field ->
            Stream.of(events, compared)
                .map(rig ->
                    field.name()
                        + "="
                        + Arrays.deepToString(
                            new Object[] {rig.cell(id, "kinds").fields().get(field.id())}))
                .distinct()
                .toList())
        .filter(values -> values.size() > 1)
        .map(List::toString)
        .toList();
  }

  private Rig rig(String name, String source, List<Column> columns, boolean hasOnlyTexts) {
    List<String> fields = new ArrayList<>();
    List<String> paths = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      String stem = column.type().replaceAll("\\W+", "_") + "_" + i;
      // Without schemas, these stay as Debezium encodes them.
      boolean isEncoded =
          name.contains("advised") && column.type().matches("bit.11.|time(...)?|real..");
      if (!hasOnlyTexts && !isEncoded) {
        fields.add(stem + ": " + column.field());
        paths.add(stem + ": after.c" + i);
      }
      fields.add(
          stem + "_again: " + (column.type().matches("json.?|hstore|numeric") ? "json" : "text"));
      paths.add(stem + "_again: after.c" + i);
    }
    String yaml =
        """
        owner: kinds
        groups: {kinds: {fields: {%s}}}
        sources: {kinds: {%s, group: kinds, paths: {fields: {%s}}}}
        """
            .formatted(String.join(", ", fields), source, String.join(", ", paths));
    return new Rig(yaml, folder.resolve(name)).start();
  }
}
