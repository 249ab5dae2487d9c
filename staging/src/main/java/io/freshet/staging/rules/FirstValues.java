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
 * Finds the puts for which {@link WriteRules} would add one cell and do nothing else. Most rows of
 * a first load are such, and an item's row can then be written once for all of them. No result may
 * differ from the rules', so this needs no {@link Edition}.
 */
public final class FirstValues {
  private final Configuration configuration;
  private final boolean bulk;
  private final Edition edition;
  private final IntFunction<@Nullable KnownFields> sender;
  private final boolean isSettled;

  /**
   * @param sender gives, by group, the fields that the changes' sender knew
   */
  public FirstValues(
      Configuration configuration,
      boolean bulk,
      Edition edition,
      IntFunction<@Nullable KnownFields> sender) {
    this.configuration = configuration;
    this.bulk = bulk;
    this.edition = edition;
    this.sender = sender;
    this.isSettled =
        edition.isSince05()
            && configuration.transition().second() == null
            && configuration.nextModels().isEmpty();
  }

  /** The cell that the change adds to the row at a sequence; null if the rules must decide it. */
  public @Nullable Cell addedBy(Change change, Row row, long sequence) {
    if (!isSettled
        || !(change instanceof Change.Put put)
        || row.isDeleted()
        || row.has(put.group())
        || Parents.isParent(put.id())) {
      return null;
    }
    KnownFields known = sender.apply(put.group());
    Step step = new Step(configuration, row, _ -> Fields.EMPTY, bulk, sequence, edition, known);
    return standsAlone(step, configuration.group(put.group()))
        ? new SourceRules(step, Cell.absent(put.group())).replacement(put.version(), put.fields())
        : null;
  }

  /** Whether the group takes its source's values as they come, and no other cell follows it. */
  private boolean standsAlone(Step step, @Nullable GroupSpec group) {
    if (group == null
        || !new Tombstones(step).isStated(group)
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
