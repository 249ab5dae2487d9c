package io.freshet.testbed.faults.strike;

import io.freshet.testbed.faults.clients.Operator;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A node that works, but badly. The status must name it, and stop doing so by itself. */
final class GreyFaults {
  private static final int NEIGHBOURS = 8;
  private static final Duration FROZEN = Duration.ofMillis(600);
  private static final Duration THAWED = Duration.ofMillis(20);
  private static final Pattern ALLOWED_CORES = Pattern.compile("Cpus_allowed_list:\\s*(\\S+)");

  private final Nodes nodes;
  private final Operator operator;
  private final Blows blows;
  private final Victims victims;

  GreyFaults(Nodes nodes, Operator operator, Blows blows, Victims victims) {
    this.nodes = nodes;
    this.operator = operator;
    this.blows = blows;
    this.victims = victims;
  }

  /** A leader is left about a ninth of one core, and must come to lead nothing. */
  void starve() throws IOException {
    int victim = victims.shardLeader();
    String cores = allowedCores();
    String core = cores.replaceFirst(".*\\D", "");
    String warning = "node " + nodes.address(victim) + " is slow";
    List<Process> neighbours = new ArrayList<>();
    blows.note("starve", victim);
    pin(victim, core);
    try {
      for (int i = 0; i < NEIGHBOURS; i++) {
        // In a session of its own it gets a share of its own, whatever the node's priorities. It
        // ends by itself if this program is killed.
        neighbours.add(
            new ProcessBuilder(
                    "setsid", "taskset", "-c", core, "sh", "-c", "while kill -0 $PPID; do :; done")
                .start());
      }
      awaitWarning(warning, true);
      operator.await("it to lead nothing", () -> leadsNothing(victim));
      blows.note("it leads nothing");
      blows.hold();
    } finally {
      neighbours.forEach(Process::destroyForcibly);
    }
    pin(victim, cores);
    blows.note("feed", victim);
    awaitWarning(warning, false);
  }

  /** Writes to one disk stand still for most of the time. */
  void slowDiskDown() throws IOException {
    int victim = nodes.withRole("staging").getFirst();
    Path disk = nodes.data(victim).resolve("..").toRealPath();
    String warning = "the disk of " + nodes.address(victim) + " is slow";
    blows.note("slow down the disk of", victim);
    operator.await(
        "status to say that " + warning,
        THAWED,
        () -> {
          freezeBriefly(disk);
          return warns(operator.status(), warning);
        });
    blows.note("mend the disk of", victim);
    awaitWarning(warning, false);
  }

  private static void freezeBriefly(Path disk) {
    try {
      LoopDisk.freeze(disk, true);
      Tasks.sleep(FROZEN);
      LoopDisk.freeze(disk, false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean leadsNothing(int node) {
    JsonNode shards = operator.status().path("shards");
    return !shards.isEmpty()
        && shards
            .valueStream()
            .map(shard -> shard.path("leader").asString(nodes.address(node)))
            .noneMatch(nodes.address(node)::equals);
  }

  private void awaitWarning(String warning, boolean wanted) {
    String what = "status " + (wanted ? "says" : "no longer says") + " that " + warning;
    operator.await(
        "the time when " + what,
        () -> {
          JsonNode status = operator.status();
          return status.has("warnings") && warns(status, warning) == wanted;
        });
    blows.note(what);
  }

  private static boolean warns(JsonNode status, String warning) {
    return status.path("warnings").toString().contains(warning);
  }

  private void pin(int node, String cores) throws IOException {
    // It fails for a thread that ends meanwhile, and the others are pinned by then or next time.
    String script =
        "for try in 1 2 3 4 5; do taskset -a -p -c $0 $1 >/dev/null && exit; done; false";
    Disks.run(List.of("sh", "-c", script, cores, Long.toString(nodes.pid(node))));
  }

  private static String allowedCores() throws IOException {
    return ALLOWED_CORES
        .matcher(Files.readString(Path.of("/proc/self/status")))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }
}
