package io.freshet.testbed.sources;

import io.freshet.cli.CommandException;
import io.freshet.model.json.Json;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Catalogue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * Times an UPDATE in PostgreSQL, and a takedown announced in Kafka, from when each was due until a
 * search shows it. An item that is hidden only because its lookup is owed does not stop the clock.
 */
public final class SourceProbes {
  private static final Duration GAP = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final RealSources sources;
  private final Http http;
  private final int lanes;
  private final AtomicLong version = new AtomicLong();

  /** Microseconds until searchable. */
  public record Times(Histogram updates, Histogram takedowns) {}

  /**
   * @param lanes how many of each kind are due every second
   */
  public SourceProbes(RealSources sources, Http http, int lanes) {
    this.sources = sources;
    this.http = http;
    this.lanes = lanes;
    for (int lane = 0; lane < lanes; lane++) {
      sources
          .sql()
          .query(
              "insert into catalog (id) values (?), (?) returning 1",
              "edited" + lane,
              "judged" + lane);
    }
  }

  public Times run(Duration time) {
    Times times = new Times(new SynchronizedHistogram(3), new SynchronizedHistogram(3));
    long began = System.nanoTime();
    try (Tasks tasks = new Tasks()) {
      for (int each = 0; each < lanes; each++) {
        int lane = each;
        long first = began + GAP.toNanos() * lane / lanes;
        tasks.start(
            () -> repeat(first, time, due -> update("edited" + lane, due, times.updates())));
        tasks.start(
            () -> repeat(first, time, due -> takeDown("judged" + lane, due, times.takedowns())));
      }
    }
    return times;
  }

  private static void repeat(long first, Duration time, LongConsumer probe) {
    for (long due = first; due - first < time.toNanos(); due += GAP.toNanos()) {
      Tasks.sleepUntil(due);
      probe.accept(due);
    }
  }

  private void update(String id, long due, Histogram micros) {
    String word = "edit" + version.incrementAndGet();
    sources.sql().query("update catalog set title = ? where id = ? returning 1", word, id);
    await("the new title of " + id, () -> hits(Map.of("q", word, "fields", List.of())) == 1);
    micros.recordValue((System.nanoTime() - due) / 1000);
  }

  private void takeDown(String id, long due, Histogram micros) {
    Map<String, Object> byId = Map.of("filter", Map.of("id", id), "fields", List.of());
    await(id + " before its takedown", () -> hits(byId) == 1);
    long verdict = version.incrementAndGet();
    sources.decide(id, verdict, Catalogue.TAKEN_DOWN);
    await("the takedown of " + id, () -> hits(byId) == 0 && isLookedUp(id, verdict));
    micros.recordValue((System.nanoTime() - due) / 1000);
    sources.decide(id, version.incrementAndGet(), Catalogue.ALLOWED);
  }

  private boolean isLookedUp(String id, long verdict) {
    Http.Reply row = http.get(http.pick(), "/v1/staging/" + id);
    return row.isOk() && row.json().at("/groups/moderation/version").asLong(0) >= verdict;
  }

  /** How many items a search finds; -1 if it fails. */
  private int hits(Map<String, Object> query) {
    Http.Reply reply = http.post(http.pick(), "/v1/search", Json.MAPPER.valueToTree(query));
    return reply.isOk() ? reply.json().path("hits").size() : -1;
  }

  private static void await(String what, BooleanSupplier shown) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!shown.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new CommandException("no search showed " + what);
      }
      Tasks.sleep(POLL);
    }
  }
}
