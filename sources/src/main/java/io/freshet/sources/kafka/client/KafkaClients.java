package io.freshet.sources.kafka.client;

import io.freshet.model.config.Setting;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Settings;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Makes the clients of one source, from its {@code brokers} and {@code properties}. */
public final class KafkaClients {
  public static final Duration BROKER_PATIENCE = Duration.ofSeconds(5);

  private static final Pattern SECRET_PROPERTY = Pattern.compile("password|secret|jaas|\\.key$");
  private static final Set<String> LOGIN_WORDS = Set.of("required", "username", "password");
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "isolation.level",
          "read_committed",
          "allow.auto.create.topics",
          "false",
          // Each may unpack to a megabyte, however small it was on the wire.
          "max.poll.records",
          "16",
          "max.partition.fetch.bytes",
          "4194304",
          "fetch.max.bytes",
          "8388608",
          "metadata.max.age.ms",
          "5000",
          "enable.metrics.push",
          "false");
  private static final Map<String, String> FIXED =
      Map.of(
          "enable.auto.commit",
          "false",
          "auto.offset.reset",
          "none",
          "key.deserializer",
          ByteArrayDeserializer.class.getName(),
          "value.deserializer",
          ByteArrayDeserializer.class.getName());

  private final Map<String, String> properties;

  /**
   * @param block the source's entry
   */
  public KafkaClients(Setting block) {
    properties = Settings.textMap(block.get("properties"));
    for (String key : properties.keySet()) {
      if (FIXED.containsKey(key)) {
        throw block.get("properties").get(key).error("the connector sets this itself");
      }
    }
    properties.put(
        "bootstrap.servers",
        block.get("brokers").values().stream().map(Setting::text).collect(Collectors.joining(",")));
  }

  /** Whether the user's properties have this one. */
  public boolean sets(String property) {
    return properties.containsKey(property);
  }

  /**
   * @param membership settings that the user's own may replace
   */
  public KafkaConsumer<byte[], byte[]> connect(Secrets secrets, Map<String, String> membership) {
    return connect(secrets, membership, new PollLimit(false));
  }

  public KafkaConsumer<byte[], byte[]> connect(
      Secrets secrets, Map<String, String> membership, PollLimit limit) {
    return new KafkaConsumer<>(
        consumerSettings(secrets, membership), new ByteArrayDeserializer(), limit);
  }

  /** Connects outside the consumer group, even one that the user has named. */
  public KafkaConsumer<byte[], byte[]> connectAlone(Secrets secrets, Map<String, String> fetching) {
    return connectAlone(secrets, fetching, new PollLimit(false));
  }

  public KafkaConsumer<byte[], byte[]> connectAlone(
      Secrets secrets, Map<String, String> fetching, PollLimit limit) {
    Map<String, Object> settings = consumerSettings(secrets, Map.of());
    settings.putAll(fetching);
    settings.keySet().removeIf(key -> key.startsWith("group."));
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), limit);
  }

  private Map<String, Object> consumerSettings(Secrets secrets, Map<String, String> membership) {
    Map<String, Object> settings = new HashMap<>(DEFAULTS);
    settings.putAll(membership);
    settings.putAll(expand(secrets));
    settings.putAll(FIXED);
    return settings;
  }

  public Admin admin(Secrets secrets) {
    return Admin.create(expand(secrets));
  }

  public static String explain(Throwable failure) {
    return Activity.isUntrustedServer(failure)
        ? "the broker's certificate is not from a trusted authority; name its authority in ssl.truststore.location"
        : Activity.describe(failure);
  }

  public Map<String, Object> expand(Secrets secrets) {
    Map<String, Object> settings = new HashMap<>();
    properties.forEach((key, text) -> {
      String value = secrets.expand(text);
      if (SECRET_PROPERTY.matcher(key).find()) {
        hide(secrets, key, value);
      }
      settings.put(key, value);
    });
    return settings;
  }

  private static void hide(Secrets secrets, String key, String value) {
    secrets.hide(value);
    if (key.contains("jaas")) {
      // An error about a malformed login quotes single words of it.
      Stream.of(value.split("[\\s=;\"']+"))
          .filter(word -> word.length() > 3 && !LOGIN_WORDS.contains(word))
          .forEach(secrets::hide);
    }
  }

  public static void close(KafkaConsumer<byte[], byte[]> consumer) {
    Task.despiteInterrupt(() -> consumer.close(CloseOptions.timeout(Duration.ofSeconds(1))));
  }
}
