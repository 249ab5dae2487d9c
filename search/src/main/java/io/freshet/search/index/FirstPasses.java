package io.freshet.search.index;

import com.google.common.collect.ImmutableMap;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells which items still wait for a derived or linked group. Staging gives such a group a cell as
 * soon as its input is written, but the items that are older than the group get theirs only from
 * its first pass. Until then they have the input and no cell, and nothing is known of its fields.
 *
 * @param groups by id, those that have an indexed field or lead to one
 */
public record FirstPasses(ImmutableMap<Integer, Dependent> groups) {
  public static final FirstPasses NONE = new FirstPasses(ImmutableMap.of());

  /** What a group is linked by, or else derived from. */
  public record Dependent(List<FieldRef> inputs, boolean isLinked) {}

  public static FirstPasses of(Configuration configuration) {
    ImmutableMap.Builder<Integer, Dependent> groups = ImmutableMap.builder();
    for (GroupSpec group : configuration.dependents()) {
      if (group.link() != null || group.fields().stream().anyMatch(FieldSpec::indexed)) {
        groups.put(group.id(), new Dependent(group.inputs(), group.link() != null));
      }
    }
    return new FirstPasses(groups.buildOrThrow());
  }

  /**
   * @param served with the values of the groups that hold links
   */
  public boolean isAwaited(int group, Row served) {
    return isAwaited(group, served::cell, input -> served.cell(input).fields());
  }

  /** False for a group that a source writes. Only links are read from the values. */
  boolean isAwaited(int group, IntFunction<Cell> cells, IntFunction<@Nullable Fields> values) {
    Dependent dependent = groups.get(group);
    if (dependent == null) {
      return false;
    }
    Cell own = cells.apply(group);
    if (own.latest() != null) {
      return PendingGroups.isPending(own);
    }
    for (FieldRef input : dependent.inputs()) {
      Cell cell = cells.apply(input.group());
      if (PendingGroups.isPending(cell)
          || isAwaited(input.group(), cells, values)
          || (cell.hasRow()
              && !cell.isRemnant()
              && (!dependent.isLinked() || namesAParent(values.apply(input.group()), input)))) {
        return true;
      }
    }
    return false;
  }

  private static boolean namesAParent(@Nullable Fields value, FieldRef link) {
    Object name = value == null ? null : value.get(link.field());
    return name instanceof List<?> names ? !names.isEmpty() : name != null;
  }
}
