package io.freshet.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.sources.stream.Event;
import java.util.Locale;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A record of a topic.
 *
 * @param stream names its partition in this life of the topic; 0 if that is not known
 * @param versionHeader the value of its {@code version} header, which a tombstone may have
 * @param value null in a tombstone
 * @param keyChanged whether Debezium made this insert from an update of a row's key
 */
record KafkaEvent(
    String topic,
    int partition,
    long offset,
    long stream,
    byte @Nullable [] key,
    byte @Nullable [] versionHeader,
    byte @Nullable [] value,
    boolean keyChanged,
    boolean canBeReadAgain)
    implements Event {

  static KafkaEvent of(ConsumerRecord<byte[], byte[]> record, long stream, boolean canBeReadAgain) {
    Header version = record.headers().lastHeader("version");
    return new KafkaEvent(
        record.topic(),
        record.partition(),
        record.offset(),
        stream,
        record.key(),
        version == null ? null : version.value(),
        record.value(),
        record.headers().lastHeader("__debezium.oldkey") != null,
        canBeReadAgain);
  }

  /** The inverse of {@link #content}, without the position. */
  static KafkaEvent of(JsonNode content) {
    if (!content.has("value")) {
      throw new InvalidInputException("the letter holds no event");
    }
    return new KafkaEvent(
        "",
        0,
        0,
        0,
        bytes(content, "key"),
        bytes(content, "version"),
        bytes(content, "value"),
        content.has("key_changed"),
        false);
  }

  static String position(String topic, int partition, long offset) {
    return String.format(Locale.ROOT, "%s-%d-%012d", topic, partition, offset);
  }

  @Override
  public String position() {
    return position(topic, partition, offset);
  }

  @Override
  public JsonNode content() {
    ObjectNode content = Json.MAPPER.createObjectNode();
    put(content, "key", key);
    put(content, "version", versionHeader);
    put(content, "value", value);
    if (keyChanged) {
      content.put("key_changed", true);
    }
    return content;
  }

  private static void put(ObjectNode content, String name, byte @Nullable [] bytes) {
    if (bytes == null) {
      content.putNull(name);
    } else if (Utf8.isWellFormed(bytes)) {
      content.put(name, new String(bytes, UTF_8));
    } else {
      content.putObject(name).put("base64", bytes);
    }
  }

  private static byte @Nullable [] bytes(JsonNode content, String name) {
    JsonNode part = content.path(name);
    if (part.isObject()) {
      return part.path("base64").binaryValue();
    }
    return part.isString() ? part.stringValue().getBytes(UTF_8) : null;
  }
}
