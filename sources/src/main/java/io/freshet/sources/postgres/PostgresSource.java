package io.freshet.sources.postgres;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.audit.Check;
import io.freshet.sources.postgres.audit.AuditRate;
import io.freshet.sources.postgres.audit.ChildCheck;
import io.freshet.sources.postgres.audit.TableCheck;
import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.MarkedRead;
import io.freshet.sources.postgres.session.PostgresSettings;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.Slots;
import io.freshet.sources.postgres.snapshot.RangeCopy;
import io.freshet.sources.postgres.spelling.IdSpelling;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Source;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Stored;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A source of {@code type: postgres}. */
public final class PostgresSource implements Source {
  private final PostgresSettings source;

  /**
   * @throws InvalidInputException naming the cause and the place
   */
  public PostgresSource(String name, Setting block, Configuration configuration) {
    this(name, block, configuration, "");
  }

  /**
   * @param collectionId as {@link Context#clusterId}
   */
  public PostgresSource(
      String name, Setting block, Configuration configuration, String collectionId) {
    source = new PostgresSettings(name, block, configuration, collectionId);
  }

  @Override
  public String kind() {
    return "postgres";
  }

  @Override
  public List<GroupSpec> groups() {
    return source.groups();
  }

  @Override
  public Running start(Context context, Activity activity, Errands errands) {
    return new Sessions(source, context, activity, errands);
  }

  @Override
  public Future<Boolean> mayIgnoreCaseOfIds(GroupSpec group) {
    return source.caseless.thenApply(groups -> groups.contains(group.id()));
  }

  @Override
  public Object runErrand(
      Context context, Activity activity, ByteString encoded, Errands.Sender stream)
      throws Exception {
    RangeCopy.Order order = Stored.decode("an errand", encoded, RangeCopy.Order.class);
    try (Connection connection =
        source.database.connect(activity.secrets(), Catalog.QUERY_PATIENCE)) {
      if (!Slots.startOf(connection).equals(order.server())) {
        throw new UnavailableException("the url leads to another server from here");
      }
      List<Table> tables = source.tables(connection, order.epoch());
      return new RangeCopy(Session.contextOf(context, tables), activity, tables, connection, stream)
          .run(order);
    }
  }

  @Override
  public void requireZonesFor(Collection<FieldRef> newBounds) {
    if (source.mappings.stream()
        .noneMatch(
            table -> newBounds.stream().anyMatch(bound -> bound.group() == table.group().id()))) {
      return;
    }
    try (Connection connection = source.database.connect(new Secrets(), Catalog.QUERY_PATIENCE)) {
      Map<FieldRef, Problem> zoneless = source.catalog(connection).zoneless();
      for (FieldRef bound : newBounds) {
        Problem problem = zoneless.get(bound);
        if (problem != null) {
          throw new InvalidInputException(
              "nothing was applied, because " + problem.what() + "; " + problem.fix());
        }
      }
    } catch (SQLException _) {
      // A server that is away must not stop a change. Its rows are withheld if they lack a zone.
    }
  }

  @Override
  public List<Problem> check(Secrets secrets, Set<String> planned) {
    try (Connection connection = source.database.connect(secrets, Catalog.QUERY_PATIENCE)) {
      Catalog catalog = source.catalog(connection);
      List<Problem> problems = new ArrayList<>(catalog.problems(planned));
      problems.addAll(catalog.misfits());
      Catalog.checkRoomForSlot(connection).ifPresent(problems::add);
      return problems;
    } catch (SQLException | InvalidInputException e) {
      return List.of(
          new Problem(
              "cannot use the database: " + Activity.describe(e),
              "check url, user and password, and the server's pg_hba.conf"));
    }
  }

  @Override
  public Optional<Check> audit(Context context, GroupSpec group, Activity activity) {
    return Optional.of(
        group.many()
            ? new ChildCheck(source, context, group, activity, new AuditRate(source, context))
            : new TableCheck(source, context, group, activity));
  }

  /**
   * A row that could not be used is owed, so the connector is already reading it again. Only the
   * delete of a banned parent can be replayed, once its group takes that as a pardon.
   */
  @Override
  public List<Reading> reread(Context context, List<Letter> letters) throws InterruptedException {
    List<Reading> readings = new ArrayList<>();
    for (Letter letter : letters) {
      readings.add(Pardons.reread(context, letter));
    }
    return readings;
  }

  /**
   * Only announces the rows that are there. The tombstone forgets a change that it refuses
   * meanwhile, so their values must be read after the creation, which {@code RowFetcher} does.
   */
  @Override
  public List<@Nullable Change> recreate(Context context, List<Letter> letters)
      throws InterruptedException {
    Slots slots = new Slots(context, source.name);
    Epoch epoch = slots.current();
    if (epoch == null || epoch.wasGivenUp()) {
      throw new UnavailableException("source " + source.name + " is not following its database");
    }
    int owner = context.configuration().owner();
    List<ItemId> ids =
        letters.stream().map(letter -> ItemId.of(requireNonNull(letter.item()))).toList();
    Secrets secrets = new Secrets();
    try (Connection connection = source.database.connect(secrets, Catalog.QUERY_PATIENCE)) {
      List<@Nullable Change> changes = new ArrayList<>();
      while (changes.size() < ids.size()) {
        List<ItemId> rest = ids.subList(changes.size(), ids.size());
        MarkedRead read =
            MarkedRead.of(
                connection, slots, epoch, () -> source.table(connection, epoch, owner), rest);
        read.asked().forEach(id -> changes.add(asNow(id, owner, read)));
      }
      return changes;
    } catch (SQLException | TimeoutException e) {
      throw new UnavailableException(
          "cannot read the rows: " + secrets.redact(Activity.describe(e)));
    }
  }

  private static @Nullable Change asNow(ItemId id, int owner, MarkedRead read) {
    Table.Tuple row = read.rows().get(id);
    if (row == null) {
      return new Change.Delete(id, owner, read.mark());
    }
    return row.isUsable() ? new Change.Announce(id, owner, read.mark()) : null;
  }

  @Override
  public void resume(Context context) throws InterruptedException {
    if (new IdSpelling(context, source.name).accept()) {
      return;
    }
    Slots slots = new Slots(context, source.name);
    Epoch epoch = slots.current();
    List<Integer> groups = groups().stream().map(GroupSpec::id).toList();
    if (epoch == null || groups.stream().noneMatch(epoch::asksAbout)) {
      throw new InvalidInputException("source " + source.name + " is not paused");
    }
    slots.update(epoch, now -> now.approved(groups));
  }
}
