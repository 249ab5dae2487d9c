package io.freshet.cli.bulk;

import io.freshet.cli.files.Column;
import io.freshet.cli.files.FileOptions;
import io.freshet.cli.files.Row;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Version;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.LocalTimes;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The group that a job writes, and what orders its rows against live writes: exactly one of a
 * version for all rows, a column of versions, and an as-of fence.
 */
record Target(
    String group,
    List<Column> columns,
    @Nullable JsonNode version,
    boolean hasVersionColumn,
    boolean hasLifeColumn,
    @Nullable String asOf) {
  /**
   * @param schema the reply of {@code /v1/config}
   */
  static Target of(
      JsonNode schema,
      String group,
      @Nullable JsonNode version,
      @Nullable String versionColumn,
      @Nullable String lifeColumn,
      @Nullable String asOf,
      FileOptions options) {
    JsonNode spec = schema.path("groups").get(group);
    if (spec == null) {
      throw new InvalidInputException(
          Names.unknown("group", group, schema.path("groups").propertyNames()));
    }
    boolean numberedByStaging = spec.path("versions").asString().equals("staging");
    if (numberedByStaging != (asOf != null)) {
      throw new InvalidInputException(
          numberedByStaging
              ? "group "
                  + group
                  + " is numbered by staging, so it takes --as-of with a fence from before the export (see `freshet fence`)"
              : "group "
                  + group
                  + " is numbered by its source, so it takes --version or --version-column: the version at which the rows were read");
    }
    requireOrdered(group, spec.path("connector").stringValue(null), version);
    List<Column> columns = new ArrayList<>(List.of(Column.id(options)));
    if (versionColumn != null) {
      columns.add(Column.version(versionColumn));
    }
    if (lifeColumn != null) {
      columns.add(Column.version(lifeColumn));
    }
    List<String> canHide = texts(spec.path("can_hide"));
    List<String> links = texts(spec.path("links"));
    spec.path("fields")
        .forEachEntry((name, type) -> {
          Column column =
              Column.field(
                  name, FieldType.valueOf(type.asString().toUpperCase(Locale.ROOT)), options);
          if (links.contains(name)) {
            column = column.asLink();
          }
          column = column.reading(localTimesOf(spec, name));
          List<String> listed = texts(spec.path("hide_when").path(name));
          columns.add(
              (canHide.contains(name) || !listed.isEmpty()) ? column.hidingAt(listed) : column);
        });
    return new Target(group, columns, version, versionColumn != null, lifeColumn != null, asOf);
  }

  /**
   * A connector's versions are its source's own, so one number chosen for a whole file could lie
   * above newer ones. Only 0 is below them all.
   */
  private static void requireOrdered(
      String group, @Nullable String connector, @Nullable JsonNode version) {
    if ("postgres".equals(connector)) {
      throw new InvalidInputException(
          "group "
              + group
              + " is filled from PostgreSQL, and no export can be ordered against its log. The connector reads the whole table by itself, so load the rows there");
    }
    if (connector != null && version != null && VersionJson.read(version).isAfter(Version.of(0))) {
      throw new InvalidInputException(
          "group %s takes its versions from its %s source, so one --version for all rows could beat newer values. Name each row's own version with --version-column, or give --version 0 to fill only the items that have no value"
              .formatted(group, connector));
    }
  }

  /** The row as a line for {@code /v1/changes}. */
  byte[] toLine(Row row) {
    ObjectNode line = Json.MAPPER.createObjectNode().set("id", row.cell(0)).put("group", group);
    if (asOf == null) {
      line.set("version", hasVersionColumn ? row.cell(1) : version);
    }
    int column = hasVersionColumn ? 2 : 1;
    if (hasLifeColumn) {
      line.set("life", row.cell(column++));
    }
    ObjectNode fields = line.putObject("fields");
    for (; column < columns.size(); column++) {
      if (row.cell(column) != null) {
        fields.set(columns.get(column).name(), row.cell(column));
      }
    }
    return Json.MAPPER.writeValueAsBytes(line);
  }

  /** An import is never in force, so it assumes no zone for any bound of {@code serve}. */
  private static LocalTimes localTimesOf(JsonNode group, String field) {
    String zone = group.path("time_zones").path(field).stringValue(null);
    return new LocalTimes(
        zone == null ? null : ZoneId.of(zone),
        texts(group.path("serve_from")).contains(field),
        zone == null && texts(group.path("serve")).contains(field));
  }

  private static List<String> texts(JsonNode list) {
    return list.valueStream().map(JsonNode::asString).toList();
  }
}
