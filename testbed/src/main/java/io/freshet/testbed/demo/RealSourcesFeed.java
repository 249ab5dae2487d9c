package io.freshet.testbed.demo;

import static java.util.Objects.requireNonNull;

import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.sources.PostgresServer;
import io.freshet.testbed.sources.RealSources;
import io.freshet.testbed.sources.SourceProbes;
import io.freshet.testbed.sources.SourceTraffic;
import io.freshet.testbed.workload.Catalogue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the workload to real PostgreSQL and Kafka servers, from which the cluster reads it. */
final class RealSourcesFeed implements Feed {
  private static final long SEED = 1;

  private @Nullable RealSources sources;
  private @Nullable Http http;
  private @Nullable SourceTraffic traffic;
  private @Nullable SourceProbes probes;

  @Override
  public String setUp(Path folder) throws IOException {
    sources = new RealSources(new Catalogue(SEED));
    sources
        .sql()
        .query(
            "insert into catalog (id, title) values ('bread', 'Sourdough starter from scratch'),"
                + " ('drone', 'A drone over the airport') returning 1");
    return sources.yaml();
  }

  @Override
  public void load(List<String> urls, int items) {
    http = new Http(urls, Duration.ofSeconds(10));
    probes = new SourceProbes(requireNonNull(sources), http, 1);
    traffic = new SourceTraffic(sources, http, items);
    traffic.load();
    traffic.awaitEqual(Duration.ofMinutes(10));
  }

  @Override
  public List<Suggestion> suggestions(String url) {
    RealSources started = requireNonNull(sources);
    PostgresServer postgres = started.postgres();
    String psql = postgres.program("psql") + " " + postgres.url(PostgresServer.DATABASE) + " -c ";
    String search = "curl " + url + "/v1/search -d ";
    return List.of(
        new Suggestion(
            "Edit a title in PostgreSQL. Its tokens and its embedding follow.",
            List.of(
                psql + "\"update catalog set title = 'Rye for the impatient' where id = 'bread'\"",
                search + "'{\"q\":\"impatient\",\"fields\":[\"catalog\",\"tokens\"]}'")),
        new Suggestion(
            "Take an item down. The moderation service sends Kafka only an id and a version.",
            List.of(
                "curl "
                    + started.servicesUrl()
                    + "/moderation/verdicts -d '{\"id\":\"drone\",\"version\":1,\"state\":\"taken_down\"}'",
                search + "'{\"q\":\"drone airport\"}'")),
        new Suggestion("See how each source is doing.", List.of("curl " + url + "/v1/sources")));
  }

  @Override
  public String run(double changesPerSecond, Duration time) {
    long end = System.nanoTime() + time.toNanos();
    try (Tasks tasks = new Tasks()) {
      tasks.start(
          () -> requireNonNull(traffic).run(changesPerSecond, () -> System.nanoTime() - end > 0));
      SourceProbes.Times times = requireNonNull(probes).run(time);
      return "An UPDATE was searchable within %,d ms, and a takedown within %,d ms"
          .formatted(times.updates().getMaxValue() / 1000, times.takedowns().getMaxValue() / 1000);
    }
  }

  @Override
  public void close() {
    if (http != null) {
      http.close();
    }
    if (sources != null) {
      sources.close();
    }
  }
}
