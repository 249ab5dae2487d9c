package io.freshet.testbed.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.freshet.cli.CommandException;
import io.freshet.runtime.Defence;
import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The three failures on one lookup: its replica is 30 s behind, hot items are announced thousands
 * of times a minute, and a bulk job announces many more. A classifier that can hide is derived from
 * the values, and a shard is split while the job is fetched.
 */
public final class AllAtOnce implements Scenario {
  private static final int HOT_ITEMS = 20;
  private static final Duration HOT_GAP = Duration.ofMillis(25);
  private static final Duration EDIT_GAP = Duration.ofMillis(100);
  private static final Duration SEARCH_GAP = Duration.ofMillis(20);
  private static final Duration POLL_GAP = Duration.ofMillis(500);
  private static final int EDITED_ITEMS = 2000;
  private static final int FULL_JOB = 120_000;
  private static final int SPAM_EVERY = 100;
  private static final int LINES_A_REQUEST = 5000;
  private static final int OPEN_REQUESTS = 200;
  private static final Duration PROMISED = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final double LEAST_SHARE_FOUND = 0.99;
  private static final String SHARE_FOUND = "hot_item_found_percent";

  /** The ids are new in each run, so that a cluster can be used again. */
  private final long run = System.currentTimeMillis();

  private final List<String> hot = ids(ListingServices.HOT, HOT_ITEMS, _ -> false);
  private final List<String> edited = ids("edited", EDITED_ITEMS, _ -> false);
  private List<String> job = List.of();
  private String host = InetAddress.getLoopbackAddress().getHostAddress();
  private @Nullable ListingServices services;
  private volatile boolean isOver;

  @Override
  public String name() {
    return "all-at-once";
  }

  @Override
  public Defence defence() {
    return Defence.LOOKUP_FENCE;
  }

  @Override
  public void listenOn(String address) {
    host = address;
  }

  @Override
  public void setUp(double scale, Path folder) {
    job = ids("job", (int) Math.ceil(FULL_JOB * scale), n -> n % SPAM_EVERY == 1);
    services = new ListingServices(host);
  }

  private List<String> ids(String kind, int count, IntPredicate isSpam) {
    return IntStream.range(0, count)
        .mapToObj(n -> kind + run + "/" + (isSpam.test(n) ? ListingServices.SPAM : "") + n)
        .toList();
  }

  @Override
  public String extraGroups() {
    return requireNonNull(services).groups();
  }

  @Override
  public void prepare(Stage stage) {
    Http http = stage.driver().target().http();
    List<String> live = Stream.concat(hot.stream(), edited.stream()).toList();
    load(
        http,
        "catalog",
        Iterables.concat(live, job),
        id -> line(id, "catalog").put("version", 1).putPOJO("fields", Map.of()));
    load(
        http,
        "listings",
        live,
        id ->
            line(id, "listing")
                .put("version", requireNonNull(services).change(id))
                .set("fields", ListingServices.fieldsOf(id, 1)));
    await(
        "the first verdicts",
        () -> served(http, ListingServices.HOT) + served(http, "edited") == live.size());
  }

  @Override
  public void run(Driver driver, Window window) {
    Http http = driver.target().http();
    ListingWatch watch = new ListingWatch(driver, window, hot);
    isOver = false;
    try (Tasks tasks = new Tasks()) {
      tasks.start(() -> announce(http, watch, HOT_GAP, _ -> hot));
      tasks.start(
          () -> announce(http, watch, EDIT_GAP, tick -> List.of(edited.get(tick % EDITED_ITEMS))));
      tasks.start(() -> {
        while (!isOver) {
          watch.look();
          Tasks.sleep(SEARCH_GAP);
        }
      });
      try {
        runJobThroughASplit(http, window.measurement());
        while (!window.timeIsUp()) {
          Tasks.sleep(EDIT_GAP);
        }
      } finally {
        isOver = true;
      }
    }
    window.measurement().figure(SHARE_FOUND, 100 * watch.leastShareFound());
    await(
        "the last live changes",
        () -> {
          watch.look();
          return watch.unseen().isEmpty();
        });
  }

