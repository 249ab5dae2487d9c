package io.freshet.sources.reload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fence;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Proof;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.Comparator;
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
 * @param precedesExport whether the fence is from before the rows were exported. Nothing else dates
 *     them, since copying a file renews its time
 */
public record ImportSweep(
    GroupSpec group,
    Fence fence,
    long beganAtMillis,
    @Nullable Version version,
    boolean precedesExport) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final int SAMPLE = 200;

  /**
   * @param takedowns how many stand, though the import lacks their rows
   * @param openGaps how many the whole sweep has left open
   * @param ofItems about how many of the values are of items that exist, if nothing was withdrawn
   */
  public record Page(
      Sweep.Page swept, int takedowns, int endedGaps, int openGaps, Sweep.Tally ofItems) {}

  /** It needs a thread of its own, which it interrupts if staging keeps it waiting. */
  public Page page(Context context, Activity activity, Sweep.Cursor cursor, Sweep.Scope scope) {
    CompletableFuture.delayedExecutor(PATIENCE.toSeconds(), TimeUnit.SECONDS)
        .execute(Thread.currentThread()::interrupt);
    AtomicInteger standing = new AtomicInteger();

    // Another writer's value may be newer than an export that neither a fence nor a version dates.
    boolean sparesOthers =
        scope == Sweep.Scope.GONE_AND_UNSURE && !precedesExport && version == null;
    ListMultimap<Evidence.Verdict, ItemId> judged = ArrayListMultimap.create();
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
                  evidence(context, cursor.shard(), judged),
                  takedowns -> {
                    standing.addAndGet(takedowns.size());
                    return List.of();
                  })
              .page(cursor, sparesOthers ? Sweep.Scope.GONE : scope);
      boolean isComplete = swept.next() == null && scope == Sweep.Scope.GONE_AND_UNSURE;
      if (!isComplete) {
        return new Page(
            swept,
            standing.get(),
            0,
            0,
            scope == Sweep.Scope.NOTHING ? ofItems(context, judged) : Sweep.Tally.NONE);
      }
      List<Gap> open =
          context.gaps().ofGroup(group.id()).stream()
              .filter(gap -> gap.isInForce(context.configuration()) && gap.kind() != Doubt.QUESTION)
              .toList();
      if (precedesExport) {
        proveBelievedReads(context);
      }
      int ended = precedesExport ? endGaps(context, open) : 0;
      return new Page(swept, standing.get(), ended, open.size() - ended, Sweep.Tally.NONE);
    } catch (InterruptedException e) {
      throw new UnavailableException(
          "staging is slow to take the withdrawals; ask for this page again");
    }
  }

  private Evidence evidence(
      Context context, int ofShard, ListMultimap<Evidence.Verdict, ItemId> judged) {
    Reload reload = new Reload(context, group.id(), fence, Cell::bulk);
    return new Evidence() {
      @Override
      public Change stating(Change.Withdraw gone, Cell cell) {
        long datedAt = context.staging().sequenceOf(fence, ofShard) + 1;
        return new Change.Withdraw(
            gone.id(), gone.group(), gone.examined(), absentAt(cell), precedesExport ? datedAt : 0);
      }

      @Override
      public Verdict judge(ItemId id, Cell cell, int shard) {
        Evidence.Verdict verdict =
            version != null && requireNonNull(cell.latest()).isAfter(version)
                ? Evidence.Verdict.KEPT
                : reload.judge(id, cell, shard);
        judged.put(verdict, id);
        return verdict;
      }
    };
  }

  /** Keeps every older export out. A mended one of this version still brings the row back. */
  private @Nullable Version absentAt(Cell cell) {
    Version below =
        version == null || version.lastPart() <= 0
            ? null
            : version.withPart(version.size() - 1, version.lastPart() - 1);
    return below != null && cell.owed() == null && below.isAfter(cell.latest()) ? below : null;
  }

  /** Rows under misspelt ids are of no item, so they make up for none that is missing. */
  private Sweep.Tally ofItems(Context context, ListMultimap<Evidence.Verdict, ItemId> judged)
      throws InterruptedException {
    return group.link() != null || group.id() == context.configuration().owner()
        ? Sweep.Tally.NONE
        : new Sweep.Tally(
            itemsAmong(context, judged.get(Evidence.Verdict.KEPT)),
            itemsAmong(context, judged.get(Evidence.Verdict.GONE)),
            itemsAmong(context, judged.get(Evidence.Verdict.UNSURE)));
  }

  private static long itemsAmong(Context context, List<ItemId> ids) throws InterruptedException {
    if (ids.isEmpty()) {
      return 0;
    }
    // Right and misspelt ids may alternate, so the sample goes by their hashes.
    List<ItemId> sample =
        ids.stream().sorted(Comparator.comparingLong(ItemId::hash)).limit(SAMPLE).toList();
    long items =
        Task.await(context.staging().rows(sample, Row::withoutLargeValues)).values().stream()
            .filter(row -> row.cell(context.configuration().owner()).hasRow())
            .count();
    return items * ids.size() / sample.size();
  }

  private void proveBelievedReads(Context context) throws InterruptedException {
    FirstReads reads = new FirstReads(context);
    for (String source : context.configuration().sourcesOf(group)) {
      if (reads.isOnlyBelieved(source, group)) {
        reads.note(source, group);
      }
    }
  }

  private int endGaps(Context context, List<Gap> open) throws InterruptedException {
    List<Gap> mended =
        open.stream()
            .filter(gap ->
                (gap.kind().isEndedBy(Proof.RELOAD) || gap.kind().isFirstRead())
                    && gap.openedAtMillis() <= beganAtMillis)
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
