package io.freshet.testbed.faults;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import io.freshet.testbed.faults.clients.Feature;
import io.freshet.testbed.faults.history.Workload;
import io.freshet.testbed.faults.outside.Outside;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A second collection under a lighter load of its own, with the same ids and the same checks. It is
 * split while the faults strike, and its backup is restored at the end.
 */
final class SecondCollection implements AutoCloseable {
  private static final String NAME = "second";
  private static final int SHARE_OF_THE_LOAD = 4;

  /** The others need the sources' servers or the cluster's keys, which the first trial has. */
  private static final Set<Feature> FEATURES =
      Sets.immutableEnumSet(
          Feature.DERIVED,
          Feature.CLIENT,
          Feature.PAGING,
          Feature.FEED,
          Feature.IMPORT,
          Feature.BACKUP,
          Feature.RANKING,
          Feature.TREES);

  private final Outside outside =
      new Outside(HostAndPort.fromHost("127.0.0.1"), /* withServers= */ false);
  private final Trial trial;
  private final Trial.Load load;
  private final CompletableFuture<Boolean> isLoaded = new CompletableFuture<>();
  private final CompletableFuture<Boolean> faultsEnded = new CompletableFuture<>();
  private final CompletableFuture<Trial.Result> result = new CompletableFuture<>();

  SecondCollection(Trial first, Trial.Load ofFirst, Path dir) throws IOException {
    trial = first.beside(NAME, outside, Files.createDirectory(dir.resolve(NAME)));
    load =
        new Trial.Load(
            ofFirst.seed() + 1,
            Math.ceilDiv(ofFirst.rate(), SHARE_OF_THE_LOAD),
            Math.ceilDiv(ofFirst.items(), SHARE_OF_THE_LOAD),
            Sets.intersection(ofFirst.features(), FEATURES),
            Workload.USUAL);
  }

  /** Makes the collection, and returns once its load runs. */
  void start(Duration expected, boolean timed) {
    trial.operator.configure(outside.configuration(Workload.USUAL));
    Thread.ofPlatform()
        .name("second-collection")
        .start(() -> {
          try {
            result.complete(
                trial.run(
                    load,
                    expected,
                    timed,
                    _ -> {
                      trial.operator.askForShards(2);
                      isLoaded.complete(true);
                      faultsEnded.join();
                      trial.operator.await(
                          "the second collection to be split",
                          () -> trial.operator.status().path("shards").size() == 2);
                    }));
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    CompletableFuture.anyOf(isLoaded, result).join();
  }

  void note(String what, List<Integer> victims) {
    if (isLoaded.isDone()) {
      trial.recorder.note(what, victims);
    }
  }

  void endLoad() {
    faultsEnded.complete(true);
  }

  /** The first trial's result, with what this one found. */
  Trial.Result addTo(Trial.Result first) {
    if (!isLoaded.isDone() && !result.isDone()) {
      return first;
    }
    Trial.Result own = result.join();
    own.findings()
        .broken()
        .forEach(promise -> first.findings().add(promise, "in the second collection; see above"));
    return new Trial.Result(
        first.findings(),
        "The second collection:\n"
            + own.summary()
            + own.findings()
            + "The collection default:\n"
            + first.summary());
  }

  @Override
  public void close() {
    endLoad();
    trial.close();
    outside.close();
  }
}
