package io.freshet.search.index;

import com.google.common.collect.ImmutableMap;
import io.freshet.model.Cell;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import java.util.ArrayList;
import java.util.List;

/** For each group, the items that wait for its value. Only the writer calls it. */
final class PendingGroups {
  private final Columns columns;

  /** By group id. An item's entry is 1 while the group is pending. */
  private final List<Column> marks = new ArrayList<>();

  PendingGroups(Columns columns) {
    this.columns = columns;
    while (columns.has(name(marks.size()))) {
      addGroup();
    }
  }

  private static String name(int group) {
    return "pending " + group;
  }

  private void addGroup() {
    marks.add(columns.column(name(marks.size())));
  }

  static boolean isPending(Cell served) {
    return served.owed() != null && served.version() == null;
  }

  void note(int ordinal, Cell cell) {
    boolean pending = isPending(cell);
    while (pending && marks.size() <= cell.group()) {
      addGroup();
    }
    if (cell.group() < marks.size()) {
      marks.get(cell.group()).set(ordinal, pending ? 1 : 0);
    }
  }

  /** Above the id of every group that has been pending. */
  int limit() {
    return marks.size();
  }

  boolean has(int ordinal, int group) {
    return marks.get(group).get(ordinal) == 1;
  }

  void remove(int ordinal) {
    marks.forEach(column -> column.set(ordinal, 0));
  }

  /** By group id, the marks of the groups for which some item waits now. */
  ImmutableMap<Integer, Column> view() {
    ImmutableMap.Builder<Integer, Column> some = ImmutableMap.builder();
    for (int group = 0; group < marks.size(); group++) {
      if (!marks.get(group).isEmpty()) {
        some.put(group, marks.get(group));
      }
    }
    return some.buildOrThrow();
  }
}
