package io.freshet.server.backup.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.runtime.NodeId;
import io.freshet.server.backup.folder.BackupException;
import io.freshet.server.backup.folder.BackupFolder;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.folder.PartReader;
import io.freshet.server.backup.job.JobAttempt;
import io.freshet.server.backup.job.Movers;
import io.freshet.server.backup.take.BackupState;
import io.freshet.server.jobs.InParallel;
import io.freshet.server.routes.Backend;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Has the nodes read a point's parts from S3, each those of the shards that it leads. */
public final class LoadingNodes implements PointLoader.Carrier {
  private static final Movers.Kind<Errand, Boolean> CHECK =
      new Movers.Kind<>("check", Errand.class, Boolean.class);
  private static final Movers.Kind<Errand, Refused> LOAD =
      new Movers.Kind<>("load", Errand.class, Refused.class);

  /** A part that waits looks so often whether its shard has been split, or has moved. */
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(10);

  private record Errand(String folder, PointLoader.Item item, long configuration) {}

  private final Backend backend;
  private final Movers movers;
  private final JobAttempt attempt;
  private final RestoreOrder order;
  private final Manifest point;
  private final Location parts;
  private final Map<NodeId, Semaphore> turns = new ConcurrentHashMap<>();
  private long configuration;

  LoadingNodes(Backend backend, Movers movers, JobAttempt attempt, RestoreOrder order)
      throws IOException {
    this.backend = backend;
    this.movers = movers;
    this.attempt = attempt;
    this.order = order;
    BackupFolder backups = new BackupFolder(Location.parse(requireNonNull(order.folder())));
    point =
        backups.points().stream()
            .filter(each -> each.point().equals(order.point()))
            .findAny()
            .orElseThrow(() ->
                new BackupException(order.folder() + " no longer has the point " + order.point()));
    parts = backups.partsOf(point);
  }

  public static void serve(Backend backend, Movers movers) {
    movers.serve(
        CHECK,
        (errand, _) ->
            new PartReader(Location.parse(errand.folder()), errand.item().part()).isWhole());
    movers.serve(
        LOAD,
        (errand, reach) ->
            new PartLoader(
                    Location.parse(errand.folder()),
                    new PortionWriter(backend, errand.configuration()))
                .load(errand.item(), _ -> true, reach));
  }

  /** Fails unless each part that is still needed is as it was written. */
  void check(BitSet loaded) throws IOException, InterruptedException {
    List<Callable<Boolean>> checks = new ArrayList<>();
    for (PointLoader.Item item : PointLoader.itemsOf(point)) {
      checks.add(() -> {
        if (!loaded.get(item.place()) && !inTurn(CHECK, item, _ -> {})) {
          throw new BackupException(
              parts.resolve(item.part().file())
                  + " is damaged or missing"
                  + (loaded.isEmpty() ? "; nothing was restored" : ""));
        }
        return true;
      });
    }
    InParallel.run(partsAtOnce(), checks);
  }

  void loadAll(long version, BitSet loaded) throws IOException, InterruptedException {
    configuration = version;
    if (order.keys()) {
      new BackupState(backend).restore(BackedUpKeys.read(parts, point).others());
    }
    new PointLoader(point, this, order.opening() == RestoreOrder.Opening.EARLY, attempt.tally())
        .load(loaded);
  }

  /** Each waits for its own node's turn. */
  @Override
  public int partsAtOnce() {
    return Math.max(1, order.parts());
  }

  @Override
  public Refused load(PointLoader.Item item, Movers.Reach lines)
      throws IOException, InterruptedException {
    return inTurn(LOAD, item, lines);
  }

  /** One at a time, or hundreds would compete for one value. */
  @Override
  public synchronized void markLoaded(LoadedParts loaded) throws IOException, InterruptedException {
    attempt.patiently(() -> loaded.addTo(backend.metadata(), configuration));
  }

  private <R> R inTurn(Movers.Kind<Errand, R> kind, PointLoader.Item item, Movers.Reach reach)
      throws IOException, InterruptedException {
    long hash = requireNonNullElse(item.part().hash(), (long) item.part().file().hashCode());
    // With two, one part is read while the other's rows are stored.
    int errands =
        Movers.thatFitTheHeap(Math.max(2, Runtime.getRuntime().availableProcessors() / 2));
    Semaphore turn;
    do {
      turn = turns.computeIfAbsent(movers.nodesOf(hash).getFirst(), _ -> new Semaphore(errands));
    } while (!turn.tryAcquire(LOOK_AGAIN.toMillis(), TimeUnit.MILLISECONDS));
    try {
      return movers.send(
          attempt, hash, kind, new Errand(parts.toString(), item, configuration), reach);
    } finally {
      turn.release();
    }
  }
}
