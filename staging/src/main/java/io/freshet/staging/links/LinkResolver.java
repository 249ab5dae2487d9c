package io.freshet.staging.links;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Futures;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Inheritance;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.ParentValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the debts of one linked group in one shard, by reading the parents. It runs on that
 * shard's leader, and drives the group's {@link Backfiller} while there is one.
 */
final class LinkResolver {
  private static final int BATCH = 512;

  /**
   * Bulk rows wait while the items that are out of sight for want of their parents would fill more
   * batches than this. Every later token waits for those items.
   */
  private static final int MOST_WAITING_BATCHES = 8;

  /** One list of debts, worked through in id order so that a stuck one blocks no other. */
  private static final class Pass {
    final boolean bulk;
    @Nullable ItemId after;
    boolean busy;
    boolean moved;

    /** How many answers a batch holds, by the last one's size and by its shard's room. */
    int room = BATCH;

    /**
     * The shard's sequence when the present turn through the list began; 0 once it missed a debt.
     */
    long turnFrom;

    /** Each debt made up to here is answered. */
    long resolvedThrough;

    Pass(boolean bulk) {
      this.bulk = bulk;
    }

    void endBatch() {
      if (after == null) {
        resolvedThrough = Math.max(resolvedThrough, turnFrom);
      }
    }
  }

  private record Debt(ItemId item, Version owed, ItemId parent, long changedAt) {}

  private static final Comparator<Debt> BY_AGE = Comparator.comparingLong(Debt::changedAt);

  private final LinkedShard here;
  private final Shard shard;
  private final GroupSpec group;
  private final Runnable wake;
  private final List<Pass> passes = List.of(new Pass(false), new Pass(true));
  private final Pass backfill = new Pass(true);
  private @Nullable Backfiller backfiller;
  private long backfillSinceNanos;

  /** The last backfill had ended by this sequence. */
  private long backfilledAt;

  private long lastAnswer;

  LinkResolver(LinkedShard here, GroupSpec group, Runnable wake) {
    this.here = here;
    this.shard = here.shard();
    this.group = group;
    this.wake = wake;
    this.lastAnswer = shard.sequence();
    this.backfilledAt = shard.sequence();
  }

  void step(Configuration configuration) {
    for (Pass pass : passes) {
      if (!pass.busy) {
        resolveNext(pass);
      }
    }
    followBackfill();
    if (backfiller != null && !backfill.busy) {
      run(backfill, backfiller.step(configuration));
    }
  }

  private void followBackfill() {
    ByteString mark = shard.links().backfill(group.id());
    if (mark == null) {
      if (backfiller != null) {
        backfilledAt = shard.sequence();
        lastAnswer = backfilledAt;
      }
      backfiller = null;
    } else if (backfiller == null || !backfiller.mark.equals(mark)) {
      backfiller = new Backfiller(here, group, mark);
      backfillSinceNanos = here.loop().nanoTime();
    }
  }

  /** How long this leader has been at the group's backfill; 0 if it awaits none. */
  long backfillNanos() {
    return backfiller == null ? 0 : here.loop().nanoTime() - backfillSinceNanos;
  }

  /** Whether every item that has a link is indexed, and has read its parent since. */
  boolean isBackfilled() {
    followBackfill();
    return backfiller == null && resolvedThrough() >= backfilledAt;
  }

  long resolvedThrough() {
    return passes.stream().mapToLong(this::resolvedThrough).min().orElseThrow();
  }

  /** While debts keep coming, no turn may ever answer all that it sees. */
  private long resolvedThrough(Pass pass) {
    long oldest = shard.debts().oldestSequence(group.id(), pass.bulk);
    return Math.max(pass.resolvedThrough, Math.min(oldest - 1, shard.sequence()));
  }

  /** No debt was answered, and no backfill ended, after this sequence. */
  long lastAnswer() {
    return Math.max(lastAnswer, shard.debts().lastPaid(group.id()));
  }

  /** Only debts that are being worked off count, so that a shard that is down stops no job. */
  boolean isBehind() {
    Pass bulk = passes.getLast();
    return (bulk.moved || bulk.room == 0)
        && shard.debts().payable(group.id()) > (long) MOST_WAITING_BATCHES * bulk.room;
  }

