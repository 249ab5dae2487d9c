package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.KnownFields;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the puts for which {@link WriteRules} would set one cell and do nothing else. Most changes
 * are such, and an item's row can then be written once for all that follow one another. No result
 * may differ from the rules', so this needs no {@link Edition}.
 */
public final class PlainPuts {
  private final Configuration configuration;
  private final boolean bulk;
  private final Edition edition;
  
  /** By group, the fields that the sender knew; null where the rules must decide every change. */
  private final @Nullable KnownFields[] plainGroups;

  /**
   * @param sender gives, by group, the fields that the changes' sender knew
   */
  public PlainPuts(
      Configuration configuration,
      boolean bulk,
      Edition edition,
      IntFunction<@Nullable KnownFields> sender) {
    this.configuration = configuration;
    this.bulk = bulk;
    this.edition = edition;
    boolean isSettled =
        edition.isSince05()
            && configuration.transition().second() == null
            && configuration.nextModels().isEmpty();
    int groups = 0;
    for (GroupSpec group : configuration.groups()) {
      groups = Math.max(groups, group.id() + 1);
    }
    plainGroups = new KnownFields[groups];
    for (GroupSpec group : configuration.groups()) {
      if (isSettled && standsAlone(group)) {
        KnownFields known = sender.apply(group.id());
        plainGroups[group.id()] = known != null ? known : group.knownFields();
      }
    }
  }

  /** The cell that the change gives the row at a sequence; null if the rules must decide it. */
  public @Nullable Cell setBy(Change change, Row row, long sequence) {
    if (!(change instanceof Change.Put put)
        || put.group() >= plainGroups.length
        || plainGroups[put.group()] == null
        || row.isDeleted()
        || Parents.isParent(put.id())) {
      return null;
    }
    Cell cell = row.cell(put.group());
    // The owner's first value makes an item, and its bulk row may be the next item's.
    boolean mayBeginAnItem = put.group() == configuration.owner() && (bulk || cell.version() == null);
    if (mayBeginAnItem || cell.owed() != null || !cell.marks().arePlain() || !put.version().isAfter(cell.version())) {
      return null;
    }
    Step step = new Step(configuration, row, _ -> Fields.EMPTY, bulk, sequence, edition, plainGroups[put.group()]);
    return new SourceRules(step, cell).replacement(put.version(), put.fields());
  }

  /** Whether the group takes its source's values as they come, and no other cell follows it. */
  private boolean standsAlone(GroupSpec group) {
    if (!group.inputs().isEmpty()
        || group.numberedByStaging()
        || group.many()
        || configuration.isReshaped(group)) {
      return false;
    }
    for (GroupSpec dependent : configuration.dependents()) {
      if (dependent.dependsOn(group.id())) {
        return false;
      }
    }
    return true;
  }
}
