package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Schedule;
import java.util.Objects;
import java.util.function.IntFunction;

/** What a change of a parent's row means to its items. */
public enum ParentChange {
  /** They would get a higher version of the same values, so nothing is spread. */
  NONE,
  EDIT,
  /** It lifts a ban. */
  PARDON,
  /** It hides items that the parent did not hide before. */
  BAN;

  /**
   * @param largeValues gives a value that either row left out, which is the one stored before
   */
  public static ParentChange between(
      Schedule schedule, GroupSpec linked, Row before, Row after, IntFunction<Fields> largeValues) {
    Cell was = whole(before.cell(linked.id()), largeValues);
    Cell is = whole(after.cell(linked.id()), largeValues);
    if ((LinkRules.bans(linked, is) && !LinkRules.bans(linked, was))
        || schedule.narrows(
            linked.id(), was.valueOrEmpty(largeValues), is.valueOrEmpty(largeValues))) {
      return BAN;
    }
    if (LinkRules.bans(linked, was) && !LinkRules.bans(linked, is)) {
      return PARDON;
    }
    boolean isSame =
        was.owed() == null
            && is.owed() == null
            && was.hasRow() == is.hasRow()
            && Objects.equals(was.fields(), is.fields());
    return isSame ? NONE : EDIT;
  }

  private static Cell whole(Cell cell, IntFunction<Fields> largeValues) {
    return cell.isLeftOut() ? cell.withFields(largeValues.apply(cell.group())) : cell;
  }
}
