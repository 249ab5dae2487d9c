package io.freshet.testbed.bench;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.runtime.Defence;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.ModerationSource;
import io.freshet.testbed.load.Window;
import io.freshet.testbed.workload.Catalogue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A failure that appears at scale, staged beside live traffic. Scenarios are found by {@link
 * java.util.ServiceLoader}, so constructors must be cheap.
 */
public interface Scenario extends AutoCloseable {
  /**
   * A cluster that has its items.
   *
   * @param cluster null unless this command started the nodes
   * @param loadedItemsPerSecond how fast the first load went; 0 if an earlier run made it
   */
  record Stage(
      Driver driver, String yaml, @Nullable LocalCluster cluster, double loadedItemsPerSecond) {}

  /** The value of {@code --scenario}. */
  String name();

  /** What beats the failure, if one thing does. Without it, a check must fail. */
  default @Nullable Defence defence() {
    return null;
  }

  /** Names this machine as the nodes reach it, if they can. It is called before {@link #setUp}. */
  default void listenOn(String host) {}

  /**
   * Starts what the scenario needs, before the cluster starts.
   *
   * @param scale 1 at full size
   * @param folder its own, and deleted with the cluster
   */
  default void setUp(double scale, Path folder) throws IOException {}

  /** The service to look moderation up in, if the scenario brings its own. */
  default @Nullable ModerationSource moderation(Catalogue catalogue) {
    return null;
  }

  /** Groups to add to the configuration: lines of YAML, indented by two spaces. */
  default String extraGroups() {
    return "";
  }

  /** Flags for the nodes, if this command starts them. */
  default List<String> nodeFlags() {
    return List.of();
  }

  /** Runs after the first load, before anything is measured. */
  default void prepare(Stage stage) {}

  /**
   * Stages the failure. Live traffic goes on until this returns and the window's time is up.
   * Figures go to the window's measurement, and verdicts to the driver's findings.
   */
  void run(Driver driver, Window window);

  /** Judges the finished phase, when all its probes have been seen. */
  void judge(Driver driver, Measurement measurement);

  /**
   * Fails the run unless live changes stayed fresh.
   *
   * @param work what they would have fallen behind, such as "the flood"
   */
  static void requireFresh(Driver driver, Measurement measurement, String work) {
    driver
        .findings()
        .require(
            Check.SCENARIO,
            RateSearch.isWithinLimits(measurement),
            () -> "live changes fell behind " + work + ": " + measurement.freshness());
  }

  @Override
  default void close() {}
}
