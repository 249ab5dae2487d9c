package io.freshet.sources.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.registry.SchemaRegistry;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Secrets;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Turns the keys and values that name a schema in a registry into JSON, and leaves others alone.
 * While the registry does not answer it throws {@link UnavailableException}, so no reader gets past
 * the event.
 */
public final class Framing {
  /** A registry's replica may not have a schema yet that was registered this recently. */
  private static final long REGISTRY_LAG_MILLIS = 10_000;

  private static final int UUID_BYTES = 16;

  private final @Nullable SchemaRegistry registry;
  private final KnownSchemas schemas = new KnownSchemas();
  private final Set<String> topicsWithForwardedHeaders = ConcurrentHashMap.newKeySet();

  /**
   * @param block a source's {@code schema_registry}, which need not be given
   */
  public Framing(Setting block) {
    registry = block.isGiven() ? new SchemaRegistry(block) : null;
  }

  public void succeed(Framing earlier) {
    if (registry != null && earlier.registry != null) {
      registry.succeed(earlier.registry);
    }
  }

  static byte @Nullable [] keyOf(ConsumerRecord<byte[], byte[]> record) {
    return withId(record.headers().lastHeader("__key_schema_id"), record.key());
  }

  static byte @Nullable [] valueOf(ConsumerRecord<byte[], byte[]> record) {
    return withId(record.headers().lastHeader("__value_schema_id"), record.value());
  }

  /** A serializer may put in a header what it otherwise puts before the bytes. */
  private static byte @Nullable [] withId(@Nullable Header id, byte @Nullable [] bytes) {
    return id == null || id.value() == null || bytes == null
        ? bytes
        : Bytes.concat(id.value(), bytes);
  }

  /**
   * A value that cannot be read stays as it is, for a replay, and the event says why.
   *
   * @param sentAt the record's timestamp; 0 if it is not known
   */
  public KafkaEvent translated(KafkaEvent event, long sentAt, Secrets secrets) {
    return translated(event, sentAt, secrets, _ -> true);
  }

  /**
   * @param needsItsKey is asked of an event whose key could not be translated just now
   */
  public KafkaEvent translated(
      KafkaEvent event, long sentAt, Secrets secrets, Predicate<KafkaEvent> needsItsKey) {
    byte[] key = event.key();
    byte[] value = event.value();
    boolean hasFramedKey = key != null && SchemaRegistry.isFramed(key);
    boolean hasFramedValue = value != null && SchemaRegistry.isFramed(value);
    if (!hasFramedKey && !hasFramedValue) {
      return event.sharing(schemas);
    }
    // A job that turns Avro into JSON passes on the headers that name its input's schemas.
    boolean isJson = value != null && hasFramedValue && isJsonObject(SchemaRegistry.bare(value));
    String flaw = null;
    if (value != null && hasFramedValue) {
      try {
        value = isJson ? SchemaRegistry.bare(value) : registry().value(value, secrets);
      } catch (InvalidInputException e) {
        waitIfLate(e, sentAt);
        flaw = Activity.describe(e);
      }
    }
    if (key != null
        && SchemaRegistry.isFramedByHeader(key)
        && (registry == null || registry.hasTextKeys())) {
      key = SchemaRegistry.bare(key);
    } else if (key != null && hasFramedKey) {
      try {
        byte[] bySchema = registry().key(key, event.topic(), secrets);
        // A key that reads both ways stays as it is, and whatever needs it refuses it.
        key = (hasForwardedHeaders(event, isJson, secrets) && mayBeText(key)) ? key : bySchema;
      } catch (SchemaRegistry.UnknownSchemaException e) {
        if (needsItsKey.test(event.with(key, value, flaw))) {
          waitIfLate(e, sentAt);
        }
      } catch (InvalidInputException e) {
        // A number's own bytes begin as a frame does. Whatever needs such a key refuses it.
        boolean isBare = hasForwardedHeaders(event, isJson, secrets) || isJson || mayBeText(key);
        key = (isBare && SchemaRegistry.isFramedByHeader(key)) ? SchemaRegistry.bare(key) : key;
      } catch (UnavailableException e) {
        boolean mayBePlain = key.length == Long.BYTES || key.length == UUID_BYTES;
        if (!mayBePlain || needsItsKey.test(event.with(key, value, flaw))) {
          throw e;
        }
      }
    }
    return event.with(key, value, flaw).sharing(schemas);
  }

  /** Whether the registry would have to be asked before the event's value could be read. */
  public boolean lacksSchemaOf(KafkaEvent event) {
    byte[] value = event.value();
    return registry != null
        && value != null
        && SchemaRegistry.isFramed(value)
        && !registry.hasSchemaOf(value);
  }

  private boolean mayBeText(byte[] key) {
    byte[] bare = SchemaRegistry.bare(key);
    return SchemaRegistry.isFramedByHeader(key)
        && !registry().statesKeys()
        && Utf8.isWellFormed(bare)
        && new String(bare, UTF_8).chars().noneMatch(Character::isISOControl);
  }

  /** A tombstone has no value to show that, so it goes by its topic's earlier events. */
  private boolean hasForwardedHeaders(KafkaEvent event, boolean isJson, Secrets secrets) {
    byte[] value = event.value();
    if (value == null) {
      return topicsWithForwardedHeaders.contains(event.topic());
    }
    if (!isJson || isOfItsJsonSchema(value, secrets)) {
      return false;
    }
    topicsWithForwardedHeaders.add(event.topic());
    return true;
  }

  private boolean isOfItsJsonSchema(byte[] value, Secrets secrets) {
    try {
      return Arrays.equals(registry().value(value, secrets), SchemaRegistry.bare(value));
    } catch (InvalidInputException notItsSchema) {
      return false;
    }
  }

  private static boolean isJsonObject(byte[] bytes) {
    try {
      return bytes.length > 0 && bytes[0] == '{' && Json.readTree(bytes).isObject();
    } catch (InvalidInputException e) {
      return false;
    }
  }

  private static void waitIfLate(InvalidInputException failure, long sentAt) {
    if (failure instanceof SchemaRegistry.UnknownSchemaException
        && Math.abs(System.currentTimeMillis() - sentAt) < REGISTRY_LAG_MILLIS) {
      throw new UnavailableException(Activity.describe(failure) + " yet");
    }
  }

  private SchemaRegistry registry() {
    if (registry == null) {
      throw new InvalidInputException(
          "the event is not JSON; if it is Avro or Protobuf, give the source a schema_registry");
    }
    return registry;
  }

  public Optional<Problem> check(Secrets secrets) {
    try {
      if (registry != null) {
        registry.requireAnswer(secrets);
      }
      return Optional.empty();
    } catch (UnavailableException e) {
      return Optional.of(
          new Problem(
              Activity.describe(e), "check the url, headers and ca_file under schema_registry"));
    }
  }
}
