package io.freshet.testbed.sources;

import static io.freshet.testbed.sources.RowHistories.ITEMS;
import static io.freshet.testbed.sources.RowHistories.STATS;
import static io.freshet.testbed.sources.RowHistories.TABLES;
import static io.freshet.testbed.sources.RowHistories.VERDICTS;

import io.freshet.testbed.sources.RowHistories.State;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * An application that changes its tables at random, in two sessions whose transactions overlap.
 * Each session has its own ids, so neither waits for the other. For one thread at a time.
 */
final class RandomTables implements AutoCloseable {
  private static final int IDS_IN_A_SESSION = 150;

  private record Session(Connection connection, List<String> ids) {
    void execute(String sql) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      } catch (SQLException e) {
        throw new IllegalStateException(sql, e);
      }
    }
  }

  private final Random random;
  private final RowHistories histories;
  private final RandomChildren children;
  private final boolean reusesIds;
  private final List<Session> sessions = new ArrayList<>();
  private final List<List<String>> idsOfSessions = List.of(ids("a"), ids("b"));
  private long stamp;

  RandomTables(long seed, RowHistories histories, RandomChildren children, boolean reusesIds) {
    this.children = children;
    this.reusesIds = reusesIds;
    random = new Random(seed);
    this.histories = histories;
  }

  /** Goes on in this database, after giving it the rows as a dump and a restore would. */
  void moveTo(CapturedDatabase database) throws SQLException {
    for (String table : TABLES) {
      database.execute(
          "create table %s (id varchar(20) primary key, born bigint, stamp bigint, state text)"
              .formatted(table));
    }
    database.execute(children.dump());
    goOnIn(database);
    for (Session session : sessions) {
      for (String table : TABLES) {
        for (String id : session.ids()) {
          histories.latest(table, id).ifPresent(row -> session.execute(insert(table, id, row)));
        }
      }
    }
    commit();
  }

  /** Goes on in a database that has the rows. */
  void goOnIn(CapturedDatabase database) throws SQLException {
    close();
    for (List<String> ids : idsOfSessions) {
      Connection connection = database.connect();
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      connection.setAutoCommit(false);
      sessions.add(new Session(connection, ids));
    }
  }

  private static List<String> ids(String prefix) {
    return new ArrayList<>(IntStream.range(0, IDS_IN_A_SESSION).mapToObj(i -> prefix + i).toList());
  }

  /** Changes one item, and may leave the transaction open. */
  void change() {
    Session session = sessions.get(random.nextInt(sessions.size()));
    change(session, pick(session));
  }

  /** For a time when Debezium is not reading: the mere absence of a row lifts no takedown. */
  void changeUnlessTakenDown() {
    Session session = sessions.get(random.nextInt(sessions.size()));
    String id = pick(session);
    if (!RowHistories.hides(histories.latest(VERDICTS, id))) {
      change(session, id);
    }
  }

  void commit() {
    sessions.forEach(session -> session.execute("commit"));
  }

  void truncate(String table) {
    commit();
    for (Session session : sessions) {
      session.ids().forEach(id -> histories.add(table, id, Optional.empty()));
    }
    sessions.getFirst().execute("truncate table " + table);
    commit();
  }

  /** Verdicts are deleted one by one, since a truncation lifts no takedown. */
  void emptyAll() {
    for (Session session : sessions) {
      session.ids().forEach(id -> delete(session, VERDICTS, id));
    }
    truncate(STATS);
    truncate(ITEMS);
  }

  /** Some ids change all the time, and others so seldom that a wrong value would stay. */
  private String pick(Session session) {
    int place = (int) (IDS_IN_A_SESSION * Math.pow(random.nextDouble(), 3));
    String id = session.ids().get(place);
    if (!reusesIds && histories.latest(ITEMS, id).isEmpty() && histories.of(ITEMS, id).size() > 1) {
      session.ids().set(place, "n" + ++stamp);
    }
    return session.ids().get(place);
  }

  private void change(Session session, String id) {
    Optional<State> item = histories.latest(ITEMS, id);
    if (item.isEmpty()) {
      create(session, id);
    } else {
      long born = item.get().born();
      switch (random.nextInt(14)) {
        case 0 -> inEitherOrder().forEach(table -> delete(session, table, id));
        case 1 -> replace(session, id, born);
        case 2 -> changeKey(session, id, pick(session));
        case 3 -> delete(session, STATS, id);
        case 4 -> delete(session, VERDICTS, id);
        case 5, 6, 7 -> write(session, VERDICTS, id, born);
        case 8, 9, 10 -> write(session, STATS, id, born);
        default -> write(session, ITEMS, id, born);
      }
    }
    if (session.equals(sessions.getFirst())) {
      session.execute(children.change());
    }
    if (random.nextBoolean()) {
      session.execute("commit");
    }
  }

  /** If no id is used again, a delete and an insert in one transaction are an update. */
  private void replace(Session session, String id, long born) {
    if (reusesIds) {
      inEitherOrder().forEach(table -> delete(session, table, id));
      create(session, id);
    } else {
      Optional<State> old = histories.latest(ITEMS, id);
      delete(session, ITEMS, id);
      // The item may be hidden meanwhile, but its row was never gone.
      histories.add(ITEMS, id, old);
      State row = new State(born, ++stamp, false);
      histories.add(ITEMS, id, Optional.of(row));
      session.execute(insert(ITEMS, id, row));
    }
  }

  /** A cascade changes the item's row first, and an application changes it last. */
  private List<String> inEitherOrder() {
    return random.nextBoolean() ? TABLES : TABLES.reversed();
  }

  private void create(Session session, String id) {
    long born = stamp + 1;
    for (String table : TABLES) {
      if (table.equals(ITEMS) || random.nextBoolean()) {
        write(session, table, id, born);
      }
    }
  }

  private void changeKey(Session session, String from, String to) {
    if (histories.latest(ITEMS, to).isPresent()) {
      return;
    }
    long born = ++stamp;
    for (String table : TABLES) {
      histories
          .latest(table, from)
          .ifPresent(row -> {
            State moved = new State(born, born, row.hides());
            histories.add(table, from, Optional.empty());
            histories.add(table, to, Optional.of(moved));
            session.execute(update(table, from, to, moved));
          });
    }
  }

  private void write(Session session, String table, String id, long born) {
    State row = new State(born, ++stamp, table.equals(VERDICTS) && random.nextInt(3) == 0);
    boolean exists = histories.latest(table, id).isPresent();
    histories.add(table, id, Optional.of(row));
    session.execute(exists ? update(table, id, id, row) : insert(table, id, row));
  }

  private void delete(Session session, String table, String id) {
    if (histories.latest(table, id).isPresent()) {
      histories.add(table, id, Optional.empty());
      session.execute("delete from %s where id = '%s'".formatted(table, id));
    }
  }

  private static String insert(String table, String id, State row) {
    return "insert into %s values ('%s', %d, %d, '%s')"
        .formatted(table, id, row.born(), row.stamp(), stateOf(row));
  }

  private static String update(String table, String from, String to, State row) {
    return "update %s set id = '%s', born = %d, stamp = %d, state = '%s' where id = '%s'"
        .formatted(table, to, row.born(), row.stamp(), stateOf(row), from);
  }

  private static String stateOf(State row) {
    return row.hides() ? "taken_down" : "fine";
  }

  @Override
  public void close() throws SQLException {
    for (Session session : sessions) {
      session.connection().close();
    }
    sessions.clear();
  }
}
