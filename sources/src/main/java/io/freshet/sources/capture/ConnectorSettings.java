package io.freshet.sources.capture;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.freshet.model.config.Names;
import io.freshet.sources.sql.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;

/**
 * A Debezium connector's settings, and what they say about a table: whether it is read, which
 * transforms its events pass, and to which topic they go. Some are secrets, so it shows only its
 * name.
 */
public record ConnectorSettings(String name, Map<String, String> all) {
  private static final Splitter LIST = Splitter.on(',').trimResults().omitEmptyStrings();
  private static final CharMatcher PATTERN_SIGNS = CharMatcher.anyOf("*+?()[]{}|^");

  /** A list of patterns that spells out no character which a topic's name cannot have. */
  private static final Pattern PLAIN_LIST =
      Pattern.compile("(?:[\\w.*+?()\\[\\]|^-]|\\\\[.dw]|\\$(?!\\w)|\\s*,\\s*)*+");

  private static final String SCRIPTED_FILTER = "io.debezium.transforms.Filter";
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

  String subject() {
    return "the connector " + Names.quote(name);
  }

  /** The last part of its class's name. Connect also takes that without its last word. */
  String kind() {
    return get("connector.class", "").replaceFirst(".*\\.", "").replaceFirst("Connector$", "")
        + "Connector";
  }

  /** Whether it sends changes, and does not only copy rows. */
  public boolean streams() {
    return !get("snapshot.mode", "").equalsIgnoreCase("initial_only");
  }

  /** Whether it reads the table, and sends its events to this topic. */
  boolean sends(TableName table, String topic) {
    return reads(table) && routeOf(table).topic().equals(topic);
  }

  /**
   * The tables that would go to a topic, as far as its name and these settings spell them out. Only
   * the database knows those that a pattern takes in.
   */
  List<TableName> tablesNamedFor(String topic) {
    String prefix = get("topic.prefix", "") + delimiter();
    List<String> parts = Splitter.on(delimiter()).splitToList(topic);
    Stream<String> ofTopic =
        Stream.of(String.join(".", parts.subList(Math.max(0, parts.size() - 2), parts.size())));
    Stream<String> spelled =
        list("table.include.list").stream()
            .filter(entry -> !PATTERN_SIGNS.matchesAnyOf(entry))
            .map(entry -> entry.replace("\\", ""));
    return Stream.concat(topic.startsWith(prefix) ? ofTopic : Stream.empty(), spelled)
        .distinct()
        .map(name -> Splitter.on('.').limit(2).splitToList(name))
        .filter(name -> name.size() == 2)
        .map(name -> new TableName(name.getFirst(), name.getLast()))
        .filter(table -> routeOf(table).topic().equals(topic))
        .toList();
  }

  /** Whether a router sends a table that its list spells out to this topic. */
  public boolean routesTo(String topic) {
    return tablesNamedFor(topic).stream()
        .anyMatch(
            table -> reads(table) && !topic.endsWith(table.schema() + delimiter() + table.name()));
  }

  /**
   * Whether its settings alone show that no table's events go to this topic. Kafka Connect lists
   * every topic that a connector has ever written, so it cannot tell.
   */
  public boolean sendsNothingTo(String topic) {
    // A topic's name has an underscore for each character that Kafka does not allow.
    boolean showsItsTable =
        list("transforms").stream().noneMatch(this::isRouter)
            && delimiter().equals(".")
            && Stream.of("table", "schema", "database")
                .allMatch(kind -> PLAIN_LIST.matcher(get(kind + ".include.list", "")).matches());
    List<TableName> named = tablesNamedFor(topic);
    return showsItsTable
        && new TableSettings(this).areRoutesKnown()
        && (named.isEmpty()
            ? !topic.startsWith(get("topic.prefix", "") + ".")
            : named.stream().noneMatch(this::reads));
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
    String topic = first.replaceAll("[^a-zA-Z0-9._-]", "_");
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

  boolean isRouter(String transform) {
    return typeOf(transform).equals(REGEX_ROUTER) || TABLE_ROUTERS.contains(typeOf(transform));
  }

  /** The type of a transform's predicate; empty if it has none. */
  String predicateOf(String transform) {
    return ofPredicate(transform, "type");
  }

  private String ofPredicate(String transform, String key) {
    return get("predicates." + get("transforms." + transform + ".predicate", "") + "." + key, "");
  }

  boolean isNegated(String transform) {
    return Boolean.parseBoolean(get("transforms." + transform + ".negate", ""));
  }

  /** Whether the name of an event's topic decides if the transform applies. */
  boolean isForSomeTopics(String transform) {
    return predicateOf(transform).equals(BY_TOPIC) || !ownTopicsOf(transform).isEmpty();
  }

  /** Debezium's filter can name its topics without a predicate. */
  private String ownTopicsOf(String transform) {
    return typeOf(transform).equals(SCRIPTED_FILTER)
        ? get("transforms." + transform + ".topic.regex", "")
        : "";
  }

  /** Only a test of the topic's name keeps a transform from all of a table's events. */
  private boolean mayApply(String transform, String topic) {
    try {
      return (ownTopicsOf(transform).isEmpty() || Pattern.matches(ownTopicsOf(transform), topic))
          && (!predicateOf(transform).equals(BY_TOPIC)
              || Pattern.matches(ofPredicate(transform, "pattern"), topic) != isNegated(transform));
    } catch (PatternSyntaxException e) {
      return true;
    }
  }

  private String routed(String transform, String topic) {
    if (!isRouter(transform)) {
      return topic;
    }
    String keys =
        "transforms." + transform + (typeOf(transform).equals(REGEX_ROUTER) ? "." : ".topic.");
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
