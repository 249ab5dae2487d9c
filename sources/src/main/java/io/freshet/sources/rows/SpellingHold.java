package io.freshet.sources.rows;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.VersionJson;
import io.freshet.staging.rules.Holds;
import java.util.List;

/**
 * Makes an item's group pending for the sake of a takedown under {@linkplain OtherSpellings another
 * spelling} of its id. A group of children takes no hold, so it gets a child that is owed.
 */
record SpellingHold(GroupSpec group) {
  /** No table's row has it: a key that begins with a bracket is a list in JSON. */
  private static final String KEY = "[taken down under another spelling of this id";

  boolean isOn(Cell cell) {
    if (!group.many()) {
      return cell.isHeldForOtherSpelling();
    }
    return cell.owed() != null
        && ChildList.read(cell.valueOrEmpty(_ -> Fields.EMPTY)).stream()
            .anyMatch(child -> child.key().equals(KEY) && child.state() == Child.State.OWED);
  }

  Change place(ItemId id, Cell cell) {
    return group.many()
        ? Change.Children.some(
            id,
            group.id(),
            List.of(Child.owed(KEY, Holds.stamped(justAbove(cell), Cell.OTHER_SPELLING))))
        : new Change.Withhold(
            id, group.id(), requireNonNullElse(cell.latest(), Version.of(0)), Cell.OTHER_SPELLING);
  }

  Change lift(ItemId id, Cell cell) {
    return group.many()
        ? Change.Children.some(id, group.id(), List.of(Child.removed(KEY, justAbove(cell))))
        : new Change.Release(id, group.id(), Cell.OTHER_SPELLING);
  }

  private static Version justAbove(Cell cell) {
    Version highest =
        requireNonNullElse(Version.max(cell.statedVersion(), cell.owed()), Version.of(0));
    int last = VersionJson.MAX_SOURCE_PARTS - 1;
    return highest.withPart(last, highest.part(last) + 1);
  }
}
