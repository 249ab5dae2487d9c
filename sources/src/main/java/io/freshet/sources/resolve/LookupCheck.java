package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.LifeVersion;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.audit.Check;
import io.freshet.sources.audit.Place;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Finds the values that a lookup holds in a newer version than staging has heard of, and announces
 * those versions. It also brings back a withdrawn value that the lookup has again, and stages a
 * takedown that the lookup holds at the stored version. A copy that lags can hide a missed event,
 * but cannot make one up.
 *
 * <p>It never asks the primary. It has requests and a circuit breaker of its own, so that neither
 * its load nor its failures hold up a lookup that is owed.
 */
public final class LookupCheck implements Check {
  private static final int MOST_OPEN_REQUESTS = 4;
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** An event that is on its way gets this long to arrive, before it counts as missed. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  private final Context context;
  private final GroupSpec group;
  private final int perSecond;
  private final Duration longestLag;
  private final Cache<Map.Entry<ItemId, Life>, Long> firstDoubted =
      CacheBuilder.newBuilder().maximumSize(10_000).build();
  private final LagWindow lag;
  private final Secrets secrets = new Secrets();
  private final Endpoint<ItemId, Found> replica;

  public LookupCheck(Context context, LookupSettings settings) {
    this.context = context;
    group = settings.group;
    perSecond = settings.auditPerSecond;
    longestLag = settings.longestLag;
    lag = new LagWindow(context.staging(), longestLag);
    Endpoint.Limits limits = settings.replica.limits();
    replica =
        new Endpoint<>(
            "url",
            settings.replica.transport().apply(secrets),
            new Endpoint.Limits(
                limits.batchSize(), Math.clamp(limits.concurrency() / 4, 1, MOST_OPEN_REQUESTS)),
            Budget.UNLIMITED,
            settings.replica.pause());
  }

  @Override
  public int perSecond() {
    return perSecond;
  }

  @Override
  public Page page(Place place, int rows, Mode mode) throws InterruptedException {
    Place.Cells cells = place.scan(context, group, rows);
    Map<ItemId, CompletableFuture<Found>> answers = new LinkedHashMap<>();
    long askedAt = System.nanoTime();
    cells.byId().keySet().forEach(id -> answers.put(id, ask(id)));
    List<Change> newer = new ArrayList<>();
    Map<ItemId, Found> replies = new HashMap<>();
    List<String> problems = new ArrayList<>();
    for (Map.Entry<ItemId, Row> held : cells.rows().entrySet()) {
      try {
        Found found = Task.await(requireNonNull(answers.get(held.getKey())));
        Optional<Change> repair =
            repair(held.getKey(), held.getValue(), found)
                .filter(_ -> !mayBeOfEarlierItem(held.getKey(), held.getValue(), found));
        if (repair.isPresent()
            && lag.mayPredate(askedAt, place.shard(), held.getValue().cell(group.id()))) {
          problems.add(
              "%s may have been withdrawn or corrected after the lookup's reply was true; audit again once lag_ms has passed"
                  .formatted(Names.quote(held.getKey().toString())));
        } else {
          repair.ifPresent(newer::add);
          replies.put(held.getKey(), found);
        }
      } catch (RuntimeException e) {
        problems.add(describe(e));
      }
    }
    List<Missed> missed = List.of();
    if (!newer.isEmpty()) {
      Thread.sleep(GRACE);
      Map<ItemId, Row> later = place.scan(context, group, rows).rows();
      missed =
          announce(
              newer,
              id ->
                  later.containsKey(id)
                      && repair(id, later.get(id), requireNonNull(replies.get(id))).isPresent(),
              problems);
    }
    return new Page(
        answers.size() - problems.size(),
        problems.size(),
        problems.isEmpty() ? "" : problems.getFirst(),
        missed,
        cells.next());
  }

  CompletableFuture<Found> ask(ItemId id) {
    return replica.ask(id, Endpoint.Priority.RETRY, PATIENCE);
  }

  /** What the reply shows staging to have missed, as a change in the reply's life. */
  Optional<Change> repair(ItemId id, Row row, Found found) {
    Cell cell = row.cell(group.id());
    Version reached =
        Version.max(
            cell.waitsForNextLife() ? cell.sourceVersion() : cell.latest(),
            cell.marks().absentAt());
    Life life = cell.lifeBeside(row.cell(context.configuration().owner()));
    LifeVersion known = reached == null ? null : new LifeVersion(life, group.counted(reached));
    LifeVersion reply = found.at(group);
    if (reply == null && found.fields() != null) {
      throw new UnavailableException(
          "the lookup's value for " + Names.quote(id.toString()) + " names no version");
    }
    if (reply != null && known != null) {
      ReplyFence.requireOneUnit(reply, known);
    }
    if (reply == null || (known != null && known.isAfter(reply))) {
      return Optional.empty();
    }
    Optional<Change.Versioned> repair =
        reply.isAfter(known)
            ? Optional.of(new Change.Announce(id, group.id(), reply.version()))
            : Optional.ofNullable(found.fields())
                .flatMap(fields ->
                    repairAtItsVersion(
                        cell, new Change.Put(id, group.id(), reply.version(), fields)));
    return repair.map(change -> change.in(reply.life()));
  }

  private Optional<Change.Versioned> repairAtItsVersion(Cell cell, Change.Put reply) {
    return cell.isWithdrawn()
        ? Optional.of(
            new Change.Found(
                reply.id(), group.id(), reply.version(), reply.fields(), cell.changedAt()))
        : Contradiction.takedown(context, group, cell, reply);
  }

  /**
   * Where a life has started its versions again, a reply that names no life may be a lagging copy's
   * of the earlier one. It counts once it has differed for as long as the copy may lag.
   */
  private boolean mayBeOfEarlierItem(ItemId id, Row row, Found found) {
    Cell cell = row.cell(group.id());
    Life life = cell.namedLife();
    if (found.life() != null || life == null || !ReplyFence.hasStartedAgain(cell)) {
      return false;
    }
    long since = firstDoubted.asMap().computeIfAbsent(Map.entry(id, life), _ -> System.nanoTime());
    return System.nanoTime() - since < longestLag.toNanos();
  }

  /**
   * Gives the versions that were missed, and not those that have arrived meanwhile.
   *
   * @param wasLacking as of just before. A slow write is sent twice, and is then its own duplicate
   */
  private List<Missed> announce(
      List<Change> newer, Predicate<ItemId> wasLacking, List<String> problems)
      throws InterruptedException {
    List<WriteResult> results =
        Task.await(context.writer().write(context.configuration(), Origin.live("audit"), newer));
    List<Missed> missed = new ArrayList<>();
    for (int i = 0; i < newer.size(); i++) {
      Change.Versioned one = (Change.Versioned) newer.get(i).lifeless();
      Outcome outcome = results.get(i).outcome();
      switch (outcome) {
        case APPLIED, DUPLICATE, SUPERSEDED -> {
          if (outcome == Outcome.APPLIED || wasLacking.test(one.id())) {
            missed.add(new Missed(one.id().toString(), group.name(), one.version().toString()));
          }
        }
        case DELETED -> {}
        default -> problems.add("staging answers " + outcome.label());
      }
    }
    return missed;
  }

  @Override
  public String describe(Throwable failure) {
    return secrets.redact(Activity.describe(failure));
  }

  @Override
  public void close() {
    replica.close();
  }
}
