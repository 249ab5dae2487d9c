package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import org.jspecify.annotations.Nullable;

/**
 * A derived group that a rollback brings back has a new id, and must not go below its former cell.
 */
public final class RemovedDerivations {
  private RemovedDerivations() {}

  /**
   * The highest version that such a cell may have shown; null if there is none. It is of no group,
   * ends in the same model, and begins with a version that the first input has reached, perhaps in
   * an earlier life.
   */
  public static @Nullable Version lastVersion(
      Configuration configuration, Row row, GroupSpec.Derivation derivation) {
    Version reached = row.cell(derivation.inputGroups()[0]).highestShown();
    Version highest = null;
    for (Cell cell : row.cells()) {
      Version shown = cell.highestShown();
      if (shown != null
          && configuration.indexes().stream().allMatch(index -> index.group(cell.group()) == null)
          && shown.lastPart() == derivation.model()
          && shown.part(0) <= (reached == null ? 0 : reached.part(0))) {
        highest = Version.max(highest, shown);
      }
    }
    return highest;
  }
}
