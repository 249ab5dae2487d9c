package io.freshet.sources.capture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The settings of a Debezium connector under which it loses changes, and no event shows it. An
 * operator vouches for findings by their words, so those must stay as they are.
 */
public final class LossySettings {
  private static final String CONVERTER = "value.converter";
  private static final String SKIPS_UNREADABLE = "a change that cannot be read is skipped";

  /**
   * @param unset the value that counts if the connector names none
   * @param loss what follows from any value but a safe one
   */
  private record Rule(String key, String unset, String loss, List<String> safe) {
    Rule(String key, String unset, String loss, String... safe) {
      this(key, unset, loss, List.of(safe));
    }

    boolean allows(String value) {
      return safe.stream().anyMatch(value.strip()::equalsIgnoreCase);
    }

    String wanted() {
      return key + "=" + safe.getFirst();
    }
  }

  static final String JSON = "org.apache.kafka.connect.json.JsonConverter";
  static final String AVRO = "io.confluent.connect.avro.AvroConverter";
  static final String PROTOBUF = "io.confluent.connect.protobuf.ProtobufConverter";
  private static final String DEFAULT_FOR_NULL = "a column's default is sent in place of NULL";

  private static final Rule JSON_NULLS =
      new Rule(CONVERTER + ".replace.null.with.default", "true", DEFAULT_FOR_NULL, "false");
  private static final Rule REGISTRY_NULLS =
      new Rule(CONVERTER + ".ignore.default.for.nullables", "false", DEFAULT_FOR_NULL, "true");
  private static final Rule PROTOBUF_NULLS =
      new Rule(
          CONVERTER + ".optional.for.nullables",
          "false",
          "a zero or an empty string is sent in place of NULL",
          "true");

  private static final List<Rule> RULES =
      List.of(
          new Rule("skipped.operations", "t", "truncations or other changes are not sent", "none"),
          // Connect ignores a connector's settings for a converter that it does not name.
          new Rule(CONVERTER, "", "events are not known to keep NULLs", JSON, AVRO, PROTOBUF),
          new Rule("event.processing.failure.handling.mode", "fail", SKIPS_UNREADABLE, "fail"),
          new Rule("event.deserialization.failure.handling.mode", "fail", SKIPS_UNREADABLE, "fail"),
          new Rule("inconsistent.schema.handling.mode", "fail", SKIPS_UNREADABLE, "fail"),
          new Rule("errors.tolerance", "none", "a change that cannot be sent is skipped", "none"),
          new Rule(
              "producer.override.acks", "all", "changes are lost when a broker fails", "all", "-1"),
          new Rule(
              "slot.drop.on.stop",
              "false",
              "changes are lost while the connector is stopped",
              "false"),
          new Rule(
              "unavailable.value.placeholder",
              "__debezium_unavailable_value",
              "it is served in place of a large value that did not change",
              "__debezium_unavailable_value"));

  private LossySettings() {}

  /** The settings whose defaults lose changes, each with the value that it needs. */
  public static String needed() {
    return rulesFor(Map.of()).stream()
        .filter(rule -> !rule.allows(rule.unset()))
        .map(Rule::wanted)
        .collect(Collectors.joining(", "));
  }

  private static List<Rule> rulesFor(Map<String, String> settings) {
    boolean wrapsNulls =
        Boolean.parseBoolean(
            settings.getOrDefault(CONVERTER + ".wrapper.for.nullables", "").strip());
    List<Rule> rules = new ArrayList<>(RULES);
    rules.addAll(
        switch (settings.getOrDefault(CONVERTER, "").strip()) {
          case AVRO -> List.of(REGISTRY_NULLS);
          case PROTOBUF ->
              wrapsNulls ? List.of(REGISTRY_NULLS) : List.of(REGISTRY_NULLS, PROTOBUF_NULLS);
          default -> List.of(JSON_NULLS);
        });
    return rules;
  }

  /** Whether this class is the judge of a setting's value. */
  static boolean judges(String key) {
    return Stream.concat(RULES.stream(), Stream.of(JSON_NULLS, REGISTRY_NULLS, PROTOBUF_NULLS))
        .anyMatch(rule -> rule.key().equals(key));
  }

  /** It quotes no value but those that it judges, since others are passwords. */
  static List<Objection> in(ConnectorSettings connector) {
    List<Objection> losses = new ArrayList<>();
    for (Rule rule : rulesFor(connector.all())) {
      String value = connector.all().get(rule.key());
      if (!rule.allows(value == null ? rule.unset() : value)) {
        String has =
            value == null ? " does not set " + rule.key() : " has " + rule.key() + "=" + value;
        losses.add(
            Objection.loss(
                connector.subject() + has + ", so " + rule.loss(), "set " + rule.wanted()));
      }
    }
    if (!connector.streams()) {
      losses.add(
          Objection.loss(
              connector.subject()
                  + " has snapshot.mode=initial_only, so no change is sent after the snapshot",
              "set snapshot.mode=initial"));
    }
    return losses;
  }
}
