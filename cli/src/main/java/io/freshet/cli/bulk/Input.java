package io.freshet.cli.bulk;

import com.google.common.collect.Comparators;
import io.freshet.cli.files.Column;
import io.freshet.cli.files.DataFiles;
import io.freshet.cli.files.EmptyFileException;
import io.freshet.cli.files.FileOptions;
import io.freshet.cli.files.Row;
import io.freshet.cli.files.TypedRows;
import io.freshet.model.InvalidInputException;
import io.freshet.storage.Location;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The rows of a file, or of all the files under a folder in the order of their names. */
final class Input implements Closeable {
  private final List<Location> files;
  private final List<Column> columns;
  private final FileOptions options;
  private int opened;
  private @Nullable TypedRows rows;

  Input(Location path, List<Column> columns, FileOptions options) throws IOException {
    this.files = DataFiles.under(path, columns);
    this.columns = columns;
    this.options = options;
  }

  /** The same for the same files, unchanged. A pipe is never the same twice. */
  String fingerprint() throws IOException {
    StringBuilder text = new StringBuilder();
    for (Location file : files) {
      Location.Facts facts = file.facts();
      text.append(
          facts != null
              ? List.of(file.real(), facts.size(), facts.writtenAt(), String.valueOf(facts.seal()))
              : UUID.randomUUID());
    }
    return text.append(options).append(columns).toString();
  }

  /** How long ago the oldest file was last written. A pipe is being written now. */
  Duration age() throws IOException {
    Instant now = Instant.now();
    Instant oldest = now;
    for (Location file : files) {
      Location.Facts facts = file.facts();
      if (facts != null) {
        oldest = Comparators.min(oldest, facts.writtenAt());
      }
    }
    return Duration.between(oldest, now);
  }

  @Nullable Row next() {
    try {
      Row row = rows == null ? null : rows.next();
      while (row == null && opened < files.size()) {
        row = openNext() ? Objects.requireNonNull(rows).next() : null;
      }
      return row;
    } catch (InvalidInputException | IOException | UncheckedIOException e) {
      throw new InvalidInputException(file() + ": " + e.getMessage());
    }
  }

  /** The file of the last row. */
  Location file() {
    return files.get(opened - 1);
  }

  double progress() {
    return rows == null ? 0 : (opened - 1 + rows.progress()) / files.size();
  }

  @Override
  public void close() throws IOException {
    if (rows != null) {
      rows.close();
      rows = null;
    }
  }

  /** Says whether the file has anything to read. Exports leave empty parts among their others. */
  private boolean openNext() throws IOException {
    close();
    Location file = files.get(opened++);
    if (files.size() > 1 && file.size() == 0) {
      return false;
    }
    try {
      rows = TypedRows.open(file, columns, options);
    } catch (EmptyFileException e) {
      if (files.size() == 1) {
        throw e;
      }
      return false;
    }
    return true;
  }
}
