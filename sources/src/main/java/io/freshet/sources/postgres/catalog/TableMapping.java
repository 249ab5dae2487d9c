package io.freshet.sources.postgres.catalog;

import io.freshet.model.Fields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.sources.support.Settings;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table of a source, and the group that it feeds.
 *
 * @param table as in SQL, with or without its schema
 * @param owns whether the group is the owner
 * @param columns the column of each of the group's fields, in their order
 * @param links the link of each linked group in the configuration
 * @param life the field that holds the item's life; null if none does
 */
public record TableMapping(
    String table,
    GroupSpec group,
    boolean owns,
    String idColumn,
    List<String> columns,
    List<FieldRef> links,
    @Nullable FieldSpec life,
    Configuration configuration) {
  /** Whether a value of the group hides its item now. */
  public boolean hides(Fields value) {
    return configuration.hidesAt(group, value, System.currentTimeMillis());
  }

  public boolean isJudged() {
    return configuration.isJudged(group);
  }

  public boolean judges(FieldSpec field) {
    return configuration.judgedFields(group).contains(field.id());
  }

  public boolean valueCanHide() {
    return configuration.valueCanHide(group);
  }

  public boolean keepsBans() {
    return configuration.keepsBans(group);
  }

  /** The ids of a parent's fields that may go on hiding its items when its row is deleted. */
  public Set<Integer> outlastingFields() {
    return group.link() == null || group.deletePardons()
        ? Set.of()
        : configuration.hidingFields(group);
  }

  /** Whether a deleted parent that was not banned leaves nothing that could hide an item. */
  public boolean leavesOnlyBans() {
    return keepsBans()
        && group.hideWhen().keySet().containsAll(outlastingFields())
        && !configuration.leadsToAVerdict(group);
  }

  public static TableMapping read(Setting entry, Configuration configuration) {
    entry.allowOnly("table", "group", "id", "columns", "life", "many");
    GroupSpec group = Settings.writtenGroup(entry.get("group"), configuration);
    if (group.lookup() != null) {
      throw entry
          .get("group")
          .error("the change log numbers " + group.name() + ", so it cannot have a lookup too");
    }
    if (group.many() && entry.get("life").isGiven()) {
      throw entry.get("life").error("children belong to whichever item has their id");
    }
    if (entry.get("many").flagOr(group.many()) != group.many()) {
      throw entry.get("many").error("group " + group.name() + " holds children");
    }
    String[] fields = group.fields().stream().map(FieldSpec::name).toArray(String[]::new);
    Setting columns = Settings.optionalBlock(entry.get("columns"), fields);
    return new TableMapping(
        entry.get("table").text(),
        group,
        group.id() == configuration.owner(),
        Settings.text(entry.get("id"), "id"),
        Stream.of(fields).map(field -> Settings.text(columns.get(field), field)).toList(),
        configuration.groups().stream().map(GroupSpec::link).filter(Objects::nonNull).toList(),
        entry.get("life").isGiven() ? life(entry.get("life"), group, columns) : null,
        configuration);
  }

  boolean isBoundWithoutZone(FieldSpec field) {
    return configuration.schedule().boundsIn(group.id()).contains(field.id())
        && field.localTimes().zone() == null;
  }

  private static FieldSpec life(Setting column, GroupSpec group, Setting columns) {
    if (group.link() != null) {
      throw column.error("a parent has no life; only items have");
    }
    return group.fields().stream()
        .filter(field -> field.type() == FieldType.TIMESTAMP || field.type() == FieldType.LONG)
        // A change of zone would give every item another life.
        .filter(field -> !field.localTimes().shiftsTimes())
        .filter(
            field -> Settings.text(columns.get(field.name()), field.name()).equals(column.text()))
        .findFirst()
        .orElseThrow(() ->
            column.error(
                "this column must also fill a timestamp or long field of group "
                    + group.name()
                    + ", with no time_zone but UTC"));
  }
}
