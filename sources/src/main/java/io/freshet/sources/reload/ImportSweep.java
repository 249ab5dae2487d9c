package io.freshet.sources.reload;

import io.freshet.sources.support.FirstReads;
import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fence;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Proof;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The sweep after an import that holds every row of its group. Its caller asks for a page at a
 * time, and holds all its state.
 *
 * @param fence from before the first row was sent
 * @param beganAtMillis when that was taken, or 0 if unknown. Only earlier gaps end
 * @param version the one at which all rows were read; null if each has its own
 */
public record ImportSweep(
    GroupSpec group, Fence fence, long beganAtMillis, @Nullable Version version) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /**
   * @param takedowns how many stand, though the import lacks their rows
   * @param openGaps how many the whole sweep has left open
   */
  public record Page(Sweep.Page swept, int takedowns, int endedGaps, int openGaps) {}

  /** It needs a thread of its own, which it interrupts if staging keeps it waiting. */
  public Page page(Context context, Activity activity, Sweep.Cursor cursor, Sweep.Scope scope) {
    CompletableFuture.delayedExecutor(PATIENCE.toSeconds(), TimeUnit.SECONDS)
        .execute(Thread.currentThread()::interrupt);
    AtomicInteger standing = new AtomicInteger();
    try {
      if (!context.hasShard(cursor.shard())) {
        throw new InvalidInputException("the cursor names no shard of this cluster");
      }
      if (scope == Sweep.Scope.GONE_AND_UNSURE && cursor.equals(Sweep.Cursor.START)) {
        context
            .lastCompleteImport(group.id())
            .update(last -> last == null ? beganAtMillis : Math.max(last, beganAtMillis));
      }
      Sweep.Page swept =
          new Sweep(
                  context,
                  activity,
                  group,
                  evidence(context),
                  takedowns -> {
                    standing.addAndGet(takedowns.size());
                    return List.of();
                  })
              .page(cursor, scope);
      boolean isComplete = swept.next() == null && scope == Sweep.Scope.GONE_AND_UNSURE;
      if (!isComplete) {
        return new Page(swept, standing.get(), 0, 0);
      }
      List<Gap> open = context.gaps().ofGroup(group.id()).stream().filter(gap -> gap.isInForce(context.configuration())).toList();
 int ended = endGaps(context, open);
 return new Page(swept, standing.get(), ended, open.size() - ended);
    } catch (InterruptedException e) {
      throw new UnavailableException(
          "staging is slow to take the withdrawals; ask for this page again");
    }
  }

  private Evidence evidence(Context context) {
    Reload reload = new Reload(context, group.id(), fence, Cell::bulk);
    return (id, cell, shard) ->
        version != null && requireNonNull(cell.latest()).isAfter(version)
            ? Evidence.Verdict.KEPT
            : reload.judge(id, cell, shard);
  }

  private int endGaps(Context context, List<Gap> open) throws InterruptedException {
    List<Gap> mended = open.stream()
            .filter(
                gap -> (gap.kind().isEndedBy(Proof.RELOAD) || gap.kind().isFirstRead()) && gap.openedAtMillis() <= beganAtMillis)
            .toList();
    if (!mended.isEmpty()) {
      context.awaitSearchable(group.id());
      context.gaps().end(Proof.RELOAD, group.id(), mended);
 // A first read ends once its connector has also read what the topics have.
 new FirstReads(context).say(FirstReads.Word.IS_WHOLE, mended);
    }
    return mended.size();
  }
}
