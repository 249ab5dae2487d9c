package io.freshet.staging.rules;

import io.freshet.model.EarlierWrites.Kind;
import io.freshet.model.EarlierWrites.Write;
import io.freshet.model.Fields;
import java.util.List;

/**
 * Release 0.6.0 kept a link beside a 404 under that 404's version, and forgot the link's own. So
 * nothing says whether a late value below the 404 is newer. If the two differ, either might hide
 * the item, so it stays hidden until a value above the 404 comes, or an operator releases it.
 */
final class UndatedValues {
  private UndatedValues() {}

  static boolean isMark(Write write) {
    return write.kind() == Kind.UNDATED || write.kind() == Kind.DOUBT;
  }

  /**
   * The doubts that a change's writes raise.
   *
   * @param inCell what the cell itself has kept, which the stored writes then leave out
   */
  static List<Write> doubts(List<Write> brought, List<Write> stored, Fields inCell) {
    Fields kept = inCell.equals(Fields.EMPTY) ? Binding.firstOfEach(stored) : inCell;
    return stored.stream()
        .filter(mark -> mark.kind() == Kind.UNDATED)
        .filter(mark -> brought.stream().anyMatch(late -> mayReplace(late, mark, kept)))
        .map(mark -> new Write(Kind.DOUBT, mark.life(), mark.version()))
        .toList();
  }

  private static boolean mayReplace(Write late, Write mark, Fields kept) {
    boolean isOfEarlierLife =
        late.life() != null && mark.life() != null && mark.life().isAfter(late.life());
    return late.isWholeValue()
        && !isOfEarlierLife
        && !late.fields().equals(Fields.EMPTY)
        && !late.fields().equals(kept);
  }
}
