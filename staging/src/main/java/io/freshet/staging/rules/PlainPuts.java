package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.KnownFields;
import io.freshet.model.Row;
import io.freshet.model.VersionUnit;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.TableHistory;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes a put of a higher version straight to {@link SourceRules}, where no other rule has a say.
 * It holds no rule of its own. It lists what it takes, so a new mark or edition goes through all
 * the rules until it is listed here. Where assertions are on, as in every test and in the
 * simulator, each such put is also decided by all the rules, and the two must agree.
 */
public final class PlainPuts {
  private final Configuration configuration;
  private final Edition edition;
  private final boolean bulk;

  // A bit for each of the first 64 groups.
  private long examined;
  private long plain;

  /**
   * @param bulk whether the puts come from a bulk job
   */
  public PlainPuts(Configuration configuration, Edition edition, boolean bulk) {
    this.configuration = configuration;
    this.edition = edition;
    this.bulk = bulk;
  }

  /** Null if all the rules must decide. */
  public @Nullable Decision decide(
      Change change,
      Row row,
      IntFunction<Fields> largeValues,
      long sequence,
      @Nullable KnownFields sender) {
    if (!(change instanceof Change.Put put)
        || !takes(put.group())
        || put.fields().unstated() != null
        || put.id().isApart()
        || row.isDeleted()) {
      return null;
    }
    Cell cell = row.cell(put.group());
    if (cell.owed() != null
        || !cell.marks().arePlain()
        || !put.version().isAfter(cell.version())
        || VersionUnit.whyMixed(put.version(), cell.version()) != null) {
      return null;
    }
    Step step = new Step(configuration, row, largeValues, bulk, sequence, edition, sender);
    return new SourceRules(step, cell).replace(put.version(), put.fields());
  }

  private boolean takes(int group) {
    if (group >= Long.SIZE) {
      return false;
    }
    long bit = 1L << group;
    if ((examined & bit) == 0) {
      examined |= bit;
      plain |= standsAlone(configuration.group(group)) ? bit : 0;
    }
    return (plain & bit) != 0;
  }

  private boolean standsAlone(@Nullable GroupSpec group) {
    if (group == null
        || edition != Edition.WITH_RISING_CELLS
        || configuration.transition().second() != null
        || (bulk && group.id() == configuration.owner())
        || group.derive() != null
        || group.link() != null
        || group.numberedByStaging()
        || group.many()
        || group.isConverted()
        || configuration.isReshaped(group)
        || TableHistory.of(configuration).groups().contains(group.id())) {
      return false;
    }
    for (GroupSpec dependent : configuration.dependents()) {
      if (dependent.dependsOn(group.id()) || dependent.isNextModel()) {
        return false;
      }
    }
    return true;
  }
}
