package io.freshet.server.backup.take;

import io.freshet.model.InvalidInputException;
import io.freshet.server.backup.folder.BackupException;
import io.freshet.server.backup.folder.BackupFolder;
import io.freshet.server.backup.folder.Hashes;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.jobs.Tally;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds one restore point to a folder. */
public final class BackupRun {
  static final int TRIES = 5;
  private static final String BEGUN = "begun";

  /**
   * @param lines how many cells the run added
   */
  public record Result(boolean incremental, long lines, String fence, Instant takenAt) {}

  /**
   * What a run must find unchanged, to go on from an earlier attempt.
   *
   * @param newest the folder's newest point; empty if it has none
   */
  private record Footing(long configuration, int format, String newest, boolean incremental) {}

  private record Begun(
      Footing footing,
      Instant takenAt,
      String fence,
      List<Hashes> shards,
      List<Manifest.Part> state) {}

  private final Copying cluster;
  private final BackupOrder order;
  private final Location folder;
  private final Tally tally;

  public BackupRun(Copying cluster, BackupOrder order, Location folder, Tally tally) {
    this.cluster = cluster;
    this.order = order;
    this.folder = folder;
    this.tally = tally;
  }

  /** Empty if another backup is writing to the folder. */
  public Optional<Result> run() throws IOException, InterruptedException {
    var _ = readOwnFolder();
    try (Location.Lock lock = folder.tryLock()) {
      if (lock == null) {
        return Optional.empty();
      }
      BackupFolder backups = readOwnFolder();
      backups.warnOfDamage(tally::note);
      Begun earlier = cluster.recall(BEGUN, Begun.class);
      if (earlier == null) {
        // A run that was killed has left its parts, and this one may need their room.
        backups.dropUnnamedParts(lock);
      }
      try {
        return Optional.of(add(take(backups, earlier), backups, lock));
      } catch (IOException | InterruptedException | RuntimeException e) {
        clearUpAfter(e, backups, lock);
        throw e;
      }
    }
  }

  private BackupFolder readOwnFolder() throws IOException, InterruptedException {
    BackupFolder backups = new BackupFolder(folder);
    Optional<Manifest> last = backups.newest();
    if (last.isPresent() && !last.get().cluster().equals(cluster.start().cluster())) {
      throw new InvalidInputException(
          folder + " holds the backup of another cluster; use a new folder");
    }
    return backups;
  }

  private Result add(Manifest taken, BackupFolder backups, Location.Lock lock) throws IOException {
    tally.enter("writing the manifest");
    lock.confirm();
    backups.add(taken, Instant.now().minus(Duration.ofDays(order.keepDays())), lock);
    long added = taken.runs().getLast().stream().mapToLong(Manifest.Part::lines).sum();
    return new Result(taken.runs().size() > 1, added, taken.fence(), taken.takenAt());
  }

  /** In S3 the parts stay until the next run, since another node may go on with this one. */
  private void clearUpAfter(Exception failure, BackupFolder backups, Location.Lock lock) {
    try {
      if (folder.path() != null) {
        backups.dropUnnamedParts(lock);
      }
    } catch (IOException | RuntimeException e) {
      failure.addSuppressed(e);
    }
  }

  public BackupException busy() {
    return new BackupException("another backup is writing to " + folder);
  }

  private Manifest take(BackupFolder backups, @Nullable Begun earlier)
      throws IOException, InterruptedException {
    tally.enter("checking earlier files");
    Optional<Manifest> whole = lastIfWhole(backups);
    tally.enter("copying");
    for (int tries = 0; tries < TRIES; tries++, earlier = null) {
      tally.countAgain();
      try {
        Optional<Manifest> taken = tryToTake(backups, whole, earlier);
        if (taken.isPresent()) {
          return taken.get();
        }
      } catch (ShardCopier.DivergedException e) {
        tally.note(
            "The cluster's history is not known to lead through the last point, as after a data folder was put back. This run copies everything again.");
        whole = Optional.empty();
      } catch (UpgradedException e) {
        whole = Optional.empty();
      }
    }
    throw new BackupException("the configuration keeps changing; run the backup again");
  }

