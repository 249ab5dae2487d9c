package io.freshet.sources.kafka.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import io.freshet.model.Child;
import io.freshet.model.ItemId;
import io.freshet.sources.kafka.decode.KeyShape;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.ArrayList;
import java.util.List;

/**
 * The tables that have filled a group of children, each with the shape of its key, as the control
 * group keeps them. A table's place in the list is part of its children's keys, so it only grows.
 * The first has the plain keys of release 0.5.0.
 */
public record ChildTables(List<Table> tables) {
  static final ChildTables NONE = new ChildTables(List.of());

  /** Sorts before any printable character, so that children stay in the order of their values. */
  private static final char SEPARATOR = 0x1f;

  /**
   * @param source empty unless another of the group's sources has a topic of this name
   * @param table as places name it; 0 unless only that tells the topic's tables apart
   */
  record Name(String source, String topic, int table) {
    /** Stands for all the tables that shared the plain keys before they were told apart. */
    static final Name ANY = new Name("", "", 0);
  }

  /**
   * @param sinceMillis the database's time of its first event
   */
  public record Table(Name name, KeyShape key, long sinceMillis) {
    List<String> columns() {
      return key.columns();
    }
  }

  public static Stored<ChildTables> stored(Context context, int group) {
    return new Stored<>(context.metadata(), "sources/child-tables/" + group, ChildTables.class);
  }

  /** The key of a row of the table at this place. */
  static ItemId keyOf(ItemId plain, int index) {
    if (index == 0) {
      return plain;
    }
    String key = plain.toString() + SEPARATOR + index;
    return ItemId.of(
        key.getBytes(UTF_8).length <= Child.MAX_KEY_BYTES ? key : Child.keyOf(List.of(key)));
  }

  /**
   * The table at a place, as another sees it. Each made its plain keys of its own first columns.
   */
  Table at(int index, Table own) {
    Table table = tables.get(index);
    return table.name().equals(Name.ANY)
        ? new Table(
            Name.ANY, Iterables.find(tables, each -> each.name().equals(own.name())).key(), 0)
        : table;
  }

  /** Negative if it is not listed. */
  int indexOf(Table table) {
    return Iterables.indexOf(
        tables, each -> each.name().equals(table.name()) && each.key().equals(table.key()));
  }

  /** The table may have had another key, so a change that finds no row may be of one under that. */
  ChildTables withUnknownKeyOf(Name name) {
    return with(new Table(name, KeyShape.NONE, 0), true);
  }

  /**
   * @param isAlone whether no other table fills the group
   */
  ChildTables with(Table table, boolean isAlone) {
    if (indexOf(table) >= 0) {
      return this;
    }
    List<Table> all = new ArrayList<>(tables);
    if (all.isEmpty() && !isAlone) {
      all.add(new Table(Name.ANY, table.key(), 0));
    }
    all.add(table);
    return new ChildTables(all);
  }
}
