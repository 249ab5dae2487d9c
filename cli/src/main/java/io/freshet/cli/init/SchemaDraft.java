package io.freshet.cli.init;

import io.freshet.cli.CommandException;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Setting;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Secrets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Drafts groups from a table and its foreign keys. A table that it refers to becomes a linked
 * group, and one that refers to it becomes a group of children.
 *
 * @param groups the draft's, which it fills
 * @param tables the source's, likewise
 */
record SchemaDraft(Connection connection, ObjectNode groups, ArrayNode tables) {
  private static final int MOST_GROUPS = 64;
  private static final int MOST_HOPS = 2;

  /** Those of one column that start or end at a table, between tables that the role may read. */
  private static final String FOREIGN_KEYS =
      """
      SELECT c.conrelid = to_regclass(?), c.conrelid::regclass::text, own.relname, a.attname,
             c.confrelid::regclass::text, b.attname,
             EXISTS (SELECT FROM pg_index i WHERE i.indrelid = c.conrelid AND i.indisunique AND i.indimmediate
                     AND i.indnkeyatts = 1 AND i.indkey[0] = a.attnum AND i.indpred IS NULL)
      FROM pg_constraint c JOIN pg_class own ON own.oid = c.conrelid
        JOIN pg_attribute a ON a.attrelid = c.conrelid AND a.attnum = c.conkey[1]
        JOIN pg_attribute b ON b.attrelid = c.confrelid AND b.attnum = c.confkey[1]
      WHERE c.contype = 'f' AND cardinality(c.conkey) = 1 AND c.conparentid = 0 AND c.conrelid <> c.confrelid
        AND to_regclass(?) IN (c.conrelid, c.confrelid) AND a.attgenerated = ''
        AND has_table_privilege(c.conrelid, 'select') AND has_table_privilege(c.confrelid, 'select')
      ORDER BY 2, a.attnum
      """;

  /**
   * @param leaves whether it starts at the table that was asked about
   * @param plainName that of the table at which it starts, without its schema
   */
  private record ForeignKey(
      boolean leaves,
      String from,
      String plainName,
      String column,
      String to,
      String target,
      boolean isUnique) {}

  /**
   * @param source the settings that say how to log in. It gets its tables
   */
  static void fill(ObjectNode groups, ObjectNode source, String table, String owner) {
    Setting block = Setting.root(source.toString());
    Secrets secrets = new Secrets();
    try (Connection connection =
        new Database(block.get("url"), block).connect(secrets, Duration.ofSeconds(30))) {
      new SchemaDraft(connection, groups, source.putArray("tables")).addOwner(table, owner);
    } catch (SQLException e) {
      throw new CommandException(
          "cannot read the database: " + secrets.redact(String.valueOf(e.getMessage())));
    }
  }

  private void addOwner(String table, String group) throws SQLException {
    PostgresTable owner = PostgresTable.read(connection, table);
    if (owner.key().size() != 1) {
      throw new InvalidInputException(
          "the table needs a primary key of one column, to be the items' id");
    }
    String id = owner.key().getFirst();
    addParents(table, group, add(table, group, id, owner.types()), 1);
    for (ForeignKey key : foreignKeys(table)) {
      if (!key.leaves() && key.target().equals(id)) {
        addChildren(key);
      }
    }
  }

  /**
   * @param fields by column, the fields of the table's group
   */
  private void addParents(String table, String group, Map<String, String> fields, int hop)
      throws SQLException {
    for (ForeignKey key : foreignKeys(table)) {
      String field = fields.get(key.column());
      if (!key.leaves() || field == null) {
        continue;
      }
      groups
          .withObjectProperty(group)
          .withObjectProperty("fields")
          .put(field, FieldType.KEYWORD.label());
      Map<String, FieldType> types = PostgresTable.read(connection, key.to()).types();
      if (hop <= MOST_HOPS && types.size() > 1 && groups.size() < MOST_GROUPS) {
        String parent = freeName(field.replaceFirst("(?<=.)_id$", ""));
        groups.putObject(parent).put("link", group + "." + field);
        addParents(key.to(), parent, add(key.to(), parent, key.target(), types), hop + 1);
      }
    }
  }

  private void addChildren(ForeignKey key) throws SQLException {
    PostgresTable table = PostgresTable.read(connection, key.from());
    Map<String, FieldType> types = new LinkedHashMap<>(table.types());
    types.remove(key.column());
    if (table.key().size() == 1 && types.size() > 1) {
      // Such a key only numbers the rows.
      types.remove(table.key().getFirst());
    }
    if (!key.isUnique()) {
      // A child has no vector, and no list of keywords.
      types.values().removeIf(FieldType.VECTOR::equals);
      types.replaceAll((column, type) ->
          table.arrays().contains(column) && type == FieldType.KEYWORD ? FieldType.TEXT : type);
    }
    if (!types.isEmpty() && groups.size() < MOST_GROUPS) {
      var _ = add(key.from(), freeName(key.plainName()), key.column(), types);
      if (!key.isUnique()) {
        tables.get(tables.size() - 1).asObject().put("many", true);
      }
    }
  }

  /** Gives the group's fields, by their columns. */
  private Map<String, String> add(
      String table, String group, String id, Map<String, FieldType> types) {
    ObjectNode fields = groups.withObjectProperty(group).withObjectProperty("fields");
    ObjectNode mapping = tables.addObject().put("table", table).put("group", group).put("id", id);
    Map<String, String> names = new LinkedHashMap<>();
    types.forEach((column, type) -> {
      if (!column.equals(id)) {
        String name = InitCommand.fieldName(column, fields);
        names.put(column, name);
        fields.put(name, type.label());
        if (!name.equals(column)) {
          mapping.withObjectProperty("columns").put(name, column);
        }
      }
    });
    return names;
  }

  private String freeName(String wanted) {
    String plain = InitCommand.fieldName(wanted, groups.objectNode());
    String name = plain;
    for (int number = 2; groups.has(name); number++) {
      name = plain + "_" + number;
    }
    return name;
  }

  private List<ForeignKey> foreignKeys(String table) throws SQLException {
    return Database.query(
        connection,
        FOREIGN_KEYS,
        row ->
            new ForeignKey(
                row.getBoolean(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getString(5),
                row.getString(6),
                row.getBoolean(7)),
        table,
        table);
  }
}
