package io.freshet.testbed.bench;

import com.google.common.net.HostAndPort;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags for a run against a cluster that is already there. */
final class RemoteOptions extends ClusterOptions {
  @Option(
      names = "--configure",
      description = "First replaces the cluster's configuration with Quillmarket's.")
  boolean configure;

  @Option(
      names = "--lookup-address",
      description =
          "This machine's host, or host:port, at which the nodes can look moderation up. It needs --configure.")
  @Nullable String lookupAddress;

  @Option(names = "--load-only", description = "Loads the items, and stops.")
  boolean loadOnly;

  @Option(
      names = "--resume",
      paramLabel = "CHANGE",
      split = ",",
      description =
          "Skips the load, and goes on from the next change that an earlier run with the same seed,"
              + " items, part and mix printed: 0 after --load-only. To change --parts, list what every part printed.")
  @Nullable List<Long> resume;

  @Option(
      names = "--start-at",
      description = "When the parts start together, such as 2030-01-31T12:00:00Z.")
  @Nullable Instant startAt;

  @Option(
      names = "--await-ready",
      description =
          "Waits up to ten minutes for a cluster that is down, and starts when every node is ready.")
  boolean awaitReady;

  /** Asks only for health, so that the nodes stay as cold as they were. */
  static void awaitReady(Http http) {
    long deadline = System.nanoTime() + Duration.ofMinutes(10).toNanos();
    try (Tasks nodes = new Tasks()) {
      for (int each = 0; each < http.nodes(); each++) {
        int node = each;
        nodes.start(() -> {
          Http.Reply reply = http.get(node, "/health/ready");
          while (!reply.isOk() && System.nanoTime() < deadline) {
            Tasks.sleep(Duration.ofMillis(100));
            reply = http.get(node, "/health/ready");
          }
          reply.require("find node " + node + " ready");
        });
      }
    }
  }

  /** Where the stand-in for the moderation service listens; null if no node could reach it. */
  @Nullable HostAndPort lookupListener() {
    if (lookupAddress != null) {
      return HostAndPort.fromString(lookupAddress);
    }
    return isRemote() ? null : HostAndPort.fromHost("127.0.0.1");
  }
}
