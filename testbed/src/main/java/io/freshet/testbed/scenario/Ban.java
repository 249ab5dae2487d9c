package io.freshet.testbed.scenario;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.freshet.testbed.bench.RateSearch;
import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * One write bans a creator with 150,000 items, and the next lifts the ban, again and again. Each
 * must reach every item within 5 s, while the workload's own takedowns and edits stay fresh.
 */
public class Ban implements Scenario {
  /** The same with a node killed during the first ban. Then only the result is judged. */
  public static final class WithCrash extends Ban {
    public WithCrash() {
      super(true);
    }
  }

  /** One ban, beside any load. A lift goes as bulk work, and so has no such limit there. */
  public static class Once extends Ban {
    @Override
    public String name() {
      return "one-ban";
    }

    @Override
    boolean goesOn(Window window) {
      return false;
    }

    @Override
    boolean keptUp(Measurement measurement) {
      return true;
    }
  }

  /** One ban, while 20 other creators with as many items together change each second. */
  public static final class BesideBusyParents extends Once {
    private static final int BUSY_CREATORS = 20;
    private static final Duration HEAD_START = Duration.ofSeconds(5);

    @Override
    public String name() {
      return "ban-beside-busy-parents";
    }

    @Override
    public void prepare(Stage loaded) {
      for (int creator = 0; creator < BUSY_CREATORS; creator++) {
        upload(loaded, busy(creator), Math.ceilDiv(items, BUSY_CREATORS));
      }
      super.prepare(loaded);
    }

    @Override
    public void run(Driver driver, Window window) {
      LineWriter writer = new LineWriter(driver.target().http(), "source=accounts");
      AtomicBoolean over = new AtomicBoolean();
      try (Tasks beside = new Tasks()) {
        beside.start(() -> {
          while (!over.get()) {
            long now = System.currentTimeMillis();
            writer.send(
                IntStream.range(0, BUSY_CREATORS)
                    .mapToObj(creator -> line(busy(creator), "account", now, "state", "at" + now))
                    .toList());
            Tasks.sleep(Duration.ofSeconds(1));
          }
        });
        try {
          Tasks.sleep(HEAD_START);
          super.run(driver, window);
        } finally {
          over.set(true);
        }
      }
    }

    private static String busy(int creator) {
      return "busy" + creator + "x";
    }
  }

  private static final int FULL_ITEMS = 150_000;
  private static final int ITEMS_IN_A_BATCH = 1000;
  private static final int LOAD_CONNECTIONS = 4;
  private static final String CREATOR = "prolific";
  private static final String SLOWEST = "slowest_fan_out_seconds";
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final boolean crashes;
  private @Nullable Stage stage;
  int items;
  private long version;

  public Ban() {
    this(false);
  }

  private Ban(boolean crashes) {
    this.crashes = crashes;
  }

  @Override
  public String name() {
    return crashes ? "ban-with-crash" : "ban";
  }

  @Override
  public void setUp(double scale, Path folder) {
    items = (int) Math.ceil(FULL_ITEMS * scale);
  }

  @Override
  public String extraGroups() {
    return """
      upload:
        fields: {account: keyword}
      account:
        link: upload.account
        fields: {state: keyword}
        hide_when: {state: [banned]}
    """;
  }

  /** The creator's items have a title that no viewer looks for. */
  @Override
  public void prepare(Stage loaded) {
    stage = loaded;
    upload(loaded, CREATOR, items);
    awaitVisible(loaded.driver(), items, () -> {});
  }

  private static void upload(Stage loaded, String creator, int items) {
    LineWriter writer = new LineWriter(loaded.driver().target().http(), "source=uploads");
    try (Tasks requests = new Tasks(LOAD_CONNECTIONS)) {
      for (List<Integer> batch :
          Lists.partition(IntStream.range(0, items).boxed().toList(), ITEMS_IN_A_BATCH)) {
        requests.start(
            () -> writer.send(batch.stream().flatMap(item -> linesOf(creator, item)).toList()));
      }
    }
  }

  private static Stream<JsonNode> linesOf(String creator, int item) {
    return Stream.of(
        line(creator + item, "catalog", 1, "title", creator),
        line(creator + item, "upload", 1, "account", creator));
  }

  private static JsonNode line(String id, String group, long version, String field, String value) {
    ObjectNode line = JsonMapper.shared().createObjectNode();
    line.put("id", id).put("group", group).put("version", version);
    line.putObject("fields").put(field, value);
    return line;
  }

  @Override
  public void run(Driver driver, Window window) {
    LineWriter writer = new LineWriter(driver.target().http(), "source=accounts");
    AtomicInteger crashesLeft = new AtomicInteger(crashes ? 1 : 0);
    do {
      boolean banned = ++version % 2 == 1;
      long began = System.nanoTime();
      try (Tasks tasks = new Tasks()) {
        writer.send(List.of(line(CREATOR, "account", version, "state", banned ? "banned" : "ok")));
        awaitVisible(
            driver,
            banned ? 0 : items,
            () -> {
              if (crashesLeft.getAndSet(0) > 0) {
                tasks.start(() -> Crash.ofFirstShardsLeader(requireNonNull(stage)));
              }
            });
        window.timeSince("fan_out", began);
        window.measurement().figure(SLOWEST, (System.nanoTime() - began) / 1e9);
      }
    } while (goesOn(window));
    driver
        .findings()
        .require(
            Check.SCENARIO, crashesLeft.get() == 0, () -> "no ban was slow enough to interrupt");
  }

  boolean goesOn(Window window) {
    return !window.timeIsUp();
  }

  /** Whether the live changes were as fresh as this scenario asks. */
  boolean keptUp(Measurement measurement) {
    return RateSearch.isWithinLimits(measurement);
  }

  /**
   * Counts the creator's items until there are this many. The count must never move away.
   *
   * @param midway runs when the count is neither none nor all
   */
  private void awaitVisible(Driver driver, int wanted, Runnable midway) {
    ObjectNode search = JsonMapper.shared().createObjectNode().put("count", true).put("limit", 0);
    search.putObject("filter").put("upload.account", CREATOR);
    Http http = driver.target().http();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    long left = items;
    while (left > 0 && System.nanoTime() < deadline) {
      Tasks.sleep(Duration.ofMillis(50));
      Http.Reply reply = http.post(Http.ANY, "/v1/search", search);
      if (!reply.isPassingFailure()) {
        long now = Math.abs(reply.require("count the items").path("total").asLong() - wanted);
        driver.findings().require(Check.SCENARIO, now <= left, () -> "a fan-out went backwards");
        left = now;
        if (left > 0 && left < items) {
          midway.run();
        }
      }
    }
    driver.findings().require(Check.SCENARIO, left == 0, () -> "a fan-out never ended");
  }

  @Override
  public void judge(Driver driver, Measurement measurement) {
    double slowest = measurement.figure(SLOWEST);
    driver
        .findings()
        .require(
            Check.SCENARIO,
            crashes || (slowest <= LIMIT.toSeconds() && keptUp(measurement)),
            () ->
                "a fan-out took %.1f s, with freshness %s"
                    .formatted(slowest, measurement.freshness()));
  }
}
