package io.freshet.server.routes.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.model.json.ChangeReader;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.server.routes.MapProof;
import io.freshet.server.security.Permission;
import io.freshet.staging.Origin;
import io.freshet.staging.wire.Atomicity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes. */
public final class ChangeRoutes {
  /** A flood that is refused at once comes back at once, and is read and parsed again. */
  private static final Duration PAUSE_WHEN_FULL = Duration.ofSeconds(2);

  private final Backend backend;
  private final OutcomeCounters counters;
  private final BulkTurns bulkTurns;
  private final Readers readers;

  /** Shards' sequences that staging has been seen to reach. */
  private volatile Fence reached = Fence.NONE;

  public ChangeRoutes(Backend backend, OutcomeCounters counters) {
    this.counters = counters;
    this.backend = backend;
    this.readers = new Readers(backend.environment().workers());
    this.bulkTurns =
        new BulkTurns(
            (configuration, origin, rows) -> backend.sources().write(configuration, origin, rows),
            System::nanoTime);
  }

  public List<Route> routes() {
    return List.of(
        Route.post("/v1/changes", this::write)
            .allow(Permission.WRITE)
            .taking("source", "bulk", "as_of", "correct", "replaces", "reload", "atomic"));
  }

  private CompletableFuture<Reply> write(Call call) {
    MapProof proof = new MapProof(backend.view(), backend.admin());
    return proof.guard(() -> write(call, proof));
  }

  private CompletableFuture<Reply> write(Call call, MapProof proof) {
    Configuration configuration = backend.configuration();
    Origin origin = origin(call);
    Fence asOf = Fences.read(backend.map(), call.parameter("as_of"));
    Fence correct = Fences.read(backend.map(), call.parameter("correct"));
    UnaryOperator<Change> corrected =
        corrections(configuration, correct, call.parameter("replaces"));
    ReloadToken reload = reload(call, origin);
    UnaryOperator<Change> ordered =
        origin.bulk()
            ? UnorderedRows.of(configuration, backend.map().gaps())::lowered
            : UnaryOperator.identity();
    UnaryOperator<Change> meant =
        row -> {
          Change stated = ordered.apply(corrected.apply(row));
          return reload == null ? stated : reload.meaning(backend.map(), configuration, stated);
        };
    if (configuration.restoring() == Restoring.LOADING) {
      throw new UnavailableException(
          "the cluster takes no writes while a backup is loaded into it");
    }
    ChangeReader reader = reader(configuration, origin, asOf);
    ChangeBatch batch =
        new ChangeBatch(call, configuration, reader, meant, origin, backend.environment().level());
    return batch
        .read()
        .thenCompose(_ -> requireReached(asOf.merge(correct)))
        .thenCompose(_ ->
            origin.bulk()
                ? submitBulk(configuration, origin, batch)
                    .thenComposeAsync(
                        done ->
                            reload == null
                                ? completedFuture(done)
                                : markSeen(call, origin, batch, reload, asOf, correct),
                        call.eventLoop())
                : submitLive(call, configuration, origin, batch))
        .thenCompose(_ -> batch.proveRefusals(proof))
        .thenApply(_ -> batch.reply(counts -> counters.add(origin, counts)))
        .thenApply(reply -> origin.bulk() ? sayingHowBusy(reply) : reply);
  }

  /** Clients then send their next rows through the nodes that have time to read them. */
  private Reply sayingHowBusy(Reply reply) {
    Map<String, String> headers = new TreeMap<>(reply.headers());
    long percent = Math.round(100 * backend.environment().workers().busyShare());
    headers.put("Freshet-Busy-Percent", Long.toString(percent));
    return reply.withHeaders(headers);
  }

  private @Nullable ReloadToken reload(Call call, Origin origin) {
    String token = call.parameter("reload");
    if (token != null && !origin.bulk()) {
      throw new InvalidInputException("reload is for bulk rows; name the job with bulk=NAME");
    }
    return token == null ? null : ReloadToken.read(backend.map(), token);
  }

