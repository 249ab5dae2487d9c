package io.freshet.cli.files;

import com.google.common.io.Files;
import io.freshet.storage.Location;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A file's rows, with the cells as the file has them. */
interface Table extends Closeable {
  int SAMPLE_ROWS = 1000;

  /** The columns' names. JSON Lines adds to them as new keys appear. */
  List<String> header();

  /** The next row that is not empty; null after the last. */
  @Nullable Row next() throws IOException;

  /** The next rows, as many as show how the file is written. */
  default List<Row> firstRows() throws IOException {
    List<Row> rows = new ArrayList<>();
    for (Row row; rows.size() < SAMPLE_ROWS && (row = next()) != null; ) {
      rows.add(row);
    }
    return rows;
  }

  /** How much of the file has been read, from 0 to 1. */
  double progress();

  /** Whether the format tells strings, numbers and lists apart. In CSV every cell is text. */
  default boolean isTyped() {
    return true;
  }

  /** Whether each row names its own columns, and so may spell them in its own way. */
  default boolean namesColumnsByRow() {
    return false;
  }

  default boolean isTabSeparated() {
    return false;
  }

  /** Whether 1.234 may be taken as a fraction without further evidence. */
  default boolean impliesDecimalPoint() {
    return true;
  }

  /**
   * @param id finds the header of a CSV file
   * @param wanted says which columns a Parquet file needs to decode
   */
  static Table open(Location file, FileOptions options, Column id, Predicate<String> wanted)
      throws IOException {
    String name = file.toString().toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
    FileOptions.Format byName =
        switch (Files.getFileExtension(name)) {
          case "jsonl", "ndjson", "json" -> FileOptions.Format.JSONL;
          case "parquet", "pq" -> FileOptions.Format.PARQUET;
          default -> FileOptions.Format.CSV;
        };
    return switch (Objects.requireNonNullElse(options.format, byName)) {
      case PARQUET -> new ParquetTable(file, wanted);
      case JSONL -> new JsonLinesTable(new TextFile(file, options.encoding));
      case CSV -> new CsvTable(new TextFile(file, options.encoding), id, options);
    };
  }

  /** Whether the file marks a column's strings, or those in its lists, as JSON documents. */
  default boolean holdsJsonText(int column) {
    return false;
  }
}
