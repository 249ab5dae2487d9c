package io.freshet.cli.files;

import io.freshet.model.config.Names;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a JSON line that leaves out a field which can hide its item from one that has it under a
 * new name. An unknown key is no such name if any line has it beside the field.
 */
final class RenamedKeys {
  private final Location file;
  private final FileOptions options;
  private final List<Column> columns;
  private final Column guarded;
  private final Set<String> seenBeside = new HashSet<>();
  private final Keys keys;
  private boolean hasReadAhead;

  RenamedKeys(
      Location file, FileOptions options, Table table, List<Column> columns, Column guarded) {
    this.file = file;
    this.options = options;
    this.columns = columns;
    this.guarded = guarded;
    keys = new Keys(table);
  }

  void study(Row raw) {
    var _ = keys.suspectIn(raw);
  }

  /** Why the line cannot be used; null if it can. */
  @Nullable String problemOf(Row raw) throws IOException {
    String suspect = keys.suspectIn(raw);
    if (suspect != null && !hasReadAhead && file.isFile()) {
      readAhead();
      suspect = keys.suspectIn(raw);
    }
    return suspect == null
        ? null
        : "the row has no %s, and the unknown key %s may be its new name. If the export leaves it out where it has no value, write it as null, or say --column %s=%1$s"
            .formatted(guarded.header(), Names.quote(suspect), guarded.name());
  }

  private void readAhead() throws IOException {
    hasReadAhead = true;
    try (Table ahead = Table.open(file, options, columns.getFirst(), _ -> true)) {
      Keys all = new Keys(ahead);
      for (Row row = ahead.next(); row != null; row = ahead.next()) {
        var _ = all.suspectIn(row);
      }
    }
  }

  /** What the places of one reading's growing header stand for. */
  private final class Keys {
    private final Table table;
    private final BitSet ofField = new BitSet();
    private final BitSet unknown = new BitSet();
    private int sorted;

    Keys(Table table) {
      this.table = table;
    }

    /** It notes the keys of a line that has the field. */
    @Nullable String suspectIn(Row raw) {
      for (; sorted < table.header().size(); sorted++) {
        String key = table.header().get(sorted);
        ofField.set(sorted, guarded.isCalled(key));
        unknown.set(
            sorted,
            columns.stream()
                .noneMatch(column -> column.isCalled(key) || column.name().equals(key)));
      }
      IntStream others = unknown.stream().filter(raw::names);
      if (ofField.stream().anyMatch(raw::names)) {
        others.forEach(place -> seenBeside.add(table.header().get(place)));
        return null;
      }
      return others
          .mapToObj(table.header()::get)
          .filter(key -> !seenBeside.contains(key))
          .findFirst()
          .orElse(null);
    }
  }
}
