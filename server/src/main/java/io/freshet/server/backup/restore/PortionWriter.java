package io.freshet.server.backup.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.model.config.Restoring;
import io.freshet.model.json.ChangeReader;
import io.freshet.model.saved.BlockReader;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.backup.folder.Block;
import io.freshet.server.backup.take.BackupState;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.ShardBackups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a backup's rows and state as bulk work, so that the shards set the pace.
 *
 * @param version of the configuration under which the whole load is done
 */
public record PortionWriter(Backend backend, long version) implements Portion.Sink {
  private static final Logger LOG = LoggerFactory.getLogger(PortionWriter.class);
  private static final Pattern ID_AND_GROUP =
      Pattern.compile("\\{((,?\"(cell|id|group)\":\"[^\"]*\"){1,2})");
  private static final Origin ORIGIN = Origin.bulk(ShardBackups.RESTORE_JOB);

  /** After so long without a row going in, the sender is told why. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  @Override
  public Portion.Receipt write(Portion portion) throws InterruptedException {
    Configuration configuration = loading();
    if (portion.state() != null) {
      new BackupState(backend).restore(portion.state());
    }
    List<String> refusals = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    if (portion.block() != null) {
      changes.addAll(BlockReader.read(configuration, Block.expand(portion.block()), refusals::add));
    }
    if (!backend.environment().level().isSince07()
        && changes.stream().anyMatch(PortionWriter::hasMarksOf07)) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "this backup was taken from release 0.7.0 or later; run `freshet upgrade finish` before you restore it");
    }
    ChangeReader reader = ChangeReader.forBackup(configuration);
    for (byte[] line : requireNonNullElse(portion.lines(), List.<byte[]>of())) {
      byte[] text = requireNonNullElse(line, new byte[0]);
      try {
        changes.add(reader.read(text, 0, text.length));
      } catch (InvalidInputException e) {
        String start = new String(text, 0, Math.min(text.length, 400), UTF_8);
        Matcher names = ID_AND_GROUP.matcher(start);
        refuse(names.lookingAt() ? names.group(1) : "a line", e.getMessage(), refusals);
      }
    }
    int lines = changes.size() + refusals.size();
    store(configuration, changes, refusals);
    return new Portion.Receipt(lines, Refused.of(refusals));
  }

  /** A reason may quote a value, and no erasure reaches the control group, which keeps refusals. */
  private void refuse(String what, @Nullable String reason, List<String> refusals) {
    if (refusals.size() < Refused.NAMED) {
      LOG.warn("The restore refused {}: {}", what, reason);
    }
    refusals.add(what + " (the log of " + backend.environment().self().address() + " says why)");
  }

  /** No row of a restore that has ended, or has been replaced, may come in. */
  private static boolean hasMarksOf07(Change change) {
    return change instanceof Change.RestoreCell saved
        && (saved.cell().marks().takenOver() || !saved.cell().marks().earlier().isEmpty());
  }

  private Configuration loading() throws InterruptedException {
    Configuration known = backend.configuration();
    Configuration present = isLoading(known) ? known : Task.await(backend.admin().configuration());
    if (!isLoading(present)) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "the cluster no longer loads this backup, or its configuration was changed; run the restore again");
    }
    return present;
  }

  private boolean isLoading(Configuration configuration) {
    return configuration.version() == version
        && configuration.restoring() == Restoring.LOADING
        && configuration.sources().isEmpty();
  }

  private void store(Configuration configuration, List<Change> changes, List<String> refusals)
      throws InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
    Stopwatch stuck = Stopwatch.createStarted();
    for (List<Change> left = changes; !left.isEmpty(); ) {
      List<WriteResult> results = Task.await(backend.sources().write(configuration, ORIGIN, left));
      List<Change> again = new ArrayList<>();
      String why = null;
      for (int at = 0; at < results.size(); at++) {
        WriteResult result = results.get(at);
        if (result.outcome().asksForResend()) {
          again.add(left.get(at));
          why = result.reason();
          // In an earlier release's backup, an older run's value may tie with a newer one's.
        } else if (result.outcome().isFailure() && result.outcome() != Outcome.CONFLICT) {
          refuse(Names.quote(left.get(at).id().toString()), result.reason(), refusals);
        }
      }
      if (again.size() < left.size()) {
        stuck.reset().start();
        backoff.reset();
      }
      if (!again.isEmpty()) {
        backoff.sleep();
        loading();
        if (stuck.elapsed().compareTo(PATIENCE) > 0) {
          throw new UnavailableException("rows are held back: " + why);
        }
      }
      left = again;
    }
  }
}
