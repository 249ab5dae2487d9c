package io.freshet.sources.kafka.sweep;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.reload.Evidence;
import io.freshet.sources.reload.Evidence.Verdict;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.rules.Holds;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Withholds the rows that a {@link Truncation} may have ended, from its question until the answer.
 * The {@link Sweeper}'s thread uses it.
 */
record RowsInQuestion(KafkaSettings source, Context context, Activity activity) {
  private interface Choice {
    boolean has(ItemId id, Cell cell, int shard);
  }

  void withhold(Truncation truncation) throws InterruptedException {

    change(
        (id, cell, shard) ->
            truncation.judge(id, cell, shard) == Evidence.Verdict.UNSURE
                && Holds.stampOf(cell) == 0,
        (id, cell) ->
            new Change.Withhold(
                id, cell.group(), requireNonNull(cell.latest()), Cell.TABLE_IN_DOUBT));
  }

  /** Call it once no question is open, and each yes has been acted on. */
  void release() throws InterruptedException {
    change(
        (_, cell, _) -> cell.mayBeTruncated(),
        (id, cell) -> new Change.Release(id, cell.group(), Cell.TABLE_IN_DOUBT));
  }

  private void change(Choice which, BiFunction<ItemId, Cell, Change> how)
      throws InterruptedException {
    Evidence evidence =
        new Evidence() {
          @Override
          public Verdict judge(ItemId id, Cell cell, int shard) {
            return which.has(id, cell, shard) ? Verdict.GONE : Verdict.KEPT;
          }

          @Override
          public Change stating(Change.Withdraw withdrawal, Cell cell) {
            return how.apply(withdrawal.id(), cell);
          }
        };
    var _ =
        new Sweep(context, activity, source.group, evidence, _ -> List.of()).run(Sweep.Scope.GONE);
  }
}
