package io.freshet.testbed.faults;

import com.google.common.net.HostAndPort;
import io.freshet.control.CollectionId;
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
 * @param withCollections whether a {@link SecondCollection} is checked too
 */
record LocalTrial(
    List<Fault> faults,
    Nodes.Layout layout,
    Trial.Load load,
    Duration hold,
    boolean timed,
    boolean withCollections) {
  LocalTrial(
      List<Fault> faults, Nodes.Layout layout, Trial.Load load, Duration hold, boolean timed) {
    this(faults, layout, load, hold, timed, false);
  }

  /** Strikes with the faults in turn. If a promise breaks, the history is saved beside the logs. */
  Trial.Result run(Path dir, Consumer<String> progress) throws IOException {
    try (Outside outside =
            new Outside(
                HostAndPort.fromHost("127.0.0.1"), load.features().contains(Feature.CONNECTORS));
        Nodes nodes = new Nodes(dir, layout, faults, configuration(outside));
        Trial trial =
            new Trial(
                withCollections ? nodes.access().in(CollectionId.DEFAULT.name()) : nodes.access(),
                outside,
                dir,
                nodes.disks());
        SecondCollection second = withCollections ? new SecondCollection(trial, load, dir) : null) {
      BiConsumer<String, List<Integer>> note =
          (what, victims) -> {
            long time = trial.recorder.note(what, victims).start();
            if (second != null) {
              second.note(what, victims);
            }
            progress.accept(
                "  %10s %s %s"
                    .formatted(Event.seconds(time), what, victims.isEmpty() ? "" : victims));
          };
      Nemesis nemesis = new Nemesis(nodes, outside, trial.operator, note, load.seed(), hold);
      nemesis.awaitHealth();
      if (faults.contains(Fault.KILL_BUILDER)) {
        trial.loadFirst(load.seed(), nemesis::killBuilder);
      }
      Duration expected = hold.plusSeconds(15).multipliedBy(faults.size());
      boolean isTimed = timed && faults.stream().allMatch(Fault::isTimed);
      Trial.Result result =
          trial.run(
              load,
              expected,
              isTimed,
              traffic -> {
                Consumer<Fault> strike =
                    fault -> nemesis.strike(fault, traffic, trial.crowd, trial.lateSender);
                if (second == null) {
                  faults.forEach(strike);
                } else {
                  strikeBeside(second, () -> second.start(expected, isTimed), strike);
                }
              });
      return second == null ? result : second.addTo(result);
    }
  }

  /**
   * A collection can be made only once an upgrade is finished, so a node is then killed once more.
   */
  private void strikeBeside(SecondCollection second, Runnable start, Consumer<Fault> strike) {
    try {
      boolean upgrades = faults.stream().anyMatch(Fault::changesRelease);
      if (upgrades) {
        faults.forEach(strike);
      }
      start.run();
      (upgrades ? List.of(Fault.KILL_CONTROL_LEADER) : faults).forEach(strike);
    } finally {
      second.endLoad();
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
