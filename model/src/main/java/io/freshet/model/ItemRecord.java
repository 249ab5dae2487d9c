package io.freshet.model;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import org.jspecify.annotations.Nullable;

/**
 * An item's complete record, as an assembler publishes it and a query returns it.
 *
 * <p>Its row names the version of every group. The cell of a pending group has only {@code owed}:
 * the older value is gone. A group that serves stale values keeps both.
 *
 * <p>In a generation, a large value that did not change is left out, since the receiver holds it.
 * So a search replica keeps the values of hidden items too. What a view returns has every value.
 */
public record ItemRecord(ItemId id, Visibility visibility, Row row) {
  /** Whether queries see the item. */
  public enum Visibility {
    VISIBLE,
    /** Taken down, waiting for a group that could hide it, or missing a required group. */
    HIDDEN,
    DELETED
  }

  /** Whether its owner has it, or has announced it. Any other record is shown to nobody. */
  public boolean exists(int owner) {
    Cell cell = row.cell(owner);
    return visibility != Visibility.DELETED
        && !cell.isWithdrawn()
        && (cell.version() != null || cell.owed() != null);
  }

  /** Without the fields that are not returned, and the groups that have no others. */
  public ItemRecord returned(Configuration configuration) {
    Row part = row;
    for (GroupSpec group : configuration.groups()) {
      if (group.returnsAll()) {
        continue;
      }
      Cell cell = row.cell(group.id());
      Fields fields = cell.fields();
      if (group.fields().stream().noneMatch(FieldSpec::returned)) {
        part = Row.EMPTY.withCellsOf(part, other -> other != group.id());
      } else if (fields != null) {
        @Nullable Object[] values = fields.toArray(group.fieldSlots());
        group.fields().stream()
            .filter(field -> !field.returned())
            .forEach(field -> values[field.id()] = null);
        part = part.with(cell.withFields(Fields.of(values)));
      }
    }
    return new ItemRecord(id, visibility, part);
  }
}
