package io.freshet.testbed.faults;

import com.google.common.net.HostAndPort;
import io.freshet.testbed.load.Http;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A trial on a new cluster of local processes.
 *
 * @param rate live changes a second
 * @param hold how long each fault lasts
 * @param timed whether freshness is judged, where the faults leave it promised
 */
record LocalTrial(
    List<Fault> faults, Nodes.Layout layout, long seed, int rate, Duration hold, boolean timed) {

  /** Strikes with the faults in turn. If a promise breaks, the history is saved beside the logs. */
  Trial.Result run(Path dir, Consumer<String> progress) throws IOException {
    boolean relayed = faults.stream().anyMatch(Fault::needsRelay);
    try (LaggingSource source = new LaggingSource(HostAndPort.fromHost("127.0.0.1"));
        Nodes nodes = new Nodes(dir, layout, relayed, Group.configuration(source.url()));
        Http http = nodes.connect()) {
      Recorder recorder = new Recorder(http, source);
      Trial trial = new Trial(http, recorder);
      BiConsumer<String, List<Integer>> note =
          (what, victims) -> {
            long time = recorder.note(what, victims).start();
            progress.accept(
                "  %10s %s %s"
                    .formatted(Event.seconds(time), what, victims.isEmpty() ? "" : victims));
          };
      Nemesis nemesis = new Nemesis(nodes, trial, note, seed, hold);
      nemesis.awaitHealth();
      Trial.Result result =
          trial.run(
              seed,
              rate,
              hold.plusSeconds(15).multipliedBy(faults.size()),
              timed && faults.stream().allMatch(Fault::isTimed),
              clients -> faults.forEach(fault -> nemesis.strike(fault, clients)));
      if (!result.findings().broken().isEmpty()) {
        recorder.save(dir.resolve(FaultsCommand.HISTORY));
      }
      return result;
    }
  }
}
