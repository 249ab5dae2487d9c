package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The table {@code typed}, with a column for each line of a file in {@code column-types}. */
record TypedTable(CapturedDatabase database, String preamble, List<Column> columns) {
  record Column(
      String name, String type, String literal, String field, String expected, String marks) {
    boolean needsSchema() {
      return marks.contains("schema");
    }

    String fromSql() {
      return expected.replaceFirst(" ~ .*", "");
    }

    String fromJson() {
      return expected.replaceFirst(".* ~ ", "");
    }
  }

  static TypedTable create(CapturedDatabase database) throws IOException {
    boolean isPostgres = database instanceof CapturedPostgres;
    String file = "column-types/" + (isPostgres ? "postgres.txt" : "mysql.txt");
    List<Column> columns = new ArrayList<>();
    for (String line : Resources.readLines(Resources.getResource(file), UTF_8)) {
      if (!line.startsWith("#")) {
        List<String> part = Splitter.on('|').trimResults().splitToList(line + "|");
        columns.add(
            new Column(
                "c" + columns.size(),
                part.get(0),
                part.get(1),
                part.get(2),
                part.get(3),
                part.get(4)));
      }
    }
    if (isPostgres) {
      database.execute(
          """
          create extension citext; create extension hstore;
          create type mood as enum ('sad', 'glad'); create domain positive as int check (value > 0)
          """);
    }
    database.execute(
        columns.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(
                joining(
                    ", ", "create table typed (id varchar(20) primary key, version int, ", ")")));
    return new TypedTable(database, isPostgres ? "" : "set sql_mode = '';", columns);
  }

  /** The {@code fields} of a group, in YAML. */
  static String fields(List<Column> columns) {
    return columns.stream()
        .map(column -> column.name() + ": " + column.field())
        .collect(joining(", ", "{", "}"));
  }

  /** The columns that can be read without knowing their types. */
  List<Column> selfEvident() {
    return columns.stream().filter(column -> !column.needsSchema()).toList();
  }

  /** Adds a row with every value, and one with none, whose id ends in {@code -null}. */
  void insert(String id) {
    database.execute(
        preamble
            + "insert into typed (id, version) values ('%s-null', 1); insert into typed values ('%1$s', 1, %2$s)"
                .formatted(id, columns.stream().map(Column::literal).collect(joining(", "))));
  }
}
