package io.freshet.staging.rules;

import io.freshet.model.EarlierWrites;
import io.freshet.model.EarlierWrites.Kind;
import io.freshet.model.EarlierWrites.Write;
import io.freshet.model.Fields;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a group's earlier writes mean for the present item. It is a function of those writes
 * and of the cell's own values, and so does not depend on the order in which they came.
 */
record Binding(Configuration configuration, GroupSpec group) {
  /**
   * @param writes as {@link EarlierOrder#highest} gives them
   * @param own the values that the cell holds
   */
  EarlierWrites of(List<Write> writes, List<Write> own) {
    @Nullable Object[] values = firstOfEach(writes).toArray(0);
    Fields named = firstOfEach(own);
    for (int field = 0; field < values.length; field++) {
      boolean isOwn = group.many() ? named.get(field) != null : states(own, field);
      if (values[field] == Fields.Marker.CLEAR || isOwn) {
        values[field] = null;
      }
    }
    boolean isUnread =
        !statesAll(own)
            && writes.stream().anyMatch(write -> write.isDebt() && hides(write, writes));
    return new EarlierWrites(writes, Fields.of(values), isUnread);
  }

  /** Whether a cell has a value, and that has left out no field that can hide. */
  static boolean statesAll(List<Write> own) {
    return !own.isEmpty() && own.getFirst().unstated().isEmpty();
  }

  private static boolean states(List<Write> own, int field) {
    return own.stream().anyMatch(write -> write.states(field));
  }

  /** Each field, as the first write that has it gives it. */
  static Fields firstOfEach(List<Write> writes) {
    List<@Nullable Object> first = new ArrayList<>();
    for (Write write : writes) {
      @Nullable Object[] values =
          FieldEdits.without(write.fields(), write.unstated()::get).toArray(0);
      for (int field = 0; field < values.length; field++) {
        if (field == first.size()) {
          first.add(values[field]);
        } else if (first.get(field) == null) {
          first.set(field, values[field]);
        }
      }
    }
    return Fields.of(first.toArray());
  }

  /**
   * The same writes, in which the first link of each harmless field has lost its name. It keeps its
   * place, so that no other child's link binds instead.
   *
   * @param hiding the ids of the fields that may still hide the item
   */
  static List<Write> withoutHarmlessLinks(List<Write> writes, Set<Integer> hiding) {
    List<Write> left = new ArrayList<>();
    Set<Integer> settled = new HashSet<>(hiding);
    for (Write write : writes) {
      @Nullable Object[] values = write.fields().toArray(0);
      for (int field = 0; field < values.length; field++) {
        if (values[field] != null && write.states(field) && settled.add(field)) {
          values[field] = Fields.Marker.CLEAR;
        }
      }
      left.add(write.with(Fields.of(values)));
    }
    return left;
  }

  /** The same without the keys and links of the children that stand behind a harmless one. */
  static EarlierWrites withoutNeedlessChildren(EarlierWrites earlier) {
    if (!earlier.binding().equals(Fields.EMPTY)
        || earlier.writes().stream().allMatch(write -> write.key().equals(EarlierWrites.WHOLE))) {
      return earlier;
    }
    List<Write> left =
        earlier.writes().stream()
            .map(write ->
                EarlierOrder.anonymous(
                    write.with(
                        FieldEdits.without(
                            write.fields(), id -> write.fields().get(id) != Fields.Marker.CLEAR))))
            .toList();
    return new EarlierWrites(left, Fields.EMPTY, earlier.isUnread());
  }

  /**
   * The version that a lookup or a dead letter is asked for. Just above a 404, it says that the row
   * went before an announced version of it was read. Null if nobody could pay what is owed.
   */
  static @Nullable Version debtOf(List<Write> all) {
    List<Write> writes = all.stream().filter(write -> !UndatedValues.isMark(write)).toList();
    if (writes.stream().noneMatch(Write::isDebt)) {
      return null;
    }
    List<Write> holds = writes.stream().filter(write -> write.kind() == Kind.HOLD).toList();
    Write last =
        Collections.min(
            holds.isEmpty()
                ? writes.stream().filter(write -> write.kind() != Kind.VALUE).toList()
                : holds,
            EarlierOrder.NEWEST_FIRST);
    return last.isDebt() ? last.version() : Tombstones.justAbove(last.version());
  }

  /** Whether the debt would hide its own item, now or after a rollback. */
  private boolean hides(Write debt, List<Write> writes) {
    boolean hasValueToGoBy =
        !group.many()
            && debt.kind() != Kind.DOUBT
            && writes.stream()
                .anyMatch(
                    write -> write.isWholeValue() && Objects.equals(write.life(), debt.life()));
    return configuration.withRollback().anyMatch(rules -> hidesWhileOwed(rules, hasValueToGoBy));
  }

  private boolean hidesWhileOwed(Configuration rules, boolean hasValueToGoBy) {
    return Stream.concat(
            Stream.of(group),
            rules.dependents().stream()
                .filter(other -> other.link() != null && rules.follows(other, group.id())))
        .anyMatch(judged ->
            hasValueToGoBy
                ? (!group.serveStale()
                    && (rules.schedule().reads(judged.id()) || group.hasHideWhen()))
                : rules.isJudged(judged));
  }
}
