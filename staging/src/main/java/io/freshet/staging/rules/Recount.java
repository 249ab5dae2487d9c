package io.freshet.staging.rules;

import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.Lineage;
import io.freshet.model.Lineage.LastWrite;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of a cell's source's versions another count, in the same order. What is served stays
 * as it is, so no read goes back.
 */
record Recount(Step step, GroupSpec group, UnaryOperator<Version> counting) {
  Row row() {
    Row row = step.row();
    Cell cell = row.cell(group.id());
    Version deletedAt = group.id() == step.configuration().owner() ? row.deletedAt() : null;
    Row dated =
        deletedAt == null ? row : row.withDeletedAt(counting.apply(deletedAt), row.sequence());
    return cell.changedAt() == 0
        ? dated
        : dated.with(cell.withOwed(counted(cell.owed())).withMarks(convertedMarks(cell)));
  }

  /** The same, with the versions in the ledger of the group's list of children. */
  Row rowWithChildren() {
    Row row = row();
    Cell cell = row.cell(group.id());
    if (cell.version() == null) {
      return row;
    }
    Fields list = step.valueOf(cell);
    ChildList.Header was = new ChildList.Cursor(list).header();
    ChildList.Header header =
        new ChildList.Header(counted(was.floor()), counted(was.debt()), was.order(), was.ties());
    List<Child> children =
        ChildList.read(list).stream()
            .map(old ->
                new Child(old.key(), counting.apply(old.version()), old.state(), old.fields()))
            .toList();
    return row.with(cell.withFields(ChildList.write(group, header, children)));
  }

  private Marks convertedMarks(Cell cell) {
    Marks marks = cell.marks();
    Version stated = counted(cell.statedVersion());
    Version owed = cell.owed();
    boolean debtFalls = owed != null && owed.isAfter(counting.apply(owed));

    Lineage lineage = marks.lineage();
    List<LastWrite> ended =
        lineage.ended().stream()
            .map(last ->
                new LastWrite(
                    last.life(), counting.apply(last.version()), last.hides(), last.child()))
            .toList();
    return marks
        .withVersions(
            Objects.equals(stated, cell.version()) ? marks.given() : stated,
            debtFalls ? cell.highestShown() : marks.shown())
        .withPassedOver(counted(marks.passedOver()))
        .withLastStated(Maps.transformValues(marks.lastStated(), counting::apply))
        .withEarlier(marks.earlier().withVersions(counting))
        .withRemnantOf(counted(marks.remnantOf()))
        .withFloorOfLeftDebt(counted(marks.floorOfLeftDebt()))
        .withStreamed(counted(marks.streamed()), marks.streamedDelete())
        .withdrawn(marks.withdrawnAt(), counted(marks.absentAt()))
        .withReplaced(
            marks.replaced().stream()
                .map(old ->
                    new Marks.Replaced(counting.apply(old.version()), old.digest(), old.place()))
                .toList())
        .withInherited(
            marks.inherited().stream()
                .map(held ->
                    new Marks.Inherited(
                        held.group(), held.version(), counting.apply(held.aliveAt())))
                .toList())
        .withLineage(lineage.withRefused(counted(lineage.refused())).withEnded(ended));
  }

  private @Nullable Version counted(@Nullable Version version) {
    return version == null ? null : counting.apply(version);
  }
}
