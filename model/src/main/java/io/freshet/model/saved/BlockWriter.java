package io.freshet.model.saved;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import org.jspecify.annotations.Nullable;

/** Makes one block. */
public final class BlockWriter {
  static final int IS_CHILD_ROW = 1;
  static final int IS_DELETED = 2;

  private final Configuration configuration;
  private final ByteWriter out = new ByteWriter(1 << 12);
  private int cells;

  public BlockWriter(Configuration configuration) {
    this.configuration = configuration;
    out.varint(configuration.groups().size());
    for (GroupSpec group : configuration.groups()) {
      SavedGroup.write(out.varint(group.id()), group);
      if (group.many()) {
        SavedGroup.write(out, configuration.childRowsOf(group));
      }
    }
  }

  /**
   * Adds a cell, with its value as the configuration has its group now.
   *
   * @param saved under its item's id or its parent's name, or under the id of a child's own row
   */
  public BlockWriter add(Change.RestoreCell saved) {
    Cell cell = saved.cell();
    boolean isChildRow = saved.id().isApart();
    GroupSpec ofItems = requireNonNull(configuration.group(cell.group()));
    GroupSpec group = isChildRow ? configuration.childRowsOf(ofItems) : ofItems;
    Version deletedAt = saved.deletedAt();
    out.varint((isChildRow ? IS_CHILD_ROW : 0) | (deletedAt != null ? IS_DELETED : 0));
    out.varint(cell.group()).sized((isChildRow ? saved.id().name() : saved.id()).utf8());
    if (deletedAt != null) {
      deletedAt.writeTo(out);
    }
    Fields value = cell.fields() == null ? null : asConfigured(group, cell.fields());
    Cell unnumbered =
        new Cell(
            cell.group(),
            0,
            cell.version(),
            cell.owed(),
            cell.bulk(),
            0,
            value,
            cell.marks()
                .withEarlier(
                    cell.marks().earlier().withFields(fields -> onlyConfigured(group, fields))));
    out.sized(Row.EMPTY.with(unnumbered).bytes());
    cells++;
    return this;
  }

  private Fields asConfigured(GroupSpec group, Fields value) {
    // A stored list of children keeps the fields that were removed.
    return group.many()
        ? ChildList.edit(group, value, fields -> fields)
        : Conversions.asConfigured(configuration, group, value);
  }

  private static Fields onlyConfigured(GroupSpec group, Fields fields) {
    @Nullable Object[] values = new Object[group.fieldSlots()];
    Fields converted = Conversions.convert(group, fields);
    group.fields().forEach(field -> values[field.id()] = converted.get(field.id()));
    return Fields.of(values);
  }

  public int cells() {
    return cells;
  }

  public int bytes() {
    return out.size();
  }

  public byte[] finish() {
    return out.finish();
  }
}
