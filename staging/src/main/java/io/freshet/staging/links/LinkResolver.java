package io.freshet.staging.links;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.staging.Origin;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.LinkIndex;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Inheritance;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.ParentValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers the debts of one linked group in one shard, by reading the parents. It runs on that
 * shard's leader. For a group that was added later, it first has the existing links indexed.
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

    /** Each debt made up to here is answered, or waits for a parent that is owed itself. */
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
  private final OwedParents owedParents;
  private final Runnable wake;
  private final List<Pass> passes = List.of(new Pass(false), new Pass(true));
  private final Pass backfill = new Pass(true);
  private long lastAnswer;

  LinkResolver(
      Loop loop,
      Shard shard,
      int number,
      GroupSpec group,
      StagingClient staging,
      OwedParents owedParents,
      Runnable wake) {
    this.loop = loop;
    this.shard = shard;
    this.number = number;
    this.group = group;
    this.staging = staging;
    this.owedParents = owedParents;
    this.wake = wake;
    this.lastAnswer = shard.sequence();
    backfill.busy = !shard.links().awaitsBackfill(group.id());
  }

  void step(Configuration configuration) {
    for (Pass pass : passes) {
      if (!pass.busy) {
        resolveNext(pass);
      }
    }
    if (!backfill.busy) {
      run(backfill, backfillNext(configuration));
    }
  }

  /** The bulk list is not waited for while it may be long with the items of an owed parent. */
  long resolvedThrough() {
    return passes.stream()
        .filter(pass -> !pass.bulk || !owedParents.hasAnyOf(group.id()))
        .mapToLong(pass -> pass.resolvedThrough)
        .min()
        .orElseThrow();
  }

  /** No debt was answered after this sequence. */
  long lastAnswer() {
    return lastAnswer;
  }

  /** Only debts that are being worked off count, so that a parent that never comes stops no job. */
  boolean isBehind() {
    return passes.getLast().moved && shard.debts().owed(group.id()) > MOST_WAITING;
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
      debts.add(
          new Debt(
              item,
              requireNonNull(held.row.cell(group.id()).owed()),
              requireNonNull(Parents.of(held.row, group, held))));
    }
    if (debts.isEmpty()) {
      pass.moved = false;
      pass.endBatch();
    } else {
      run(
          pass,
          staging
              .rows(debts.stream().map(Debt::parent).distinct().toList())
              .thenCompose(parents -> answer(pass, debts, parents)));
    }
  }

  private CompletableFuture<Boolean> answer(Pass pass, List<Debt> debts, Map<ItemId, Row> parents) {
    LinkBatch.Builder batch = LinkBatch.newBuilder();
    List<Debt> answered = new ArrayList<>();
    for (Debt debt : debts) {
      Row parent = requireNonNull(parents.get(debt.parent()));
      owedParents.saw(debt.parent(), parent, false);
      if (parent.cell(group.id()).owed() == null) {
        answered.add(debt);
        ByteWriter owed = new ByteWriter(16);
        debt.owed().writeTo(owed);
        batch.addInheritances(
            Inheritance.newBuilder()
                .setItem(ByteString.copyFrom(debt.item().utf8()))
                .setOwed(owed.toByteString())
                .setValue(
                    ParentValue.newBuilder()
                        .setGroup(group.id())
                        .setRow(ByteString.copyFrom(parent.bytes()))));
      }
    }
    int count = answered.size();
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

  /** The answer was refused, because the parent had changed again. */
  private boolean isStillOwed(Debt debt) {
    return debt.owed().equals(shard.rows().get(debt.item()).row.cell(group.id()).owed());
  }

  private CompletableFuture<Boolean> backfillNext(Configuration configuration) {
    if (!shard.links().awaitsBackfill(group.id())) {
      // Never completes, so the backfill stays at rest.
      return new CompletableFuture<>();
    }
    return staging
        .scan(number, 0, backfill.after, 4 * BATCH)
        .thenCompose(page ->
            staging
                .write(
                    configuration,
                    Origin.bulk("links"),
                    page.items().stream()
                        .map(item -> new Change.Rederive(item.id(), group.id()))
                        .toList())
                .thenCompose(results -> {
                  if (results.stream().anyMatch(result -> result.outcome().asksForResend())) {
                    return completedFuture(false);
                  }
                  backfill.after = page.next() != null ? page.next() : backfill.after;
                  LinkBatch finished =
                      LinkBatch.newBuilder()
                          .addFinished(ByteString.copyFrom(LinkIndex.backfillKey(group.id())))
                          .build();
                  return page.next() != null
                      ? completedFuture(true)
                      : staging.link(number, finished, 0).thenApply(Optional::isPresent);
                }));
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
