package io.freshet.sources.capture;

import static io.freshet.sources.sql.Dialect.MYSQL;

import io.freshet.sources.capture.TableShape.Encoding;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.TableName;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The tables and server settings of MySQL and MariaDB that are known to give right answers. */
final class MySqlTables {
  /** MariaDB's uuid, inet4 and inet6 are missing: its log drops their last bytes if those are 0. */
  private static final Set<String> TYPES =
      Set.of(
          """
          tinyint smallint mediumint int bigint decimal float double bit char varchar tinytext text
          mediumtext longtext binary varbinary tinyblob blob mediumblob longblob enum set json date
          time datetime timestamp year\
          """
              .split("\\s+"));

  private static final String VARIABLES =
      """
      show global variables where variable_name in ('log_bin', 'binlog_format', 'binlog_row_image',
        'binlog_row_value_options', 'log_bin_compress', 'innodb_native_foreign_keys')
      """;
  private static final String OF_TABLE = " where table_schema = ? and table_name = ?";

  private record Typed(String name, String type, boolean isUnsigned, boolean endsAVersion) {}

  private record Indexed(String index, String column, boolean isUnique, boolean isFirst) {}

  private final Connection connection;
  private final CaptureCheck source;
  private final UsedColumns columns;
  private final Map<String, String> variables = new HashMap<>();

  MySqlTables(Connection connection, CaptureCheck source) throws SQLException {
    this.connection = connection;
    this.source = source;
    columns = source.columns();
    Database.query(connection, VARIABLES, row -> Map.entry(row.getString(1), row.getString(2)))
        .forEach(variable -> variables.put(variable.getKey(), variable.getValue()));
  }

  List<Objection> of(TableName table, List<ConnectorSettings> writers) throws SQLException {
    List<Typed> all =
        query(
            "column_name, data_type, column_type like '%unsigned%', generation_expression = 'ROW END' from information_schema.columns",
            table,
            row ->
                new Typed(
                    row.getString(1), row.getString(2), row.getBoolean(3), row.getBoolean(4)));
    List<Indexed> indexed =
        query(
            "index_name, coalesce(column_name, ''), non_unique = 0, seq_in_index = 1 from information_schema.statistics",
            table,
            row ->
                new Indexed(
                    row.getString(1), row.getString(2), row.getBoolean(3), row.getBoolean(4)));
    List<Objection> objections = new ArrayList<>();
    boolean isPartitioned = false;
    for (Map.Entry<String, Boolean> storage :
        query(
            "engine, coalesce(create_options, '') like '%partitioned%' from information_schema.tables",
            table, row -> Map.entry(row.getString(1), row.getBoolean(2)))) {
      isPartitioned = storage.getValue();
      if (!storage.getKey().equalsIgnoreCase("InnoDB")) {
        objections.add(
            Objection.unknown(
                table + " has the engine " + storage.getKey(),
                "run: alter table " + table.quoted(MYSQL) + " engine = InnoDB"));
      }
    }
    Map<String, Set<String>> uniqueKeys = new TreeMap<>();
    for (Indexed each : indexed) {
      // MariaDB adds the end of a row's version to each key of a system-versioned table.
      if (each.isUnique()
          && all.stream().anyMatch(it -> it.name().equals(each.column()) && !it.endsAVersion())) {
        uniqueKeys.computeIfAbsent(each.index(), _ -> new HashSet<>()).add(each.column());
      }
    }
    List<TableShape.Column> used = new ArrayList<>();
    for (Typed column : all) {
      boolean isId = column.name().equals(columns.id());
      boolean isKey = uniqueKeys.getOrDefault("PRIMARY", Set.of()).contains(column.name());
      boolean namesRows = isId || (isKey && !columns.hasOneRowAnId());
      boolean isUuid = column.type().equals("uuid");
      if (isUuid && (namesRows || columns.all().contains(column.name()))) {
        objections.add(
            Objection.loss(
                    "%s.%s is of MariaDB's type uuid, and Debezium garbles each that ends in a zero byte"
                        .formatted(table, column.name()),
                    "run: alter table %s modify %s char(36), with the rest of its definition"
                        .formatted(table.quoted(MYSQL), MYSQL.quote(column.name())))
                .inDoubtIf(!namesRows));
      }
      if (columns.all().contains(column.name())) {
        used.add(
            new TableShape.Column(
                column.name(),
                column.type(),
                isUuid || TYPES.contains(column.type()),
                encodingOf(column.type())));
      }
      if (column.type().equals("bigint")
          && column.isUnsigned()
          && columns.spelled().contains(column.name())) {
        objections.addAll(ofUnsigned(table, column.name(), indexed, writers));
      }
    }
    objections.addAll(
        new TableShape(table, used, List.copyOf(uniqueKeys.values()), isPartitioned)
            .objections(columns, writers));
    objections.addAll(ofCascades(table));
    objections.addAll(ofServer(all.stream().anyMatch(it -> it.type().equals("json")), writers));
    return objections;
  }

