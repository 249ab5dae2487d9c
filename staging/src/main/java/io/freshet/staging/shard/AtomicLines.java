package io.freshet.staging.shard;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.staging.rules.Overtaking;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** How one item's lines of an atomic write stay together where they meet a tombstone. */
final class AtomicLines {
  private boolean hasUnmetExpect;
  private boolean changesAValue;

  /** The lines' places in the order in which they apply. None passes the start of a later item. */
  static List<Integer> order(List<Change> lines, Row row, int owner) {
    List<Integer> places = new ArrayList<>();
    List<Integer> waiting = new ArrayList<>();
    boolean isDeleted = row.isDeleted();
    Life ended = isDeleted ? row.cell(owner).life() : null;
    for (int place = 0; place < lines.size(); place++) {
      Change line = lines.get(place);
      Life named = Overtaking.lifeNamedBy(line, owner);
      boolean isLater = named != null && named.isAfter(ended);
      if (line.deletes()) {
        // What stands before a delete is the old item's, even if that delete has come before.
        places.addAll(waiting);
        waiting.clear();
        ended = isLater ? named : ended;
      }
      (isDeleted && line.group() != owner ? waiting : places).add(place);
      isDeleted = line.deletes() || (isDeleted && !isLater && !Overtaking.creates(line));
      if (!isDeleted) {
        places.addAll(waiting);
        waiting.clear();
      }
    }
    places.addAll(waiting);
    return places;
  }

  /**
   * A tombstone answers any {@code expect} with "deleted", and yet takes some values. This is the
   * next line's decision, or a conflict if one of those would pass an expect that does not hold.
   */
  Decision guarded(Change line, Row before, Decision decision) {
    hasUnmetExpect |=
        decision.outcome() == Outcome.DELETED
            && line.stated() instanceof Change.Expect expect
            && expect.expected() != null
            && !Objects.equals(expect.expected(), before.cell(line.group()).version());
    for (Cell cell : decision.touched()) {
      Cell was = before.cell(cell.group());
      changesAValue |=
          !Objects.equals(cell.version(), was.version())
              || cell.marks().lineage().hasTakedown() != was.marks().lineage().hasTakedown();
    }
    return hasUnmetExpect && changesAValue && !decision.outcome().isFailure()
        ? new Decision(
            Outcome.CONFLICT,
            null,
            null,
            List.of(),
            null,
            "the item is deleted, so it lacks the version that this atomic write expects")
        : decision;
  }
}
