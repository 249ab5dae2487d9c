package io.freshet.testbed.scenario;

import io.freshet.runtime.Defence;
import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import io.freshet.testbed.workload.Items;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * 100 items each get 10,000 writes a minute from two streams, while a file is loaded over them. The
 * writes are shared evenly by the three ways to write: with versions, with {@code add}, and with
 * {@code expect}. The bulk file is from before them all and holds only zeros, so each count must
 * end as the exact sum of what was acknowledged.
 */
public final class HotItems implements Scenario {
  private static final int ITEMS = 100;
  private static final int WRITERS = 2;
  private static final int WAYS = 3;
  private static final double WRITES_A_MINUTE = 10_000;
  private static final Duration BULK_GAP = Duration.ofMillis(100);

  private static final String VERSIONED = "hot_versioned";
  private static final String ADDED = "hot_added";
  private static final String EXPECTED = "hot_expected";
  private static final String ATTEMPTS = "attempts_with_";

  private long gapNanos;

  @Override
  public String name() {
    return "hot-items";
  }

  @Override
  public Defence defence() {
    return Defence.BULK_PRECEDENCE;
  }

  @Override
  public void setUp(double scale, Path folder) {
    gapNanos = (long) (60e9 * WRITERS * WAYS / WRITES_A_MINUTE / scale);
  }

  @Override
  public String extraGroups() {
    return """
      %s: {fields: {count: long}}
      %s: {versions: staging, fields: {count: long}}
      %s: {versions: staging, fields: {count: long}}
    """
        .formatted(VERSIONED, ADDED, EXPECTED);
  }

  @Override
  public void run(Driver driver, Window window) {
    new Round(driver, window).run();
  }

  @Override
  public void judge(Driver driver, Measurement measurement) {
    new TreeMap<>(Map.of("versions", 1.05, "add", 1.05, "expect", 3.0))
        .forEach((way, limit) -> {
          double attempts = measurement.figure(ATTEMPTS + way);
          driver
              .findings()
              .require(
                  Check.SCENARIO,
                  attempts <= limit,
                  () -> "a write with %s took %.2f attempts".formatted(way, attempts));
        });
  }

  private static String id(int item) {
    return Items.id(-1 - item);
  }

  private static ObjectNode line(int item, String group) {
    return JsonMapper.shared().createObjectNode().put("id", id(item)).put("group", group);
  }

  private static ObjectNode withCount(ObjectNode line, String key, long count) {
    line.putObject(key).put("count", count);
    return line;
  }

  private static List<ObjectNode> forAll(IntFunction<ObjectNode> line) {
    return IntStream.range(0, ITEMS).mapToObj(line).toList();
  }

  /** One run. It goes on from whatever earlier runs have left in the items. */
  private final class Round {
    private final Driver driver;
    private final Window window;
    private final Http http;
    private final LineWriter versioned;
    private final LineWriter added;
    private final LineWriter expected;
    private final long firstVersion = System.currentTimeMillis() * 1000;
    private final AtomicLong version = new AtomicLong(firstVersion);
    private final AtomicLong adds = new AtomicLong();
    private final AtomicLongArray increments = new AtomicLongArray(ITEMS);

    Round(Driver driver, Window window) {
      this.driver = driver;
      this.window = window;
      http = driver.target().http();
      versioned = new LineWriter(http, "source=versioned");
      added = new LineWriter(http, "source=added");
      expected = new LineWriter(http, "source=expected");
    }

    void run() {
      new LineWriter(http, "source=catalog")
          .send(
              forAll(item ->
                  line(item, "catalog")
                      .put("version", 1)
                      .set("fields", JsonMapper.shared().createObjectNode())));
      String fence = Fences.take(http);
      loadFile(fence);
      try (Tasks tasks = new Tasks()) {
        tasks.start(() -> repeat(BULK_GAP.toNanos(), _ -> loadFile(fence)));
        for (int number = 0; number < WRITERS; number++) {
          String writer = "w" + number + "-" + firstVersion;
          tasks.start(() -> repeat(gapNanos, _ -> put()));
          tasks.start(() -> repeat(gapNanos, new Adder(writer + "-add")));
          tasks.start(() -> repeat(gapNanos, new Swapper(writer + "-expect")));
        }
      }
      loadFile(fence);
      Fences.awaitSearchable(http);
      IntStream.range(0, ITEMS).forEach(this::check);
      Measurement measurement = window.measurement();
      measurement.count("hot_writes", versioned.writes() + added.writes() + expected.writes());
      measurement.figure(ATTEMPTS + "versions", versioned.attemptsPerWrite());
      measurement.figure(ATTEMPTS + "add", added.attemptsPerWrite());
      measurement.figure(ATTEMPTS + "expect", expected.attemptsPerWrite());
    }

