package io.freshet.staging.split;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.ByteWriter;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.leader.ShardLeader;
import io.freshet.staging.shard.ChangeLog;
import io.freshet.staging.shard.MovingDebts;
import io.freshet.staging.shard.MovingKeys;
import io.freshet.staging.shard.RowFetcher;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Fill;
import io.freshet.staging.wire.Filling;
import io.freshet.staging.wire.Handover;
import io.freshet.staging.wire.MovedRows;
import io.freshet.staging.wire.Pull;
import io.freshet.staging.wire.Pulled;
import io.freshet.staging.wire.SplitStep;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a shard's leader does for a child: it answers the child's pulls, and is sealed when the
 * child asks. The child keeps the place that was reached, so any leader can go on from there.
 *
 * <p>Each answer has a page of a scan, and the changes since the last answer to the items that have
 * been scanned. So the child has those as of {@code through} or later, and the others as of {@code
 * scan_after} or later.
 */
final class ParentWork {
  private static final Logger LOG = LoggerFactory.getLogger(ParentWork.class);
  private static final int ROWS_PER_PAGE = 512;
  private static final int MOST_CHANGES = 16_384;
  private static final int MOST_CHANGED_BYTES = 1 << 20;

  private final ShardLeader leader;
  private final Shard shard;
  private final RowFetcher fetcher;
  private final RandomGenerator random;
  private @Nullable MovingKeys keys;

  ParentWork(ShardLeader leader, RowFetcher fetcher, RandomGenerator random) {
    this.leader = leader;
    this.shard = leader.shard();
    this.fetcher = fetcher;
    this.random = random;
  }

  /** Forgets the child, since it serves or this replica no longer leads. */
  void stop() {
    if (keys != null) {
      keys.stop();
      keys = null;
    }
  }

  /** The answer has no fill if the child must ask again. */
  CompletableFuture<Pulled> answer(Pull pull) {
    Handover last = shard.splits().last();
    boolean outdated = last != null && pull.getChild() <= last.getChild() && !isSealedFor(pull);
    // A child takes every row from its first hash upwards, so an earlier child's must be gone. The
    // control group may have begun this split on a report from before that child's seal.
    boolean early = shard.splits().lineage().hasLeftoverItems() && !isSealedFor(pull);
    if (outdated
        || early
        || shard.sequence() < pull.getAt().getThrough()
        || shard.splits().isFilling()) {
      return completedFuture(Pulled.getDefaultInstance());
    }
    CompletableFuture<?> sealed =
        pull.hasSeal() && !isSealedFor(pull) ? seal(pull) : completedFuture(true);
    return sealed
        .thenCompose(_ -> scan(pull))
        .thenApply(fill ->
            shard.isClosed()
                ? Pulled.getDefaultInstance()
                : Pulled.newBuilder().setFill(annotated(finish(pull, fill))).build());
  }

  private Fill.Builder annotated(Fill.Builder fill) {
    Configuration configuration = shard.configuration();
    if (configuration != null) {
      fill.getRowsBuilderList().forEach(rows -> WriteTimes.noteIn(rows, configuration));
      fill.getRowsBuilderList().forEach(rows -> MovingDebts.noteIn(rows, shard));
    }
    return fill;
  }

  private CompletableFuture<Boolean> seal(Pull pull) {
    LOG.info(
        "The parent of shard {} is being sealed, and takes no writes until that shard serves",
        pull.getChild());
    return Splits.propose(leader, SplitStep.newBuilder().setSeal(pull.getSeal()), 0);
  }

  private CompletableFuture<Fill.Builder> scan(Pull pull) {
    Fill.Builder fill = Fill.newBuilder();
    Filling.Builder next = fill.setNext(pull.getAt()).getNextBuilder();
    if (next.getStep() == 0 || next.getThrough() < shard.changes().tail()) {
      next.setScanAfter(next.getScanned() ? next.getThrough() : next.getScanAfter())
          .setScanned(false)
          .clearNextId()
          .setThrough(shard.sequence());
    }
    next.setStep(next.getStep() + 1);
    if (next.getScanned()) {
      return completedFuture(fill);
    }
    return fetcher
        .scanUpwards(
            shard, next.getScanAfter(), pull.getFirstHash(), next.getNextId(), ROWS_PER_PAGE)
        .thenApply(page -> {
          next.setNextId(page.getNext()).setScanned(page.getNext().isEmpty());
          return fill.addRows(
              MovedRows.newBuilder().setAfter(next.getScanAfter()).setRows(page.getRows()));
        });
  }

  /** It runs in one task of the loop, so all that it adds is as of one sequence. */
  private Fill.Builder finish(Pull pull, Fill.Builder fill) {
    Filling.Builder next = fill.getNextBuilder();
    fill.setAsOf(shard.sequence()).setConfiguration(shard.configurationVersion());
    if (next.getThrough() >= shard.changes().tail()) {
      addChanges(pull, fill);
    }
    if (!next.getScanned()) {
      return fill;
    }
    if (keys == null) {
      keys = new MovingKeys(shard, pull.getFirstHash(), random);
    }
    keys.addPage(fill);
    fill.setCaughtUp(next.getNextKey().isEmpty() && next.getThrough() == shard.sequence());
    if (fill.getCaughtUp() && isSealedFor(pull) && keys.addChanged(fill)) {
      fill.setSealedAt(requireNonNull(shard.splits().last()).getSealedAt());
      shard.linkedGroups().stream()
          .map(GroupSpec::id)
          .filter(group -> shard.links().backfill(group) == null)
          .forEach(fill::addIndexedLinks);
    }
    return fill;
  }

  private void addChanges(Pull pull, Fill.Builder fill) {
    Filling.Builder next = fill.getNextBuilder();
    long after = next.getThrough();
    long last = Math.min(shard.sequence(), after + MOST_CHANGES);
    ItemId unscanned = next.getScanned() ? null : ItemId.fromUtf8(next.getNextId().toByteArray());
    ByteWriter out = new ByteWriter(1024);
    long through = after;
    while (through < last && out.size() < MOST_CHANGED_BYTES) {
      ChangeLog.Entry change = shard.changes().entry(++through);
      ItemId id = change.previous() <= after ? change.id() : null;
      if (id != null
          && Integer.compareUnsigned(id.hash(), pull.getFirstHash()) >= 0
          && (unscanned == null || id.compareTo(unscanned) < 0)
          && !shard.splits().isDrop(id, through)) {
        Rows.Held held = shard.rows().get(id);
        out.sized(id.utf8()).sized(held.row.withValuesAfter(after, held).bytes());
      }
    }
    next.setThrough(through);
    fill.addRows(MovedRows.newBuilder().setAfter(after).setRows(out.toByteString()));
  }

  private boolean isSealedFor(Pull pull) {
    Handover last = shard.splits().last();
    return last != null && last.getChild() == pull.getChild();
  }
}
