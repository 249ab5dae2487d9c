package io.freshet.sources.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.ChildrenJson;
import io.freshet.model.json.Conversions;
import io.freshet.model.json.FieldsReader;
import io.freshet.model.json.Json;
import io.freshet.sources.sql.Database;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A mapped table as the server has it.
 *
 * @param name quoted for SQL
 * @param columns the id's, then one for each field, then those of a child table's key
 * @param childKey null unless an item has many rows in it
 * @param isBroken whether no query may read it. Its changes are owed, if the log can name their
 *     rows
 */
public record Table(
    TableMapping mapping,
    long oid,
    String name,
    Name plainName,
    ServerText text,
    List<Column> columns,
    @Nullable ChildKey childKey,
    boolean isBroken) {
  /** As the log names a table. */
  public record Name(String schema, String table) {}

  /** A letter is never replayed from its own values, so it keeps only the start of each. */
  private static final int MOST_CHARS_IN_A_LETTER = 1000;

  /** Stands for a large value that the log left out because it is unchanged. */
  public static final Object UNCHANGED = Fields.Marker.KEEP;

  /** The log delivers a commit before it shows, and while it waits for a synchronous standby. */
  private static final String OPEN_WRITERS =
      """
      with recursive tree as (select inhrelid from pg_inherits where inhparent = ?::oid
          union select i.inhrelid from pg_inherits i join tree on i.inhparent = tree.inhrelid),
        locks as materialized (select * from pg_locks where granted)
      select transactionid from locks where locktype = 'transactionid' and virtualtransaction in (
        select virtualtransaction from locks where mode not in ('AccessShareLock', 'RowShareLock')
          and database = (select oid from pg_database where datname = current_database())
          and (relation = ?::oid or relation in (select inhrelid from tree)))
      """;

  /**
   * A row's mapped columns: each is its text, null, {@link #UNCHANGED} or {@link
   * ServerText.Unreadable}.
   *
   * @param place names the row within its epoch
   * @param isCreation whether the log says that the id had no row before
   */
  public record Tuple(Table table, Version place, @Nullable Object[] values, boolean isCreation)
      implements Event {
    /** What is kept of a row whose values are not staged, since nothing else counts its bytes. */
    public Tuple abridged() {
      @Nullable Object[] starts = values.clone();
      for (int i = 1; i < starts.length; i++) {
        if (starts[i] instanceof String text) {
          starts[i] = Ascii.truncate(text, MOST_CHARS_IN_A_LETTER, "...");
        }
      }
      return new Tuple(table, place, starts, isCreation);
    }

    /** About what it takes on the heap. */
    public long weight() {
      return weightOf(values);
    }

    @Override
    public boolean comesInOrder() {
      return true;
    }

    public boolean isUsable() {
      try {
        var _ = fields();
        return true;
      } catch (InvalidInputException e) {
        return false;
      }
    }

    /** False if the row does not fit, or leaves out the field that decides. */
    public boolean hides() {
      try {
        return table.mapping().isJudged() && table.mapping().hides(fields());
      } catch (InvalidInputException unfit) {
        return false;
      }
    }

    public @Nullable String idText() {
      return values[0] instanceof String text ? table.columns().getFirst().id(text) : null;
    }

    public ItemId id() {
      String text = idText();
      if (text == null) {
        throw new InvalidInputException(
            values[0] instanceof ServerText.Unreadable id
                ? "the id: " + id.why()
                : "the row has no id");
      }
      return ItemId.of(text);
    }

    public boolean isPartial() {
      return Arrays.asList(values).contains(UNCHANGED);
    }

    public Fields fields() {
      GroupSpec group = table.group();
      @Nullable Object[] fields = new Object[group.fieldSlots()];
      for (int i = 1; i < Math.min(values.length, table.endOfFields()); i++) {
        FieldSpec field = group.fields().get(i - 1);
        if (values[i] instanceof ServerText.Unreadable value) {
          throw new InvalidInputException(field.name() + ": " + value.why());
        }
        fields[field.id()] =
            values[i] instanceof String text
                ? table.columns().get(i).read(text, field, group)
                : values[i];
      }
      Fields encoded = FieldsReader.encode(fields);
      return group.many() ? ChildrenJson.single(encoded, group) : encoded;
    }

    /** The texts of a child's key columns. */
    public List<String> keyTexts() {
      List<String> texts = new ArrayList<>();
      for (int i = table.endOfFields(); i < values.length; i++) {
        if (!(values[i] instanceof String text)) {
          throw new InvalidInputException(
              "the key column " + table.columns().get(i).quoted() + " cannot be read as text");
        }
        texts.add(text);
      }
      return texts;
    }

    /** What tells a child from the others of its item. */
    public String childKey() {
      List<String> texts = keyTexts();
      List<String> parts = new ArrayList<>();
      for (int i = 0; i < texts.size(); i++) {
        Column column = table.columns().get(table.endOfFields() + i);
        if (!column.name().equals(table.mapping().idColumn())) {
          parts.add(column.id(texts.get(i)));
        }
      }
      return Child.keyOf(parts);
    }

    /** What tells a child of a table without a key from the others. Equal rows are numbered. */
    public String keyByValues(int twin) {
      List<String> parts = new ArrayList<>();
      Arrays.stream(values).skip(1).forEach(value -> parts.add(value == null ? "" : "=" + value));
      parts.add(Integer.toString(twin));
      return Child.keyOf(parts);
    }

    /** It is owed if it does not fit. */
    public Child asChild(String key, Version version) {
      try {
        return Child.live(key, version, fields());
      } catch (InvalidInputException unfit) {
        return Child.owed(key, version);
      }
    }

    /** Null if the child belongs to no item, or to an id that no item can have. */
    public @Nullable ItemId item() {
      try {
        return values[0] == null ? null : id();
      } catch (InvalidInputException unusable) {
        return null;
      }
    }

    /** Hands the row to a sink as a put, a creation or an amendment, or as a dead letter. */
    public void stage(Sink sink, Version version, Version ifIncomplete)
        throws InterruptedException {
      sink.take(reading(version, ifIncomplete));
    }

    public Reading reading(Version version, Version ifIncomplete) {
      int group = table.group().id();
      ItemId id = null;
      Change change;
      try {
        id = id();
        change =
            isPartial()
                ? new Change.Amend(id, group, ifIncomplete, fields())
                : isCreation
                    ? new Change.Create(id, group, version, fields())
                    : new Change.Put(id, group, version, fields());
      } catch (InvalidInputException e) {
        String reason = table.mapping().table() + ": " + e.getMessage();
        return Reading.refused(
            abridged(), new Rejection(id, group, id == null ? null : ifIncomplete, reason));
      }
      return Reading.of(this, change);
    }

    @Override
    public String position() {
      return String.format(
          Locale.ROOT,
          "%d-%016X-%d-%s-%s",
          place.part(0),
          place.part(1),
          place.part(2),
          table.group().name(),
          Hashing.farmHashFingerprint64().hashString(idText() + childSuffix(), UTF_8));
    }

    /** A snapshot gives all of an item's children one place. */
    private String childSuffix() {
      return table.childKey() == null ? "" : Arrays.toString(values);
    }

    @Override
    public JsonNode content() {
      ObjectNode row = Json.MAPPER.createObjectNode();
      for (int i = 0; i < values.length; i++) {
        if (values[i] == null || values[i] instanceof String) {
          row.put(table.columns().get(i).name(), (String) values[i]);
        }
      }
      return row;
    }

    @Override
    public boolean canBeReadAgain() {
      return true;
    }
  }

  public static long weightOf(@Nullable Object[] values) {
    long weight = 0;
    for (Object value : values) {
      weight += 48 + (value instanceof String text ? text.length() : 0);
    }
    return weight;
  }

  public Table withColumns(List<Column> others) {
    return new Table(mapping, oid, name, plainName, text, others, childKey, isBroken);
  }

  /** The same, broken. Only its id and its key are taken from the log. */
  Table withoutFields() {
    List<Column> names = new ArrayList<>(columns);
    Collections.fill(names.subList(1, endOfFields()), Column.UNREAD);
    return new Table(mapping, oid, name, plainName, text, names, childKey, true);
  }

  /** A broken table that nothing in the log matches. */
  static Table unfollowed(TableMapping mapping, ServerText text) {
    List<Column> columns = Collections.nCopies(1 + mapping.columns().size(), Column.UNREAD);
    ChildKey key = mapping.group().many() ? new ChildKey(List.of(), true, false) : null;
    return new Table(mapping, 0, mapping.table(), new Name("", ""), text, columns, key, true);
  }

  public boolean isFollowed() {
    return oid != 0;
  }

  /** A row that has only an id. */
  public Tuple naming(ItemId id, Version place) {
    return new Tuple(this, place, new Object[] {id.toString()}, false);
  }

  /** The place among its columns after the last that fills a field. */
  public int endOfFields() {
    return 1 + mapping.columns().size();
  }

  public GroupSpec group() {
    return mapping.group();
  }

  /** Whether a cell of its group holds a takedown. */
  public boolean hides(Cell cell) {
    return cell.fields() != null && mapping.hides(Conversions.convert(group(), cell.fields()));
  }

  public static Table feeding(int group, List<Table> tables) {
    return tables.stream().filter(table -> table.group().id() == group).findFirst().orElseThrow();
  }

  public static Map<ItemId, Tuple> byId(List<Tuple> rows) {
    Map<ItemId, Tuple> byId = new LinkedHashMap<>();
    for (Tuple row : rows) {
      try {
        byId.put(row.id(), row);
      } catch (InvalidInputException unusable) {
        // No item can have this id, so staging holds nothing stale under it.
      }
    }
    return byId;
  }

  /** The transactions that have written to the table or a partition, and do not show yet. */
  public Set<Long> openWriters(Connection connection) throws SQLException {
    String table = Long.toString(oid);
    return new HashSet<>(
        Database.query(
            connection, OPEN_WRITERS, row -> Long.parseLong(row.getString(1)), table, table));
  }

  /** Whether it is a child table whose log may name a child without its item. */
  public boolean needsChildHomes() {
    ChildKey key = childKey();
    return key != null && key.needsOwnRows();
  }
}
