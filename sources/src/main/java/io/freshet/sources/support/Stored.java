package io.freshet.sources.support;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.model.json.Json;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A small record in the control group, kept as JSON with a format number.
 *
 * @param <T> the record
 */
public final class Stored<T> {
  private static final int FORMAT = 1;

  private final Metadata metadata;
  private final String key;
  private final Class<T> type;

  public Stored(Metadata metadata, String key, Class<T> type) {
    this.metadata = metadata;
    this.key = key;
    this.type = type;
  }

  public static ByteString encode(Object value) {
    ObjectNode envelope = Json.MAPPER.createObjectNode().put("format", FORMAT);
    return ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(envelope.putPOJO("value", value)));
  }

  public static <T> T decode(Metadata.Entry entry, Class<T> type) {
    return decode(entry.key(), entry.value(), type);
  }

  /**
   * @param name what an error calls the value
   */
  public static <T> T decode(String name, ByteString value, Class<T> type) {
    JsonNode envelope = Json.MAPPER.readTree(value.toByteArray());
    if (envelope.path("format").asInt() != FORMAT) {
      throw new IllegalStateException(
          "%s has format %s, but this release reads %d"
              .formatted(name, envelope.path("format"), FORMAT));
    }
    return Json.MAPPER.treeToValue(envelope.path("value"), type);
  }

  public @Nullable T get() throws InterruptedException {
    return Task.await(metadata.get(key)).map(entry -> decode(entry, type)).orElse(null);
  }

  /** Replaces the value atomically, and returns the new one. The change may be called again. */
  public T update(Function<@Nullable T, T> change) throws InterruptedException {
    while (true) {
      Optional<Metadata.Entry> entry = Task.await(metadata.get(key));
      T old = entry.map(found -> decode(found, type)).orElse(null);
      T value = change.apply(old);
      long revision = entry.map(Metadata.Entry::revision).orElse(0L);
      if (value.equals(old) || Task.await(metadata.compareAndSet(key, revision, encode(value)))) {
        return value;
      }
    }
  }

  public void delete() throws InterruptedException {
    Task.await(metadata.delete(key));
  }
}
