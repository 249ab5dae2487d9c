package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import io.freshet.model.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/**
 * Writes an event with the schema that its own members give it. A member is a string, a long or a
 * list of members. A null is a string that is not set.
 */
enum Encoding {
  JSON,
  AVRO,
  PROTOBUF,
  /** Its strings have no presence, so one that is not set is read as empty. */
  PROTOBUF_IMPLICIT;

  record Member(String name, Object value) {}

  /** The registry's entry for the event's schema. */
  Map<String, String> schemaOf(List<Member> event) {
    return this == AVRO
        ? Map.of("schema", Json.MAPPER.writeValueAsString(avroType(event, new AtomicInteger())))
        : Map.of(
            "schemaType", "PROTOBUF", "schema", "syntax = \"proto3\";" + message("Event", event));
  }

  byte[] encode(List<Member> event, int schema) {
    if (this == JSON) {
      return Json.MAPPER.writeValueAsBytes(tree(event));
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(ByteBuffer.allocate(5).put((byte) 0).putInt(schema).array());
    try {
      if (this == AVRO) {
        writeAvro(event, EncoderFactory.get().directBinaryEncoder(out, null));
      } else {
        out.write(0);
        out.writeBytes(protobuf(event));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private static List<Member> membersOf(List<?> value) {
    return value.stream().map(Member.class::cast).toList();
  }

  private static Object tree(List<Member> members) {
    var object = Json.MAPPER.createObjectNode();
    for (Member member : members) {
      if (member.value() != null) {
        object.putPOJO(
            member.name(),
            member.value() instanceof List<?> inner ? tree(membersOf(inner)) : member.value());
      }
    }
    return object;
  }

  private static Object avroType(List<Member> members, AtomicInteger records) {
    List<Object> fields = new ArrayList<>();
    for (Member member : members) {
      Object type =
          switch (member.value()) {
            case List<?> inner -> avroType(membersOf(inner), records);
            case Long _ -> "long";
            case null, default -> List.of("null", "string");
          };
      fields.add(Map.of("name", member.name(), "type", type));
    }
    return Map.of("type", "record", "name", "R" + records.incrementAndGet(), "fields", fields);
  }

  private static void writeAvro(List<Member> members, BinaryEncoder out) throws IOException {
    for (Member member : members) {
      switch (member.value()) {
        case null -> out.writeIndex(0);
        case List<?> inner -> writeAvro(membersOf(inner), out);
        case Long number -> out.writeLong(number);
        default -> {
          out.writeIndex(1);
          out.writeString((String) member.value());
        }
      }
    }
  }

  private String message(String name, List<Member> members) {
    StringBuilder text = new StringBuilder("message " + name + " {");
    int number = 0;
    for (Member member : members) {
      String type =
          switch (member.value()) {
            case List<?> inner -> message("M" + number, membersOf(inner)) + " M" + number;
            case Long _ -> "int64";
            case null, default -> this == PROTOBUF ? "optional string" : "string";
          };
      text.append(" %s %s = %d;".formatted(type, member.name(), ++number));
    }
    return text + " }";
  }

  private static byte[] protobuf(List<Member> members) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    int number = 0;
    for (Member member : members) {
      number++;
      switch (member.value()) {
        case null -> {}
        case List<?> inner -> out.writeByteArray(number, protobuf(membersOf(inner)));
        case Long value -> out.writeInt64(number, value);
        default -> out.writeByteArray(number, ((String) member.value()).getBytes(UTF_8));
      }
    }
    out.flush();
    return bytes.toByteArray();
  }
}
