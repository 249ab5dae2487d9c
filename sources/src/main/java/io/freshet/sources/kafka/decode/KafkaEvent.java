package io.freshet.sources.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import io.freshet.model.Change;
import io.freshet.model.json.Json;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Letter;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A record of a topic.
 *
 * @param epoch one more than the epoch of the leader that took it; 0 if that is not known
 * @param sentAt the record's timestamp; 0 if that is not known
 * @param versionHeader the value of its {@code version} header, which a tombstone may have
 * @param body its value, or only the payload if that has a known schema; null in a tombstone
 * @param otherKey if Debezium made it from an update of a row's key, the new key in the delete and
 *     its tombstone, and the old one in the insert; else null
 * @param fromDebezium whether it has Debezium's headers, which outlast the removal of its envelope
 * @param flaw why its value could not be {@linkplain Framing turned into JSON}; null if it was, or
 *     is
 */
public record KafkaEvent(
    String topic,
    int partition,
    long offset,
    int epoch,
    long sentAt,
    Past past,
    byte @Nullable [] key,
    byte @Nullable [] versionHeader,
    byte @Nullable [] body,
    KnownSchemas.@Nullable Schema schema,
    byte @Nullable [] otherKey,
    boolean fromDebezium,
    boolean canBeReadAgain,
    @Nullable String flaw)
    implements Event {
  private static final Pattern POSITION =
      Pattern.compile("(?:.*:)?(.+)-(\\d{1,9})-(\\d{12,15})(-\\p{XDigit}{16})*");

  /** What Java takes for a record, beside its key and value. */
  private static final int OVERHEAD_BYTES = 200;

  private static final byte[] UNKNOWN_KEY = {};

  /**
   * What its partition says of it.
   *
   * @param stream names the partition in this life of the topic; 0 if that is not known
   * @param snapshot the latest time until which a snapshot's row before it may be ahead; 0 if none
   * @param origin the log position of the event at offset 0, or of an older partition's if that is
   *     lower; 0 if that is not known
   * @param clockLead the {@link ClockLead} that the events before it have shown
   * @param holeAt where compaction took unread events that may have been of its item
   * @param mayOvertake whether other partitions may have older events that are still unread
   * @param doubtsMarkers whether a hole that was taken for a transaction's marker may be
   *     compaction's
   * @param hasOtherKeys whether an event before it had a key that is not its id
   */
  public record Past(
      long stream,
      long snapshot,
      long origin,
      long clockLead,
      long holeAt,
      boolean mayOvertake,
      boolean doubtsMarkers,
      boolean hasOtherKeys) {
    public static final long NO_HOLE = -1;
    public static final Past UNKNOWN = new Past(0, 0, 0, 0, NO_HOLE, false, false);

    public Past(
        long stream,
        long snapshot,
        long origin,
        long clockLead,
        long holeAt,
        boolean mayOvertake,
        boolean doubtsMarkers) {
      this(stream, snapshot, origin, clockLead, holeAt, mayOvertake, doubtsMarkers, false);
    }
  }

  public KafkaEvent {
    body = body != null && schema == null && Columns.spellsNull(body, fromDebezium) ? null : body;
  }

  public static KafkaEvent of(
      ConsumerRecord<byte[], byte[]> record, Past past, boolean canBeReadAgain) {
    Header version = record.headers().lastHeader("version");
    return new KafkaEvent(
        record.topic(),
        record.partition(),
        record.offset(),
        record.leaderEpoch().orElse(-1) + 1,
        Math.max(0, record.timestamp()),
        past,
        Framing.keyOf(record),
        version == null ? null : version.value(),
        Framing.valueOf(record),
        null,
        otherKeyOf(record),
        record.headers().lastHeader("__debezium.context.connectorName") != null,
        canBeReadAgain,
        null);
  }

  private static byte @Nullable [] otherKeyOf(ConsumerRecord<?, ?> record) {
    Header old = record.headers().lastHeader("__debezium.oldkey");
    Header other = old != null ? old : record.headers().lastHeader("__debezium.newkey");
    return other == null ? null : Objects.requireNonNullElse(other.value(), UNKNOWN_KEY);
  }

  /**
   * The event that a letter holds; null if it holds none, or only a part.
   *
   * @param streams for letters from before 0.4.0, which do not name theirs
   */
  public static @Nullable KafkaEvent of(
      Letter letter, Map<TopicPartition, Long> streams, boolean canBeReadAgain) {
    Matcher position = POSITION.matcher(letter.eventPosition());
    JsonNode content = letter.whole() ? Json.MAPPER.readTree(letter.event()) : null;
    if (content == null || !content.has("value") || !position.matches()) {
      return null;
    }
    String topic = position.group(1);
    int partition = Integer.parseInt(position.group(2));
    long stream =
        Objects.requireNonNullElse(
            letter.stream(), streams.getOrDefault(new TopicPartition(topic, partition), 0L));
    return new KafkaEvent(
        topic,
        partition,
        Long.parseLong(position.group(3)),
        Objects.requireNonNullElse(letter.epoch(), 0),
        0,
        new Past(
            stream,
            0,
            0,
            0,
            content.path("compacted_from").asLong(Past.NO_HOLE),
            false,
            false,
            content.has("other_keys")),
        bytes(content, "key"),
        bytes(content, "version"),
        bytes(content, "value"),
        null,
        content.has("key_changed")
            ? Objects.requireNonNullElse(bytes(content, "key_changed"), UNKNOWN_KEY)
            : null,
        content.has("from_debezium"),
        canBeReadAgain,
        null);
  }

  public KafkaEvent withValue(byte[] other) {
    return with(key, other, null);
  }

  KafkaEvent with(byte @Nullable [] key, byte @Nullable [] other, @Nullable String flaw) {
    return with(key, other, null, flaw);
  }

  /** The same event, which shares its schema with others if it has one. */
  public KafkaEvent sharing(KnownSchemas schemas) {
    KnownSchemas.Schema known = body == null || schema != null ? null : schemas.of(body);
    return known == null ? this : with(key, known.payloadOf(requireNonNull(body)), known, flaw);
  }

  public boolean keyChanged() {
    return otherKey != null;
  }

  public boolean isTombstone() {
    return body == null;
  }

  /** As the record has it, once that is JSON. */
  public byte @Nullable [] value() {
    return body == null || schema == null ? body : schema.eventOf(body);
  }

  /** A tree of its own, but for the schema. It must be no tombstone. */
  public JsonNode parse() {
    byte[] json = requireNonNull(body);
    return schema == null ? Json.readExactTree(json) : schema.parse(json);
  }

  private KafkaEvent with(
      byte @Nullable [] key,
      byte @Nullable [] other,
      KnownSchemas.@Nullable Schema schema,
      @Nullable String flaw) {
    return new KafkaEvent(
        topic,
        partition,
        offset,
        epoch,
        sentAt,
        past,
        key,
        versionHeader,
        other,
        schema,
        otherKey,
        fromDebezium,
        canBeReadAgain,
        flaw);
  }

  KafkaEvent afterHoleAt(long hole) {
    Past found =
        new Past(
            past.stream(),
            past.snapshot(),
            past.origin(),
            past.clockLead(),
            hole,
            past.mayOvertake(),
            false);
    return with(found);
  }

  /** An event that was read apart from its stream, as one of this stream. */
  public KafkaEvent in(long stream) {
    return with(new Past(stream, 0, 0, 0, Past.NO_HOLE, false, false));
  }

  private KafkaEvent with(Past found) {
    return new KafkaEvent(
        topic,
        partition,
        offset,
        epoch,
        sentAt,
        found,
        key,
        versionHeader,
        body,
        schema,
        otherKey,
        fromDebezium,
        canBeReadAgain,
        flaw);
  }

  public KafkaEvent withoutOtherKey() {
    return new KafkaEvent(
        topic,
        partition,
        offset,
        epoch,
        sentAt,
        past,
        key,
        versionHeader,
        body,
        schema,
        null,
        fromDebezium,
        canBeReadAgain,
        flaw);
  }

  public boolean followsAHole() {
    return past.holeAt() != Past.NO_HOLE;
  }

  public static String position(String topic, int partition, long offset) {
    return String.format(Locale.ROOT, "%s-%d-%012d", topic, partition, offset);
  }

  @Override
  public String position() {
    return position(topic, partition, offset);
  }

  @Override
  public Change.Place inStream() {
    return new Change.Place(past.stream(), offset, epoch, 0, 0, 0);
  }

  @Override
  public boolean follows(String position) {
    Matcher other = POSITION.matcher(position);
    return other.matches()
        && other.group(1).equals(topic)
        && Integer.parseInt(other.group(2)) == partition
        && Long.parseLong(other.group(3)) < offset;
  }

  @Override
  public int bytes() {
    return OVERHEAD_BYTES + length(key) + length(versionHeader) + length(body);
  }

  private static int length(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  @Override
  public ObjectNode content() {
    ObjectNode content = Json.MAPPER.createObjectNode();
    put(content, "key", key);
    put(content, "version", versionHeader);
    put(content, "value", value());
    if (keyChanged()) {
      put(content, "key_changed", otherKey);
    }
    if (past.hasOtherKeys()) {
      content.put("other_keys", true);
    }
    if (fromDebezium) {
      content.put("from_debezium", true);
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
