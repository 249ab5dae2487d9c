package io.freshet.model.json;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.KnownFields;
import io.freshet.model.Life;
import io.freshet.model.Lineage;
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
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A backup's line: one cell with its marks, and without its sequences. It begins with {@code cell},
 * the group's name, so that it restores under any ids.
 */
public final class SavedCells {
  static final String FIRST_KEY = "cell";

  private SavedCells() {}

  /**
   * Writes the cell's value as the configuration has its group now.
   *
   * @param saved under its item's id or its parent's name, or under the id of a child's own row
   */
  public static byte[] write(
      Configuration configuration, GroupSpec ofItems, Change.RestoreCell saved) {
    Cell cell = saved.cell();
    boolean isChildRow = saved.id().isApart();
    GroupSpec group = isChildRow ? configuration.childRowsOf(ofItems) : ofItems;
    return Json.render(out -> {
      out.writeStartObject();
      out.writeStringProperty(FIRST_KEY, group.name());
      out.writeStringProperty(
          isChildRow ? "child" : "id", (isChildRow ? saved.id().name() : saved.id()).toString());
      RecordWriter.writeVersion(out, "deleted", saved.deletedAt());
      RecordWriter.writeVersion(out, "version", cell.version());
      RecordWriter.writeVersion(out, "owed", cell.owed());
      writeFlag(out, "bulk", cell.bulk());
      writeMarks(out, cell.marks());
      writeInherited(out, configuration, cell.marks().inherited());
      Fields value = cell.fields();
      if (value != null && group.many()) {
        ChildList.Header header = new ChildList.Cursor(value).header();
        RecordWriter.writeVersion(out, "floor", header.floor());
        RecordWriter.writeVersion(out, "debt", header.debt());
        ChildrenJson.writeEach(out.writeName("children"), group, ChildList.read(value));
      } else if (value != null) {
        writeUnknownFields(out, group, cell.marks().known().orThoseOf(value));
        RecordWriter.writeFields(
            out.writeName("fields"), group, Conversions.asConfigured(configuration, group, value));
      }
      out.writeEndObject();
    });
  }

  private static void writeMarks(JsonGenerator out, Marks marks) {
    RecordWriter.writeVersion(out, "given", marks.given());
    RecordWriter.writeVersion(out, "shown", marks.shown());
    RecordWriter.writeVersion(out, "streamed", marks.streamed());
    RecordWriter.writeVersion(out, "absent_at", marks.absentAt());
    Lineage lineage = marks.lineage();
    RecordWriter.writeVersion(out, "logged", lineage.isLogged() ? lineage.logged().asList() : null);
    RecordWriter.writeVersion(out, "life", lineage.life() == null ? null : lineage.life().start());
    RecordWriter.writeVersion(out, "refused", lineage.refused());
    writeEnded(out, lineage.ended());
    if (!lineage.formerItems().isEmpty()) {
      out.writeArrayPropertyStart("former_items");
      lineage.formerItems().forEach(item -> out.writeString(item.toString()));
      out.writeEndArray();
    }
    writeFlag(out, "withdrawn", marks.withdrawnAt() != 0);
    writeFlag(out, "replayed", marks.replayed());
    writeFlag(out, "gone", marks.gone());
    writeFlag(out, "streamed_delete", marks.streamedDelete());
    writeFlag(out, "fetched", marks.fetched());
    writePlace(out, "delete", marks.lastDelete());
    writePlace(out, "creation", marks.lastCreation());
    writePlace(out, "value", marks.valueAt());
    Marks.Replaced replaced = marks.replaced();
    if (replaced != null) {
      RecordWriter.writeVersion(out, "replaced", replaced.version());
      out.writeNumberProperty("replaced_digest", replaced.digest());
      writePlace(out, "replaced", replaced.place());
    }
  }

  /** Each is a list of the group's name, its version and the owner's. */
  private static void writeInherited(
      JsonGenerator out, Configuration configuration, List<Marks.Inherited> inherited) {
    if (inherited.isEmpty()) {
      return;
    }
    out.writeArrayPropertyStart("inherited");
    for (Marks.Inherited value : inherited) {
      GroupSpec group = configuration.group(value.group());
      if (group != null) {
        out.writeStartArray().writeString(group.name());
        VersionJson.write(out, value.version());
        VersionJson.write(out, value.aliveAt());
        out.writeEndArray();
      }
    }
    out.writeEndArray();
  }

