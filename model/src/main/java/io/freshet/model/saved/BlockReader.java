package io.freshet.model.saved;

import io.freshet.model.ByteReader;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.KnownFields;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.ChangeReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one block as changes, under the ids of the cluster that restores it. */
public final class BlockReader {
  private record Knowledge(int group, KnownFields known) {}

  private final Configuration configuration;
  private final ByteReader in;
  private final Map<Integer, SavedGroup> groups = new HashMap<>();
  private final Map<Integer, SavedGroup> childRows = new HashMap<>();

  /** Nearly all cells of a group know the same fields. */
  private final Map<Knowledge, KnownFields> renumbered = new HashMap<>();

  private BlockReader(Configuration configuration, byte[] block) {
    this.configuration = configuration;
    in = new ByteReader(block);
    for (int left = in.varint32(); left > 0; left--) {
      int id = in.varint32();
      SavedGroup group = SavedGroup.read(in);
      groups.put(id, group);
      if (group.many()) {
        childRows.put(id, SavedGroup.read(in));
      }
    }
  }

  /**
   * @param refusals is told of each cell that the configuration has no place for
   * @throws InvalidInputException if the bytes are no block
   */
  public static List<Change> read(
      Configuration configuration, byte[] block, Consumer<String> refusals) {
    try {
      BlockReader reader = new BlockReader(configuration, block);
      List<Change> changes = new ArrayList<>();
      while (reader.in.hasMore()) {
        reader.readCell(changes::add, refusals);
      }
      return changes;
    } catch (RuntimeException e) {
      throw new InvalidInputException("a block of rows is not as a backup wrote it");
    }
  }

  private void readCell(Consumer<Change> changes, Consumer<String> refusals) {
    int flags = in.varint32();
    boolean isChildRow = (flags & BlockWriter.IS_CHILD_ROW) != 0;
    int savedId = in.varint32();
    SavedGroup saved = (isChildRow ? childRows : groups).get(savedId);
    String name = in.string();
    Version deletedAt = (flags & BlockWriter.IS_DELETED) != 0 ? Version.readFrom(in) : null;
    Cell cell = Row.wrap(in.sized()).cell(savedId);
    try {
      if (saved == null || (cell.fields() == null) != (cell.version() == null)) {
        throw new InvalidInputException("a cell needs its group, and fields if it has a version");
      }
      ItemId id = ItemId.of(name);
      GroupSpec ofItems = ChangeReader.group(configuration, saved.name());
      if (ofItems.many() != (isChildRow || saved.many())) {
        throw new InvalidInputException(
            "group %s was saved %s `many`"
                .formatted(saved.name(), ofItems.many() ? "without" : "with"));
      }
      GroupSpec group = isChildRow ? configuration.childRowsOf(ofItems) : ofItems;
      changes.accept(
          new Change.RestoreCell(
              isChildRow ? ItemId.apart(group.id(), id.utf8()) : id,
              renumber(cell, saved, group),
              deletedAt));
    } catch (InvalidInputException e) {
      refusals.accept(Names.quote(name) + ": " + e.getMessage());
    }
  }

  private Cell renumber(Cell cell, SavedGroup saved, GroupSpec group) {
    Fields old = cell.fields();
    Fields value = old == null ? null : renumber(old, saved, group);
    Marks marks = withoutSequences(cell.marks());
    if (!marks.inherited().isEmpty()) {
      marks = marks.withInherited(renumber(marks.inherited()));
    }
    if (!marks.earlier().isEmpty()) {
      marks =
          marks.withEarlier(
              marks
                  .earlier()
                  .withFields(fields -> {
                    saved.requireNamed(fields);
                    return saved.renumber(fields, group);
                  }));
    }
    if (!saved.hasTheIdsOf(group)) {
      marks =
          marks.withReplaced(marks.replaced().stream().map(Marks.Replaced::renumbered).toList());
    }
    if (!marks.lastStated().isEmpty()) {
      marks = marks.withLastStated(saved.renumber(marks.lastStated(), group));
    }
    KnownFields known =
        old == null || value == null || group.many()
            ? KnownFields.AS_IN_VALUE
            : renumbered
                .computeIfAbsent(
                    new Knowledge(group.id(), marks.known().orThoseOf(old)),
                    key -> saved.renumber(key.known(), group))
                .asMarkOf(value);
    return new Cell(
        group.id(), 0, cell.version(), cell.owed(), cell.bulk(), 0, value, marks.withKnown(known));
  }

  private static Fields renumber(Fields value, SavedGroup saved, GroupSpec group) {
    saved.requireNamed(value);
    return group.many()
        ? ChildList.edit(group, value, fields -> saved.renumber(fields, group))
        : saved.renumber(value, group);
  }

  /** Without those of groups that have been removed. */
  private List<Marks.Inherited> renumber(List<Marks.Inherited> saved) {
    List<Marks.Inherited> inherited = new ArrayList<>();
    for (Marks.Inherited value : saved) {
      GroupSpec group = present(value.group());
      if (group != null) {
        inherited.add(new Marks.Inherited(group.id(), value.version(), value.aliveAt()));
      }
    }
    return List.copyOf(inherited);
  }

  private @Nullable GroupSpec present(int savedId) {
    SavedGroup saved = groups.get(savedId);
    return saved == null ? null : configuration.group(saved.name());
  }

  /** The old cluster's sequences mean nothing in the new one. */
  private static Marks withoutSequences(Marks marks) {
    return marks.isEmpty()
        ? marks
        : marks
            .withdrawn(Long.signum(marks.withdrawnAt()), marks.absentAt())
            .withUnsettledAt(0)
            .withSeenAt(0);
  }
}
