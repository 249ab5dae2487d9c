package io.freshet.testbed.bench;

import com.google.common.math.Quantiles;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.peer.SolrEngine;
import io.freshet.testbed.peer.SolrNode;
import io.freshet.testbed.text.Contestant;
import io.freshet.testbed.text.Contestant.Round;
import io.freshet.testbed.text.Corpus;
import io.freshet.testbed.text.FreshetEngine;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/**
 * Searches on one node of Freshet and one of Solr. Both stay up on the same cores, and take turns.
 *
 * @param length how long each figure is measured, in all its rounds
 */
record SolrContest(LocalOptions local, Duration length, Consumer<String> progress) {
  private static final int ROUNDS = 3;

  private static final String FRESHET = "freshet";
  private static final String SOLR = "solr";

  /** Adds its figures to the result, and its rows to the table. A wrong answer ends it. */
  void run(Path solrHome, Corpus corpus, ObjectNode result, PrintWriter table) throws IOException {
    List<String> cpus = local.cpus(progress).stream().limit(1).toList();
    try (Scratch scratch = local.scratch();
        LocalCluster node =
            local.builder(scratch, progress).nodes(1).yaml(FreshetEngine.CONFIGURATION).start();
        SolrNode solr = new SolrNode(solrHome, scratch.path(), cpus);
        Contestant ours =
            new Contestant(
                new FreshetEngine(),
                node.url(0),
                corpus,
                () -> Cpus.used(node.handles()).getFirst().cpu());
        Contestant theirs =
            new Contestant(
                new SolrEngine(),
                solr.start(),
                corpus,
                () -> Cpus.used(solr.handles()).getFirst().cpu())) {
      Map<String, Contestant> sides = new LinkedHashMap<>();
      sides.put(FRESHET, ours);
      sides.put(SOLR, theirs);
      sides.values().forEach(Contestant::load);
      ObjectNode details = result.withObjectProperty("details").putObject("text_searches");
      details.put("distinct_lines", corpus.distinctLines());
      table.printf("%n%-26s %12s %12s %9s%n", "", "Freshet", "Solr", "times");
      for (boolean withUpdates : new boolean[] {false, true}) {
        Map<String, List<Round>> rounds = takeTurns(sides, withUpdates);
        double first = median(rounds.getOrDefault(FRESHET, List.of()));
        double second = median(rounds.getOrDefault(SOLR, List.of()));
        rounds.forEach((side, all) -> describe(details, side, withUpdates, all));
        Measurement.put(
            result, withUpdates ? "solr_updated_query_ratio" : "solr_query_ratio", first / second);
        table.printf(
            "%-26s %,12.0f %,12.0f %9.2f%n",
            withUpdates ? "the same beside updates" : "searches per second",
            first,
            second,
            first / second);
      }
    }
  }

  private Map<String, List<Round>> takeTurns(Map<String, Contestant> sides, boolean withUpdates) {
    sides.forEach((side, contestant) -> warmUp(side, contestant, withUpdates));
    Map<String, List<Round>> rounds = new LinkedHashMap<>();
    for (int turn = 0; turn < ROUNDS; turn++) {
      sides.forEach((side, contestant) -> {
        Round round = contestant.run(length.dividedBy(ROUNDS), withUpdates);
        rounds.computeIfAbsent(side, _ -> new ArrayList<>()).add(round);
        progress.accept(
            "%-7s %,7.0f searches/s, %,.0f us of CPU each, %,.0f updates/s"
                .formatted(
                    side, round.searchesPerSecond(), round.cpuMicros(), round.updatesPerSecond()));
      });
    }
    return rounds;
  }

  private void warmUp(String side, Contestant contestant, boolean withUpdates) {
    Plateau plateau =
        Plateau.reach(
            slice -> Math.round(contestant.run(slice, withUpdates).searchesPerSecond()),
            contestant::cpuSeconds);
    progress.accept(side + " " + plateau);
  }

  private static void describe(
      ObjectNode details, String side, boolean withUpdates, List<Round> rounds) {
    for (Round round : rounds) {
      ObjectNode figures = details.withArrayProperty(side).addObject().put("updated", withUpdates);
      Measurement.put(figures, "searches_per_second", round.searchesPerSecond());
      Measurement.put(figures, "cpu_microseconds", round.cpuMicros());
      Measurement.put(figures, "updates_per_second", round.updatesPerSecond());
    }
  }

  private static double median(List<Round> rounds) {
    return Quantiles.median().compute(rounds.stream().map(Round::searchesPerSecond).toList());
  }
}
