package io.freshet.sources.registry;

import static io.freshet.sources.registry.ConnectJson.type;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Protobuf's binary encoding, after the numbers that say which of a file's messages it is. */
final class ProtobufTranslator implements Translator {
  /** The messages that stand for something else than an object. */
  private enum Meaning {
    OBJECT,
    /** Its only field, or the one that is set. */
    WRAPPER,
    TIMESTAMP,
    DURATION,
    DATE,
    TIME_OF_DAY,
    DECIMAL;

    static Meaning of(Descriptor message) {
      return switch (message.getFullName()) {
        case "google.protobuf.Timestamp" -> TIMESTAMP;
        case "google.protobuf.Duration" -> DURATION;
        case "google.type.Date" -> DATE;
        case "google.type.TimeOfDay" -> TIME_OF_DAY;
        case "google.protobuf.Struct", "google.type.Decimal" -> WRAPPER;
        case "confluent.type.Decimal" -> DECIMAL;
        case String name when name.startsWith("google.protobuf.") && name.endsWith("Value") ->
            WRAPPER;
        // Connect's converter drops the package of Debezium's type.
        case String name when name.endsWith(".VariableScaleDecimal") -> DECIMAL;
        default -> OBJECT;
      };
    }
  }

  private final FileDescriptor file;
  private final Map<Descriptor, ConnectJson> kinds = new ConcurrentHashMap<>();

  ProtobufTranslator(FileDescriptor file) {
    this.file = file;
  }

