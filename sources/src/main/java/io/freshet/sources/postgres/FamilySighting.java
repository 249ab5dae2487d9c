package io.freshet.sources.postgres;

import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.FieldsReader;
import io.freshet.sources.postgres.TableReader.Line;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * An item's children as their table showed them. Commits of different rows may show in any order,
 * so a row stands only for a change of the very transaction that wrote it.
 *
 * @param rows by their keys
 */
record FamilySighting(Map<String, Line> rows, Visibility visibility) implements Sighting {

  static FamilySighting of(Collection<Line> lines, Visibility visibility) {
    Map<String, Line> rows = new HashMap<>();
    for (Line line : lines) {
      try {
        rows.put(line.row().childKey(), line);
      } catch (InvalidInputException unnamed) {
        // Its own change has become a dead letter.
      }
    }
    return new FamilySighting(rows, visibility);
  }

  @Override
  public long weight() {
    return rows.values().stream().mapToLong(line -> line.row().weight()).sum();
  }

  @Override
  public boolean completes(LoggedRow logged) {
    return !complete(logged).mustBeRead();
  }

  @Override
  public LoggedRow complete(LoggedRow logged) {
    if (!logged.mustBeRead() || !(logged.given() instanceof Change.Children some)) {
      return logged;
    }
    Change.Children filled =
        some.with(some.children().stream().map(child -> asRead(child, logged.xid())).toList());

    return filled.valueBytes() > FieldsReader.MAX_GROUP_BYTES
        ? logged
        : new LoggedRow(logged.row(), logged.xid(), LoggedChildren.owesAChild(filled), filled);
  }

  private Child asRead(Child child, long xid) {
    Line line = child.state() == Child.State.OWED ? rows.get(child.key()) : null;
    return line == null || line.writer() != xid
        ? child
        : line.row().asChild(child.key(), child.version());
  }
}