  /** It keeps its pace however long the answers take. */
  private void announce(
      Http http, ListingWatch watch, Duration gap, IntFunction<List<String>> idsAt) {
    LineWriter writer = new LineWriter(http, "source=listings");
    long start = System.nanoTime();
    try (Tasks requests = new Tasks(OPEN_REQUESTS)) {
      for (int tick = 0; !isOver; tick++) {
        Tasks.sleepUntil(start + tick * gap.toNanos());
        List<String> ids = idsAt.apply(tick);
        List<ObjectNode> lines = ids.stream().map(this::change).toList();
        lines.forEach(
            line -> watch.expect(line.path("id").asString(), line.path("announce").asLong()));
        int checked = tick % lines.size();
        requests.start(() ->
            watch.checkNotOlder(
                ids.get(checked),
                lines.get(checked).path("announce").asLong(),
                writer.send(lines).get(checked).path("token").asString()));
      }
    }
  }

  private void runJobThroughASplit(Http http, Measurement measurement) {
    long start = System.nanoTime();
    load(http, "backfill", job, this::change);
    int shards = 1 + Fences.insist(http, "/v1/status").path("shards").size();
    http.call(0, "PUT", "/v1/shards", ("{\"shards\":" + shards + "}").getBytes(UTF_8))
        .require("ask for a split");
    Iterator<List<String>> again = Iterators.cycle(Lists.partition(job, LINES_A_REQUEST));
    await(
        "the split",
        () -> {
          JsonNode status = Fences.insist(http, "/v1/status");
          long owed = status.at("/groups/listing/owed").asLong(0);
          measurement.figure("lookups_owed_at_split", (double) owed);
          // The job must outlast the split, however slow that is.
          if (owed <= job.size() / 4) {
            load(http, "backfill", again.next(), this::change);
          }
          return status.path("shards").size() == shards;
        });
    Fences.awaitSearchable(http);
    long sound = job.stream().filter(id -> !id.contains(ListingServices.SPAM)).count();
    await("the bulk job", () -> served(http, "job") == sound);
    measurement.figure("job_seconds", (System.nanoTime() - start) / 1e9);
  }

  @Override
  public void judge(Driver driver, Measurement measurement) {
    measurement
        .times()
        .forEach((series, times) ->
            driver
                .findings()
                .require(
                    Check.SCENARIO,
                    !series.startsWith(Measurement.FRESHNESS) || times.max() <= PROMISED.toMillis(),
                    () -> "live changes were late: " + series + " " + times));
    double percent = measurement.figure(SHARE_FOUND);
    driver
        .findings()
        .require(
            Check.SCENARIO,
            percent >= 100 * LEAST_SHARE_FOUND,
            () -> "only %.1f%% of the searches found one of the hot items".formatted(percent));
  }

  @Override
  public void close() {
    if (services != null) {
      services.close();
    }
  }

  private ObjectNode change(String id) {
    return line(id, "listing").put("announce", requireNonNull(services).change(id));
  }

  private static ObjectNode line(String id, String group) {
    return JsonMapper.shared().createObjectNode().put("id", id).put("group", group);
  }

  private static void load(
      Http http, String name, Iterable<String> ids, Function<String, ObjectNode> lineOf) {
    for (List<String> some : Iterables.partition(ids, LINES_A_REQUEST)) {
      new LineWriter(http, "bulk=" + name).send(some.stream().map(lineOf).toList());
    }
  }

  /** Negative if the search fails. */
  private long served(Http http, String kind) {
    Map<String, Object> search =
        Map.of("filter", Map.of("listing.kind", kind + run), "count", true, "limit", 0);
    Http.Reply reply = http.post(Http.ANY, "/v1/search", JsonMapper.shared().valueToTree(search));
    return reply.isPassingFailure() ? -1 : reply.require("count listings").path("total").asLong();
  }

  private static void await(String what, BooleanSupplier isDone) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!isDone.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        throw new CommandException("waited in vain for " + what);
      }
      Tasks.sleep(POLL_GAP);
    }
  }
}
