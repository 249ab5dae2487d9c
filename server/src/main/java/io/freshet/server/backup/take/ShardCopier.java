package io.freshet.server.backup.take;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Fence;
import io.freshet.server.backup.folder.BackupException;
import io.freshet.server.backup.folder.Hashes;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.jobs.InParallel;
import io.freshet.server.jobs.Tally;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Copies every range of hashes once. A shard that is split meanwhile is copied again as its halves,
 * and the others' copies stand, so a run ends also while the cluster grows.
 *
 * @param base an earlier run of the same shards, whose changes are left out
 */
record ShardCopier(
    Copying cluster, Location folder, Instant takenAt, Optional<Manifest> base, Tally tally) {
  /** The cluster's history is not the one that the earlier run holds. */
  static final class DivergedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  record Covered(int shard, Hashes hashes, Piece copy) {}

  /** Empty if the configuration or the format changed meanwhile. */
  Optional<List<Covered>> copyShards(Start start) throws IOException, InterruptedException {
    List<Covered> done = new ArrayList<>();
    for (Start now = start; now.givesRowsAs(start); now = cluster.start()) {
      List<Callable<Optional<Covered>>> copies = new ArrayList<>();
      for (int shard = 0; shard < now.shards().size(); shard++) {
        Hashes hashes = now.shards().get(shard);
        if (done.stream().noneMatch(covered -> covered.hashes().holds(hashes))) {
          Export export = exportOf(now, shard);
          copies.add(() -> copyUnlessSplit(export, hashes));
        }
      }
      if (copies.isEmpty()) {
        return Optional.of(done);
      }
      InParallel.run(copies.size(), copies).forEach(covered -> covered.ifPresent(done::add));
    }
    return Optional.empty();
  }

  private Export exportOf(Start now, int shard) {
    Optional<Manifest> held =
        base.filter(run -> requireNonNull(run.shards()).contains(now.shards().get(shard)));
    return new Export(
        shard,
        held.map(run -> Fence.parse(run.fence()).sequence(shard)).orElse(0L),
        Fence.parse(now.fence()).sequence(shard),
        held.map(Manifest::cursors).map(cursors -> cursors.get(shard)).orElse(null),
        null,
        now.configuration(),
        now.shards().size());
  }

  private Optional<Covered> copyUnlessSplit(Export export, Hashes hashes)
      throws IOException, InterruptedException {
    int shard = export.shard();
    Semaphore turns = cluster.turnsOf(shard);
    turns.acquire();
    try {
      Piece copy = copy(export, hashes);
      return hashes.equals(cluster.start().shards().get(shard))
          ? Optional.of(new Covered(shard, hashes, copy))
          : Optional.empty();
    } finally {
      turns.release();
    }
  }

  /** All pieces are of one snapshot, so the shard is begun again if that is lost. */
  private Piece copy(Export export, Hashes hashes) throws IOException, InterruptedException {
    String key = "%d/%d-%d".formatted(takenAt.toEpochMilli(), hashes.first(), hashes.last());
    Piece soFar = cluster.recall(key, Piece.class);
    for (int tries = 1; ; ) {
      count(export.shard(), hashes, soFar);
      if (soFar != null && soFar.end() == Piece.End.LAST) {
        return soFar;
      }
      Piece next = cluster.copyRows(folder, export.at(soFar == null ? null : soFar.cursor()));
      switch (next.end()) {
        case DIVERGED -> throw new DivergedException();
        case LOST -> {
          if (tries++ == BackupRun.TRIES) {
            throw new BackupException(
                "shard " + export.shard() + " keeps changing its leader; run the backup again");
          }
          soFar = null;
        }
        case FULL, LAST -> {
          soFar = soFar == null ? next : soFar.followedBy(next);
          cluster.remember(key, soFar);
        }
      }
    }
  }

  private void count(int shard, Hashes hashes, @Nullable Piece soFar) {
    if (soFar == null) {
      tally.count(shard, 0, 0);
    } else {
      long reached = soFar.end() == Piece.End.LAST ? hashes.last() : soFar.lastHash();
      tally.count(shard, soFar.lines(), hashes.shareThrough(reached));
    }
  }
}
