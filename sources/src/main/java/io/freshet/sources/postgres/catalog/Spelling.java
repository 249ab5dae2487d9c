package io.freshet.sources.postgres.catalog;

import io.freshet.model.CaseFolding;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides which columns that ignore case are staged in lower case, so that what is equal in the
 * server is equal here. Keywords are. An id or a link is only if all the tables that meet on it are
 * in this source: any other writer spells it as the table does.
 */
final class Spelling {
  private Spelling() {}

  /** The table with each column's folding chosen, given all the source's tables. */
  static Table settle(Table table, List<Table> all) {
    List<Column> columns = new ArrayList<>(table.columns());
    columns.set(0, key(table).foldedBy(ofIds(table, all)));
    for (int i = 1; i < table.endOfFields(); i++) {
      FieldSpec field = table.group().fields().get(i - 1);
      FieldRef place = new FieldRef(table.group().id(), field.id());
      Column column = columns.get(i);
      if (table.mapping().links().contains(place)) {
        columns.set(i, column.foldedBy(ofLink(place, all)));
      } else if (field.type() == FieldType.KEYWORD) {
        columns.set(i, column.foldedBy(column.equality()));
      }
    }
    return table.withColumns(columns);
  }

  /** Changes whenever a row that has not changed would be staged with other values. */
  static List<Object> identity(Table table) {
    List<Object> parts = new ArrayList<>();
    table.columns().forEach(column -> parts.add(List.of(column.identity(), column.folding())));
    if (table.columns().stream().anyMatch(Column::hasSpellings)) {
      parts.add(
          table.group().hideWhen().entrySet().stream()
              .flatMap(rule -> rule.getValue().stream().map(value -> rule.getKey() + ":" + value))
              .sorted()
              .toList());
    }
    return parts;
  }

  private static CaseFolding ofIds(Table table, List<Table> all) {
    FieldRef link = table.group().link();
    if (link != null) {
      boolean linkIsHere = all.stream().anyMatch(other -> other.group().id() == link.group());
      return linkIsHere ? ofLink(link, all) : CaseFolding.NONE;
    }
    List<Table> ofItems = all.stream().filter(other -> other.group().link() == null).toList();
    boolean meet = ofItems.stream().anyMatch(other -> other.oid() != table.oid());
    return meet ? shared(ofItems) : CaseFolding.NONE;
  }

  private static CaseFolding ofLink(FieldRef link, List<Table> all) {
    List<Table> parents = all.stream().filter(table -> link.equals(table.group().link())).toList();
    long linkedGroups = all.getFirst().mapping().links().stream().filter(link::equals).count();
    return parents.size() == linkedGroups ? shared(parents) : CaseFolding.NONE;
  }

  /** The folding that merges no two rows of any of the tables. */
  private static CaseFolding shared(List<Table> tables) {
    Optional<CaseFolding> weakest =
        tables.stream().map(table -> key(table).equality()).sorted().findFirst();
    return weakest.orElse(CaseFolding.NONE);
  }

  private static Column key(Table table) {
    return table.columns().getFirst();
  }
}
