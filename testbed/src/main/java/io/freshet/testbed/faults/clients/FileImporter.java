package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Question;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Imports one file after another with {@code freshet import}, and looks for each at once. */
final class FileImporter implements Client {
  private final Recorder recorder;
  private final Access access;
  private final Path file;
  private final List<Item> items;
  private long version = 1;
  private boolean written;

  FileImporter(Recorder recorder, Access access, Path dir, String run) {
    this.recorder = recorder;
    this.access = access;
    file = dir.resolve(run + ".csv");
    items = Item.Pool.FILED.items(run);
  }

  @Override
  public void start(Pacer pacer) {
    pacer.writeSingly(Duration.ofSeconds(2), _ -> this::importFile);
  }

  /** A job that was left unfinished must be finished, or the final state would be open. */
  @Override
  public void awaitArrival() {
    if (written) {
      importFile();
    }
  }

  /** After a failure the same file is imported again, which resumes its job. */
  private void importFile() {
    List<Change> rows =
        items.stream()
            .map(it -> Change.versioned(Change.Kind.BULK, it, Group.CATALOG, version))
            .toList();
    if (!written) {
      write(rows);
    }
    long start = recorder.now();
    Access.Exit exit =
        access.run("import", file.toString(), "--group=catalog", "--version-column=rank");
    written = exit.code() != 0;
    recorder.wrote(start, rows, written ? Event.Answer.NONE : Event.Answer.IMPORTED);
    if (!written) {
      recorder.ask(recorder.nextNode(), new Question(Question.Kind.IMPORTED, items, version++));
    } else if (!exit.asksForRerun()) {
      recorder.failed("import: " + exit);
    }
  }

  private void write(List<Change> rows) {
    List<String> columns = List.of("title", "pool", "rank", "origin", "creator");
    List<String> lines = new ArrayList<>(List.of("id," + String.join(",", columns)));
    for (Change row : rows) {
      JsonNode fields = row.toJson().path("fields");
      lines.add(
          columns.stream()
              .map(column -> fields.path(column).asString(""))
              .collect(Collectors.joining(",", row.item() + ",", "")));
    }
    try {
      Files.write(file, lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
