package io.freshet.testbed.scenario;

import static java.util.Objects.requireNonNull;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.Change;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Version;
import io.freshet.client.WriteResult;
import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import io.freshet.testbed.workload.QueryStream;
import io.freshet.testbed.workload.Search;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Each node in turn is stopped and started again. A program with the Java client must not notice.
 */
public final class RollingRestart implements Scenario {
  private static final String SEARCH = "client_search";
  private static final String WRITE = "client_write";
  private static final Duration BETWEEN_SEARCHES = Duration.ofMillis(10);
  private static final int SEARCHES_TO_A_WRITE = 4;
  private static final double SEARCH_P99_MILLIS = 250;

  private @Nullable LocalCluster cluster;

  @Override
  public String name() {
    return "rolling-restart";
  }

  @Override
  public String extraGroups() {
    return "  restarts: {fields: {number: long}}\n";
  }

  @Override
  public void prepare(Stage stage) {
    cluster = stage.cluster();
    if (cluster == null) {
      throw new CommandException("a rolling restart needs nodes that this command starts");
    }
  }

  @Override
  public void run(Driver driver, Window window) {
    LocalCluster nodes = requireNonNull(cluster);
    QueryStream queries = new QueryStream(driver.plan().seed());
    CompletableFuture<Void> restarts =
        CompletableFuture.runAsync(() -> restartEach(nodes), Thread::startVirtualThread);
    try (FreshetClient viewer = connect(nodes);
        FreshetClient writer = connect(nodes);
        Tasks requests = new Tasks()) {
      long began = System.nanoTime();
      for (long number = 1; !restarts.isDone(); number++) {
        long due = began + number * BETWEEN_SEARCHES.toNanos();
        Tasks.sleepUntil(due);
        Search search = queries.at(number);
        requests.start(
            () -> time(driver, window, SEARCH, due, () -> viewer.search(search.toJson())));
        if (number % SEARCHES_TO_A_WRITE == 0) {
          Change change =
              Change.put("restarts", "restarts", Version.of(number), Map.of("number", number));
          requests.start(() -> time(driver, window, WRITE, due, () -> write(writer, change)));
        }
      }
    }
    restarts.join();
  }

  private static FreshetClient connect(LocalCluster nodes) {
    return FreshetClient.builder(nodes.urls().toArray(String[]::new)).build();
  }

  private static void write(FreshetClient writer, Change change) {
    WriteResult result = writer.write(change);
    if (result.outcome().isFailure()) {
      throw new CommandException(result.toString());
    }
  }

  private static void restartEach(LocalCluster nodes) {
    for (int node = 0; node < nodes.size(); node++) {
      if (!nodes.stopOne(node)) {
        throw new CommandException("node " + node + " did not stop when it was asked to");
      }
      try {
        nodes.restart(node);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      nodes.awaitServing();
    }
  }

  private static void time(Driver driver, Window window, String name, long due, Runnable request) {
    try {
      request.run();
      window.timeSince(name, due);
    } catch (FreshetException | CommandException e) {
      driver
          .findings()
          .require(Check.SCENARIO, false, () -> "a " + name + " failed: " + e.getMessage());
    }
  }

  @Override
  public void judge(Driver driver, Measurement measurement) {
    Measurement.Times searches = measurement.times().get(SEARCH);
    driver
        .findings()
        .require(
            Check.SCENARIO,
            searches != null && searches.p99() <= SEARCH_P99_MILLIS,
            () -> "the restarts slowed searches: " + searches);
    Scenario.requireFresh(driver, measurement, "the restarts");
  }
}