  private void resolveNext(Pass pass) {
    if (pass.after == null) {
      pass.turnFrom = shard.sequence();
    }
    List<ItemId> items = shard.debts().owing(group.id(), pass.bulk, pass.after, BATCH);
    pass.after = items.size() == BATCH ? items.getLast() : null;
    List<Debt> debts = new ArrayList<>();
    for (ItemId item : items.stream().filter(shard.splits()::owns).toList()) {
      Rows.Held held = shard.rows().get(item);
      Version owed = unread(held.row);
      ItemId parent = Parents.of(held.row, group, held);
      // A group that has come back may owe for a link that is gone. Its backfill ends that debt.
      if (owed != null && parent != null) {
        debts.add(new Debt(item, owed, parent, held.row.cell(group.id()).changedAt()));
      }
    }
    if (debts.isEmpty()) {
      pass.moved = false;
      pass.room = BATCH;
      pass.endBatch();
    } else {
      // The reading may stop short too.
      Stream<Debt> oldest = debts.stream().min(BY_AGE).stream();
      run(
          pass,
          here.parents()
              .some(Stream.concat(oldest, debts.stream()).map(Debt::parent))
              .thenCompose(rows -> answer(pass, debts, rows)));
    }
  }

  private @Nullable Version unread(Row row) {
    Cell cell = row.cell(group.id());
    return LinkRules.isUnread(cell) ? cell.owed() : null;
  }

  /**
   * Each answer holds a copy of its parent. Half of a batch is for the smallest, so that large ones
   * hold up no others, and half for the oldest, so that none is left for ever.
   */
  private CompletableFuture<Boolean> answer(Pass pass, List<Debt> debts, Map<ItemId, Row> rows) {
    Function<Debt, byte[]> parentOf = debt -> requireNonNull(rows.get(debt.parent())).bytes();
    List<Debt> answerable = debts.stream().filter(debt -> rows.containsKey(debt.parent())).toList();
    Set<Debt> answered = new LinkedHashSet<>();
    for (Comparator<Debt> order :
        List.of(Comparator.<Debt>comparingInt(debt -> parentOf.apply(debt).length), BY_AGE)) {
      long bytes = 0;
      for (Debt debt : answerable.stream().sorted(order).toList()) {
        if (bytes < LinkWork.BATCH_BYTES / 2 && answered.add(debt)) {
          bytes += parentOf.apply(debt).length;
        }
      }
    }
    LinkBatch.Builder batch = LinkBatch.newBuilder();
    answered.forEach(debt -> batch.addInheritances(inheritance(debt, parentOf.apply(debt))));

    int count = answered.size();
    pass.room = count < answerable.size() ? count : BATCH;
    if (count < debts.size()) {
      pass.turnFrom = 0;
    }
    return count == 0
        ? completedFuture(false)
        : here.apply(batch, pass.bulk ? count : 0)
            .thenApply(isApplied -> {
              lastAnswer = shard.sequence();
              // The replica may have been given up while the answer was on its way.
              int left =
                  !isApplied || shard.isClosed()
                      ? count
                      : (int) answered.stream().filter(this::isStillOwed).count();
              if (left > 0) {
                pass.turnFrom = 0;
                pass.room = Math.min(pass.room, count - left);
              }
              return isApplied;
            });
  }

  private Inheritance inheritance(Debt debt, byte[] parent) {
    ByteWriter owed = new ByteWriter(16);
    debt.owed().writeTo(owed);
    return Inheritance.newBuilder()
        .setItem(ByteString.copyFrom(debt.item().utf8()))
        .setOwed(owed.toByteString())
        .setValue(ParentValue.newBuilder().setGroup(group.id()).setRow(ByteString.copyFrom(parent)))
        .build();
  }

  /** The answer was refused, because the parent had changed again or there was no room. */
  private boolean isStillOwed(Debt debt) {
    return debt.owed().equals(unread(shard.rows().get(debt.item()).row));
  }

  /** Goes on at once after progress; else the leader's next tick tries again. */
  private void run(Pass pass, CompletableFuture<Boolean> progressed) {
    pass.busy = true;
    Futures.guard(
        here.loop(),
        progressed.whenComplete((moved, failure) -> {
          pass.busy = false;
          pass.moved = failure == null && moved;
          if (failure == null) {
            pass.endBatch();
          } else {
            pass.turnFrom = 0;
          }
          if (pass.moved) {
            wake.run();
          }
        }));
  }
}
