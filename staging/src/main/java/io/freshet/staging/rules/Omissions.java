package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Unstated;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Only a stated value lifts a takedown. A value with {@link Unstated} fields is decided as any
 * other. It is then refused if it would replace a value that hides the item by one of those fields,
 * or a version that was never read and might.
 *
 * <p>Only nodes at level 5 send such a value, so no edition has another rule for it.
 */
final class Omissions {
  private final Step step;
  private final GroupSpec group;
  private final Cell before;

  private Omissions(Step step, GroupSpec group) {
    this.step = step;
    this.group = group;
    before = step.row().cell(group.id());
  }

  static boolean areIn(Change change) {
    return change.stated() instanceof Change.Valued value && value.fields().unstated() != null;
  }

  static Decision decide(Step step, Change change) {
    Change.Valued value = (Change.Valued) change.stated();
    Unstated unstated = requireNonNull(value.fields().unstated());
    GroupSpec group = step.configuration().group(change.group());
    // A database's log brings no change after a later one.
    boolean mayHaveOvertaken =
        group != null
            && !isReply(group, value)
            && !(change.lifeless() instanceof Change.Placed placed && placed.log() != null);
    Decision decision =
        new WriteRules(mayHaveOvertaken ? step.omitting(unstated.fields()) : step)
            .decideAsStated(
                change.around(with(value, LateStatements.asStored(step, value, unstated))));
    Row after = decision.row();
    if (group == null || after == null) {
      return decision;
    }
    Omissions omissions = new Omissions(step, group);
    Cell cell = after.cell(group.id());
    if (decision.outcome() == Outcome.SUPERSEDED && !omissions.changesWhatIsInherited(cell)) {
      // A replay that loses only ends its hold, though the value is then served at a new version.
      return decision;
    }
    String refusal = omissions.refusal(change, value, unstated, cell);
    return refusal == null ? decision : Decision.invalid(refusal);
  }

  private @Nullable String refusal(
      Change change, Change.Valued value, Unstated unstated, Cell after) {
    if (!hasAnotherValue(after) || startsAnItem(after)) {
      return null;
    }
    boolean passesUnread = passesAnUnreadVersion(change, value);
    List<String> needed =
        group.fields().stream()
            .filter(field -> unstated.fields().contains(field.id()))
            .filter(field ->
                passesUnread
                    || (before.marks().lineage().hasTakedown()
                        && group.hideWhen().containsKey(field.id()))
                    || lifts(field.id(), value.fields(), unstated.readAtMillis()))
            .map(FieldSpec::name)
            .toList();
    return needed.isEmpty()
        ? null
        : "%s, and this one leaves out %s of %s%s. Send a newer one that states it, or list it in paths.absent_is_null"
            .formatted(
                Unstated.REFUSAL,
                String.join(", ", needed),
                group.name(),
                passesUnread ? " after an event that could not be used" : "");
  }

  private boolean hasAnotherValue(Cell after) {
    return !Objects.equals(before.version(), after.version())
        || (before.owed() != null && after.owed() == null)
        || changesWhatIsInherited(after);
  }

  private boolean changesWhatIsInherited(Cell after) {
    return !before.marks().earlier().binding().equals(after.marks().earlier().binding());
  }

  /** The owner's value ends with its item, so the next item's lifts nothing. */
  private boolean startsAnItem(Cell after) {
    return group.id() == step.configuration().owner()
        && (step.row().isDeleted()
            || (before.namedLife() != null && !before.namedLife().equals(after.namedLife())));
  }

  /** A reply is the source's whole present state, so no earlier version adds to it. */
  private static boolean isReply(GroupSpec group, Change.Valued value) {
    return group.derive() != null
        || value instanceof Change.Fetched
        || value instanceof Change.Found;
  }

  /** A replay is sent only after its item's earlier letters. */
  private boolean passesAnUnreadVersion(Change change, Change.Valued value) {
    return before.owed() != null
        && !isReply(group, value)
        && !(change.unplaced() instanceof Change.Replay)
        && !before.owed().equals(value.version())
        && !Holds.holdsOnlyWhatWasRead(before);
  }

  /** Whether the stored value hides the item by this field, now or later, and the new one not. */
  private boolean lifts(int field, Fields sent, long nowMillis) {
    Fields held = FieldEdits.patch(before.marks().earlier().binding(), step.valueOf(before));
    Fields was = FieldEdits.only(held, Set.of(field));
    Fields is = FieldEdits.only(sent, Set.of(field));
    if (was.equals(is) || was.equals(Fields.EMPTY)) {
      return false;
    }
    Configuration configuration = step.configuration();
    if (new FieldRef(group.id(), field).equals(configuration.schedule().from())
        && !configuration.hidesAt(group, was, nowMillis)) {
      return false;
    }
    return (group.hides(was) && !group.hides(is)) || Hiding.outlasting(step, group).contains(field);
  }

  private static Change with(Change.Valued value, Fields fields) {
    return switch (value) {
      case Change.Put it -> new Change.Put(it.id(), it.group(), it.version(), fields);
      case Change.Amend it -> new Change.Amend(it.id(), it.group(), it.version(), fields);
      case Change.Create it ->
          new Change.Create(it.id(), it.group(), it.version(), fields, it.over());
      case Change.Fetched it ->
          new Change.Fetched(it.id(), it.group(), it.version(), fields, it.announced());
      case Change.Found it ->
          new Change.Found(it.id(), it.group(), it.version(), fields, it.readAfter());
      case Change.Correct it ->
          new Change.Correct(it.id(), it.group(), it.version(), fields, it.fence(), it.replaces());
      case Change.Remove it -> it;
    };
  }
}