    /**
     * Tells the step how many ticks have passed since it last ran: more than one if it was slow.
     */
    private void repeat(long tickNanos, LongConsumer step) {
      long start = System.nanoTime();
      long ticks = 0;
      do {
        Tasks.sleepUntil(start + ticks * tickNanos);
        long due = (System.nanoTime() - start) / tickNanos + 1 - ticks;
        step.accept(due);
        ticks += due;
      } while (!window.timeIsUp());
    }

    private void loadFile(String fence) {
      new LineWriter(http, "bulk=hot")
          .send(
              forAll(item ->
                  withCount(line(item, VERSIONED).put("version", firstVersion), "fields", 0)));
      List<ObjectNode> rows = new ArrayList<>();
      for (String group : List.of(ADDED, EXPECTED)) {
        rows.addAll(forAll(item -> withCount(line(item, group), "fields", 0)));
      }
      new LineWriter(http, "bulk=hot&as_of=" + fence).send(rows);
    }

    private void put() {
      long next = version.incrementAndGet();
      versioned.send(
          forAll(item ->
              withCount(
                  line(item, VERSIONED).put("version", next), "fields", next - firstVersion)));
    }

    private void check(int item) {
      JsonNode groups = Fences.insist(http, "/v1/items/" + id(item)).path("groups");
      new TreeMap<>(
              Map.of(
                  VERSIONED,
                  version.get() - firstVersion,
                  ADDED,
                  adds.get(),
                  EXPECTED,
                  increments.get(item)))
          .forEach((group, sum) -> {
            long served = groups.path(group).at("/fields/count").asLong(-1);
            driver
                .findings()
                .require(
                    Check.FINAL_STATE_IS_ACKNOWLEDGED,
                    served == sum,
                    () ->
                        "%s of %s is %d, and %d was acknowledged"
                            .formatted(group, id(item), served, sum));
          });
    }

    private final class Adder implements LongConsumer {
      private final String writer;
      private long seq;

      Adder(String writer) {
        this.writer = writer;
      }

      @Override
      public void accept(long amount) {
        added.send(
            forAll(item ->
                withCount(
                    line(item, ADDED).put("writer", writer).put("seq", ++seq), "add", amount)));
        adds.addAndGet(amount);
      }
    }

    /**
     * Adds by compare-and-swap. A conflict tells it the current value, so it tries again at once.
     */
    private final class Swapper implements LongConsumer {
      private final String writer;
      private final JsonNode[] versions = new JsonNode[ITEMS];
      private final long[] counts = new long[ITEMS];
      private long seq;

      Swapper(String writer) {
        this.writer = writer;
        Arrays.fill(versions, JsonMapper.shared().nullNode());
      }

      @Override
      public void accept(long amount) {
        List<Integer> open = IntStream.range(0, ITEMS).boxed().toList();
        while (!open.isEmpty()) {
          List<JsonNode> answers =
              expected.send(open.stream().map(item -> swap(item, amount)).toList());
          List<Integer> lost = new ArrayList<>();
          for (int line = 0; line < open.size(); line++) {
            int item = open.get(line);
            JsonNode answer = answers.get(line);
            if (answer.path("outcome").asString().equals("conflict")) {
              lost.add(item);
              counts[item] = answer.at("/fields/count").asLong(0);
            } else {
              counts[item] += amount;
              increments.addAndGet(item, amount);
            }
            // The answer to a resend may name a later version than the write's own.
            boolean known =
                answer.has("version") && !answer.path("outcome").asString().equals("duplicate");
            versions[item] = known ? answer.path("version") : JsonMapper.shared().nullNode();
          }
          open = lost;
        }
      }

      private ObjectNode swap(int item, long amount) {
        ObjectNode line = line(item, EXPECTED).put("writer", writer).put("seq", ++seq);
        return withCount(line.set("expect", versions[item]), "fields", counts[item] + amount);
      }
    }
  }
}
