package io.freshet.sources.capture;

import com.google.common.base.Splitter;
import io.freshet.sources.sql.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * A Debezium connector's settings, and what they say about a table: whether it is read, which
 * transforms its events pass, and to which topic they go. Some are secrets, so it shows only its
 * name.
 */
public record ConnectorSettings(String name, Map<String, String> all) {
  private static final Splitter LIST = Splitter.on(',').trimResults().omitEmptyStrings();
  private static final String BY_TOPIC =
      "org.apache.kafka.connect.transforms.predicates.TopicNameMatches";
  private static final String REGEX_ROUTER = "org.apache.kafka.connect.transforms.RegexRouter";
  private static final Set<String> TABLE_ROUTERS =
      Set.of(
          "io.debezium.transforms.ByLogicalTableRouter",
          "io.debezium.transforms.ToLogicalTopicRouter");

  /**
   * The way of a table's events.
   *
   * @param transforms the names of those that some of the events pass
   */
  public record Route(String topic, List<String> transforms) {}

  /** The value without the spaces around it, as Debezium reads it. */
  public String get(String key, String unset) {
    return all.getOrDefault(key, unset).strip();
  }

  public List<String> list(String key) {
    return LIST.splitToList(get(key, ""));
  }

  /** Whether its lists of tables, schemas and databases let it read the table. */
  public boolean reads(TableName table) {
    return allows("table", table.toString())
        && allows("schema", table.schema())
        && allows("database", table.schema());
  }

  boolean allows(String kind, String name) {
    List<String> included = list(kind + ".include.list");
    return included.isEmpty()
        ? !anyMatches(list(kind + ".exclude.list"), name)
        : anyMatches(included, name);
  }

  /** Debezium's patterns match whole names, in any case. */
  public static boolean anyMatches(List<String> patterns, String name) {
    try {
      return patterns.stream()
          .anyMatch(
              each -> Pattern.compile(each, Pattern.CASE_INSENSITIVE).matcher(name).matches());
    } catch (PatternSyntaxException e) {
      return false;
    }
  }

  String delimiter() {
    String given = all.getOrDefault("topic.delimiter", "");
    return given.isEmpty() ? "." : given;
  }

  /** Where the table's events go, if it is read. An unknown transform counts as no router. */
  public Route routeOf(TableName table) {
    String first = String.join(delimiter(), get("topic.prefix", ""), table.schema(), table.name());
    return routeFrom(first.replaceAll("[^a-zA-Z0-9._-]", "_"));
  }

  Route routeFrom(String firstTopic) {
    String topic = firstTopic;
    List<String> passed = new ArrayList<>();
    for (String transform : list("transforms")) {
      if (mayApply(transform, topic)) {
        passed.add(transform);
        topic = routed(transform, topic);
      }
    }
    return new Route(topic, passed);
  }

  String typeOf(String transform) {
    return get("transforms." + transform + ".type", "");
  }

  /** Only a predicate on the topic's name keeps a transform from all of a table's events. */
  private boolean mayApply(String transform, String topic) {
    String predicate = "predicates." + get("transforms." + transform + ".predicate", "");
    if (!get(predicate + ".type", "").equals(BY_TOPIC)) {
      return true;
    }
    try {
      return Pattern.matches(get(predicate + ".pattern", ""), topic)
          != Boolean.parseBoolean(get("transforms." + transform + ".negate", ""));
    } catch (PatternSyntaxException e) {
      return true;
    }
  }

  private String routed(String transform, String topic) {
    String type = typeOf(transform);
    if (!type.equals(REGEX_ROUTER) && !TABLE_ROUTERS.contains(type)) {
      return topic;
    }
    String keys = "transforms." + transform + (type.equals(REGEX_ROUTER) ? "." : ".topic.");
    try {
      Matcher matcher = Pattern.compile(get(keys + "regex", "")).matcher(topic);
      return matcher.matches() ? matcher.replaceFirst(get(keys + "replacement", "")) : topic;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      // Connect cannot run such a transform either, and its task shows that.
      return topic;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
