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
import io.freshet.runtime.Loop;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Inheritance;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.ParentValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers the debts of one linked group in one shard, by reading the parents. It runs on that
 * shard's leader, and drives the group's {@link Backfiller} while there is one.
 */
final class LinkResolver {
  private static final int BATCH = 512;

  /** Bulk rows wait while more items than this are out of sight for want of their parents. */
  private static final int MOST_WAITING = 8 * BATCH;

  /** One list of debts, worked through in id order so that a stuck one blocks no other. */
  private static final class Pass {
    final boolean bulk;
    @Nullable ItemId after;
    boolean busy;
    boolean moved;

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

  private record Debt(ItemId item, Version owed, ItemId parent) {}

  private final Loop loop;
  private final Shard shard;
  private final int number;
  private final GroupSpec group;
  private final StagingClient staging;
  private final ParentReads parents;
  private final Runnable wake;
  private final List<Pass> passes = List.of(new Pass(false), new Pass(true));
  private final Pass backfill = new Pass(true);
  private @Nullable Backfiller backfiller;
  private long backfillSinceNanos;

  /** The last backfill had ended by this sequence. */
  private long backfilledAt;

  private long lastAnswer;

  LinkResolver(
      Loop loop,
      Shard shard,
      int number,
      GroupSpec group,
      StagingClient staging,
      ParentReads parents,
      Runnable wake) {
    this.loop = loop;
    this.shard = shard;
    this.number = number;
    this.group = group;
    this.staging = staging;
    this.parents = parents;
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
      backfiller = new Backfiller(number, group, mark, staging, parents);
      backfillSinceNanos = loop.nanoTime();
    }
  }

  /** How long this leader has been at the group's backfill; 0 if it awaits none. */
  long backfillNanos() {
    return backfiller == null ? 0 : loop.nanoTime() - backfillSinceNanos;
  }

  /** Whether every item that has a link is indexed, and has read its parent since. */
  boolean isBackfilled() {
    followBackfill();
    return backfiller == null && resolvedThrough() >= backfilledAt;
  }

  long resolvedThrough() {
    return passes.stream().mapToLong(pass -> pass.resolvedThrough).min().orElseThrow();
  }

  /** No debt was answered, and no backfill ended, after this sequence. */
  long lastAnswer() {
    return lastAnswer;
  }

  /** Only debts that are being worked off count, so that a shard that is down stops no job. */
  boolean isBehind() {
    return passes.getLast().moved && shard.debts().payable(group.id()) > MOST_WAITING;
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
        debts.add(new Debt(item, owed, parent));
      }
    }
    if (debts.isEmpty()) {
      pass.moved = false;
      pass.endBatch();
    } else {
      run(
          pass,
          parents
              .some(debts.stream().map(Debt::parent))
              .thenCompose(rows -> answer(pass, debts, rows)));
    }
  }

  private @Nullable Version unread(Row row) {
    Cell cell = row.cell(group.id());
    return LinkRules.isUnread(cell) ? cell.owed() : null;
  }

  /** Each answer holds a copy of its parent, so the small ones go first and the rest may wait. */
  private CompletableFuture<Boolean> answer(Pass pass, List<Debt> debts, Map<ItemId, Row> rows) {
    Function<Debt, byte[]> parentOf = debt -> requireNonNull(rows.get(debt.parent())).bytes();
    List<Debt> answerable =
        debts.stream()
            .filter(debt -> rows.containsKey(debt.parent()))
            .sorted(Comparator.comparingInt(debt -> parentOf.apply(debt).length))
            .toList();
    LinkBatch.Builder batch = LinkBatch.newBuilder();
    for (long bytes = 0;
        bytes < LinkWork.BATCH_BYTES && batch.getInheritancesCount() < answerable.size(); ) {
      Debt debt = answerable.get(batch.getInheritancesCount());
      batch.addInheritances(inheritance(debt, parentOf.apply(debt)));
      bytes += parentOf.apply(debt).length;
    }

    int count = batch.getInheritancesCount();
    List<Debt> answered = answerable.subList(0, count);
    if (count < debts.size()) {
      pass.turnFrom = 0;
    }
    return count == 0
        ? completedFuture(false)
        : staging
            .link(number, batch.build(), pass.bulk ? count : 0)
            .thenApply(reply -> {
              lastAnswer = shard.sequence();
              // The replica may have been given up while the answer was on its way.
              if (reply.isEmpty()
                  || shard.isClosed()
                  || answered.stream().anyMatch(this::isStillOwed)) {
                pass.turnFrom = 0;
              }
              return reply.isPresent();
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

  /** The answer was refused, because the parent had changed again. */
  private boolean isStillOwed(Debt debt) {
    return debt.owed().equals(unread(shard.rows().get(debt.item()).row));
  }

  /** Goes on at once after progress; else the leader's next tick tries again. */
  private void run(Pass pass, CompletableFuture<Boolean> progressed) {
    pass.busy = true;
    Futures.guard(
        loop,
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
