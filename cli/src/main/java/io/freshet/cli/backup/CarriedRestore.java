package io.freshet.cli.backup;

import com.google.common.base.Stopwatch;
import io.freshet.cli.CommandException;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.job.Movers;
import io.freshet.server.backup.restore.LoadedParts;
import io.freshet.server.backup.restore.PartLoader;
import io.freshet.server.backup.restore.PointLoader;
import io.freshet.server.backup.restore.Portion;
import io.freshet.server.backup.restore.Refused;
import io.freshet.server.backup.restore.RestoreJob;
import io.freshet.server.jobs.InParallel;
import io.freshet.server.jobs.Job;
import io.freshet.server.jobs.Tally;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;

/** Sends a point's parts to a cluster whose nodes cannot read them. */
final class CarriedRestore implements PointLoader.Carrier {
  private static final Duration REPORT_GAP = Duration.ofSeconds(1);

  private final FreshetClient client;
  private final Manifest point;
  private final long configuration;
  private final PartLoader loader;
  private final LaterDeletes deletes;

  CarriedRestore(FreshetClient client, Location parts, Manifest point, long configuration)
      throws IOException, InterruptedException {
    this.client = client;
    this.point = point;
    this.configuration = configuration;
    Request rows =
        Request.of("PUT", "/v1/backup/restore/rows").with("configuration", configuration);
    loader =
        new PartLoader(parts, portion -> Calls.send(client, rows, portion, Portion.Receipt.class));
    deletes = new LaterDeletes(parts, point);
  }

  void run(boolean despiteRefusals, Narrator narrator) throws IOException, InterruptedException {
    if (point.allParts().isEmpty()) {
      // The job waits for nothing, so it may have gone on to another configuration already.
      return;
    }
    Tally tally = new Tally();
    tally.enter("loading");
    BitSet loaded = mark(new LoadedParts("", 0)).parts();
    Stopwatch sinceReport = Stopwatch.createStarted();
    InParallel.watched(
        () -> {
          new PointLoader(point, this, despiteRefusals, tally).load(loaded);
          return true;
        },
        () -> {
          narrator.show(tally.read());
          if (sinceReport.elapsed().compareTo(REPORT_GAP) > 0) {
            reportProgress(tally.read().rows());
            requireWanted();
            sinceReport.reset().start();
          }
        });
    narrator.tell(tally.notes());
  }

  private void reportProgress(long lines) {
    try {
      mark(new LoadedParts("", lines));
    } catch (FreshetException e) {
      // The job may have had the last part and gone on. If not, the next part is refused too.
      if (!e.code().equals("conflict")) {
        throw e;
      }
    }
  }

  private void requireWanted() {
    if (client
        .find(Request.of("GET", "/v1/jobs/%s", RestoreJob.NAME))
        .filter(job -> job.path("state").asString().equals(Job.CANCELLED))
        .isPresent()) {
      throw new CommandException("the job " + RestoreJob.NAME + " was cancelled");
    }
  }

  @Override
  public int partsAtOnce() {
    return Manifest.FILES_AT_ONCE;
  }

  @Override
  public Refused load(PointLoader.Item item, Movers.Reach lines)
      throws IOException, InterruptedException {
    return loader.load(item, line -> deletes.spare(item.run(), line), lines);
  }

  @Override
  public void markLoaded(LoadedParts parts) {
    mark(parts);
  }

  private LoadedParts mark(LoadedParts more) {
    return Calls.send(
        client,
        Request.of("PUT", "/v1/backup/restore/parts").with("configuration", configuration),
        more,
        LoadedParts.class);
  }
}
