package io.freshet.sources.capture;

import io.freshet.sources.sql.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What every kind of database tells of a table, and the rules that go by that alone.
 *
 * @param used those of its columns that the source reads
 * @param uniqueKeys the columns of each index that keeps all rows apart
 */
record TableShape(
    TableName table, List<Column> used, List<Set<String>> uniqueKeys, boolean isPartitioned) {

  /** How a value is to be read, if the JSON of an event does not say so. */
  enum Encoding {
    PLAIN,
    DECIMAL,
    TIME
  }

  /**
   * @param type as the server names it, without a length
   */
  record Column(String name, String type, boolean isListed, Encoding encoding) {}

  List<Objection> objections(UsedColumns columns, List<ConnectorSettings> writers) {
    List<Objection> objections = new ArrayList<>();
    String id = columns.id();
    if (id != null && used.stream().noneMatch(column -> column.name().equals(id))) {
      objections.add(
          Objection.unlisted(
              table + " has no column " + id, "name the column with the item's id as `paths.id`"));
    } else if (id != null && columns.hasOneRowAnId() && !isUnique(id)) {
      objections.add(
          Objection.unlisted(
              "%s has no unique index on %s alone, so two rows could overwrite each other's values"
                  .formatted(table, id),
              "add one or, if an item has several rows, give the group and the source `many: true`"));
    }
    for (Column column : used) {
      String name = table + "." + column.name();
      if (!column.isListed()) {
        objections.add(
            Objection.unknown(
                name + " is of type " + column.type(),
                "give it a type that is listed, or let the source read another column"));
      }
      for (ConnectorSettings writer : writers) {
        String lacking = settingToRead(column, column.name().equals(id), writer);
        if (!lacking.isEmpty()) {
          objections.add(
              Objection.unlisted(
                  writer.subject() + " sends " + name + " in a form that may be misread",
                  "set " + lacking));
        }
      }
    }
    return objections;
  }

  /** A partitioned table's keys must have the columns by which it is split. */
  private boolean isUnique(String id) {
    return uniqueKeys.stream()
        .anyMatch(key -> key.contains(id) && (key.size() == 1 || isPartitioned));
  }

  private static String settingToRead(Column column, boolean isId, ConnectorSettings writer) {
    boolean lacksSchemas =
        writer.get("value.converter.schemas.enable", "").equalsIgnoreCase("false")
            && writer.get("value.converter", "").equals(LossySettings.JSON);
    String decimals = writer.get("decimal.handling.mode", "precise");
    boolean isBase64 =
        lacksSchemas
            && decimals.equalsIgnoreCase("precise")
            && !writer.get("value.converter.decimal.format", "").equalsIgnoreCase("numeric");
    return switch (column.encoding()) {
      case DECIMAL ->
          isBase64 || (isId && decimals.equalsIgnoreCase("double"))
              ? "decimal.handling.mode=string"
              : "";
      case TIME ->
          lacksSchemas && !writer.get("time.precision.mode", "").equalsIgnoreCase("isostring")
              ? "time.precision.mode=isostring, or value.converter.schemas.enable=true"
              : "";
      case PLAIN -> "";
    };
  }
}
