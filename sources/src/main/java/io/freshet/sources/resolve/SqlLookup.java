package io.freshet.sources.resolve;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.freshet.model.CaseFolding;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.LifeVersion;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.FieldsReader;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.sql.Caseless;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.SqlText;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.values.Takedowns;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks items up with the user's query. Its one parameter is an array of ids, and its columns are
 * {@code id}, {@code version}, one for each field, and perhaps {@code deleted}.
 */
final class SqlLookup implements Endpoint.Transport<ItemId, Found> {
  /**
   * What to ask each copy of the database.
   *
   * @param life the column with the item's life; null if there is none
   */
  record Query(String sql, GroupSpec group, @Nullable String life, Duration timeout) {}

  /** The ids of a larger reply are asked for in halves. */
  private static final long MAX_REPLY_BYTES = 16 << 20;

  /**
   * What is known of the query's columns. A migration may change it, so it is not kept for long.
   */
  private static final class Link {
    final Connection connection;
    final Cache<Integer, CaseFolding> equalities =
        CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();

    Link(Connection connection) {
      this.connection = connection;
    }

    CaseFolding equality(ResultSet row, int column) throws SQLException {
      CaseFolding known = equalities.getIfPresent(column);
      if (known == null) {
        known = Caseless.of(connection, row.getMetaData(), column);
        equalities.put(column, known);
      }
      return known;
    }
  }

  /** How the server compares ids. It may print one otherwise than it was asked for. */
  private record IdColumn(SqlText.Shape shape, CaseFolding equality) {
    /** The same for all the spellings of one id. */
    String key(String id) {
      return switch (shape.type()) {
        case "uuid" -> CaseFolding.ASCII.fold(CharMatcher.anyOf("{-}").removeFrom(id));
        case "int2", "int4", "int8", "smallserial", "serial", "bigserial", "numeric" -> number(id);
        default -> equality.fold(shape.unpadded(id));
      };
    }

    private static String number(String id) {
      try {
        return new BigDecimal(id.strip()).stripTrailingZeros().toString();
      } catch (NumberFormatException e) {
        return id;
      }
    }
  }

  private record Answer(IdColumn column, String id, Supplier<Found> found) {}

  private final Database database;
  private final Query query;
  private final Secrets secrets;
  private final Duration timeout;
  private final Queue<Link> idle = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  SqlLookup(Database database, Query query, Secrets secrets) {
    this.database = database;
    this.query = query;
    this.secrets = secrets;
    timeout = Duration.ofSeconds(Math.ceilDiv(query.timeout().toMillis(), 1000));
  }

  @Override
  public List<Supplier<Found>> call(List<ItemId> ids)
      throws SQLException, Endpoint.RefusedException {
    Link pooled = idle.poll();
    Link link =
        pooled != null
            ? pooled
            : new Link(database.connectShared(secrets, timeout, MAX_REPLY_BYTES));
    Connection connection = link.connection;
    try {
      return inOrder(
          ids,
          Database.queryShared(
              connection, timeout, query.sql(), row -> read(link, row), SqlText.array(ids)));
    } catch (SQLException e) {
      if (Database.isBadValue(e)) {
        throw new Endpoint.RefusedException(Activity.describe(e));
      }
      Database.abort(connection);
      if (Database.isTooLarge(e)) {
        throw new Endpoint.RefusedException(
            "the reply is over " + (MAX_REPLY_BYTES >> 20) + " MiB");
      }
      throw e;
    } finally {
      if (!connection.isClosed()) {
        idle.add(link);
      }
      if (closed) {
        close();
      }
    }
  }

  /** The server describes the query's columns without running it. */
  @Override
  public List<Problem> check() {
    try (Connection connection = database.connectShared(secrets, timeout, MAX_REPLY_BYTES);
        PreparedStatement statement = connection.prepareStatement(query.sql())) {
      ResultSetMetaData columns = statement.getMetaData();
      List<Problem> problems = new ArrayList<>();
      for (int column = 1; columns != null && column <= columns.getColumnCount(); column++) {
        FieldSpec field = query.group().field(columns.getColumnLabel(column));
        SqlText.Shape shape = SqlText.Shape.of(columns, column);
        if (field != null) {
          Problem.ofColumn("the query's column", shape.label(), shape::canFill, field)
              .ifPresent(problems::add);
        }
      }
      return problems;
    } catch (SQLException | InvalidInputException e) {
      return List.of(
          new Problem(
              "cannot use the lookup: " + Activity.describe(e),
              "check its url, user, password and query"));
    }
  }

