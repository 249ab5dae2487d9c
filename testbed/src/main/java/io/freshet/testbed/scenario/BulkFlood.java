package io.freshet.testbed.scenario;

import io.freshet.runtime.Defence;
import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import tools.jackson.databind.JsonNode;

/**
 * Ten million bulk rows offered at once must leave live changes fresh, and be done in their time.
 */
public final class BulkFlood implements Scenario {
  private static final long FULL_ROWS = 10_000_000;
  private static final Duration FULL_TIME = Duration.ofMinutes(10);

  /** Ten times what a well-behaved loader keeps in flight. */
  private static final int CONNECTIONS = 64;

  private static final String IMPORT_SECONDS = "import_seconds";

  private double scale;

  @Override
  public String name() {
    return "bulk-flood";
  }

  @Override
  public Defence defence() {
    return Defence.BULK_PACING;
  }

  @Override
  public void setUp(double size, Path folder) {
    scale = size;
  }

  @Override
  public void run(Driver driver, Window window) {
    Http http = driver.target().http();
    long began = System.nanoTime();
    AtomicBoolean done = new AtomicBoolean();
    try (Tasks tasks = new Tasks()) {
      tasks.start(() -> watchBacklog(http, window.measurement(), done));
      try {
        driver.bulkLoad(window, Math.round(FULL_ROWS * scale), CONNECTIONS);
        Fences.awaitSearchable(http);
      } finally {
        done.set(true);
      }
    }
    window.measurement().figure(IMPORT_SECONDS, (System.nanoTime() - began) / 1e9);
  }

  /** The backlog is what a shard has acknowledged and searches cannot see yet. */
  private static void watchBacklog(Http http, Measurement measurement, AtomicBoolean done) {
    while (!done.get()) {
      Http.Reply status = http.get(Http.ANY, "/v1/status");
      if (status.isOk()) {
        for (JsonNode shard : status.json().path("shards")) {
          measurement.figure(
              "largest_shard_backlog",
              (double) (shard.path("head").asLong(0) - shard.path("cut").asLong(0)));
        }
      }
      Tasks.sleep(Duration.ofMillis(500));
    }
  }

  @Override
  public void judge(Driver driver, Measurement measurement) {
    Scenario.requireFresh(driver, measurement, "the flood");
    double allowed = FULL_TIME.toSeconds() * scale;
    driver
        .findings()
        .require(
            Check.SCENARIO,
            measurement.figure(IMPORT_SECONDS) <= allowed,
            () ->
                "the import took %.0f s of the %.0f allowed"
                    .formatted(measurement.figure(IMPORT_SECONDS), allowed));
  }
}
