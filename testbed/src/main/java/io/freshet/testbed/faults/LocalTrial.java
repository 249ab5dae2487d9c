package io.freshet.testbed.faults;

import com.google.common.net.HostAndPort;
import io.freshet.testbed.faults.clients.Feature;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.outside.Outside;
import io.freshet.testbed.faults.strike.Fault;
import io.freshet.testbed.faults.strike.Nemesis;
import io.freshet.testbed.faults.strike.Nodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A trial on a new cluster of local processes.
 *
 * @param hold how long each fault lasts
 * @param timed whether freshness is judged, where the faults leave it promised
 */
record LocalTrial(
    List<Fault> faults, Nodes.Layout layout, Trial.Load load, Duration hold, boolean timed) {

  /** Strikes with the faults in turn. If a promise breaks, the history is saved beside the logs. */
  Trial.Result run(Path dir, Consumer<String> progress) throws IOException {
    try (Outside outside =
            new Outside(
                HostAndPort.fromHost("127.0.0.1"), load.features().contains(Feature.CONNECTORS));
        Nodes nodes = new Nodes(dir, layout, faults, configuration(outside));
        Trial trial = new Trial(nodes.access(), outside, dir, nodes.disks())) {
      BiConsumer<String, List<Integer>> note =
          (what, victims) -> {
            long time = trial.recorder.note(what, victims).start();
            progress.accept(
                "  %10s %s %s"
                    .formatted(Event.seconds(time), what, victims.isEmpty() ? "" : victims));
          };
      Nemesis nemesis = new Nemesis(nodes, outside, trial.operator, note, load.seed(), hold);
      nemesis.awaitHealth();
      if (faults.contains(Fault.KILL_BUILDER)) {
        trial.loadFirst(load.seed(), nemesis::killBuilder);
      }
      return trial.run(
          load,
          hold.plusSeconds(15).multipliedBy(faults.size()),
          timed && faults.stream().allMatch(Fault::isTimed),
          traffic ->
              faults.forEach(
                  fault -> nemesis.strike(fault, traffic, trial.crowd, trial.lateSender)));
    }
  }

  private String configuration(Outside outside) {
    String yaml = outside.configuration(load.workload());
    Path earlier = layout.earlier();
    // 0.1.0 cannot turn off a lookup's audit. Only reused ids need this lookup, and an upgrade
    // leaves them out.
    return earlier != null && Files.exists(earlier.resolve("freshet-server-0.1.0.jar"))
        ? Group.withoutOwnersLookup(yaml)
        : yaml;
  }
}
