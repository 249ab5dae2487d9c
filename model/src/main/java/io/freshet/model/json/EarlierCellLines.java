package io.freshet.model.json;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.KnownFields;
import io.freshet.model.Marks;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Reads a line of a backup of 0.3.0 or 0.4.0: one cell with its marks. It begins with {@code cell},
 * the group's name. Nothing writes such lines any more, so a new mark needs no key here.
 */
final class EarlierCellLines {
  static final String FIRST_KEY = "cell";

  private EarlierCellLines() {}

  /** Reads the rest of a line whose first key has been read. */
  static Change read(JsonParser in, Configuration configuration) {
    in.nextToken();
    GroupSpec group = ChangeReader.group(configuration, text(in));
    Map<String, Version> versions = new HashMap<>();
    Map<String, Long> numbers = new HashMap<>();
    Set<String> flags = new HashSet<>();
    ItemId id = null;
    Fields fields = null;
    KnownFields known = null;
    List<Marks.Inherited> inherited = List.of();
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      switch (name) {
        case "id" -> id = ItemId.of(text(in));
        case "fields" -> fields = FieldsReader.readStored(in, group);
        case "deleted", "version", "owed", "given", "shown", "streamed", "absent_at", "replaced" ->
            versions.put(name, VersionJson.read(in));
        case "unknown" -> known = readUnknownFields(in, group);
        case "inherited" -> inherited = readInherited(in, configuration);
        case "width",
            "delete_epoch",
            "delete_table",
            "delete_millis",
            "delete_position",
            "delete_stream",
            "delete_offset",
            "creation_epoch",
            "creation_table",
            "creation_millis",
            "creation_position",
            "creation_stream",
            "creation_offset",
            "replaced_digest",
            "replaced_epoch",
            "replaced_table",
            "replaced_millis",
            "replaced_position",
            "replaced_stream",
            "replaced_offset",
            "value_epoch",
            "value_table",
            "value_millis",
            "value_position",
            "value_stream",
            "value_offset" ->
            numbers.put(name, ValueReader.integer(in));
        case "bulk", "withdrawn", "replayed", "gone", "streamed_delete", "fetched" ->
            flags.add(ValueReader.flag(in) ? name : "");
        default -> throw new InvalidInputException("a saved cell has no key " + Names.quote(name));
      }
    }
    if (id == null || (fields != null) != versions.containsKey("version")) {
      throw new InvalidInputException("a saved cell needs its id, and fields if it has a version");
    }
    if (known == null) {
      // Format 3 counted field ids, where those were in the file's order.
      int width = Math.clamp(numbers.getOrDefault("width", 0L), 0, group.fieldSlots());
      known = KnownFields.AS_IN_VALUE.withWidth(width);
    }
    Marks marks =
        new Marks(
            versions.get("given"),
            versions.get("shown"),
            versions.get("streamed"),
            fields == null ? known : known.asMarkOf(fields),
            flags.contains("withdrawn") ? 1 : 0,
            versions.get("absent_at"),
            flags.contains("replayed"),
            place(numbers, "delete"),
            place(numbers, "creation"),
            place(numbers, "value"),
            flags.contains("gone"),
            flags.contains("streamed_delete"),
            flags.contains("fetched"),
            0,
            Marks.NONE.lineage(),
            inherited,
            Optional.ofNullable(replaced(versions.get("replaced"), numbers)).stream().toList(),
            0,
            null,
            null,
            null,
            null,
            false,
            Marks.NONE.earlier(),
            Marks.NONE.lastStated());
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

  private static KnownFields readUnknownFields(JsonParser in, GroupSpec group) {
    if (!in.isExpectedStartArrayToken()) {
      throw new InvalidInputException("a saved cell's unknown fields are a list of names");
    }
    Set<String> unknown = new HashSet<>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      unknown.add(text(in));
    }
    return KnownFields.of(
        group.fieldSlots(),
        id ->
            group.fields().stream()
                .anyMatch(field -> field.id() == id && !unknown.contains(field.name())));
  }

  private static List<Marks.Inherited> readInherited(JsonParser in, Configuration configuration) {
    List<Marks.Inherited> inherited = new ArrayList<>();
    boolean isList = in.isExpectedStartArrayToken();
    while (isList && in.nextToken() == JsonToken.START_ARRAY) {
      in.nextToken();
      GroupSpec group = ChangeReader.group(configuration, text(in));
      in.nextToken();
      Version version = VersionJson.read(in);
      in.nextToken();
      inherited.add(new Marks.Inherited(group.id(), version, VersionJson.read(in)));
      isList = in.nextToken() == JsonToken.END_ARRAY;
    }
    if (!isList || !in.hasToken(JsonToken.END_ARRAY)) {
      throw new InvalidInputException(
          "a saved cell's inherited values are lists of a group and two versions");
    }
    return List.copyOf(inherited);
  }

  private static String text(JsonParser in) {
    return ValueReader.string(in, "a name", ValueReader.MAX_KEYWORD_BYTES);
  }

  private static Marks.@Nullable Replaced replaced(
      @Nullable Version version, Map<String, Long> numbers) {
    // Its digest goes by the fields' ids, which these lines do not give.
    return version == null
        ? null
        : new Marks.Replaced(version, Marks.Replaced.UNKNOWN, place(numbers, "replaced"));
  }

  private static Change.@Nullable Place place(Map<String, Long> numbers, String name) {
    Long stream = numbers.get(name + "_stream");
    Long offset = numbers.get(name + "_offset");
    return stream == null || offset == null
        ? null
        : new Change.Place(
            stream,
            offset,
            Math.clamp(numbers.getOrDefault(name + "_epoch", 0L), 0, Integer.MAX_VALUE),
            numbers.getOrDefault(name + "_millis", 0L),
            numbers.getOrDefault(name + "_position", 0L),
            Math.clamp(numbers.getOrDefault(name + "_table", 0L), 0, Integer.MAX_VALUE));
  }
}
