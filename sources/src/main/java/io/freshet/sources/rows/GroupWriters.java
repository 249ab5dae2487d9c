package io.freshet.sources.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.sources.stream.Source.Problem;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a configuration must say about the tables that fill one item, since no event can show it.
 * Each fault is refused only in the change that brings it about, so a configuration that is in
 * force goes on, and takes any unrelated change.
 */
public final class GroupWriters {
  public static final String NAME_LIVES =
      "name a column such as created_at with paths.life in each source that has it, or set"
          + " `reuses_ids: false` in the owner's if no id is ever used again";

  public enum Kind {
    /** The group's values could pass from a deleted item to the next with its id. */
    NO_LIVES,
    /** Several tables fill the group, and nothing says whether their equal ids are one item. */
    UNSTATED_IDS,
    /** A second source's versions cannot be compared with positions in a database's log. */
    SECOND_WRITER
  }

  /**
   * @param source where the remedy goes
   * @param writers how many take part. One more is a new fault
   */
  public record Fault(Kind kind, String group, String source, int writers, Problem problem) {
    private boolean covers(Fault other) {
      return kind == other.kind && group.equals(other.group) && writers >= other.writers;
    }
  }

  private GroupWriters() {}

  /**
   * @param present null for a cluster's first configuration
   * @param isSince07 whether {@code shared_ids} can be stored
   * @throws io.freshet.model.InvalidInputException naming the cause and the place
   */
  public static void requireNoNewFault(
      @Nullable Configuration present, Configuration next, boolean isSince07) {
    List<Fault> inForce = present == null ? List.of() : faultsOf(present);
    for (Fault fault : faultsOf(next)) {
      if ((isSince07 || fault.kind() != Kind.UNSTATED_IDS)
          && inForce.stream().noneMatch(old -> old.covers(fault))) {
        throw Setting.root(next.yaml())
            .get("sources")
            .get(fault.source())
            .error(fault.problem().what() + "; " + fault.problem().fix());
      }
    }
  }

  public static List<Fault> faultsOf(Configuration configuration) {
    List<Fault> faults = new ArrayList<>();
    for (GroupSpec group : configuration.groups()) {
      List<String> sources = configuration.sourcesOf(group);
      List<String> tables =
          sources.stream().filter(name -> isDebezium(entry(configuration, name))).toList();
      if (group.id() == configuration.owner()) {
        tables.forEach(source -> addLackOfLives(configuration, source, faults));
      }
      if (!group.many() && !tables.isEmpty()) {
        addUnstatedIds(configuration, group, tables, faults);
        addSecondWriter(configuration, group, sources, faults);
      }
    }
    return faults;
  }

  /** The groups whose values a delete that this source has lost would leave to the next item. */
  public static List<GroupSpec> exposedBy(Configuration configuration, String source) {
    JsonNode entry = entry(configuration, source);
    GroupSpec owner = requireNonNull(configuration.group(configuration.owner()));
    if (!isDebezium(entry)
        || !configuration.sourcesOf(owner).contains(source)
        || !entry.path("reuses_ids").asBoolean(true)
        || entry.path("paths").hasNonNull("life")) {
      return List.of();
    }
    // A connector's children belong to whichever item has their id.
    return configuration.groups().stream()
        .filter(group -> group.id() != owner.id() && group.inputs().isEmpty())
        .filter(group -> !group.many() && configuration.endsWithItsItem(group))
        .toList();
  }

  private static void addLackOfLives(
      Configuration configuration, String source, List<Fault> faults) {
    for (GroupSpec group : exposedBy(configuration, source)) {
      String what =
          "Debezium's snapshots do not show that an id was used again, so a new item could get the values that a deleted one had in "
              + group.name();
      faults.add(new Fault(Kind.NO_LIVES, group.name(), source, 1, new Problem(what, NAME_LIVES)));
    }
  }

  private static void addUnstatedIds(
      Configuration configuration, GroupSpec group, List<String> sources, List<Fault> faults) {
    int tables =
        sources.stream()
            .map(name -> entry(configuration, name))
            .mapToInt(each -> Math.max(count(each.path("topic")), count(each.path("tables"))))
            .sum();
    Problem problem =
        new Problem(
            "several tables fill the group %s, so rows with equal ids would replace and delete each other"
                .formatted(group.name()),
            "set `shared_ids: false` in each of their sources if no id is in two of them, or"
                + " `shared_ids: true` if equal ids are the same item. Otherwise give each table a"
                + " column whose values the others lack, such as 'video-' and its id, and name that"
                + " with paths.id");
    sources.stream()
        .filter(name -> tables > 1 && !entry(configuration, name).hasNonNull("shared_ids"))
        .forEach(
            name -> faults.add(new Fault(Kind.UNSTATED_IDS, group.name(), name, tables, problem)));
  }

  private static void addSecondWriter(
      Configuration configuration, GroupSpec group, List<String> sources, List<Fault> faults) {
    boolean mayShareAnItem =
        sources.stream()
            .map(name -> entry(configuration, name))
            .anyMatch(each -> !isDebezium(each) || each.path("shared_ids").asBoolean(false));
    Problem problem =
        new Problem(
            "its versions are positions in a database's log, so each change of a row would replace what another source has written to "
                + group.name(),
            "name a version that all its sources share with paths.version, or give the other source a group of its own");
    sources.stream()
        .filter(_ -> sources.size() > 1 && mayShareAnItem)
        .filter(name -> isDebezium(entry(configuration, name)))
        .filter(name -> !entry(configuration, name).path("paths").has("version"))
        .forEach(name ->
            faults.add(new Fault(Kind.SECOND_WRITER, group.name(), name, sources.size(), problem)));
  }

  private static int count(JsonNode oneOrMany) {
    return oneOrMany.isArray() ? (int) oneOrMany.valueStream().distinct().count() : 1;
  }

  private static boolean isDebezium(JsonNode entry) {
    return entry.path("format").asString("").equals("debezium");
  }

  private static JsonNode entry(Configuration configuration, String source) {
    return requireNonNull(configuration.sources().get(source));
  }
}
