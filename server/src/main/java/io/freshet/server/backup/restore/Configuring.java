package io.freshet.server.backup.restore;

import static java.util.Objects.requireNonNull;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.backup.job.JobAttempt;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.Optional;

/**
 * A restore's changes of the configuration. Each is made from one that was read before the attempt
 * proved the job its own, and takes only as the next version. So an attempt that stood still cannot
 * undo what its successor did.
 */
record Configuring(Backend backend, JobAttempt attempt) {
  private static final Duration POLL = Duration.ofMillis(50);

  /** A change may need a second index, and no other can begin until that has been switched to. */
  Configuration settled() throws InterruptedException {
    while (true) {
      Configuration present = Task.await(backend.admin().configuration());
      if (present.transition().second() == null) {
        return present;
      }
      Thread.sleep(POLL);
    }
  }

  /** The backup's rules replace those that the empty cluster began with, which hid nothing. */
  void apply(String yaml) throws InterruptedException {
    if (RestoreState.configuration(backend).isPresent()) {
      settled();
    }
    install(Task.await(backend.rebuilds().plan(yaml)).next());
    settled();
  }

  /** Returns once every shard's log holds it. */
  void install(Configuration next) throws InterruptedException {
    attempt.confirm();
    try {
      Task.await(backend.admin().install(next));
    } catch (InvalidInputException e) {
      if (RestoreState.configuration(backend)
          .filter(now -> now.version() >= next.version())
          .isPresent()) {
        throw new UnavailableException("the configuration was changed meanwhile");
      }
      throw e;
    }
    while (!Task.await(backend.shardStatuses(backend.map())).stream()
        .allMatch(shard -> shard.isPresent() && shard.get().configuration() >= next.version())) {
      Thread.sleep(POLL);
    }
  }

  /**
   * The folder's own groups may be another point's, from which no single change leads to this
   * one's. An empty cluster loses nothing by dropping them first.
   */
  void makeWay(String groupsAtTop, String groups) throws InterruptedException {
    if (RestoreState.configuration(backend).isEmpty()) {
      return;
    }
    boolean isFolders = RestoreOrder.digest(settled().servedYaml()).equals(groupsAtTop);
    // One change would make the point's model only the next, which waits for a switch.
    boolean isInTheWay =
        planned(groups)
            .map(next -> next.indexes().stream().anyMatch(index -> !index.nextModels().isEmpty()))
            .orElse(isFolders);
    if (isInTheWay && planned(blank(groups)).isPresent()) {
      apply(blank(groups));
    }
  }

  /** Empty if the change is refused. */
  private Optional<Configuration> planned(String yaml) throws InterruptedException {
    try {
      return Optional.of(Task.await(backend.rebuilds().plan(yaml)).next());
    } catch (InvalidInputException e) {
      return Optional.empty();
    }
  }

  /** The owner alone, without any of its fields. One change leads from there to the groups. */
  private static String blank(String yaml) {
    Configuration parsed = Configuration.parse(yaml);
    GroupSpec owner = requireNonNull(parsed.group(parsed.owner()));
    return "{owner: '%1$s', groups: {'%1$s': {versions: %2$s, fields: {_until_restored: long}}}}"
        .formatted(owner.name(), owner.numberedByStaging() ? "staging" : "source");
  }
}
