package io.freshet.sources.registry;

import static io.freshet.sources.registry.ConnectJson.type;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Avro's binary encoding. It makes no object of a class that a schema names. */
final class AvroTranslator implements Translator {
  /** Connect's names for Avro's logical types. */
  private static final Map<String, String> NAMES =
      Map.ofEntries(
          Map.entry("decimal", ConnectJson.DECIMAL),
          Map.entry("uuid", "Uuid"),
          Map.entry("date", "Date"),
          Map.entry("time-millis", "Time"),
          Map.entry("time-micros", "MicroTime"),
          Map.entry("timestamp-millis", "Timestamp"),
          Map.entry("timestamp-micros", "MicroTimestamp"),
          Map.entry("timestamp-nanos", "NanoTimestamp"),
          Map.entry("local-timestamp-millis", ConnectJson.LOCAL + "Timestamp"),
          Map.entry("local-timestamp-micros", ConnectJson.LOCAL + "MicroTimestamp"),
          Map.entry("local-timestamp-nanos", ConnectJson.LOCAL + "NanoTimestamp"));

  private static final String CONNECT_NAME = "connect.name";

  /** Nulls and empty records take no bytes, so a few bytes could claim any number of them. */
  private static final int MOST_EMPTY_VALUES = 1 << 20;

  private static final int MOST_VALUES_A_BYTE = 8;

  private final Schema root;

  /** One for each kind of event, if the schema is a union of several. */
  private final List<ConnectJson> kinds;