  /** By name, since a new cluster gives out other ids. */
  private static void writeUnknownFields(JsonGenerator out, GroupSpec group, KnownFields known) {
    out.writeArrayPropertyStart("unknown");
    group.fields().stream()
        .filter(field -> known.lacks(field.id()))
        .forEach(field -> out.writeString(field.name()));
    out.writeEndArray();
  }

  private static void writePlace(JsonGenerator out, String name, Change.@Nullable Place place) {
    if (place != null) {
      out.writeNumberProperty(name + "_stream", place.stream());
      out.writeNumberProperty(name + "_offset", place.offset());
      if (place.hasSource()) {
        out.writeNumberProperty(name + "_millis", place.sourceMillis());
        out.writeNumberProperty(name + "_position", place.sourcePosition());
      }
      if (place.epoch() != 0) {
        out.writeNumberProperty(name + "_epoch", place.epoch());
      }
      if (place.table() != 0) {
        out.writeNumberProperty(name + "_table", place.table());
      }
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
    KnownFields known = null;
    List<Marks.Inherited> inherited = List.of();
    List<Lineage.LastWrite> ended = List.of();
    List<ItemId> formerItems = new ArrayList<>();
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      switch (name) {
        case "id" -> id = ItemId.of(text(in));
        case "child" -> {
          id = ItemId.apart(group.id(), ItemId.of(text(in)).utf8());
          group = configuration.childRowsOf(requireMany(group, true));
        }
        case "children" -> {
          ChildList.Header header =
              new ChildList.Header(versions.get("floor"), versions.get("debt"));
          fields =
              ChildList.write(requireMany(group, true), header, ChildrenJson.readEach(in, group));
        }
        case "former_items" -> {
          while (in.nextToken() != JsonToken.END_ARRAY) {
            formerItems.add(ItemId.of(text(in)));
          }
        }
        case "fields" -> fields = FieldsReader.readStored(in, requireMany(group, false));
        case "deleted",
            "version",
            "owed",
            "given",
            "shown",
            "streamed",
            "absent_at",
            "replaced",
            "logged",
            "floor",
            "debt",
            "life",
            "refused" ->
            versions.put(name, VersionJson.read(in));
        case "unknown" -> known = readUnknownFields(in, group);
        case "ended" -> ended = readEnded(in);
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
    Version life = versions.get("life");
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
            new Lineage(
                Lineage.Logged.of(versions.get("logged")),
                life == null ? null : new Life(life),
                versions.get("refused"),
                ended,
                List.copyOf(formerItems)),
            inherited,
            replaced(versions.get("replaced"), numbers),
            0);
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

  private static GroupSpec requireMany(GroupSpec group, boolean wasMany) {
    if (group.many() != wasMany) {
      throw new InvalidInputException(
          "group %s was saved %s `many`".formatted(group.name(), wasMany ? "with" : "without"));
    }
    return group;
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

  private static List<Lineage.LastWrite> readEnded(JsonParser in) {
    List<Lineage.LastWrite> ended = new ArrayList<>();
    boolean isList = in.isExpectedStartArrayToken();
    while (isList && in.nextToken() == JsonToken.START_ARRAY) {
      in.nextToken();
      Life life = new Life(VersionJson.read(in));
      in.nextToken();
      Version version = VersionJson.read(in);
      in.nextToken();
      ended.add(new Lineage.LastWrite(life, version, ValueReader.flag(in)));
      isList = in.nextToken() == JsonToken.END_ARRAY;
    }
    if (!isList || !in.hasToken(JsonToken.END_ARRAY)) {
      throw new InvalidInputException(
          "a saved cell's ended lives are lists of a life, a version and whether it hides");
    }
    return List.copyOf(ended);
  }

  private static void writeEnded(JsonGenerator out, List<Lineage.LastWrite> ended) {
    if (!ended.isEmpty()) {
      out.writeArrayPropertyStart("ended");
      for (Lineage.LastWrite write : ended) {
        out.writeStartArray();
        VersionJson.write(out, write.life().start());
        VersionJson.write(out, write.version());
        out.writeBoolean(write.hides()).writeEndArray();
      }
      out.writeEndArray();
    }
  }

  private static String text(JsonParser in) {
    return ValueReader.string(in, "a name", ValueReader.MAX_KEYWORD_BYTES);
  }

  private static Marks.@Nullable Replaced replaced(
      @Nullable Version version, Map<String, Long> numbers) {
    int digest = Math.clamp(numbers.getOrDefault("replaced_digest", 0L), 0, Integer.MAX_VALUE);
    return version == null ? null : new Marks.Replaced(version, digest, place(numbers, "replaced"));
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
