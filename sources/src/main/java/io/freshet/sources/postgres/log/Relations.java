package io.freshet.sources.postgres.log;

import static java.util.Objects.requireNonNull;

import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.wire.PgOutput;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What one stream has said of its relations, by their oids. */
final class Relations {
  private final List<Table> tables;
  private final Map<Long, List<Layout>> layouts = new HashMap<>();
  private final Map<Long, BitSet> mappedColumns = new HashMap<>();

  Relations(List<Table> tables) {
    this.tables = tables;
  }

  void describe(PgOutput.Relation relation) {
    List<Layout> found = Layout.of(relation, tables);
    BitSet columns = new BitSet();
    for (Layout layout : found) {
      IntStream.of(layout.indexes()).filter(index -> index >= 0).forEach(columns::set);
    }
    layouts.put(relation.oid(), found);
    mappedColumns.put(relation.oid(), columns);
  }

  List<Layout> layouts(long oid) {
    return requireNonNull(layouts.get(oid));
  }

  BitSet mappedColumns(long oid) {
    return requireNonNull(mappedColumns.get(oid));
  }
}
