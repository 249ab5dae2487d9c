package io.freshet.cli.files;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A row replaces its whole group, so a column that a file lacks would erase its field, and with it
 * perhaps a takedown. That takes the user's word.
 */
final class AbsentColumns {
  private final Location file;
  private final Table table;
  private final List<Column> columns;
  private final FileOptions options;

  AbsentColumns(Location file, Table table, List<Column> columns, FileOptions options) {
    this.file = file;
    this.table = table;
    this.columns = columns;
    this.options = options;
  }

  /**
   * @param absent the wanted columns that the file's first rows lack
   */
  void refuse(List<Column> absent) throws IOException {
    List<Column> missing = new ArrayList<>();
    for (Column column : absent) {
      refuseIfPartition(column);
      if (column.required()) {
        throw unknown(column);
      }
      if (!column.header().isEmpty()) {
        missing.add(column);
      }
    }
    // The user's word excuses an absence, but not a misspelling or a file of other things.
    if (!hasNoField(missing)) {
      missing.removeIf(column -> isSaidToBeRare(column) && nearName(column) == null);
    }
    dropThoseFurtherDown(missing);
    missing.forEach(this::refuseIfMisspelt);
    if (hasNoField(missing)) {
      throw new InvalidInputException(
          "none of the columns %s is one of the group's fields %s; match them with --column FIELD=COLUMN"
              .formatted(table.header(), missing.stream().map(Column::name).toList()));
    }
    List<String> fields =
        missing.stream().filter(column -> !isSaidToBeRare(column)).map(Column::name).toList();
    if (!fields.isEmpty()) {
      throw new InvalidInputException(
          "the file has no column for %s. Each row replaces its whole group, so that would be erased. If the export leaves out a column where it has no value, as a table's older files do, say so with %s. To erase it in every row of every file, say %s"
              .formatted(
                  String.join(", ", fields),
                  flags("--column %1$s=%1$s", fields),
                  flags("--column %s=", fields)));
    }
  }

  private boolean hasNoField(List<Column> missing) {
    return columns.stream()
        .allMatch(
            column -> column.required() || column.header().isEmpty() || missing.contains(column));
  }

  private static String flags(String form, List<String> fields) {
    return fields.stream().map(form::formatted).collect(Collectors.joining(" "));
  }

  /** An export that is partitioned by a column has its value only in a folder's name. */
  private void refuseIfPartition(Column column) {
    for (Location folder = file.parent(); folder != null; folder = folder.parent()) {
      String name = folder.name();
      if (name.contains("=") && column.isCalled(name.substring(0, name.indexOf('=')))) {
        throw new InvalidInputException(
            "the file lacks the partition column %s, which only the folder %s gives. Export the rows with that column in the files"
                .formatted(column.header(), Names.quote(name)));
      }
    }
  }

  private boolean isSaidToBeRare(Column column) {
    return column.name().equals(options.columns.get(column.name()));
  }

  /** JSON Lines may leave a key out of most rows. A pipe cannot be read twice to find it. */
  private void dropThoseFurtherDown(List<Column> missing) throws IOException {
    if (missing.isEmpty() || !table.namesColumnsByRow() || !file.isFile()) {
      return;
    }
    try (Table ahead = Table.open(file, options, columns.getFirst(), _ -> true)) {
      for (int seen = 0; !missing.isEmpty() && ahead.next() != null; ) {
        while (seen < ahead.header().size()) {
          String key = ahead.header().get(seen++);
          missing.removeIf(column -> column.isCalled(key));
        }
      }
    }
  }

  private void refuseIfMisspelt(Column column) {
    if (!column.header().equals(column.name())) {
      throw unknown(column);
    }
    String near = nearName(column);
    if (near != null) {
      throw new InvalidInputException(
          "no column is called %1$s, but %2$s is close. Use it with --column %1$s=%2$s, or erase the field in every row of every file with --column %1$s="
              .formatted(column.name(), Names.quote(near)));
    }
  }

  private @Nullable String nearName(Column column) {
    List<String> spare =
        table.header().stream()
            .filter(header ->
                !header.isBlank() && columns.stream().noneMatch(any -> any.isCalled(header)))
            .toList();
    return Names.nearest(
        column.header(),
        spare.stream()
            .filter(header -> !isSaidToBeRare(column) || isAkin(column.header(), header))
            .toList());
  }

  /** {@code status} or {@code tate} may stand for {@code state}; {@code date} is another word. */
  private static boolean isAkin(String name, String header) {
    String wanted = Column.fold(name);
    String found = Column.fold(header);
    return wanted.regionMatches(0, found, 0, 1) || wanted.endsWith(found) || found.endsWith(wanted);
  }

  private InvalidInputException unknown(Column column) {
    return new InvalidInputException(
        Names.unknown("column", column.header(), table.header())
            + (column.equals(columns.getFirst()) ? " (see --column id=NAME)" : ""));
  }
}