  @Override
  public byte[] translate(ByteBuffer bytes) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    int depth = in.readSInt32();
    Descriptor kind = file.getMessageTypes().get(depth == 0 ? 0 : in.readSInt32());
    for (int level = 1; level < depth; level++) {
      kind = kind.getNestedTypes().get(in.readSInt32());
    }
    Message message = DynamicMessage.newBuilder(kind).mergeFrom(in).buildPartial();
    in.checkLastTagWas(0);
    return kinds
        .computeIfAbsent(kind, root -> new ConnectJson(describe(root, new ConnectJson.Structs())))
        .document(out -> write(message, out));
  }

  private static void write(Message message, JsonGenerator out) {
    if (!message.getUnknownFields().isEmpty()) {
      requireRightTypes(message);
    }
    List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
    switch (Meaning.of(message.getDescriptorForType())) {
      case OBJECT -> {
        out.writeStartObject();
        for (FieldDescriptor field : fields) {
          out.writeName(field.getName());
          // An empty list and none are the same bytes. Debezium sends none for "unchanged".
          if (field.isRepeated()
              ? message.getRepeatedFieldCount(field) == 0
              : isAbsent(message, field)) {
            out.writeNull();
          } else {
            writeField(message, field, out);
          }
        }
        out.writeEndObject();
      }
      case WRAPPER ->
          fields.stream()
              .filter(field -> field.isRepeated() || !isAbsent(message, field))
              .findFirst()
              .ifPresentOrElse(field -> writeField(message, field, out), out::writeNull);
      case TIMESTAMP ->
          out.writeString(
              Instant.ofEpochSecond(number(message, "seconds"), number(message, "nanos"))
                  .toString());
      case DURATION ->
          out.writeString(
              Duration.ofSeconds(number(message, "seconds"), number(message, "nanos")).toString());
      case DATE ->
          out.writeString(
              String.format(
                  Locale.ROOT,
                  "%04d-%02d-%02d",
                  number(message, "year"),
                  number(message, "month"),
                  number(message, "day")));
      case TIME_OF_DAY ->
          out.writeNumber(
              Duration.ofHours(number(message, "hours"))
                  .plusMinutes(number(message, "minutes"))
                  .plusSeconds(number(message, "seconds"))
                  .plusNanos(number(message, "nanos"))
                  .toNanos());
      case DECIMAL -> {
        byte[] unscaled = ((ByteString) get(message, "value")).toByteArray();
        int scale = (int) number(message, "scale");
        if (!ConnectJson.writeIfShort(unscaled, scale, out)) {
          out.writeStartObject().writeNumberProperty("scale", scale);
          out.writeBinaryProperty("value", unscaled).writeEndObject();
        }
      }
    }
  }

  /** A known field of another wire type is set aside as unknown, and would read as a zero. */
  private static void requireRightTypes(Message message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (message.getUnknownFields().hasField(field.getNumber())) {
        throw new InvalidInputException(field.getName() + " holds a value of another type");
      }
    }
  }

  private static boolean isAbsent(Message message, FieldDescriptor field) {
    return field.hasPresence() && !field.hasDefaultValue() && !message.hasField(field);
  }

  private static Object get(Message message, String field) {
    return message.getField(message.getDescriptorForType().findFieldByName(field));
  }

  private static long number(Message message, String field) {
    return ((Number) get(message, field)).longValue();
  }

  private static void writeField(Message message, FieldDescriptor field, JsonGenerator out) {
    if (!(message.getField(field) instanceof List<?> items)) {
      writeValue(message.getField(field), field, out);
    } else if (isMap(field)) {
      writeMap(items, field, out);
    } else {
      out.writeStartArray();
      items.forEach(item -> writeValue(item, field, out));
      out.writeEndArray();
    }
  }

  /** A map keeps a key's last value. A list that only looks like one gives such a key an array. */
  private static void writeMap(List<?> entries, FieldDescriptor field, JsonGenerator out) {
    FieldDescriptor value = field.getMessageType().findFieldByName("value");
    Consumer<Message> write =
        entry -> writeValue(isAbsent(entry, value) ? null : entry.getField(value), value, out);
    Map<String, List<Message>> byKey = new LinkedHashMap<>();
    for (Object entry : entries) {
      byKey.computeIfAbsent(keyOf((Message) entry), _ -> new ArrayList<>()).add((Message) entry);
    }
    out.writeStartObject();
    byKey.forEach((key, ofKey) -> {
      out.writeName(key);
      if (ofKey.size() == 1 || ProtoFiles.isDeclaredMap(field)) {
        write.accept(ofKey.getLast());
      } else {
        out.writeStartArray();
        ofKey.forEach(write);
        out.writeEndArray();
      }
    });
    out.writeEndObject();
  }

  private static String keyOf(Message entry) {
    Object key = get(entry, "key");
    return switch (entry.getDescriptorForType().findFieldByName("key").getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedString((Integer) key);
      case UINT64, FIXED64 -> Long.toUnsignedString((Long) key);
      default -> key.toString();
    };
  }

  private static void writeValue(@Nullable Object value, FieldDescriptor field, JsonGenerator out) {
    boolean isUnsigned =
        switch (field.getType()) {
          case UINT32, FIXED32, UINT64, FIXED64 -> true;
          default -> false;
        };
    switch (value) {
      case null -> out.writeNull();
      case Integer number -> out.writeNumber(isUnsigned ? Integer.toUnsignedLong(number) : number);
      case Long number when isUnsigned -> out.writeNumber(Long.toUnsignedString(number));
      case Long number -> out.writeNumber(number);
      case Float number -> out.writeNumber(number);
      case Double number -> out.writeNumber(number);
      case Boolean flag -> out.writeBoolean(flag);
      case ByteString bytes -> out.writeBinary(bytes.toByteArray());
      case Message message -> write(message, out);
      case EnumValueDescriptor label
          when label.getType().getFullName().equals("google.protobuf.NullValue") ->
          out.writeNull();
      case EnumValueDescriptor label -> {
        if (label.getType().findValueByNumber(label.getNumber()) == null) {
          throw new InvalidInputException(
              field.getName() + " is " + label.getNumber() + ", for which the schema has no name");
        }
        out.writeString(label.getName());
      }
      default -> out.writeString(value.toString());
    }
  }

  /** Connect's converter, and a registry's own spelling, declare a map as a list of its entries. */
  private static boolean isMap(FieldDescriptor field) {
    if (!field.isRepeated() || field.getType() != FieldDescriptor.Type.MESSAGE) {
      return false;
    }
    Descriptor entry = field.getMessageType();
    FieldDescriptor key = entry.findFieldByName("key");
    FieldDescriptor value = entry.findFieldByName("value");
    return entry.getName().endsWith("Entry")
        && entry.getFields().size() == 2
        && key != null
        && value != null
        && !key.isRepeated()
        && !value.isRepeated()
        && key.getType() != FieldDescriptor.Type.MESSAGE
        && key.getType() != FieldDescriptor.Type.BYTES;
  }

  private static ObjectNode describe(Descriptor message, ConnectJson.Structs structs) {
    List<FieldDescriptor> fields = message.getFields();
    return switch (Meaning.of(message)) {
      case OBJECT ->
          structs.describe(
              message.getFullName(),
              members -> fields.forEach(field -> members.add(describeMember(field, structs))));
      case WRAPPER ->
          fields.size() == 1 && !fields.getFirst().isRepeated()
              ? describe(fields.getFirst(), structs)
              : type("union").put(ConnectJson.UNNAMED, true);
      case TIMESTAMP -> type("string").put("name", "ZonedTimestamp");
      case DURATION -> type("string").put("name", "Interval");
      case DATE -> type("string").put("name", "IsoDate");
      case TIME_OF_DAY -> type("int64").put("name", "NanoTime");
      case DECIMAL -> type("struct").put("name", ConnectJson.SCALED_DECIMAL);
    };
  }

  private static ObjectNode describeMember(FieldDescriptor field, ConnectJson.Structs structs) {
    ObjectNode member = describe(field, structs).put("field", field.getName());
    if (field.getRealContainingOneof() != null) {
      member.put(ConnectJson.ONEOF, field.getRealContainingOneof().getName());
    }
    if (!field.isRepeated() && (!field.hasPresence() || field.hasDefaultValue())) {
      member.set(
          ConnectJson.UNSET,
          Json.readExactTree(Json.render(out -> writeValue(field.getDefaultValue(), field, out))));
    }
    return member;
  }

  private static ObjectNode describe(FieldDescriptor field, ConnectJson.Structs structs) {
    if (isMap(field)) {
      return type("map");
    }
    ObjectNode single =
        switch (field.getJavaType()) {
          case INT, LONG -> type("int64");
          case FLOAT -> type("float");
          case DOUBLE -> type("double");
          case BOOLEAN -> type("boolean");
          case BYTE_STRING -> type("bytes");
          case STRING -> type("string").put(ConnectJson.UNNAMED, true);
          case ENUM -> type("string").put("name", "Enum");
          case MESSAGE -> describe(field.getMessageType(), structs);
        };
    return field.isRepeated() ? ConnectJson.arrayOf(single) : single;
  }
}
