package io.freshet.testbed.load;

import io.freshet.testbed.sources.Certificates;
import io.freshet.testbed.workload.Mix;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the load against a stand-in inside this process, so that the JVM has compiled it before any
 * clock starts. Nothing reaches the cluster, and the figures and findings are thrown away.
 */
public final class Rehearsal {
  private static final int ITEMS = 500;
  private static final int GATEWAYS = 3;
  private static final int CONNECTIONS = 4;
  private static final double CHANGES_A_SECOND = 10_000;

  /** On a slow machine the time may all go to the first handshakes, so it lasts for these too. */
  private static final int LEAST_QUERIES = 2000;

  private Rehearsal() {}

  /**
   * @param tlsFolder where to keep a certificate, if the real load will use TLS
   */
  public static Measurement run(Duration length, @Nullable Path tlsFolder) {
    Certificates tls = tlsFolder == null ? null : Certificates.issue(tlsFolder, "127.0.0.1");
    Plan plan = new Plan(0, ITEMS, 0, 1, CONNECTIONS);
    try (StandInCluster standIn = new StandInCluster(tls);
        Http http = connect(standIn.url(), tls)) {
      Driver driver =
          new Driver(plan, new FreshetTarget(http, plan.catalogue(), true), List::of, null);
      driver.setPatience(Duration.ZERO);
      driver.load();
      driver.prepareProbes();
      http.openConnections();
      Phase phase =
          new Phase(
              Mix.QUILLMARKET,
              CHANGES_A_SECOND,
              Phase.FLAT_OUT,
              Phase.DEFAULT_PROBES,
              true,
              1,
              false,
              Duration.ZERO,
              length);
      return driver.run(
          phase,
          window -> {
            Measurement done = window.measurement();
            while (!window.timeIsUp()
                || done.count(Measurement.QUERIES) + done.count(Measurement.FAILED_QUERIES)
                    < LEAST_QUERIES) {
              driver.bulkLoad(window, ITEMS, 1);
              shakeHands(standIn.url(), tls);
            }
          });
    }
  }

  /** A new client makes new connections, which the real load will do whenever it falls behind. */
  private static void shakeHands(String url, @Nullable Certificates tls) {
    try (Http http = connect(url, tls)) {
      http.openConnections();
    }
    Tasks.sleep(Duration.ofMillis(100));
  }

  private static Http connect(String url, @Nullable Certificates tls) {
    return new Http(
        Collections.nCopies(GATEWAYS, url),
        tls == null ? null : tls.authority(),
        "rehearsal",
        Duration.ofSeconds(30));
  }
}
