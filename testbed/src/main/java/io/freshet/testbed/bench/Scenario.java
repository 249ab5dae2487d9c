package io.freshet.testbed.bench;

import io.freshet.runtime.Defence;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.ModerationSource;
import io.freshet.testbed.load.Window;
import io.freshet.testbed.workload.Catalogue;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A failure that appears at scale, staged beside live traffic. Scenarios are found by {@link
 * java.util.ServiceLoader}, so constructors must be cheap.
 */
public interface Scenario extends AutoCloseable {
  /** The value of {@code --scenario}. */
  String name();

  /** What beats the failure. Without it, a check must fail. */
  Defence defence();

  /**
   * Starts what the scenario needs, before the cluster starts.
   *
   * @param scale 1 at full size
   * @param folder its own, and deleted with the cluster
   */
  void setUp(double scale, Path folder) throws IOException;

  /** The service to look moderation up in, if the scenario brings its own. */
  default @Nullable ModerationSource moderation(Catalogue catalogue) {
    return null;
  }

  /** Groups to add to the configuration: lines of YAML, indented by two spaces. */
  default String extraGroups() {
    return "";
  }

  /**
   * Stages the failure. Live traffic goes on until this returns and the window's time is up.
   * Figures go to the window's measurement, and verdicts to the driver's findings.
   */
  void run(Driver driver, Window window);

  /** Judges the finished phase, when all its probes have been seen. */
  void judge(Driver driver, Measurement measurement);

  @Override
  default void close() {}
}
