package io.freshet.sources.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.resolve.HttpService;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Secrets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A registry with Confluent's API, and the schemas that it has given. Any thread may use it.
 *
 * <p>{@link InvalidInputException} says that a record cannot be read. {@link UnavailableException}
 * says nothing about the record, which must be tried again.
 */
public final class SchemaRegistry {
  /** The setting that states how a topic's keys are encoded. Release 0.5.0 cannot read it. */
  public static final String KEYS = "keys";

  private static final int BY_NUMBER = 0;
  private static final int BY_GUID = 1;
  private static final int MOST_SCHEMAS = 1000;
  private static final int MOST_REFERENCES = 1000;

  /** No such subject, version or schema. Any other 404 comes from a wrong URL. */
  private static final Set<Integer> NOT_FOUND = Set.of(40401, 40402, 40403);

  /** The registry has answered that it has no such schema. */
  public static final class UnknownSchemaException extends InvalidInputException {
    private static final long serialVersionUID = 1;

    UnknownSchemaException(String what) {
      super("the schema registry has no " + what);
    }
  }

  private final HttpService.Address address;
  private final @Nullable String keys;
  private final Cache<Object, Translator> schemas =
      CacheBuilder.newBuilder().maximumSize(MOST_SCHEMAS).build();

  private final Set<String> keySchemasOfTopics = ConcurrentHashMap.newKeySet();

  /** Spares the registry a request for each record of a schema that it lacks. */
  private final Cache<Object, UnknownSchemaException> unknown =
      CacheBuilder.newBuilder()
          .maximumSize(MOST_SCHEMAS)
          .expireAfterWrite(Duration.ofSeconds(1))
          .build();

  /**
   * @param block a source's {@code schema_registry}
   */
  public SchemaRegistry(Setting block) {
    block.allowOnly("url", "headers", "ca_file", KEYS);
    keys = block.get(KEYS).isGiven() ? block.get(KEYS).text() : null;
    if (keys != null && !List.of("text", "schema").contains(keys)) {
      throw block.get(KEYS).error(Names.unknown("choice", keys, List.of("text", "schema")));
    }
    address = HttpService.Address.read(block.get("url"), block, Duration.ofSeconds(5));
  }

  /** Keeps the schemas that were fetched from the same URL under an earlier configuration. */
  public void succeed(SchemaRegistry earlier) {
    if (address.url().equals(earlier.address.url())) {
      schemas.putAll(earlier.schemas.asMap());
      keySchemasOfTopics.addAll(earlier.keySchemasOfTopics);
    }
  }

  public boolean statesKeys() {
    return keys != null;
  }

  public boolean hasTextKeys() {
    return Objects.equals(keys, "text");
  }

  /** Whether the bytes begin as a schema's id does. No text begins so. */
  public static boolean isFramed(byte[] bytes) {
    return (bytes.length > Integer.BYTES && bytes[0] == BY_NUMBER) || isFramedByHeader(bytes);
  }

  /** Serializers put a schema's GUID only in a header. */
  public static boolean isFramedByHeader(byte[] bytes) {
    return bytes.length > 2 * Long.BYTES && bytes[0] == BY_GUID;
  }

  /** What follows the schema's id. */
  public static byte[] bare(byte[] framed) {
    int idBytes = isFramedByHeader(framed) ? 2 * Long.BYTES : Integer.BYTES;
    return Arrays.copyOfRange(framed, 1 + idBytes, framed.length);
  }

  private static Object readId(ByteBuffer in) {
    return in.get() == BY_NUMBER ? (Object) in.getInt() : new UUID(in.getLong(), in.getLong());
  }

  /** Whether the schema of a {@linkplain #isFramed framed} value has been fetched. */
  public boolean hasSchemaOf(byte[] framed) {
    return schemas.getIfPresent(readId(ByteBuffer.wrap(framed))) != null;
  }

  /** A {@linkplain #isFramed framed} value as JSON. */
  public byte[] value(byte[] framed, Secrets secrets) {
    ByteBuffer in = ByteBuffer.wrap(framed);
    Object id = readId(in);
    Translator schema = schema(id, secrets);
    try {
      return schema.translate(in);
    } catch (IOException | RuntimeException e) {
      throw new InvalidInputException(
          "it cannot be read by its schema " + id + ": " + Activity.describe(e));
    }
  }

  /** The same for a key. One that is a single string or number becomes its text. */
  public byte[] key(byte[] framed, String topic, Secrets secrets) {
    if (hasTextKeys()) {
      throw new InvalidInputException("the key is not text");
    }
    byte[] json = value(framed, secrets);
    // Its payload is an object.
    if (json.length > 1 && json[json.length - 1] == '}' && json[json.length - 2] == '}') {
      return json;
    }
    JsonNode key = Json.readExactTree(json);
    JsonNode single = key.has("schema") ? key.path("payload") : key;
    if (!single.isString() && !single.isIntegralNumber()) {
      return json;
    }
    if (framed[0] == BY_NUMBER && !statesKeys()) {
      requireOfTopic(framed, single.isString(), topic, secrets);
    }
    return single.asString().getBytes(UTF_8);
  }

