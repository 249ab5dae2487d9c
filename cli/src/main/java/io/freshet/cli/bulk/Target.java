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
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The groups that a job writes, and what orders its rows against live writes: exactly one of a
 * version for all rows, a column of versions, and an as-of fence.
 */
record Target(
    List<Part> parts,
    List<Column> columns,
    @Nullable JsonNode version,
    boolean hasVersionColumn,
    boolean hasLifeColumn,
    @Nullable String asOf) {
  private static final int BYTES_AROUND_FIELDS = 60;
  private static final int BYTES_OF_A_NUMBER = 8;

  /** A group, whose fields are the columns in [from, to). */
  record Part(String group, int from, int to) {}

  /**
   * @param schema the reply of {@code /v1/config}
   */
  static Target of(
      JsonNode schema,
      List<String> groups,
      @Nullable JsonNode version,
      @Nullable String versionColumn,
      @Nullable String lifeColumn,
      @Nullable String asOf,
      FileOptions options) {
    List<Column> columns = new ArrayList<>(List.of(Column.id(options)));
    if (versionColumn != null) {
      columns.add(Column.version(versionColumn));
    }
    if (lifeColumn != null) {
      columns.add(Column.version(lifeColumn));
    }
    List<Part> parts = new ArrayList<>();
    Map<String, String> groupsByField = new HashMap<>();
    for (String group : groups) {
      List<Column> fields = fieldsOf(orderedGroup(schema, group, version, asOf), options);
      for (Column field : fields) {
        String other = groupsByField.put(field.name(), group);
        if (other != null) {
          throw new InvalidInputException(
              "groups %s and %s both have a field %s, so import them one after the other"
                  .formatted(other, group, field.name()));
        }
      }
      parts.add(new Part(group, columns.size(), columns.size() + fields.size()));
      columns.addAll(fields);
    }
    return new Target(parts, columns, version, versionColumn != null, lifeColumn != null, asOf);
  }

  /** A group's part of the schema, unless the job could not be ordered against its writers. */
  private static JsonNode orderedGroup(
      JsonNode schema, String group, @Nullable JsonNode version, @Nullable String asOf) {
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
    return spec;
  }

  private static List<Column> fieldsOf(JsonNode spec, FileOptions options) {
    List<Column> columns = new ArrayList<>();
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
    return columns;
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

  /** The row as a line for {@code /v1/changes} for each group. */
  List<byte[]> toLines(Row row) {
    return parts.stream().map(part -> toLine(row, part)).toList();
  }

  private byte[] toLine(Row row, Part part) {
    ObjectNode line =
        Json.MAPPER.createObjectNode().set("id", row.cell(0)).put("group", part.group);
    if (asOf == null) {
      line.set("version", hasVersionColumn ? row.cell(1) : version);
    }
    if (hasLifeColumn) {
      line.set("life", row.cell(hasVersionColumn ? 2 : 1));
    }
    ObjectNode fields = line.putObject("fields");
    for (int column = part.from; column < part.to; column++) {
      if (row.cell(column) != null) {
        fields.set(columns.get(column).name(), row.cell(column));
      }
    }
    return Json.MAPPER.writeValueAsBytes(line);
  }

  /** About the size of those lines, which are made later and on another thread. */
  long bytesOf(Row row) {
    long bytes = parts.size() * (BYTES_AROUND_FIELDS + bytesOf(row.cell(0)));
    for (int column = 1; column < columns.size(); column++) {
      bytes += columns.get(column).name().length() + bytesOf(row.cell(column));
    }
    return bytes;
  }

  private static long bytesOf(@Nullable JsonNode value) {
    if (value == null) {
      return 0;
    }
    long bytes = value.isString() ? value.stringValue().length() + 3 : BYTES_OF_A_NUMBER;
    for (String key : value.propertyNames()) {
      bytes += key.length();
    }
    for (JsonNode inner : value) {
      bytes += bytesOf(inner);
    }
    return bytes;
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
