package io.freshet.testbed.demo;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.Quillmarket;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.FreshetTarget;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Phase;
import io.freshet.testbed.load.Plan;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Mix;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the benchmark's workload over HTTP, after a few items that people can read. */
final class WorkloadFeed implements Feed {
  private static final long SEED = 1;
  private static final int CONNECTIONS = 4;
  private static final double PROBES = 1;

  private @Nullable Driver driver;

  @Override
  public String setUp(Path folder) {
    return Quillmarket.yaml();
  }

  @Override
  public void load(List<String> urls, int items) {
    Plan plan = new Plan(SEED, items, 0, 1, CONNECTIONS);
    Http http = new Http(urls, Duration.ofSeconds(10));
    FreshetTarget target = new FreshetTarget(http, plan.catalogue(), true);
    driver = new Driver(plan, target, List::of, null);
    driver.load();
    sendShowcase(http);
    driver.prepareProbes();
  }

  private static void sendShowcase(Http http) {
    byte[] lines;
    try {
      lines = Resources.toByteArray(Resources.getResource(WorkloadFeed.class, "showcase.jsonl"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Http.Reply reply = http.call(0, "POST", "/v1/changes", lines);
    for (int tries = 1; tries < 20 && reply.isPassingFailure(); tries++) {
      Tasks.sleep(Duration.ofMillis(500));
      reply = http.call(0, "POST", "/v1/changes", lines);
    }
    if (!reply.isOk()) {
      throw new CommandException("the demo's items were refused: " + reply);
    }
  }

  @Override
  public List<Suggestion> suggestions(String url) {
    String changes = "curl " + url + "/v1/changes";
    String search = "curl " + url + "/v1/search -d ";
    return List.of(
        new Suggestion(
            "Search. Each hit is one record, stitched from several sources.",
            List.of(search + "'{\"q\":\"sourdough starter\",\"limit\":1}'")),
        new Suggestion(
            "Edit a title, and find it by its new words.",
            List.of(
                changes
                    + " -d '{\"id\":\"bread\",\"group\":\"catalog\",\"version\":8,\"fields\":{\"title\":\"Rye for the impatient\"}}'",
                search + "'{\"q\":\"impatient\",\"fields\":[\"catalog\"]}'")),
        new Suggestion(
            "Take an item down. No search finds it any more.",
            List.of(
                changes
                    + " -d '{\"id\":\"drone\",\"group\":\"moderation\",\"version\":2,\"fields\":{\"state\":\"taken_down\"}}'",
                search + "'{\"q\":\"drone airport\"}'")),
        new Suggestion(
            "Load last night's score in bulk. The stream has written version 5, so it loses.",
            List.of(
                "curl '"
                    + url
                    + "/v1/changes?bulk=nightly' -d '{\"id\":\"bread\",\"group\":\"quality\",\"version\":4,\"fields\":{\"score\":0.1}}'")));
  }

  @Override
  public String run(double changesPerSecond, Duration time) {
    Measurement phase =
        requireNonNull(driver)
            .run(
                new Phase(
                    Mix.QUILLMARKET,
                    changesPerSecond,
                    0,
                    PROBES,
                    true,
                    1,
                    false,
                    Duration.ZERO,
                    time));
    Measurement.Times freshness = phase.freshness();
    return "%,.0f live changes a second".formatted(phase.perSecond(Measurement.CHANGES))
        + (freshness == null
            ? ""
            : "; the slowest that was timed was searchable after %,.0f ms"
                .formatted(freshness.max()));
  }

  @Override
  public void close() {
    if (driver != null) {
      driver.target().http().close();
    }
  }
}
