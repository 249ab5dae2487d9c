package io.freshet.model.json;

import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The children of an item as they are served, written by a client, and explained. */
public final class ChildrenJson {
  private ChildrenJson() {}

  /** A list for each field that some child has. All are in one order, with null for no value. */
  static void writeLists(JsonGenerator out, GroupSpec group, Fields value) {
    Fields.Slices lists = value.slices(group.fieldSlots());
    out.writeStartObject();
    for (FieldSpec field : group.fields()) {
      if (lists.has(field.id())) {
        writeList(out.writeName(field.name()), field, value);
      }
    }
    out.writeEndObject();
  }

  /** One of those lists. */
  public static void writeList(JsonGenerator out, FieldSpec field, Fields value) {
    out.writeStartArray();
    for (Object element : ChildList.shown(value, field.id())) {
      if (element == null) {
        out.writeNull();
      } else {
        RecordWriter.writeValue(out, field, element);
      }
    }
    out.writeEndArray();
  }

  /** Each child by its key, with its version and, if it has them, its fields. */
  public static void writeEach(JsonGenerator out, GroupSpec group, List<Child> children) {
    out.writeStartObject();
    for (Child child : children) {
      out.writeObjectPropertyStart(child.key());
      RecordWriter.writeVersion(out, "version", child.version());
      switch (child.state()) {
        case LIVE -> RecordWriter.writeSingleValues(out.writeName("fields"), group, child.fields());
        case REMOVED -> out.writeBooleanProperty("removed", true);
        case OWED -> out.writeBooleanProperty("owed", true);
      }
      out.writeEndObject();
    }
    out.writeEndObject();
  }

  /** Reads a line's children: by key their fields, or nothing for one that is removed. */
  static Map<String, Optional<Fields>> readSent(JsonParser in, GroupSpec group) {
    Map<String, Optional<Fields>> children = new LinkedHashMap<>();
    for (String key = firstKey(in); key != null; key = in.nextName()) {
      if (ValueReader.wellFormed(key, "a child's key", Child.MAX_KEY_BYTES).isEmpty()) {
        throw new InvalidInputException("a child's key cannot be empty");
      }
      Optional<Fields> fields =
          in.nextToken() == JsonToken.VALUE_NULL
              ? Optional.empty()
              : Optional.of(single(FieldsReader.read(in, group), group));
      if (children.put(key, fields) != null) {
        throw new InvalidInputException("the child " + Names.quote(key) + " is given twice");
      }
    }
    return children;
  }

  private static @Nullable String firstKey(JsonParser in) {
    if (!in.hasToken(JsonToken.START_OBJECT)) {
      throw Json.at("\"children\"", Json.expected("an object", in));
    }
    return in.nextName();
  }

  /**
   * Gives one child's fields back.
   *
   * @throws InvalidInputException if one is a list
   */
  public static Fields single(Fields fields, GroupSpec group) {
    for (FieldSpec field : group.fields()) {
      if (fields.get(field.id()) instanceof List<?>) {
        throw new InvalidInputException(
            "%s.%s: a child has one value for each field, and no list"
                .formatted(group.name(), field.name()));
      }
    }
    return fields;
  }
}
