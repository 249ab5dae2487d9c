package io.freshet.server.backup.take;

import com.google.common.base.Stopwatch;
import io.freshet.runtime.NodeId;
import io.freshet.server.backup.folder.Hashes;
import io.freshet.server.backup.job.JobAttempt;
import io.freshet.server.backup.job.Movers;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A run whose shards are copied by their own nodes, and which a later attempt can go on with. */
public final class BackupJob implements Copying {
  private static final Movers.Kind<Errand, Piece> COPY =
      new Movers.Kind<>("copy", Errand.class, Piece.class);

  /**
   * Each copy rests for half of its time. So it takes a quarter of two cores, or an eighth of many.
   */
  private static final int CORES_A_COPY = 4;

  /** An earlier attempt may renew the folder's lock once more before it hears of this one. */
  private static final int LOCK_TRIES = 4;

  private record Errand(String folder, Export export) {}

  private final Backend backend;
  private final Movers movers;
  private final JobAttempt attempt;
  private final Exporter exporter;
  private final Map<NodeId, Semaphore> turns = new ConcurrentHashMap<>();

  public BackupJob(Backend backend, Movers movers, JobAttempt attempt) {
    this.backend = backend;
    this.movers = movers;
    this.attempt = attempt;
    exporter = new Exporter(backend);
  }

  public static void serve(Backend backend, Movers movers) {
    movers.serve(
        COPY,
        (errand, _) ->
            Piece.write(
                Location.parse(errand.folder()),
                errand.export().from(),
                from -> {
                  // A page takes longer on a busy shard, so the rest grows with the live traffic.
                  Stopwatch work = Stopwatch.createStarted();
                  Optional<Page> page = new Exporter(backend).rows(errand.export().at(from));
                  Thread.sleep(work.elapsed());
                  return page;
                }));
  }

  public BackupRun.Result run() throws IOException, InterruptedException {
    BackupOrder order = attempt.job().orderAs(BackupOrder.class);
    BackupRun run = new BackupRun(this, order, Location.parse(order.folder()), attempt.tally());
    Optional<BackupRun.Result> result = run.run();
    for (int tries = 1;
        result.isEmpty() && tries < LOCK_TRIES && !attempt.job().runner().isEmpty();
        tries++) {
      result = run.run();
    }
    return result.orElseThrow(run::busy);
  }

  @Override
  public Start start() throws IOException, InterruptedException {
    return attempt.patiently(exporter::start);
  }

  @Override
  public @Nullable Long items() throws InterruptedException {
    List<Optional<Staging.ShardStatus>> shards = Task.await(backend.shardStatuses(backend.map()));
    return shards.contains(Optional.empty())
        ? null
        : Long.valueOf(shards.stream().mapToLong(shard -> shard.orElseThrow().items()).sum());
  }

  @Override
  public Piece copyState(Location folder, Start start) throws IOException, InterruptedException {
    return attempt.patiently(
        () -> Piece.write(folder, null, from -> Optional.of(exporter.state(from))));
  }

  @Override
  public Piece copyRows(Location folder, Export export) throws IOException, InterruptedException {
    return movers.send(
        attempt, hashOf(export.shard()), COPY, new Errand(folder.toString(), export), _ -> {});
  }

  /** The other nodes are taken to be as large as this one. */
  @Override
  public Semaphore turnsOf(int shard) {
    int copies = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_A_COPY);
    return turns.computeIfAbsent(
        movers.nodesOf(hashOf(shard)).getFirst(),
        _ -> new Semaphore(Movers.thatFitTheHeap(copies)));
  }

  private long hashOf(int shard) {
    return Hashes.of(backend.map(), shard).first();
  }

  @Override
  public <T> @Nullable T recall(String key, Class<T> type)
      throws IOException, InterruptedException {
    return attempt
        .patiently(() -> Optional.ofNullable(attempt.notebook().read(key, type)))
        .orElse(null);
  }

  @Override
  public void remember(String key, Record value) throws IOException, InterruptedException {
    attempt.patiently(() -> {
      attempt.notebook().write(key, value);
      return true;
    });
  }
}