  /** The cluster was upgraded meanwhile, and refuses the rest of the rows in their old format. */
  public static final class UpgradedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Empty if it has to begin again. */
  private Optional<Manifest> tryToTake(
      BackupFolder backups, Optional<Manifest> whole, @Nullable Begun earlier)
      throws IOException, InterruptedException {
    Start before = cluster.start();
    Location parts = backups.partsOfNext(before.formatOfRows());
    Optional<Manifest> base = whole.filter(last -> canAddTo(last, before));
    if (earlier != null && earlier.footing().equals(footing(backups, before, base))) {
      // Another writer may have had the lock in between, and have cleared unnamed parts away.
      Optional<Manifest> taken = copyRows(parts, before, base, earlier);
      return taken.isPresent() && firstLost(parts, taken.get()).isEmpty()
          ? taken
          : Optional.empty();
    }
    // The checkpoints come first, so that the rows hold every event that they have passed.
    List<Manifest.Part> state = cluster.copyState(parts, before).state();
    Instant takenAt = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    Start start = cluster.start();
    if (!start.givesRowsAs(before)) {
      return Optional.empty();
    }
    base = whole.filter(last -> canAddTo(last, start));
    Begun begun =
        new Begun(footing(backups, start, base), takenAt, start.fence(), start.shards(), state);
    cluster.remember(BEGUN, begun);
    Optional<Manifest> taken = copyRows(parts, start, base, begun);
    Optional<Location> lost = taken.isPresent() ? firstLost(parts, taken.get()) : Optional.empty();
    if (lost.isPresent()) {
      throw new BackupException(
          lost.get() + " was written, but is not there. Do all nodes have the same S3 endpoint?");
    }
    return taken;
  }

  /** Of the run's own parts in S3. Those on a disk were written by this process. */
  private static Optional<Location> firstLost(Location parts, Manifest taken)
      throws IOException, InterruptedException {
    return Manifest.firstDamaged(
        parts,
        Stream.concat(taken.runs().getLast().stream(), taken.state().stream())
            .filter(_ -> parts.path() == null)
            .toList());
  }

  private static Footing footing(BackupFolder backups, Start start, Optional<Manifest> base) {
    return new Footing(
        start.configuration(),
        start.formatOfRows(),
        backups.newest().map(Manifest::point).orElse(""),
        base.isPresent());
  }

  /** The newest point, if a run may build on it. */
  private Optional<Manifest> lastIfWhole(BackupFolder backups)
      throws IOException, InterruptedException {
    Location parts = backups.partsOfNext(cluster.start().formatOfRows());
    Optional<Manifest> last =
        backups.newest().filter(point -> !order.full() && backups.partsOf(point).equals(parts));
    Optional<Location> damaged =
        Manifest.firstDamaged(parts, last.map(Manifest::rowParts).orElse(List.of()));
    damaged.ifPresent(file ->
        tally.note(
            file
                + " is damaged or missing, so the points that need it cannot be restored. This run copies everything again."));
    return damaged.isPresent() ? Optional.empty() : last;
  }

  /**
   * Rows of another format or configuration might not load under this one, and a fence of other
   * shards says nothing about these.
   */
  private static boolean canAddTo(Manifest last, Start start) {
    return last.namesFields()
        && last.format() == start.formatOfRows()
        && last.cursors() != null
        && last.yaml().equals(start.yaml())
        && last.configuration() == start.configuration()
        && start.shards().equals(last.shards());
  }

  /** Empty if the configuration changed meanwhile. */
  private Optional<Manifest> copyRows(
      Location parts, Start start, Optional<Manifest> base, Begun begun)
      throws IOException, InterruptedException {
    Optional<List<ShardCopier.Covered>> copies =
        new ShardCopier(cluster, parts, begun.takenAt(), base, tally).copyShards(start);
    if (copies.isEmpty()) {
      return Optional.empty();
    }
    List<Manifest.Part> rows = new ArrayList<>();
    List<Manifest.Part> state = new ArrayList<>(begun.state());
    Map<Integer, String> cursors = new TreeMap<>();
    for (ShardCopier.Covered covered : copies.get()) {
      rows.addAll(covered.copy().rows());
      state.addAll(covered.copy().state());
      cursors.put(covered.shard(), covered.copy().cursor());
    }
    List<List<Manifest.Part>> runs = new ArrayList<>(base.map(Manifest::runs).orElse(List.of()));
    runs.add(rows);
    return Optional.of(
        new Manifest(
            start.formatOfRows(),
            start.cluster(),
            start.configuration(),
            start.yaml(),
            begun.fence(),
            cluster.start().epoch(),
            begun.takenAt(),
            begun.shards(),
            cursors,
            cluster.items(),
            runs,
            state));
  }
}
