package io.freshet.staging.split;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Row;
import io.freshet.runtime.Loop;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.leader.ShardLeader;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Fill;
import io.freshet.staging.wire.Filling;
import io.freshet.staging.wire.MovedKey;
import io.freshet.staging.wire.MovedRows;
import io.freshet.staging.wire.Pull;
import io.freshet.staging.wire.Seal;
import io.freshet.staging.wire.SplitStep;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Fills a new shard from its parent, on the new shard's leader. The rows enter its log as a bulk
 * job's would, so they are paced and indexed like one's.
 */
final class ChildWork {
  /** The parent takes no writes while the search replicas work off what is left at the seal. */
  private static final long MOST_BACKLOG_AT_SEAL = 2048;

  private static final int MOST_ENTRY_BYTES = 2 << 20;

  private final Loop loop;
  private final ClusterView cluster;
  private final StagingClient staging;
  private final int number;
  private final ShardLeader leader;
  private final Shard shard;
  private boolean caughtUp;
  private boolean sealing;

  ChildWork(Loop loop, ClusterView cluster, StagingClient staging, int number, ShardLeader leader) {
    this.loop = loop;
    this.cluster = cluster;
    this.staging = staging;
    this.number = number;
    this.leader = leader;
    this.shard = leader.shard();
  }

  /** Whether it has once been close behind its parent. */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  /** Pulls once, and says whether the next pull should follow at once. */
  CompletableFuture<Boolean> step() {
    Placement placement = requireNonNull(cluster.map()).placement(number);
    Split split = requireNonNull(placement.split());
    if (split.getStage() == Split.Stage.STAGE_FOUNDING || shard.configuration() == null) {
      return completedFuture(false);
    }
    Filling at = shard.splits().lineage().getFilling();
    Pull.Builder pull =
        Pull.newBuilder().setChild(number).setFirstHash(placement.firstHash()).setAt(at);
    if (sealing) {
      pull.setSeal(
          Seal.newBuilder()
              .setChild(number)
              .setFirstHash(placement.firstHash())
              .setItems(shard.items()));
    }
    sealing = false;
    return staging
        .pull(split.getParent(), pull.build())
        .thenComposeAsync(
            reply ->
                reply.hasFill()
                    ? take(pull.build(), reply.getFill(), split)
                    : completedFuture(false),
            loop);
  }

  private CompletableFuture<Boolean> take(Pull pull, Fill fill, Split split) {
    Filling at = pull.getAt();
    if (fill.getConfiguration() > leader.configurationVersion()) {
      return completedFuture(false);
    }
    boolean idle =
        fill.getSealedAt() == 0
            && fill.getNext().toBuilder().setStep(at.getStep()).build().equals(at);
    CompletableFuture<Boolean> taken = completedFuture(true);
    for (Fill piece : idle ? List.<Fill>of() : pieces(fill)) {
      int pacedRows = fill.getSealedAt() > 0 ? 0 : Math.max(1, rowsIn(piece));
      taken = taken.thenCompose(so -> so ? propose(piece, pacedRows) : completedFuture(false));
    }
    return taken.thenApply(so -> {
      boolean close =
          so && fill.getCaughtUp() && shard.sequence() - leader.released() < MOST_BACKLOG_AT_SEAL;
      caughtUp |= close;
      sealing = close && split.getStage() == Split.Stage.STAGE_TAKING_OVER;
      return so && ((sealing && !pull.hasSeal()) || !fill.getCaughtUp());
    });
  }

  /** Says whether the rows were taken. They are not while the child has sequences left to skip. */
  private CompletableFuture<Boolean> propose(Fill fill, int pacedRows) {
    return Splits.propose(leader, SplitStep.newBuilder().setFill(fill), pacedRows)
        .thenApply(applied -> applied && shard.sequence() >= fill.getAsOf());
  }

  private static int rowsIn(Fill fill) {
    int rows = 0;
    for (MovedRows moved : fill.getRowsList()) {
      for (ByteReader in = new ByteReader(moved.getRows()); in.hasMore(); rows++) {
        in.skip(in.varint32());
        in.skip(in.varint32());
      }
    }
    return rows;
  }

  /**
   * One row may be larger than an entry can be, so a large fill goes cell by cell, and key by key.
   */
  static List<Fill> pieces(Fill fill) {
    if (fill.getSerializedSize() <= 2 * MOST_ENTRY_BYTES) {
      return List.of(fill);
    }
    List<Fill> pieces = new ArrayList<>();
    for (MovedRows moved : fill.getRowsList()) {
      ByteWriter out = new ByteWriter(1024);
      for (ByteReader in = new ByteReader(moved.getRows()); in.hasMore(); ) {
        byte[] id = in.sized();
        Row row = Row.wrap(in.sized());
        for (Row part :
            row.cells().isEmpty()
                ? List.of(row)
                : row.cellsChangedAfter(moved.getAfter()).stream().map(row.bare()::with).toList()) {
          if (out.size() > 0 && out.size() + part.bytes().length > MOST_ENTRY_BYTES) {
            pieces.add(partOf(fill, moved, out));
            out = new ByteWriter(1024);
          }
          out.sized(id).sized(part.bytes());
        }
      }
      pieces.add(partOf(fill, moved, out));
    }

    // The range is emptied once, ahead of all the keys.
    Fill.Builder keys = partOf(fill).setKeysFrom(fill.getKeysFrom()).setKeysTo(fill.getKeysTo());
    long bytes = 0;
    for (MovedKey key : fill.getKeysList()) {
      if (bytes > MOST_ENTRY_BYTES) {
        pieces.add(keys.build());
        keys = partOf(fill);
        bytes = 0;
      }
      keys.addKeys(key);
      bytes += key.getSerializedSize();
    }
    pieces.add(keys.build());
    pieces.add(fill.toBuilder().clearRows().clearKeys().clearKeysFrom().clearKeysTo().build());
    return pieces;
  }

  private static Fill partOf(Fill whole, MovedRows moved, ByteWriter rows) {
    return partOf(whole).addRows(moved.toBuilder().setRows(rows.toByteString())).build();
  }

  private static Fill.Builder partOf(Fill whole) {
    return Fill.newBuilder().setPartial(true).setNext(whole.getNext()).setAsOf(whole.getAsOf());
  }
}