  /**
   * @param references each after those that it needs
   */
  AvroTranslator(String text, Collection<String> references) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    references.forEach(parser::parse);
    root = parser.parse(text);
    kinds =
        (root.isUnion() ? root.getTypes() : List.of(root))
            .stream().map(kind -> new ConnectJson(new Description(kind).of(kind))).toList();
  }

  @Override
  public byte[] translate(ByteBuffer in) throws IOException {
    if (root.getType() == Schema.Type.BYTES) {
      // Serializers write such a record bare, without a length.
      return kinds.getFirst().document(out -> out.writeBinary(Translator.rest(in)));
    }
    Reading reading = new Reading(in);
    int kind = root.isUnion() ? reading.in.readIndex() : 0;
    Schema schema = root.isUnion() ? root.getTypes().get(kind) : root;
    byte[] document =
        kinds
            .get(kind)
            .document(out -> reading.copy(schema, /* isDescribed= */ true, out), reading.times);
    if (!reading.in.isEnd()) {
      throw new InvalidInputException("bytes are left over");
    }
    return document;
  }

  private static @Nullable String nameOf(Schema schema) {
    LogicalType logical = schema.getLogicalType();
    return logical == null ? schema.getProp(CONNECT_NAME) : NAMES.get(logical.getName());
  }

  private static final class Reading {
    private final BinaryDecoder in;
    private final int size;
    private final Set<Schema> openRecords = Sets.newIdentityHashSet();
    private final ObjectNode times = Json.MAPPER.createObjectNode();
    private long valuesLeft;

    Reading(ByteBuffer bytes) {
      size = bytes.remaining();
      in =
          DecoderFactory.get()
              .binaryDecoder(bytes.array(), bytes.arrayOffset() + bytes.position(), size, null);
      valuesLeft = MOST_EMPTY_VALUES + (long) MOST_VALUES_A_BYTE * size;
    }

    /**
     * @param isDescribed whether the schema's {@link Description} reaches this value
     */
    void copy(Schema schema, boolean isDescribed, JsonGenerator out) throws IOException {
      if (--valuesLeft < 0) {
        throw new InvalidInputException("it claims more values than its bytes can hold");
      }
      switch (schema.getType()) {
        case NULL -> out.writeNull();
        case BOOLEAN -> out.writeBoolean(in.readBoolean());
        case INT -> out.writeNumber(in.readInt());
        case LONG -> out.writeNumber(in.readLong());
        case FLOAT -> out.writeNumber(in.readFloat());
        case DOUBLE -> out.writeNumber(in.readDouble());
        case ENUM -> out.writeString(schema.getEnumSymbols().get(in.readEnum()));
        case UNION ->
            copy(
                schema.getTypes().get(in.readIndex()), isDescribed && branchesOf(schema) == 1, out);
        case BYTES -> write(take(in.readLong()), schema.getLogicalType(), out);
        case FIXED -> write(take(schema.getFixedSize()), schema.getLogicalType(), out);
        case STRING -> {
          byte[] utf8 = take(in.readLong());
          out.writeUTF8String(utf8, 0, utf8.length);
        }
        case RECORD -> {
          out.writeStartObject();
          boolean opens = isDescribed && openRecords.add(schema);
          for (Schema.Field field : schema.getFields()) {
            copy(field.schema(), opens, out.writeName(field.name()));
          }
          if (opens) {
            openRecords.remove(schema);
          }
          out.writeEndObject();
        }
        case ARRAY -> {
          out.writeStartArray();
          for (long left = in.readArrayStart();
              left > 0;
              left = left > 1 ? left - 1 : in.arrayNext()) {
            copy(schema.getElementType(), isDescribed, out);
          }
          out.writeEndArray();
        }
        case MAP -> {
          out.writeStartObject();
          for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
            copy(
                schema.getValueType(),
                /* isDescribed= */ false,
                out.writeName(new String(take(in.readLong()), UTF_8)));
          }
          out.writeEndObject();
        }
      }
      if (!isDescribed) {
        noteIfTime(schema, out);
      }
    }

    private static int branchesOf(Schema union) {
      return union.getTypes().size() - (union.isNullable() ? 1 : 0);
    }

    private void noteIfTime(Schema schema, JsonGenerator out) {
      boolean isCount = schema.getType() == Schema.Type.INT || schema.getType() == Schema.Type.LONG;
      String name = isCount ? nameOf(schema) : null;
      if (name != null) {
        ConnectJson.memberAt(times, out.streamWriteContext().pathAsPointer()).put("name", name);
      }
    }

    private byte[] take(long length) throws IOException {
      if (length < 0 || length > size) {
        throw new InvalidInputException("a value is longer than the record");
      }
      byte[] bytes = new byte[(int) length];
      in.readFixed(bytes);
      return bytes;
    }

    private static void write(byte[] bytes, @Nullable LogicalType type, JsonGenerator out) {
      if (type instanceof LogicalTypes.Uuid) {
        ByteBuffer halves = ByteBuffer.wrap(bytes);
        out.writeString(new UUID(halves.getLong(), halves.getLong()).toString());
      } else if (!(type instanceof LogicalTypes.Decimal decimal
          && ConnectJson.writeIfShort(bytes, decimal.getScale(), out))) {
        out.writeBinary(bytes);
      }
    }
  }

  /** Connect's converter keeps what Avro cannot say of a column in properties of its type. */
  private static final class Description {
    private final ConnectJson.Structs structs = new ConnectJson.Structs();
    private final boolean namesTypes;

    Description(Schema root) {
      namesTypes = root.getProp(CONNECT_NAME) != null;
    }

    ObjectNode of(Schema schema) {
      ObjectNode described = bare(schema);
      LogicalType logical = schema.getLogicalType();
      String name = nameOf(schema);
      if (name != null) {
        described.put("name", name);
      }
      if (schema.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters) {
        described.set("parameters", Json.MAPPER.valueToTree(parameters));
      }
      if (logical instanceof LogicalTypes.Decimal decimal) {
        described.withObjectProperty("parameters").put("scale", decimal.getScale());
      }
      return described;
    }

    private ObjectNode bare(Schema schema) {
      return switch (schema.getType()) {
        case NULL -> Json.MAPPER.createObjectNode();
        case BOOLEAN, FLOAT, DOUBLE, MAP -> type(schema.getType().getName());
        case INT -> type(Objects.requireNonNullElse(schema.getProp("connect.type"), "int32"));
        case LONG -> type("int64");
        case BYTES, FIXED -> type("bytes");
        case STRING -> namesTypes ? type("string") : type("string").put(ConnectJson.UNNAMED, true);
        case ENUM -> type("string").put("name", "Enum");
        case ARRAY -> ConnectJson.arrayOf(of(schema.getElementType()));
        case RECORD ->
            structs.describe(
                schema.getFullName(),
                fields -> schema.getFields().forEach(field -> fields.add(of(field))));
        case UNION -> {
          List<Schema> branches =
              schema.getTypes().stream().filter(each -> !each.isNullable()).toList();
          yield branches.size() == 1
              ? of(branches.getFirst())
              : type("union").put(ConnectJson.UNNAMED, true);
        }
      };
    }

    /** A partial old row of Debezium's has the default in place of what it does not know. */
    private ObjectNode of(Schema.Field field) {
      ObjectNode described = of(field.schema()).put("field", field.name());
      Object unset = field.defaultVal();
      if (unset instanceof String || unset instanceof Number || unset instanceof Boolean) {
        described.set("default", Json.MAPPER.valueToTree(unset));
      }
      return described;
    }
  }
}
