package io.freshet.model.json;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Marks;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;

/**
 * A backup's line: one cell with its marks, and without its sequences. It begins with {@code cell},
 * the group's name, so that it restores under any ids.
 */
public final class SavedCells {
  static final String FIRST_KEY = "cell";

  private SavedCells() {}

  /** Writes the cell's value as the configuration has its group now. */
  public static byte[] write(
      Configuration configuration, GroupSpec group, Change.RestoreCell saved) {
    Cell cell = saved.cell();
    return Json.render(out -> {
      out.writeStartObject();
      out.writeStringProperty(FIRST_KEY, group.name());
      out.writeStringProperty("id", saved.id().toString());
      RecordWriter.writeVersion(out, "deleted", saved.deletedAt());
      RecordWriter.writeVersion(out, "version", cell.version());
      RecordWriter.writeVersion(out, "owed", cell.owed());
      writeFlag(out, "bulk", cell.bulk());
      writeMarks(out, group, cell.marks());
      Fields value = cell.fields();
      if (value != null) {
        RecordWriter.writeFields(
            out.writeName("fields"),
            group,
            configuration.isReshaped(group) ? Conversions.convert(group, value) : value);
      }
      out.writeEndObject();
    });
  }

  private static void writeMarks(JsonGenerator out, GroupSpec group, Marks marks) {
    RecordWriter.writeVersion(out, "given", marks.given());
    RecordWriter.writeVersion(out, "shown", marks.shown());
    RecordWriter.writeVersion(out, "streamed", marks.streamed());
    RecordWriter.writeVersion(out, "absent_at", marks.absentAt());
    writeFlag(out, "withdrawn", marks.withdrawnAt() != 0);
    writeFlag(out, "replayed", marks.replayed());
    // A width counts field ids, which a new cluster gives out in the file's order.
    if (marks.width() != 0
        && IntStream.range(0, group.fields().size())
            .allMatch(at -> group.fields().get(at).id() == at)) {
      out.writeNumberProperty("width", marks.width());
    }
    Change.Place lastDelete = marks.lastDelete();
    if (lastDelete != null) {
      out.writeNumberProperty("delete_stream", lastDelete.stream());
      out.writeNumberProperty("delete_offset", lastDelete.offset());
    }
  }

  private static void writeFlag(JsonGenerator out, String name, boolean set) {
    if (set) {
      out.writeBooleanProperty(name, true);
    }
  }

  /** Reads the rest of a line whose first key has been read. */
  static Change read(JsonParser in, Configuration configuration) {
    in.nextToken();
    GroupSpec group = ChangeReader.group(configuration, text(in));
    Map<String, Version> versions = new HashMap<>();
    Map<String, Long> numbers = new HashMap<>();
    Set<String> flags = new HashSet<>();
    ItemId id = null;
    Fields fields = null;
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      switch (name) {
        case "id" -> id = ItemId.of(text(in));
        case "fields" -> fields = FieldsReader.read(in, group);
        case "deleted", "version", "owed", "given", "shown", "streamed", "absent_at" ->
            versions.put(name, VersionJson.read(in));
        case "width", "delete_stream", "delete_offset" ->
            numbers.put(name, ValueReader.integer(in));
        case "bulk", "withdrawn", "replayed" -> flags.add(ValueReader.flag(in) ? name : "");
        default -> throw new InvalidInputException("a saved cell has no key " + Names.quote(name));
      }
    }
    if (id == null || (fields != null) != versions.containsKey("version")) {
      throw new InvalidInputException("a saved cell needs its id, and fields if it has a version");
    }
    Marks marks =
        new Marks(
            versions.get("given"),
            versions.get("shown"),
            versions.get("streamed"),
            Math.clamp(numbers.getOrDefault("width", 0L), 0, group.fieldSlots()),
            flags.contains("withdrawn") ? 1 : 0,
            versions.get("absent_at"),
            flags.contains("replayed"),
            place(numbers.get("delete_stream"), numbers.get("delete_offset")));
    Cell cell =
        new Cell(
            group.id(),
            0,
            versions.get("version"),
            versions.get("owed"),
            flags.contains("bulk"),
            0,
            fields,
            marks);
    return new Change.RestoreCell(id, cell, versions.get("deleted"));
  }

  private static String text(JsonParser in) {
    return ValueReader.string(in, "a name", ValueReader.MAX_KEYWORD_BYTES);
  }

  private static Change.@Nullable Place place(@Nullable Long stream, @Nullable Long offset) {
    return stream == null || offset == null ? null : new Change.Place(stream, offset);
  }
}
