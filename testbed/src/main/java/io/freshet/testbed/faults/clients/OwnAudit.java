package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.faults.check.Findings;
import io.freshet.testbed.load.Http;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Asks the cluster what its own audit says. That audit repairs what it finds, so a wrong record
 * could be gone before the final pass reads it. It also reaches replicas that no gateway happened
 * to ask.
 */
public final class OwnAudit {
  /** The audit of a lookup is left out: it may rightly be ahead of an announcement that is late. */
  private static final List<String> REPAIRS =
      List.of(
          "freshet_audit_differences_total ", "freshet_source_audit_repaired{group=\"table\"} ");

  private final Http http;
  private final Findings findings;

  public OwnAudit(Http http, Findings findings) {
    this.http = http;
    this.findings = findings;
  }

  public void run() {
    int live = 0;
    for (int node = 0; node < http.nodes(); node++) {
      Http.Reply metrics = http.get(node, "/metrics");
      if (metrics.isOk()) {
        live = node;
        checkRepairs(node, new String(metrics.body(), UTF_8));
      }
    }
    String query = "";
    do {
      JsonNode page = http.call(live, "POST", "/v1/audit" + query, new byte[0]).require("audit");
      page.path("replicas")
          .valueStream()
          .filter(replica -> !replica.path("differences").isEmpty())
          .forEach(
              replica -> findings.add(Findings.Promise.CONVERGES, "the audit found " + replica));
      query = page.hasNonNull("cursor") ? "?cursor=" + page.path("cursor").asString() : "";
    } while (!query.isEmpty());
  }

  private void checkRepairs(int node, String metrics) {
    metrics
        .lines()
        .filter(line -> REPAIRS.stream().anyMatch(line::startsWith))
        .filter(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))) > 0)
        .forEach(line -> findings.add(Findings.Promise.CONVERGES, "node " + node + " has " + line));
  }
}