  private CompletableFuture<Boolean> markSeen(
      Call call, Origin origin, ChangeBatch batch, ReloadToken reload, Fence asOf, Fence correct) {
    Configuration configuration = backend.configuration();
    UnorderedRows order = UnorderedRows.of(configuration, backend.map().gaps());
    UnaryOperator<Change> meaning =
        row -> reload.meaning(backend.map(), configuration, order.lowered(row));
    ReloadedRows uncorrected =
        ReloadedRows.uncorrected(
            correct.sequences().isEmpty() ? List.of() : batch.lines(), meaning);

    boolean areBackdated = !asOf.merge(correct).sequences().isEmpty();
    return bulkTurns
        .send(configuration, origin, uncorrected, call.eventLoop())
        .thenCompose(_ ->
            backend
                .sources()
                .hiddenAmong(
                    configuration,
                    ReloadedRows.mayOverrule(batch.lines(), meaning, order),
                    order.withGaps()))
        .thenComposeAsync(
            hidden ->
                bulkTurns.send(
                    configuration,
                    Origin.live(origin.source()),
                    ReloadedRows.unordered(batch.lines(), meaning, order, hidden),
                    call.eventLoop()),
            call.eventLoop())
        .thenCompose(_ ->
            backend
                .sources()
                .keepRefused(ReloadedRows.refused(batch.lines(), meaning, configuration.owner())))
        .thenComposeAsync(
            _ ->
                bulkTurns.send(
                    configuration,
                    origin,
                    ReloadedRows.seen(
                        batch.lines(),
                        areBackdated,
                        row -> reload.markOf(backend.map(), configuration, row)),
                    call.eventLoop()),
            call.eventLoop());
  }

  private static Origin origin(Call call) {
    String job = call.parameter("bulk");
    boolean atomic = call.flag("atomic");
    if (job != null && atomic) {
      throw new InvalidInputException("atomic is for live writes, so it does not go with bulk");
    }
    if (job != null) {
      return Origin.bulk(Call.name("job", job));
    }
    // A key that could name its own source could take many fair shares.
    String source = call.parameter("source");
    return Origin.live(
            source != null && call.grant().isAdmin()
                ? Call.name("source", source)
                : call.grant().name())
        .with(atomic ? Atomicity.ALL_OR_NONE : Atomicity.EACH_ALONE);
  }

  private ChangeReader reader(Configuration configuration, Origin origin, Fence asOf) {
    if (asOf.sequences().isEmpty()) {
      return new ChangeReader(configuration);
    }
    if (!origin.bulk()) {
      throw new InvalidInputException("as_of is for bulk rows; name the job with bulk=NAME");
    }
    return new ChangeReader(configuration, byItem("as_of", asOf));
  }

  private UnaryOperator<Change> corrections(
      Configuration configuration, Fence fence, @Nullable String replaces) {
    if (!fence.sequences().isEmpty()) {
      return new Corrections(configuration, byItem("correct", fence), replaces);
    }
    if (replaces != null) {
      throw new InvalidInputException(
          "replaces needs correct=FENCE; take one with `freshet fence`");
    }
    return UnaryOperator.identity();
  }

  /** A parameter's fence, as its sequence in each item's shard. */
  private ToLongFunction<ItemId> byItem(String parameter, Fence fence) {
    ClusterMap map = backend.map();
    Fence whole = Fences.whole(map, parameter, fence);
    return id -> map.sharding().sequenceOf(whole, map.shardOf(id));
  }

  /** A fence from the future would let bulk rows overwrite live writes that the file lacks. */
  private CompletableFuture<Fence> requireReached(Fence asOf) {
    if (reached.covers(asOf)) {
      return completedFuture(asOf);
    }
    return backend
        .staging()
        .fence()
        .thenApply(now -> {
          reached = now;
          Fences.requireReached(now, asOf);
          return asOf;
        });
  }

  private CompletableFuture<Boolean> submitBulk(
      Configuration configuration, Origin origin, ChangeBatch batch) {
    long refusedAt = System.nanoTime() + PAUSE_WHEN_FULL.toNanos();
    Executor thread = readers.ofBulk();
    return completedFuture(batch)
        .thenComposeAsync(rows -> bulkTurns.send(configuration, origin, rows, thread), thread)
        .thenCompose(done ->
            batch.isAllThrottled()
                ? new CompletableFuture<Boolean>()
                    .completeOnTimeout(done, refusedAt - System.nanoTime(), TimeUnit.NANOSECONDS)
                : completedFuture(done));
  }

  private CompletableFuture<Boolean> submitLive(
      Call call, Configuration configuration, Origin origin, ChangeBatch batch) {
    Executor thread = readers.ofLive(batch.bytes(), call.eventLoop());
    return completedFuture(batch)
        .thenComposeAsync(lines -> lines.parseAll(thread), thread)
        .thenCompose(_ -> submit(configuration, origin, batch, thread));
  }

  private CompletableFuture<Boolean> submit(
      Configuration configuration, Origin origin, ChangeBatch batch, Executor thread) {
    List<Change> slice =
        origin.isAtomic()
            ? batch.allOrNone()
            : batch.nextSlice(ChangeBatch.SLICE_LINES, ChangeBatch.SLICE_BYTES);
    if (slice.isEmpty()) {
      return completedFuture(true);
    }
    return backend
        .sources()
        .write(configuration, origin, slice)
        .thenComposeAsync(
            results -> {
              batch.settle(results);
              return origin.isAtomic()
                  ? completedFuture(true)
                  : submit(configuration, origin, batch, thread);
            },
            thread);
  }
}