  private <T> List<T> query(String what, TableName table, Database.RowReader<T> reader)
      throws SQLException {
    return Database.query(
        connection,
        "select " + what + OF_TABLE + " order by 1",
        reader,
        table.schema(),
        table.name());
  }

  private static Encoding encodingOf(String type) {
    return switch (type) {
      case "decimal" -> Encoding.DECIMAL;
      case "date", "time", "datetime" -> Encoding.TIME;
      default -> Encoding.PLAIN;
    };
  }

  /** Such ids are common, and right while they are below 2^63. An index shows that at no cost. */
  private List<Objection> ofUnsigned(
      TableName table, String column, List<Indexed> indexed, List<ConnectorSettings> writers)
      throws SQLException {
    String mode = "bigint.unsigned.handling.mode";
    if (writers.stream().allMatch(it -> it.get(mode, "").equalsIgnoreCase("precise"))) {
      return List.of();
    }
    boolean canLook = indexed.stream().anyMatch(it -> it.isFirst() && it.column().equals(column));
    String large =
        "select 1 from %s where %s > %d limit 1"
            .formatted(table.quoted(MYSQL), MYSQL.quote(column), Long.MAX_VALUE);
    return canLook && Database.column(connection, large).isEmpty()
        ? List.of()
        : List.of(
            Objection.loss(
                    "Debezium sends the values of %s.%s from 2^63 on as negative numbers"
                        .formatted(table, column),
                    "set " + mode + "=precise")
                .inDoubtIf(!canLook || !column.equals(columns.id())));
  }

  /** InnoDB carries out a foreign key's action below the log, unless MySQL 9.6 does it instead. */
  private List<Objection> ofCascades(TableName table) throws SQLException {
    List<Objection> objections = new ArrayList<>();
    if (is("innodb_native_foreign_keys", "OFF")) {
      return objections;
    }
    try (ResultSet key =
        connection.getMetaData().getImportedKeys(table.schema(), null, table.name())) {
      while (key.next()) {
        String column = key.getString("FKCOLUMN_NAME");
        TableName parent =
            new TableName(key.getString("PKTABLE_CAT"), key.getString("PKTABLE_NAME"));
        boolean isUsed = columns.all().contains(column);
        // The rows that go with their item's own row need no event. Those that follow its id do.
        boolean endsWithItem = column.equals(columns.id()) && source.fillsOwner(parent);
        int onDelete = key.getInt("DELETE_RULE");
        boolean losesDeletes =
            onDelete == DatabaseMetaData.importedKeyCascade
                ? !endsWithItem
                : isUsed && acts(onDelete);
        if (losesDeletes || (isUsed && acts(key.getInt("UPDATE_RULE")))) {
          objections.add(
              Objection.loss(
                      "the foreign key %s changes rows of %s, and the server does not log that"
                          .formatted(key.getString("FK_NAME"), table),
                      "make its action RESTRICT, and change those rows by statements or a trigger. To leave them to the comparison, give the source `unchecked: true`")
                  .inDoubtIf(source.isWaived() || !losesDeletes));
        }
      }
    }
    return objections;
  }

  private static boolean acts(int rule) {
    return rule != DatabaseMetaData.importedKeyRestrict
        && rule != DatabaseMetaData.importedKeyNoAction;
  }

  private List<Objection> ofServer(boolean hasJson, List<ConnectorSettings> writers)
      throws SQLException {
    if (!is("log_bin", "ON")) {
      return List.of(
          Objection.unlisted(
              "the server of the login keeps no binary log",
              "let the url under database name the server that Debezium reads"));
    }
    List<Objection> objections = new ArrayList<>();
    if (!is("binlog_format", "ROW")) {
      objections.add(lossBy("binlog_format", "ROW", "some changes are logged without their rows"));
    }
    if (!is("binlog_row_image", "FULL")) {
      objections.add(lossBy("binlog_row_image", "FULL", "changes lack columns"));
    }
    if (is("log_bin_compress", "ON")) {
      objections.add(lossBy("log_bin_compress", "OFF", "Debezium skips large changes"));
    }
    if (hasJson && is("binlog_row_value_options", "PARTIAL_JSON")) {
      objections.add(
          lossBy("binlog_row_value_options", "''", "Debezium skips updates of rows with JSON"));
    }
    // The login may be to a replica, whose settings are its own. The driver omits the usual port.
    String url = connection.getMetaData().getURL();
    boolean isTheirServer =
        writers.stream()
            .map(it -> it.get("database.hostname", "") + ":" + it.get("database.port", "3306"))
            .anyMatch(server ->
                url.contains("//" + server + "/")
                    || url.contains("//" + server.replaceFirst(":3306$", "") + "/"));
    return objections.stream().map(each -> each.inDoubtIf(!isTheirServer)).toList();
  }

  private Objection lossBy(String variable, String wanted, String loss) {
    return Objection.loss(
        "the server has %s=%s, so %s".formatted(variable, variables.get(variable), loss),
        "run: set global %s = %s, keep that in its option file, and let its clients connect again"
            .formatted(variable, wanted));
  }

  private boolean is(String variable, String value) {
    return value.equalsIgnoreCase(variables.get(variable));
  }
}
