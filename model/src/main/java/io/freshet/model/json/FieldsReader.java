package io.freshet.model.json;

import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads a JSON object as the value of a group. */
public final class FieldsReader {
  public static final int MAX_GROUP_BYTES = 2 << 20;

  private FieldsReader() {}

  /** Reads the object whose first token the parser stands on. A null is an absent field. */
  public static Fields read(JsonParser in, GroupSpec group) {
    return withinLimit(readStored(in, group));
  }

  /** The same, for a parser that reads these bytes. */
  static Fields read(JsonParser in, GroupSpec group, LineBytes line) {
    return withinLimit(withoutCleared(values(in, group, line)));
  }

  /** The same for a value that staging has held. Up to release 0.3.0 that could have any size. */
  static Fields readStored(JsonParser in, GroupSpec group) {
    return withoutCleared(values(in, group, null));
  }

  private static Fields withoutCleared(@Nullable Object[] values) {
    for (int field = 0; field < values.length; field++) {
      if (values[field] == Fields.Marker.CLEAR) {
        values[field] = null;
      }
    }
    return Fields.of(values);
  }

  /** Encodes values from {@link ValueReader}, indexed by field id, unless they are too large. */
  public static Fields encode(@Nullable Object[] values) {
    return withinLimit(Fields.of(values));
  }

  /**
   * @throws InvalidInputException if the value is too large for a group
   */
  public static Fields withinLimit(Fields fields) {
    if (fields.bytes().length > MAX_GROUP_BYTES) {
      throw new InvalidInputException(
          "a group's fields may have at most "
              + MAX_GROUP_BYTES
              + " bytes together, but these have "
              + fields.bytes().length);
    }
    return fields;
  }

  /** Reads a patch, in which a null removes the field. */
  static Fields readPatch(JsonParser in, GroupSpec group) {
    return encode(values(in, group, null));
  }

  /** Reads the amounts of an add. */
  static Fields readAmounts(JsonParser in, GroupSpec group) {
    @Nullable Object[] values = values(in, group, null);
    for (FieldSpec field : group.fields()) {
      Object amount = values[field.id()];
      if (amount != null && !(amount instanceof Number)) {
        throw new InvalidInputException(
            place(group, field)
                + ": only a number can be added, and only to a long or double field");
      }
    }
    return encode(values);
  }

  private static @Nullable Object[] values(
      JsonParser in, GroupSpec group, @Nullable LineBytes line) {
    if (!in.hasToken(JsonToken.START_OBJECT)) {
      throw Json.at("the fields of " + group.name(), Json.expected("an object", in));
    }
    @Nullable Object[] values = new Object[group.fieldSlots()];
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      FieldSpec field = group.field(name);
      if (field == null) {
        List<String> known = group.fields().stream().map(FieldSpec::name).toList();
        throw new InvalidInputException(
            "group " + group.name() + ": " + Names.unknown("field", name, known));
      }
      if (values[field.id()] != null) {
        throw new InvalidInputException(place(group, field) + " is given twice");
      }
      try {
        values[field.id()] =
            in.nextToken() == JsonToken.VALUE_NULL ? Fields.Marker.CLEAR : value(in, field, line);
      } catch (InvalidInputException e) {
        throw Json.at(place(group, field), e);
      }
    }
    return values;
  }

  private static Object value(JsonParser in, FieldSpec field, @Nullable LineBytes line) {
    Object plain = line != null && field.type() == FieldType.TEXT ? line.plainText(in) : null;
    return plain != null ? plain : ValueReader.read(in, field);
  }

  private static String place(GroupSpec group, FieldSpec field) {
    return group.name() + "." + field.name();
  }
}
