package io.freshet.sources.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.ChangeReader;
import io.freshet.model.json.Json;
import io.freshet.model.json.RecordWriter;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * A complete import's row of the owner that a tombstone has refused. A gap may have lost the id's
 * new creation, so the row joins the {@link RefusedRows} of the gap's source.
 *
 * @param content the line of a write
 */
public record ImportedRow(JsonNode content) implements Event {
  /** A refused row's position also holds its id. */
  static final String POSITION = "import:";

  /** Keeps those that are newer than their tombstones, by their versions or by their fence. */
  public static void keep(Context context, Activity source, List<Change.Valued> refused)
      throws InterruptedException {
    Map<Target, Row> rows = Target.read(context, refused.stream().map(Target::of).toList());
    Map<Event, Rejection> letters = new LinkedHashMap<>();
    for (Change.Valued value : refused) {
      Row row = requireNonNull(rows.get(Target.of(value)));
      boolean wasReadSince =
          value instanceof Change.Found found
              && row.cell(value.group()).changedAt() <= found.readAfter();
      if (row.isDeleted() && (wasReadSince || value.version().isAfter(row.deletedAt()))) {
        letters.put(
            of(context.configuration(), value), RefusedRows.rejection(value, row.deletedAt()));
      }
    }
    var _ = new DeadLetters(context, source).keep(letters);
  }

  private static ImportedRow of(Configuration configuration, Change.Valued value) {
    GroupSpec group = requireNonNull(configuration.group(value.group()));
    return new ImportedRow(
        Json.readExactTree(
            Json.render(out -> {
              out.writeStartObject();
              out.writeStringProperty("id", value.id().toString());
              out.writeStringProperty("group", group.name());
              RecordWriter.writeVersion(out, "version", value.version());
              out.writeName("fields");
              RecordWriter.writeFields(out, group, value.fields());
              out.writeEndObject();
            })));
  }

  /**
   * Reads a letter that is no event of its source's. Unless it is such a row, it stays as it is.
   */
  public static Reading reread(Configuration configuration, Letter letter) {
    if (!letter.whole() || !letter.eventPosition().startsWith(POSITION)) {
      return letter.unread();
    }
    byte[] line = letter.event().getBytes(UTF_8);
    try {
      return Reading.of(
          new ImportedRow(Json.readExactTree(line)),
          new ChangeReader(configuration).read(line, 0, line.length));
    } catch (InvalidInputException e) {
      return letter.unread();
    }
  }

  @Override
  public String position() {
    return POSITION;
  }

  @Override
  public boolean canBeReadAgain() {
    return false;
  }
}
