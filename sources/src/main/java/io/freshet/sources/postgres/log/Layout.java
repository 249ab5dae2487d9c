package io.freshet.sources.postgres.log;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import io.freshet.model.Version;
import io.freshet.sources.postgres.catalog.ChildKey;
import io.freshet.sources.postgres.catalog.Column;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.wire.PgOutput;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A mapped table, and where the log has each of its columns.
 *
 * @param indexes -1 for a column that the log lacks, or has with another type
 * @param namesRows whether the log gives the id of every row that it changes
 * @param flaw how the log differs from the table as it was mapped; null if it does not
 */
record Layout(
    Table table,
    PgOutput.Relation relation,
    int[] indexes,
    boolean namesRows,
    boolean retyped,
    @Nullable String flaw) {
  /** The oid of {@code char(n)}, whose values lose their padding when they get another type. */
  private static final long PADDED_TYPE = 1042;

  /** Those of the tables that have the relation's oid or its name. */
  static List<Layout> of(PgOutput.Relation relation, List<Table> tables) {
    return tables.stream()
        .filter(table -> table.oid() == relation.oid() || table.plainName().equals(relation.name()))
        .map(table -> of(relation, table))
        .toList();
  }

  private static Layout of(PgOutput.Relation relation, Table table) {
    List<Column> columns = table.columns();
    int[] indexes =
        columns.stream().map(Column::name).mapToInt(relation.columns()::indexOf).toArray();
    String id = columns.getFirst().name();
    ChildKey key = table.childKey();
    boolean namesRows =
        relation.identity().containsAll(key == null ? List.of(id) : key.identity(id));
    String flaw = namesRows ? null : "the replica identity of " + table.name() + " lacks its id";
    boolean retyped = false;
    for (int i = 0; i < indexes.length; i++) {
      if (indexes[i] < 0 && !columns.get(i).attribute().isGenerated()) {
        flaw =
            "the change log of %s lacks the column %s; is it dropped, or left out of the publication?"
                .formatted(table.name(), columns.get(i).quoted());
      } else if (indexes[i] >= 0 && relation.types().get(indexes[i]) != columns.get(i).type()) {
        retyped = true;
        // Only the text of the id and of a child's key is still of use, as the row's name.
        indexes[i] = i == 0 || i >= table.endOfFields() ? indexes[i] : -1;
      }
    }
    return new Layout(table, relation, indexes, namesRows, retyped, flaw);
  }

  /** Whether the relation is the table as it was mapped, under that name and with those types. */
  boolean isAsMapped() {
    return table.oid() == relation.oid() && table.plainName().equals(relation.name()) && !retyped;
  }

  /**
   * Whether the relation stood for the table in an earlier epoch: while it had the name that was
   * mapped then, or after it was renamed to the one that is mapped now. Under any other name it may
   * be an idle copy that is being loaded.
   */
  boolean wasMappedIn(Epoch.Span span) {
    boolean hasPresentName = table.plainName().equals(relation.name());
    return span.tables().stream()
        .filter(then -> then.group() == table.group().id() && !then.names().isEmpty())
        .findAny()
        .map(then ->
            then.names().contains(relation.name())
                || (hasPresentName && Objects.equals(then.table(), relation.oid())))
        .orElse(hasPresentName);
  }

  /** Whether the relation is the table now, and was in an earlier epoch, under whatever name. */
  boolean isTheTableOf(Epoch.Span span) {
    return table.oid() == relation.oid()
        && span.tables().stream()
            .anyMatch(then ->
                then.group() == table.group().id() && Objects.equals(then.table(), relation.oid()));
  }

  /** An insert has its whole row, whatever the replica identity. */
  boolean names(PgOutput.RowChange change) {
    return namesRows || (change.inserts() && indexes[0] >= 0);
  }

  /** Whether the log gives the key of the child that is changed, and the item that it has now. */
  boolean namesChild(PgOutput.RowChange change) {
    ChildKey key = table.childKey();
    return key != null
        && !key.isMissing()
        && (change.inserts() ? relation.columns() : relation.identity()).containsAll(key.columns())
        && (change.after() == null || indexes[0] >= 0);
  }

  /** Whether own rows know the children's items: as the table is now, or as it was in the log. */
  boolean usesOwnRows() {
    return table.needsChildHomes() || !relation.identity().contains(table.mapping().idColumn());
  }

  boolean isWhole() {
    return !Ints.contains(indexes, -1);
  }

  /**
   * The mapped columns of a row in the log. One that the log lacks is {@link Table#UNCHANGED}.
   *
   * @param before the old row, which may hold what the new one leaves out
   */
  Table.@Nullable Tuple tuple(
      @Nullable Object @Nullable [] columns, Table.@Nullable Tuple before, Version version) {
    if (columns == null) {
      return null;
    }
    @Nullable Object[] values = new Object[indexes.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = indexes[i] < 0 ? Table.UNCHANGED : columns[indexes[i]];
      if (retyped
          && values[i] instanceof String text
          && relation.types().get(indexes[i]) == PADDED_TYPE
          && table.columns().get(i).type() != PADDED_TYPE) {
        values[i] = CharMatcher.is(' ').trimTrailingFrom(text);
      }
      if (Table.UNCHANGED.equals(values[i]) && before != null && before.values()[i] != null) {
        values[i] = before.values()[i];
      }
    }
    return new Table.Tuple(table, version, values, false);
  }
}
