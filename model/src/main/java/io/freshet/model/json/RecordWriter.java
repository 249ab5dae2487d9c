package io.freshet.model.json;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes records, staging rows and values as JSON. Removed groups and fields are left out. */
public final class RecordWriter {
  private RecordWriter() {}

  public static void writeRecord(
      JsonGenerator out, Configuration configuration, ItemRecord record) {
    out.writeStartObject();
    writeRecordProperties(out, configuration, record);
    out.writeEndObject();
  }

  /** Writes {@code id} and {@code groups} into an object that the caller has opened. */
  public static void writeRecordProperties(
      JsonGenerator out, Configuration configuration, ItemRecord record) {
    out.writeStringProperty("id", record.id().toString());
    writeGroups(
        out,
        configuration::servedGroup,
        record.row(),
        (group, cell) -> writeServed(out, group, cell));
  }

  /** Writes the row as staging holds it: a stored value stays beside an owed version. */
  public static void writeStagingRow(
      JsonGenerator out, Configuration configuration, ItemId id, Row row) {
    out.writeStartObject();
    out.writeStringProperty("id", id.toString());
    if (row.isDeleted()) {
      out.writeBooleanProperty("deleted", true);
      writeVersion(out, "version", row.deletedAt());
    }
    writeGroups(
        out,
        configuration::group,
        row.isDeleted() ? row.bare() : row,
        (group, cell) -> {
          Fields stored = cell.fields();
          writeValue(
              out,
              group,
              stored == null
                  ? cell
                  : cell.withFields(Conversions.asConfigured(configuration, group, stored)));
          writeMarks(out, cell);
          writeVersion(out, "owed", cell.owed());
        });
    out.writeEndObject();
  }

  /** Writes what a source must know of a cell that is out of the ordinary. */
  public static void writeMarks(JsonGenerator out, Cell cell) {
    if (cell.version() != null) {
      writeVersion(out, "source_version", cell.marks().given());
    }
    if (cell.isWithdrawn()) {
      out.writeBooleanProperty("withdrawn", true);
    }
  }

  /** Writes the fields that have a value, as one object. The generator must write bytes. */
  public static void writeFields(JsonGenerator out, GroupSpec group, Fields fields) {
    if (group.many()) {
      ChildrenJson.writeLists(out, group, fields);
    } else {
      writeSingleValues(out, group, fields);
    }
  }

  /** The same for a group that holds no children, or for one child. */
  public static void writeSingleValues(JsonGenerator out, GroupSpec group, Fields fields) {
    Fields.Slices values = fields.slices(group.fieldSlots());
    out.writeStartObject();
    for (FieldSpec field : group.fields()) {
      // Text is stored as UTF-8, so it is only escaped.
      ByteBuffer text = field.type().isHeldAsJson() ? null : values.utf8(field.id());
      Object value = text == null ? values.get(field.id()) : null;
      if (text != null) {
        out.writeName(field.name());
        out.writeUTF8String(fields.bytes(), text.position(), text.remaining());
      } else if (value != null) {
        out.writeName(field.name());
        writeValue(out, field, value);
      }
    }
    out.writeEndObject();
  }

  public static void writeValue(JsonGenerator out, FieldSpec field, Object value) {
    switch (value) {
      case String json when field.type().isHeldAsJson() -> out.writeRawValue(json);
      case String text -> out.writeString(text);
      case Long number -> out.writeNumber(number.longValue());
      case Double number -> out.writeNumber(number.doubleValue());
      case Boolean flag -> out.writeBoolean(flag);
      case Instant time -> out.writeString(time.toString());
      case List<?> elements -> {
        out.writeStartArray();
        elements.forEach(element -> writeValue(out, field, element));
        out.writeEndArray();
      }
      case float[] vector -> {
        out.writeStartArray();
        for (float component : vector) {
          out.writeNumber(component);
        }
        out.writeEndArray();
      }
      default -> throw new IllegalArgumentException("not a stored value: " + value);
    }
  }

  /** Writes a property, unless there is no version. */
  public static void writeVersion(JsonGenerator out, String name, @Nullable Version version) {
    if (version != null) {
      out.writeName(name);
      VersionJson.write(out, version);
    }
  }

  private static void writeGroups(
      JsonGenerator out,
      IntFunction<@Nullable GroupSpec> groups,
      Row row,
      BiConsumer<GroupSpec, Cell> content) {
    out.writeObjectPropertyStart("groups");
    for (Cell cell : row.cells()) {
      GroupSpec group = groups.apply(cell.group());
      if (group != null && (cell.version() != null || cell.owed() != null)) {
        out.writeObjectPropertyStart(group.name());
        content.accept(group, cell);
        out.writeEndObject();
      }
    }
    out.writeEndObject();
  }

  private static void writeServed(JsonGenerator out, GroupSpec group, Cell cell) {
    writeValue(out, group, cell);
    writeVersion(out, "pending", cell.owed());
    if (cell.version() != null && cell.owed() != null) {
      out.writeBooleanProperty("stale", true);
    }
  }

  private static void writeValue(JsonGenerator out, GroupSpec group, Cell cell) {
    writeVersion(out, "version", cell.version());
    Fields fields = cell.fields();
    if (fields != null) {
      out.writeName("fields");
      writeFields(out, group, fields);
    }
  }
}
