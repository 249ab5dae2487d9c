package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a switch to a group's next model would take a value from any item. An item that the
 * present model could not derive either loses nothing, unless its older value is served.
 */
public record NextValues(Context context, GroupSpec next) {
  private static final int PAGE = 500;

  /** More live debts than this are a backlog, however young they are. */
  private static final int MOST_UNDER_WAY = 100_000;

  /** Under live edits some item is always between the two models' answers. */
  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(3);

  /**
   * Says what is missing, if anything is.
   *
   * @param mayBePending whether it is enough that every item owes its value
   */
  public Optional<String> missing(boolean mayBePending) throws InterruptedException {
    for (int shard = 0; shard < context.shards(); shard++) {
      if (!Rederivation.isDone(context, next, shard)) {
        return Optional.of(
            "not every item of shard " + shard + " is queued for " + next.name() + " yet");
      }
    }
    return mayBePending
        ? Optional.empty()
        : overdue()
            .map(id ->
                "some items have no value in %s yet, such as %s"
                    .formatted(next.name(), Names.quote(id.toString())));
  }

  /** Every debt counts, since any part of a backlog may be the very one that is being paid. */
  private Optional<ItemId> overdue() throws InterruptedException {
    Optional<ItemId> ofBulkWork = firstLacking(true, _ -> true);
    if (ofBulkWork.isPresent()) {
      return ofBulkWork;
    }
    Set<Integer> earlier = new HashSet<>();
    Optional<ItemId> ofBacklog =
        firstLacking(
            false,
            debt -> {
              boolean isTooMany = earlier.size() >= MOST_UNDER_WAY;
              if (!isTooMany) {
                earlier.add(hashOf(debt));
              }
              return isTooMany;
            });
    if (ofBacklog.isPresent() || earlier.isEmpty()) {
      return ofBacklog;
    }
    Thread.sleep(TIME_TO_ANSWER);
    // Far more debts than before are a backlog that has begun meanwhile.
    AtomicInteger allowed = new AtomicInteger(PAGE + 2 * earlier.size());
    Optional<ItemId> late =
        firstLacking(
            false, debt -> earlier.contains(hashOf(debt)) || allowed.decrementAndGet() < 0);
    return late.isPresent() ? late : firstLacking(true, _ -> true);
  }

  private static int hashOf(Staging.Debt debt) {
    return Objects.hash(debt.id(), debt.version());
  }

  /** The first item whose debt is picked, and which would lose a value. */
  private Optional<ItemId> firstLacking(boolean bulk, Predicate<Staging.Debt> picks)
      throws InterruptedException {
    for (int shard = 0; context.hasShard(shard); shard++) {
      for (List<Staging.Debt> page = page(shard, bulk, null);
          !page.isEmpty();
          page = page(shard, bulk, page.getLast().id())) {
        List<Staging.Debt> lacking = stillLacking(page.stream().filter(picks).toList());
        if (!lacking.isEmpty()) {
          return Optional.of(lacking.getFirst().id());
        }
      }
    }
    return Optional.empty();
  }

  private List<Staging.Debt> page(int shard, boolean bulk, @Nullable ItemId after)
      throws InterruptedException {
    return Task.await(context.staging().debts(shard, next.id(), bulk, after, PAGE));
  }

  private List<Staging.Debt> stillLacking(List<Staging.Debt> debts) throws InterruptedException {
    GroupSpec present = requireNonNull(context.configuration().group(next.givenName()));
    int served = present.id();
    Map<ItemId, Row> rows =
        Task.await(
            context
                .staging()
                .rows(
                    debts.stream().map(Staging.Debt::id).toList(),
                    row ->
                        Row.EMPTY
                            .with(row.cell(served).withFields(null))
                            .with(row.cell(next.id()).withFields(null))));
    return debts.stream()
        .filter(debt -> {
          Row row = requireNonNull(rows.get(debt.id()));
          return debt.version().equals(row.cell(next.id()).owed())
              && (row.cell(served).owed() == null
                  || (present.serveStale() && row.cell(served).version() != null));
        })
        .toList();
  }
}
