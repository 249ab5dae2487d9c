package io.freshet.sources.kafka.connect;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Which tables a Debezium connector reads, by its settings and the names that it gives topics. */
public record CapturedTables(Map<String, String> settings) {
  private static final Splitter LIST = Splitter.on(',').trimResults().omitEmptyStrings();
  private static final Pattern ON_TABLES =
      Pattern.compile(
          "topic\\.(prefix|delimiter)|.*clude(\\.collection)?\\.list|transforms(\\..*\\.type)?"
              + "|snapshot\\.(mode|select\\.statement\\.overrides)");
  private static final Set<String> COPYING =
      Set.of("initial", "initial_only", "always", "when_needed");

  /** What the names of its tables' topics begin with. */
  public String prefix() {
    return settings.get("topic.prefix") + delimiter();
  }

  /** The others may hold secrets. */
  public CapturedTables withoutOtherSettings() {
    return new CapturedTables(
        Map.copyOf(Maps.filterKeys(settings, key -> ON_TABLES.matcher(key).matches())));
  }

  boolean captures(String topic) {
    if (!topic.startsWith(prefix())) {
      return false;
    }
    String table = tableOf(topic);
    String schema = table.substring(0, Math.max(0, table.indexOf('.')));
    return allows("table", table)
        && allows("collection", table)
        && allows("schema", schema)
        && allows("database", schema);
  }

  /** Whether the snapshot with which it starts sends every row of the table to that topic. */
  public boolean copies(String topic) {
    if (!captures(topic) || !copiesRows() || mayRoute()) {
      return false;
    }
    String table = tableOf(topic);
    List<String> copied = list("snapshot.include.collection.list");
    return (copied.isEmpty() || anyMatches(copied, table))
        && list("snapshot.select.statement.overrides").stream().noneMatch(table::equalsIgnoreCase);
  }

  /** Whether its list spells the table out, so that the topic's name is no slip. */
  public boolean listsByName(String topic) {
    return captures(topic)
        && list("table.include.list").stream()
            .anyMatch(entry -> entry.replace("\\.", ".").equals(tableOf(topic)));
  }

  public boolean copiesRows() {
    return COPYING.contains(mode());
  }

  boolean startsOverAtEachStart() {
    return mode().equals("always");
  }

  private String mode() {
    return settings.getOrDefault("snapshot.mode", "initial").strip().toLowerCase(Locale.ROOT);
  }

  private boolean mayRoute() {
    return list("transforms").stream()
        .anyMatch(
            name -> settings.getOrDefault("transforms." + name + ".type", "").contains("Router"));
  }

  /** With its schema or its database. SQL Server's topics name both, and its lists the schema. */
  private String tableOf(String topic) {
    List<String> parts = Splitter.on(delimiter()).splitToList(topic.substring(prefix().length()));
    return String.join(".", parts.subList(Math.max(0, parts.size() - 2), parts.size()));
  }

  private String delimiter() {
    String given = settings.getOrDefault("topic.delimiter", "");
    return given.isEmpty() ? "." : given;
  }

  private boolean allows(String kind, String name) {
    List<String> included = list(kind + ".include.list");
    return included.isEmpty()
        ? !anyMatches(list(kind + ".exclude.list"), name)
        : anyMatches(included, name);
  }

  private List<String> list(String key) {
    return LIST.splitToList(settings.getOrDefault(key, ""));
  }

  private static boolean anyMatches(List<String> patterns, String name) {
    try {
      return patterns.stream()
          .anyMatch(
              each -> Pattern.compile(each, Pattern.CASE_INSENSITIVE).matcher(name).matches());
    } catch (PatternSyntaxException e) {
      return false;
    }
  }
}
