package io.freshet.sources.postgres.refetch;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.ChildReader;
import io.freshet.sources.postgres.query.ReadChildren;
import io.freshet.sources.postgres.query.TableReader;
import io.freshet.sources.postgres.session.ReusedIds;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.resolve.Endpoint;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Target;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.TableRows;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pays a table's debts by reading their rows. A row may be newer than its debt, so it is held until
 * the stream has caught up: by then a newer version has replaced the debt, and hides this answer.
 */
final class RowFetcher implements Endpoint.Transport<Staging.Debt, Change> {
  static final Endpoint.Limits LIMITS = new Endpoint.Limits(200, 1);

  /**
   * A table's writers that queries do not show yet.
   *
   * @param firstCommit the position of the first that the log has delivered
   */
  private record Unshown(Set<Long> xids, long firstCommit) {
    void requireShown(Version debt) {
      if (holdsUp(debt)) {
        throw new UnavailableException("its transaction is in the log, but does not show yet");
      }
    }

    /** A debt that names no transaction may be for the row of any commit up to its own. */
    boolean holdsUp(Version debt) {
      return (debt.part(Epoch.XID_PART) != 0 && !TableRows.isAsked(debt))
          ? xids.contains(debt.part(Epoch.XID_PART) & ~HarmlessDebts.MARK)
          : firstCommit != Long.MAX_VALUE && firstCommit <= debt.part(1);
    }
  }

  private record Failing(RuntimeException failure) implements Supplier<Change> {
    @Override
    public Change get() {
      throw failure;
    }
  }

  private final Session session;
  private final Table table;
  private @Nullable Connection connection;

  RowFetcher(Session session, Table table) {
    this.session = session;
    this.table = table;
  }

  @Override
  public List<Supplier<Change>> call(List<Staging.Debt> debts)
      throws SQLException, InterruptedException, Endpoint.RefusedException {
    if (connection == null || connection.isClosed()) {
      connection = session.connect();
    }
    debts.forEach(debt -> session.owedRows.note(table, debt.id()));
    Set<Long> writers = table.openWriters(connection);
    Unshown open = new Unshown(writers, session.recentCommits.firstAmong(writers));
    TableReader reader = new TableReader(connection, table, session.epoch.snapshotVersion());
    List<Supplier<Change>> answers;
    try {
      if (table.childKey() != null) {
        return readChildren(reader, debts, open);
      }
      answers = read(reader, debts, open);
    } catch (SQLException e) {
      if (Database.isBadValue(e)) {
        throw new Endpoint.RefusedException(Activity.describe(e));
      }
      throw e;
    }
    session.watermark.catchUp(connection);
    excuseSettled(debts, answers);
    return answers;
  }

  /** A debt that the stream has ended meanwhile, as by a DELETE, has not failed. */
  private void excuseSettled(List<Staging.Debt> debts, List<Supplier<Change>> answers)
      throws InterruptedException {
    int group = table.group().id();
    Map<Integer, Target> failed = new HashMap<>();
    for (int i = 0; i < debts.size(); i++) {
      if (answers.get(i) instanceof Failing) {
        failed.put(i, new Target(debts.get(i).id(), group));
      }
    }
    Map<Target, Row> rows = Target.read(session.context, failed.values());
    failed.forEach((i, target) -> {
      Row row = requireNonNull(rows.get(target));
      Version debt = debts.get(i).version();
      Version latest = row.cell(group).latest();
      if (latest != null && latest.isAfter(debt)) {
        // It loses to the later version, and so changes nothing.
        answers.set(i, () -> new Change.Announce(target.id(), group, debt));
      }
    });
  }

  /** Rows that cannot be used are not kept, so they take no room from the others. */
  private List<Supplier<Change>> read(TableReader reader, List<Staging.Debt> debts, Unshown open)
      throws SQLException {
    List<ItemId> ids = debts.stream().map(Staging.Debt::id).toList();
    List<Supplier<Change>> answers = new ArrayList<>();
    long bytes = 0;
    while (answers.size() < ids.size() && bytes < TableReader.RESULT_BYTES) {
      TableReader.Found found = reader.first(ids.subList(answers.size(), ids.size()));
      for (ItemId id : found.asked()) {
        try {
          Change answer = answer(debts.get(answers.size()), found.rows().get(id), open);
          bytes += answer.valueBytes();
          answers.add(() -> answer);
        } catch (InvalidInputException | UnavailableException e) {
          answers.add(new Failing(e));
        }
      }
    }
    return filledUp(answers, ids.size());
  }

  private static List<Supplier<Change>> filledUp(List<Supplier<Change>> answers, int size) {
    while (answers.size() < size) {
      answers.add(
          new Failing(new UnavailableException("large rows before it are still being read")));
    }
    return answers;
  }

  private List<Supplier<Change>> readChildren(
      TableReader reader, List<Staging.Debt> debts, Unshown open)
      throws SQLException, InterruptedException {
    ChildReader.Families families =
        new ChildReader(reader).of(debts.stream().map(Staging.Debt::id).toList());
    session.watermark.catchUp(reader.connection());
    Origin origin = Origin.live(session.activity.name());
    ReadChildren children =
        new ReadChildren(session.plainContext(), session.activity, origin, table);
    Map<ItemId, Version> payable = new HashMap<>();
    Map<ItemId, Supplier<Change>> answers = new HashMap<>();
    for (Staging.Debt debt : debts.subList(0, families.asked().size())) {
      try {
        open.requireShown(debt.version());
        families.of(debt.id()).forEach(Table.Tuple::fields);
        payable.put(debt.id(), debt.version());
      } catch (InvalidInputException | UnavailableException e) {
        answers.put(debt.id(), new Failing(e));
      }
    }
    children
        .paying(families, payable, floorAfterReading())
        .forEach(paid -> answers.put(paid.id(), () -> paid));
    if (table.needsChildHomes()) {
      // The answers go by the children's own rows too, which are ahead of their items.
      session.watermark.catchUp(reader.connection());
    }
    List<Supplier<Change>> inOrder = new ArrayList<>();
    families.asked().forEach(id -> inOrder.add(requireNonNull(answers.get(id))));
    return filledUp(inOrder, debts.size());
  }

  /** Tells a deleted takedown without a key from one that went with its table; else null. */
  private @Nullable Version floorAfterReading() throws InterruptedException {
    if (!requireNonNull(table.childKey()).isMissing() || !table.mapping().valueCanHide()) {
      return null;
    }
    if (!session.requireSameTables()) {
      throw new UnavailableException("the server does not say whether the table was replaced");
    }
    return session.update(same -> same).floor(table.group().id());
  }

  private Change answer(Staging.Debt debt, Table.@Nullable Tuple row, Unshown open) {
    open.requireShown(debt.version());
    int group = table.group().id();
    if (row != null) {
      return new Change.Put(debt.id(), group, debt.version(), row.fields());
    }
    if (table.mapping().valueCanHide()
        && !table.mapping().owns()
        && !ReusedIds.asked(debt.version())) {
      // It may have been a takedown. The sweep asks the user.
      throw new UnavailableException("its row is gone without a DELETE");
    }
    return new Change.Withdraw(debt.id(), group, debt.version(), debt.version());
  }
}
