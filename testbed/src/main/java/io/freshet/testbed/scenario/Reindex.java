package io.freshet.testbed.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Every item is indexed again beside the live load. It must be as fast as the first load, leave
 * live changes fresh, and switch without a failed query.
 */
public class Reindex implements Scenario {
  /** The same with a node killed a third of the way. Then only the result is judged. */
  public static final class WithCrash extends Reindex {
    public WithCrash() {
      super(true);
    }
  }

  private static final String CHANGE = "/v1/config/change";
  private static final String ITEMS_PER_SECOND = "reindexed_items_per_second";
  private static final Duration PATIENCE = Duration.ofHours(1);
  private static final int CRASH_AT_PERCENT = 33;

  private final boolean crashes;
  private @Nullable Stage stage;
  private boolean phrases;

  public Reindex() {
    this(false);
  }

  private Reindex(boolean crashes) {
    this.crashes = crashes;
  }

  @Override
  public String name() {
    return crashes ? "reindex-with-crash" : "reindex";
  }

  @Override
  public void prepare(Stage loaded) {
    stage = loaded;
  }

  @Override
  public void run(Driver driver, Window window) {
    Http http = driver.target().http();
    long began = System.nanoTime();
    JsonNode plan =
        http.call(0, "PUT", "/v1/config", nextYaml().getBytes(UTF_8)).require("start the rebuild");
    boolean crashDue = crashes;
    try (Tasks tasks = new Tasks()) {
      JsonNode change = Fences.insist(http, CHANGE);
      while (change.has("building") && System.nanoTime() - began < PATIENCE.toNanos()) {
        if (crashDue && change.path("building").path("percent").asInt() >= CRASH_AT_PERCENT) {
          crashDue = false;
          tasks.start(() -> Crash.ofFirstShardsLeader(requireNonNull(stage)));
        }
        Tasks.sleep(Duration.ofMillis(100));
        change = Fences.insist(http, CHANGE);
      }
      double seconds = (System.nanoTime() - began) / 1e9;
      window.measurement().figure("reindex_seconds", seconds);
      window.measurement().figure(ITEMS_PER_SECOND, driver.plan().items() / seconds);
      String ending = change.toString();
      require(driver, change.path("index").equals(plan.path("index")), "no switch: " + ending);
      require(driver, !crashDue, "the build ended before a node was killed; use more items");
      while (!change.path("state").asString().equals("settled") && !change.has("building")) {
        Tasks.sleep(Duration.ofMillis(100));
        change = Fences.insist(http, CHANGE);
      }
    }
  }

  /** Word positions of the descriptions come and go. The checks' answers stay the same. */
  private String nextYaml() {
    phrases = !phrases;
    ObjectNode root = (ObjectNode) YAMLMapper.shared().readTree(requireNonNull(stage).yaml());
    root.withObject("/groups/catalog/fields/description").put("phrases", phrases);
    return YAMLMapper.shared().writeValueAsString(root);
  }

  @Override
  public void judge(Driver driver, Measurement measurement) {
    if (crashes) {
      return;
    }
    double loaded = requireNonNull(stage).loadedItemsPerSecond();
    require(
        driver,
        measurement.figure(ITEMS_PER_SECOND) >= loaded,
        "the reindex was slower than the first load's %.0f items a second".formatted(loaded));
    Scenario.requireFresh(driver, measurement, "the reindex");
    require(driver, measurement.count(Measurement.FAILED_QUERIES) == 0, "queries failed");
  }

  private static void require(Driver driver, boolean holds, String otherwise) {
    driver.findings().require(Check.SCENARIO, holds, () -> otherwise);
  }
}
