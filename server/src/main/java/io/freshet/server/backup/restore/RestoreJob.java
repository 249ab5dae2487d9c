package io.freshet.server.backup.restore;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.ChildGroups;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.model.config.Setting;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.backup.folder.BackupException;
import io.freshet.server.backup.job.JobAttempt;
import io.freshet.server.backup.job.Movers;
import io.freshet.server.backup.take.Start;
import io.freshet.server.jobs.Tally;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Task;
import io.freshet.staging.ShardBackups;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Closes an empty cluster, has a point loaded into it, and opens it. Each attempt does what is
 * left.
 */
public final class RestoreJob {
  public static final String NAME = ShardBackups.RESTORE_JOB;

  /** The step in which the job waits for the command to send the parts. */
  public static final String TAKING_PARTS = "loading what `freshet restore` sends";

  public static final String CATCHING_UP = "catching up";

  private final Backend backend;
  private final Movers movers;
  private final JobAttempt attempt;
  private final Tally tally;
  private final RestoreOrder order;
  private final Configuring configuring;
  private final Reopening reopening;

  public RestoreJob(Backend backend, Movers movers, JobAttempt attempt) {
    this.backend = backend;
    this.movers = movers;
    this.attempt = attempt;
    tally = attempt.tally();
    order = attempt.job().orderAs(RestoreOrder.class);
    configuring = new Configuring(backend, attempt);
    reopening = new Reopening(backend, attempt);
  }

  public RestoreState run() throws IOException, InterruptedException {
    SavedYaml saved = new SavedYaml(backend.metadata());
    RestoreState state = RestoreState.read(backend);
    boolean isLoaded = order.point().equals(state.point()) && state.loaded();
    if (!isLoaded || state.closed()) {
      String yaml = saved.read(order.yaml());
      String groups = ChildGroups.withoutSources(yaml);
      if (!isLoaded) {
        load(state, groups);
      }
      tally.countAgain();
      tally.count(0, order.lines(), 1);
      catchUpAndOpen(yaml, groups);
    }
    RestoreState last = RestoreState.read(backend);
    if (!last.closed()) {
      saved.clear();
    }
    return last;
  }

  private void load(RestoreState state, String groups) throws IOException, InterruptedException {
    boolean hasBegun = order.point().equals(state.point());
    LoadingNodes nodes = null;
    if (order.folder() != null) {
      tally.enter("checking the files");
      nodes = new LoadingNodes(backend, movers, attempt, order);
      nodes.check(hasBegun ? loadedUnder(state.configuration()).parts() : new BitSet());
    }
    tally.enter("closing the cluster");
    if (hasBegun) {
      applyGroups(groups);
    } else {
      begin(state, groups);
    }
    // Any change of the configuration may drop what was loaded, so parts count only under one.
    Configuration present = configuring.settled();
    if (nodes != null) {
      tally.enter("loading");
      nodes.loadAll(present.version(), loadedUnder(present.version()).parts());
    } else {
      awaitParts(present.version());
    }
    tally.enter("indexing");
    reopening.awaitSearchable();
    if (configuring.settled().version() != present.version()) {
      throw new BackupException(
          "the configuration was changed during the load; run the restore again");
    }
    configuring.install(present.restoring(Restoring.CATCHING_UP));
  }

  private LoadedParts loadedUnder(long configuration) throws IOException, InterruptedException {
    return attempt.patiently(() -> LoadedParts.read(backend.metadata(), configuration));
  }

  /** Closes the cluster, starts an epoch of sequences, and takes over that of the connectors. */
  private void begin(RestoreState state, String groups) throws InterruptedException {
    RestoreState.requireEmpty(backend);
    configuring.makeWay(order.groupsAtTop(), groups);
    applyGroups(groups);
    // It is random, so that two clusters restored from one backup differ too.
    long epoch = ThreadLocalRandom.current().nextLong(1L << 28, 1L << 32);
    configuring.install(configuring.settled().inEpoch(epoch));
    if (state.point() != null) {
      // The restore of another point may have got its first rows in since.
      RestoreState.requireEmpty(backend);
    }
    if (!order.epoch().isEmpty()) {
      store(Start.LAST_EPOCH, ByteString.fromHex(order.epoch()));
    }
    store(RestoreState.POINT, ByteString.copyFromUtf8(order.point()));
  }

  /** As with {@link Configuring}, a late write of an attempt that stood still fails. */
  private void store(String key, ByteString value) throws InterruptedException {
    long revision =
        Task.await(backend.metadata().get(key)).map(Metadata.Entry::revision).orElse(0L);
    attempt.confirm();
    if (!Task.await(backend.metadata().compareAndSet(key, revision, value))) {
      throw new UnavailableException(key + " was changed meanwhile");
    }
  }

  /** A connector that ran first would sweep too early, and miss the rows deleted since. */
  private void applyGroups(String groups) throws InterruptedException {
    try {
      configuring.apply(groups);
    } catch (InvalidInputException e) {
      throw new InvalidInputException(
          "this cluster's groups do not suit the backup; start a new one with --config "
              + order.groupsFile()
              + " ("
              + e.getMessage()
              + ")");
    }
  }

  private void awaitParts(long configuration) throws IOException, InterruptedException {
    tally.enter(TAKING_PARTS);
    while (true) {
      LoadedParts loaded = loadedUnder(configuration);
      tally.count(0, loaded.lines(), (double) loaded.lines() / Math.max(1, order.lines()));
      if (loaded.parts().nextClearBit(0) >= order.parts()) {
        return;
      }
      Thread.sleep(Reopening.POLL);
    }
  }

  private void catchUpAndOpen(String yaml, String groups) throws IOException, InterruptedException {
    tally.enter(CATCHING_UP);
    reopening.awaitSecondCopies();
    // An operator may have changed the configuration since an earlier attempt.
    if (configuring.settled().servedYaml().equals(groups)) {
      configuring.apply(yaml);
    }
    boolean waits = order.opening() != RestoreOrder.Opening.EARLY;
    boolean hadSources = !Setting.root(yaml).get("sources").json().isEmpty();
    // That may also happen now, and what had caught up under one says nothing of the next.
    Configuration present;
    do {
      present = configuring.settled();
      if (waits && hadSources && present.sources().isEmpty()) {
        throw new BackupException(
            "the configuration was changed, and lacks the backup's sources. Apply one that has them and run this again, or open the cluster without them with --open-early");
      }
    } while (waits && !reopening.awaitCatchUp(present.version()));
    if (order.opening() != RestoreOrder.Opening.NEVER) {
      configuring.install(present.restoring(Restoring.NO));
    }
  }
}