  private List<Supplier<Found>> inOrder(List<ItemId> ids, List<Answer> answers) {
    ListMultimap<String, Answer> exact = Multimaps.index(answers, Answer::id);
    ListMultimap<String, Answer> equal =
        Multimaps.index(answers, answer -> answer.column().key(answer.id()));
    return ids.stream()
        .map(ItemId::toString)
        .map(id ->
            (exact.containsKey(id) || answers.isEmpty())
                ? exact.get(id)
                : equal.get(answers.getFirst().column().key(id)))
        .<Supplier<Found>>map(rows -> () -> newestOf(rows))
        .toList();
  }

  /** A query may give an id's history, in any order. */
  private Found newestOf(List<Answer> rows) {
    List<Found> all = rows.stream().map(row -> row.found().get()).distinct().toList();
    Found newest =
        all.stream()
            .reduce((one, other) -> isAfter(other, one) ? other : one)
            .orElse(Found.NOTHING);
    if (!all.stream().allMatch(other -> other.equals(newest) || isAfter(newest, other))) {
      throw new InvalidInputException(
          "the query gives several rows for "
              + Names.quote(rows.getFirst().id())
              + ", and their versions do not say which is the last");
    }
    return newest;
  }

  private boolean isAfter(Found one, Found other) {
    LifeVersion own = one.at(query.group());
    LifeVersion others = other.at(query.group());
    return own != null && others != null && own.isAfter(others);
  }

  private Answer read(Link link, ResultSet row) throws SQLException {
    int place = row.findColumn("id");
    IdColumn column =
        new IdColumn(SqlText.Shape.of(row.getMetaData(), place), link.equality(row, place));
    String id = String.valueOf(row.getString(place));
    try {
      Version life = query.life() == null ? null : version(row, query.life());
      Found found =
          new Found(
              version(row, "version"),
              isDeleted(row) ? null : fields(link, row),
              life == null ? null : new Life(life));
      return new Answer(column, id, () -> found);
    } catch (InvalidInputException e) {
      return new Answer(
          column,
          id,
          () -> {
            throw e;
          });
    }
  }

  private static @Nullable Version version(ResultSet row, String column) throws SQLException {
    String text = row.getString(column);
    if (text != null
        && row.getMetaData().getColumnType(row.findColumn(column)) == Types.TIMESTAMP) {
      return VersionJson.of(row.getObject(column, OffsetDateTime.class).toInstant());
    }
    return text == null
        ? null
        : VersionJson.read(Json.readTree(text.replace('{', '[').replace('}', ']').getBytes(UTF_8)));
  }

  private boolean isDeleted(ResultSet row) throws SQLException {
    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
      if (row.getMetaData().getColumnLabel(column).equals("deleted")) {
        return query.group().field("deleted") == null && row.getBoolean(column);
      }
    }
    return false;
  }

  private Fields fields(Link link, ResultSet row) throws SQLException {
    @Nullable Object[] values = new Object[query.group().fieldSlots()];
    for (FieldSpec field : query.group().fields()) {
      int column = row.findColumn(field.name());
      String text = row.getString(column);
      if (text != null) {
        SqlText.Shape shape = SqlText.Shape.of(row.getMetaData(), column);
        Object value = SqlText.read(text, shape, field);
        Set<Object> hiding = query.group().hideWhen().get(field.id());
        values[field.id()] =
            hiding == null
                ? value
                : new Takedowns(hiding)
                    .spell(value, shape.kind(), link.equality(row, column), CaseFolding.NONE);
      }
    }
    return FieldsReader.encode(values);
  }

  @Override
  public void close() {
    closed = true;
    for (Link link = idle.poll(); link != null; link = idle.poll()) {
      Database.abort(link.connection);
    }
  }
}
