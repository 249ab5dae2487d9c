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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tells whether a switch to a group's next model would take a value from any item. An item that the
 * present model could not derive either loses nothing, unless its older value is served.
 */
public record NextValues(Context context, GroupSpec next) {
  private static final int PAGE = 100;

  /** Under live edits some item is always between the two models' answers. */
  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(3);

  /**
   * Says what is missing, if anything is.
   *
   * @param mayBePending whether it is enough that every item owes its value
   */
  public Optional<String> missing(boolean mayBePending) throws InterruptedException {
    List<Staging.Debt> lacking = new ArrayList<>();
    for (int shard = 0; shard < context.shards(); shard++) {
      if (!Rederivation.isDone(context, next, shard)) {
        return Optional.of(
            "not every item of shard " + shard + " is queued for " + next.name() + " yet");
      }
      if (!mayBePending) {
        List<Staging.Debt> ofPass = firstLacking(shard, true);
        if (!ofPass.isEmpty()) {
          return describe(ofPass);
        }
        lacking.addAll(firstLacking(shard, false));
      }
    }
    if (!lacking.isEmpty()) {
      Thread.sleep(TIME_TO_ANSWER);
    }
    return describe(stillLacking(lacking));
  }

  private Optional<String> describe(List<Staging.Debt> lacking) {
    return lacking.stream()
        .findFirst()
        .map(debt ->
            "some items have no value in %s yet, such as %s"
                .formatted(next.name(), Names.quote(debt.id().toString())));
  }

  /** All of one list, or at least a page of them. */
  private List<Staging.Debt> firstLacking(int shard, boolean bulk) throws InterruptedException {
    List<Staging.Debt> lacking = new ArrayList<>();
    ItemId after = null;
    while (lacking.size() < PAGE) {
      List<Staging.Debt> page =
          Task.await(context.staging().debts(shard, next.id(), bulk, after, PAGE));
      if (page.isEmpty()) {
        break;
      }
      lacking.addAll(stillLacking(page));
      after = page.getLast().id();
    }
    return lacking;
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