  /**
   * Eight bytes may be a plain number that only happens to fit another topic's schema. Few spell a
   * string, so one passes if the registry lists no subjects.
   */
  private void requireOfTopic(byte[] key, boolean isString, String topic, Secrets secrets) {
    int id = ByteBuffer.wrap(key).getInt(1);
    String use = id + " " + topic;
    if (key.length == Long.BYTES && !keySchemasOfTopics.contains(use)) {
      JsonNode uses = usesOf(id, secrets);
      if (uses == null
          ? !isString
          : uses.valueStream()
              .noneMatch(one -> isForKeysOf(topic, one.path("subject").asString("")))) {
        throw new InvalidInputException("schema " + id + " is not that of this topic's keys");
      }
    }
    keySchemasOfTopics.add(use);
  }

  /** Null if the registry answers, but does not list them for this user. */
  private @Nullable JsonNode usesOf(int id, Secrets secrets) {
    try {
      return ask(
          new HttpService(address, secrets), "/schemas/ids/" + id + "/versions?deleted=true");
    } catch (UnavailableException e) {
      requireAnswer(secrets);
      return null;
    }
  }

  /** A subject may begin with its context. */
  private static boolean isForKeysOf(String topic, String subject) {
    return subject.substring(subject.lastIndexOf(':') + 1).equals(topic + "-key");
  }

  private Translator schema(Object id, Secrets secrets) {
    Translator known = schemas.getIfPresent(id);
    if (known != null) {
      return known;
    }
    UnknownSchemaException lacking = unknown.getIfPresent(id);
    if (lacking != null) {
      throw lacking;
    }
    try {
      Translator fetched = fetch(id, new HttpService(address, secrets));
      schemas.put(id, fetched);
      return fetched;
    } catch (UnknownSchemaException e) {
      unknown.put(id, e);
      throw e;
    }
  }

  private static Translator fetch(Object id, HttpService registry) {
    JsonNode entry =
        get(registry, "/schemas/" + (id instanceof UUID ? "guids/" : "ids/") + id, "schema " + id);
    String type = entry.path("schemaType").asString("AVRO");
    Map<String, String> references = new LinkedHashMap<>();
    if (!type.equals("JSON")) {
      addReferences(registry, entry, references, new HashSet<>());
    }
    String text = entry.path("schema").stringValue();
    try {
      return switch (type) {
        case "AVRO" -> new AvroTranslator(text, references.values());
        case "PROTOBUF" -> new ProtobufTranslator(ProtoFiles.link(text, references));
        case "JSON" -> Translator::rest;
        default -> throw new InvalidInputException("its type is " + Names.quote(type));
      };
    } catch (RuntimeException | StackOverflowError e) {
      String why = "the schema is not understood: " + Activity.describe(e);
      return _ -> {
        throw new InvalidInputException(why);
      };
    }
  }

  /** Adds each text by its name, after those that it needs. */
  private static void addReferences(
      HttpService registry, JsonNode entry, Map<String, String> texts, Set<String> begun) {
    for (JsonNode reference : entry.path("references")) {
      String name = reference.path("name").asString("");
      if (begun.size() < MOST_REFERENCES && begun.add(name)) {
        String subject = reference.path("subject").asString("");
        int version = reference.path("version").asInt(-1);
        JsonNode found =
            get(
                registry,
                "/subjects/"
                    + HttpService.segment(subject)
                    + "/versions/"
                    + version
                    + "?deleted=true",
                "version " + version + " of " + Names.quote(subject));
        addReferences(registry, found, texts, begun);
        texts.put(name, found.path("schema").stringValue());
      }
    }
  }

  private static JsonNode get(HttpService registry, String path, String what) {
    JsonNode entry = ask(registry, path);
    if (entry == null) {
      throw new UnknownSchemaException(what);
    }
    if (!entry.path("schema").isString()) {
      throw new UnavailableException("the schema registry's answer holds no schema");
    }
    return entry;
  }

  private static @Nullable JsonNode ask(HttpService registry, String path) {
    try {
      return registry.findBelow(
          path, failure -> NOT_FOUND.contains(failure.path("error_code").asInt(0)));
    } catch (IOException | InvalidInputException e) {
      throw new UnavailableException(
          "cannot read from the schema registry: " + Activity.describe(e));
    }
  }

  /** Returns if a registry answers, and lets this user ask for schemas. */
  public void requireAnswer(Secrets secrets) {
    var _ = ask(new HttpService(address, secrets), "/schemas/ids/" + Integer.MAX_VALUE);
  }
}
