package io.freshet.sources.kafka;

import com.google.common.base.Splitter;
import io.freshet.model.config.Names;
import io.freshet.sources.stream.Source.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The settings of a Debezium connector under which it loses changes, and no event shows it. */
final class DebeziumSettings {
  private static final String CONVERTER = "value.converter";
  private static final String SELECTS = "snapshot.select.statement.overrides";
  private static final String SKIPS_UNREADABLE = "a change that cannot be read is skipped";
  private static final Splitter LIST = Splitter.on(',').trimResults().omitEmptyStrings();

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

  private static final String JSON = "org.apache.kafka.connect.json.JsonConverter";
  private static final String AVRO = "io.confluent.connect.avro.AvroConverter";
  private static final String PROTOBUF = "io.confluent.connect.protobuf.ProtobufConverter";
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

  private static final Map<String, String> LOSSES_BY_TRANSFORM =
      Map.of(
          "io.debezium.transforms.ExtractNewRecordState", "drops truncations and log positions",
          "io.debezium.transforms.Filter", "drops events",
          "org.apache.kafka.connect.transforms.Filter", "drops events");

  private DebeziumSettings() {}

  /** The settings whose defaults lose changes, each with the value that it needs. */
  static String needed() {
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

  /** It quotes no value but those that it judges, since others are passwords. */
  static List<Problem> losses(String connector, Map<String, String> settings, String topic) {
    String subject = "the connector " + Names.quote(connector);
    List<Problem> problems = new ArrayList<>();
    for (Rule rule : rulesFor(settings)) {
      String value = settings.get(rule.key());
      if (!rule.allows(value == null ? rule.unset() : value)) {
        String has =
            value == null ? " does not set " + rule.key() : " has " + rule.key() + "=" + value;
        problems.add(new Problem(subject + has + ", so " + rule.loss(), "set " + rule.wanted()));
      }
    }
    if (!streams(settings)) {
      problems.add(
          new Problem(
              subject + " has snapshot.mode=initial_only, so no change is sent after the snapshot",
              "set snapshot.mode=initial"));
    }
    for (String table : LIST.split(settings.getOrDefault(SELECTS, ""))) {
      if (topic.endsWith("." + table)) {
        problems.add(
            new Problem(
                subject + " has its own query for " + table + ", so a snapshot may lack rows",
                "take the table out of " + SELECTS));
      }
    }
    for (String transform : LIST.split(settings.getOrDefault("transforms", ""))) {
      String type = settings.getOrDefault("transforms." + transform + ".type", "").strip();
      String loss = LOSSES_BY_TRANSFORM.get(type);
      if (loss != null) {
        problems.add(
            new Problem(
                subject + " has the transform " + type + ", which " + loss,
                "take " + Names.quote(transform) + " out of transforms"));
      }
    }
    return problems;
  }

  static boolean streams(Map<String, String> settings) {
    return !settings.getOrDefault("snapshot.mode", "").strip().equalsIgnoreCase("initial_only");
  }
}
