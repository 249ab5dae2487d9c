package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.ChildList;
import io.freshet.model.EarlierWrites;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.VersionJson;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a row loses when it is erased, which is nothing that can still be served. It keeps its
 * versions, and the fields by which it hides an item under any configuration that is or may again
 * be in force.
 */
public final class Erasures {
  private final Step step;
  private final boolean wholly;

  /**
   * @param wholly whether values go too that came after the delete, and may be for the next item.
   *     Of an {@linkplain #isOrphan orphan} it says that what it stands for has been deleted
   */
  public Erasures(
      Configuration configuration,
      Row row,
      IntFunction<Fields> largeValues,
      long sequence,
      Edition edition,
      boolean wholly) {
    this.step = new Step(configuration, row, largeValues, false, sequence, edition, null);
    this.wholly = wholly;
  }

  /** The group as it is, or as a build or a rollback may bring it; null if none can. */
  public static @Nullable GroupSpec specOf(Configuration present, int group) {
    return possible(present).stream()
        .map(configuration -> configuration.group(group))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /**
   * Whether no delete can reach the group's parents, or its children's own rows, because the group
   * or the children's source has been removed.
   */
  public static boolean isOrphan(Configuration present, int group) {
    GroupSpec spec = present.group(group);
    return spec == null || (spec.many() && present.connectorOf(spec) == null);
  }

  private static List<Configuration> possible(Configuration present) {
    return Stream.concat(
            present.indexes().stream(), Stream.ofNullable(present.transition().previous()))
        .toList();
  }

  /** The same row if it has nothing to lose. */
  public Row erased(ItemId id) {
    Row row = step.row();
    for (Cell cell : step.row().cells()) {
      Cell left = withoutNeedlessWrites(cell.version() == null ? cell : erased(id, cell));
      row = left.equals(cell) ? row : row.with(left);
    }
    return row;
  }

  /**
   * Of earlier items' writes only versions stay, and what may bind the id's present or next item.
   */
  private Cell withoutNeedlessWrites(Cell cell) {
    EarlierWrites stored = cell.marks().earlier();
    if (stored.isEmpty()) {
      return cell;
    }
    Set<Integer> hiding = hidingFields(cell.group());
    EarlierWrites cut = stored.withFields(fields -> FieldEdits.only(fields, hiding));
    EarlierWrites left = Binding.withoutNeedlessChildren(cut);
    return left.equals(stored)
        ? cell
        : new SourceRules(step, cell).touched().withMarks(cell.marks().withEarlier(left));
  }

  private Cell erased(ItemId id, Cell cell) {
    if (!step.edition().isSince06()) {
      return asBefore06(id, cell);
    }
    if (id.isApart()) {
      return ofRowApart(cell);
    }
    return step.row().isDeleted() ? ofTombstone(cell) : ofLivingItem(cell);
  }

  /** A linked group that comes back reads its parents again, so it needs no copies meanwhile. */
  private Cell ofLivingItem(Cell cell) {
    Configuration present = step.configuration();
    if (present.indexes().stream().anyMatch(index -> index.group(cell.group()) != null)) {
      return cell;
    }
    GroupSpec removed = specOf(present, cell.group());
    return removed == null || !new Tombstones(step).isStated(removed)
        ? keeping(cell, FieldEdits.only(valueOf(cell), hidingFields(cell.group())))
        : cell;
  }

  private Cell ofRowApart(Cell cell) {
    if (cell.hasRow() && !(wholly && isOrphan(step.configuration(), cell.group()))) {
      return cell;
    }
    Set<Integer> kept = hidingFields(cell.group());
    GroupSpec group = specOf(step.configuration(), cell.group());
    if (group != null && group.many() && !kept.isEmpty()) {
      // The delete that lifts a block must find its item.
      kept.add(ChildList.LEDGER);
    }
    Cell cut = keeping(cell, FieldEdits.only(valueOf(cell), kept));
    return cut.equals(cell) || !cell.hasRow()
        ? cut
        : cut.withMarks(cut.marks().withGone(true).withStreamed(cell.sourceVersion(), false));
  }

  private Cell ofTombstone(Cell cell) {
    GroupSpec present = step.configuration().group(cell.group());
    String connector = present == null ? null : step.configuration().connectorOf(present);
    boolean hasLivingChildren = connector != null && requireNonNull(present).many();
    if (hasLivingChildren
        || !(wholly || (precedesDelete(cell) && !new EarlyRows(step).waits(cell)))) {
      return cell;
    }
    Cell cut = cut(cell, specOf(step.configuration(), cell.group()), hidingFields(cell.group()));
    // The connector of PostgreSQL reads every row of a new item anyway.
    return cut.equals(cell) || connector == null || connector.equals("postgres")
        ? cut
        : owingItsRow(cut);
  }

  /**
   * The source still has the row, so the id's next item must not be served with a part of it. The
   * group owes the version that it has, which that very row then pays.
   */
  private Cell owingItsRow(Cell cut) {
    Version version = cut.sourceVersion();
    Version below = version == null ? null : justBelow(version);
    if (below == null
        || !cut.hasRow()
        || cut.owed() != null
        || step.groupOf(cut).numberedByStaging()
        || step.groupOf(cut).hides(valueOf(cut))
        || !reachesNextItem(cut)) {
      return cut;
    }
    return cut.withOwed(version).withMarks(cut.marks().withVersions(below, cut.marks().shown()));
  }

  private boolean reachesNextItem(Cell cell) {
    return cell.life() == null
        ? !new EarlyRows(step).approvedDeletedItem(cell)
        : new Lives(step).isOfNextItem(cell);
  }

  /** The highest version below this one that a source can give; null if there is none. */
  private static @Nullable Version justBelow(Version version) {
    Version below = version;
    for (int part = Math.max(version.size(), VersionJson.MAX_SOURCE_PARTS) - 1; part >= 0; part--) {
      if (version.part(part) > 0) {
        return below.withPart(part, version.part(part) - 1);
      }
      below = below.withPart(part, Long.MAX_VALUE);
    }
    return null;
  }

  /** Children that can hide keep their keys and versions, by which they are lifted. */
  private Cell cut(Cell cell, @Nullable GroupSpec group, Set<Integer> hiding) {
    Fields value = valueOf(cell);
    if (hiding.isEmpty()) {
      return value.equals(Fields.EMPTY) ? cell : new Tombstones(step).floor(cell);
    }
    return keeping(
        cell,
        group != null && group.many()
            ? ChildList.edit(group, value, fields -> FieldEdits.only(fields, hiding))
            : FieldEdits.only(value, hiding));
  }

  private Cell keeping(Cell cell, Fields kept) {
    return kept.equals(valueOf(cell)) ? cell : step.carriedOver(cell).withFields(kept);
  }

  private Fields valueOf(Cell cell) {
    return cell.valueOrEmpty(step.largeValues());
  }

  private boolean precedesDelete(Cell cell) {
    return !new Lives(step).isOfNextItem(cell)
        && cell.writtenAt() <= step.row().cell(step.configuration().owner()).changedAt();
  }

  private Set<Integer> hidingFields(int groupId) {
    Set<Integer> fields = new HashSet<>();
    for (Configuration configuration : possible(step.configuration())) {
      GroupSpec group = configuration.group(groupId);
      fields.addAll(group == null ? Set.of() : configuration.hidingFields(group));
    }
    return fields;
  }

  private Cell asBefore06(ItemId id, Cell cell) {
    Set<Integer> hiding = new HashSet<>();
    for (Configuration configuration : possible(step.configuration())) {
      for (GroupSpec group : configuration.groups()) {
        if (group.id() == cell.group()) {
          hiding.addAll(group.hideWhen().keySet());
        }
        configuration.inputsOf(group).stream()
            .filter(input -> group.hasHideWhen() && input.group() == cell.group())
            .forEach(input -> hiding.add(input.field()));
      }
    }
    if (id.isApart()) {
      return cell.hasRow() ? cell : keeping(cell, FieldEdits.only(valueOf(cell), hiding));
    }
    return step.row().isDeleted() && (wholly || (!hiding.isEmpty() && precedesDelete(cell)))
        ? cut(cell, step.configuration().group(cell.group()), hiding)
        : cell;
  }
}
