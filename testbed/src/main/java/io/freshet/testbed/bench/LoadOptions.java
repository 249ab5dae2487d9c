package io.freshet.testbed.bench;

import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Phase;
import io.freshet.testbed.load.Plan;
import io.freshet.testbed.workload.Content;
import io.freshet.testbed.workload.Mix;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The flags that say what load is offered. */
final class LoadOptions {
  /** Quillmarket's peak of 80,000 changes a second, scaled to 50 of its 900 million items. */
  static final double SCALED_PEAK = 4444;

  enum Page {
    PLAIN,
    RESULTS
  }

  static final int CONNECTIONS = 12;
  static final int BULK_CONNECTIONS = 6;

  @Option(names = "--items", description = "Items in the index (default: ${DEFAULT-VALUE}).")
  int items = 500_000;

  @Option(
      names = "--rate",
      split = ",",
      converter = Rate.class,
      description = "Changes a second (default: 4444), or 'max'. Several rates are run in turn.")
  List<Double> rates = List.of(SCALED_PEAK);

  @Option(
      names = "--mix",
      description =
          "quillmarket (the default), text for catalog edits alone, long for texts of 1 to 60 KB,"
              + " or prose for those in sentences.")
  Mix mix = Mix.QUILLMARKET;

  @Option(
      names = "--full-vectors",
      description = "Gives embeddings a float's full precision, not four decimals.")
  boolean fullVectors;

  @Option(
      names = "--queries",
      split = ",",
      converter = Rate.class,
      description = "Queries a second (default: 100), or 'max'. Several are run in turn.")
  List<Double> queries = List.of(100.0);

  @Option(
      names = "--page",
      split = ",",
      description =
          "plain (the default), or results for facets and a count. Several are run in turn.")
  List<Page> pages = List.of(Page.PLAIN);

  @Option(
      names = "--fetch-every",
      paramLabel = "N",
      description = "One query in N fetches its hits, and the others ask for ids (default: 1).")
  int fetchEvery = 1;

  @Option(
      names = "--bulk",
      description = "Loads bulk rows beside the changes, as fast as they are admitted.")
  boolean bulk;

  @Option(names = "--bulk-rate", description = "As --bulk, at so many rows a second.")
  double bulkRate = Phase.FLAT_OUT;

  @Option(
      names = "--bulk-rows",
      description = "As --bulk, with so many rows. The run lasts until they are in.")
  long bulkRows = Driver.UNTIL_TIME_IS_UP;

  @Option(
      names = "--seconds",
      split = ",",
      description = "How long each rate is measured (default: 60). Several are used in turn.")
  List<Integer> seconds = List.of(60);

  @Option(
      names = "--warm-up",
      description = "Seconds of load before that (default: ${DEFAULT-VALUE}).")
  int warmUp = 15;

  @Option(names = "--seed", description = "Chooses all data (default: a fresh one).")
  long seed = freshSeed();

  @Option(
      names = "--open-load",
      description =
          "Leaves the cluster open during a first load of a million items a shard or more.")
  boolean openLoad;

  @Option(names = "--no-vectors", description = "Stores embeddings without indexing them.")
  boolean noVectors;

  @Option(
      names = "--probes",
      description = "Freshness probes a second for each source (default: 10).")
  double probes = Phase.DEFAULT_PROBES;

  @Option(
      names = "--direct-every",
      paramLabel = "N",
      description =
          "Also times one probe in N by searching for its value from when it was sent (default: none).")
  int directEvery;

  @Option(
      names = "--connections",
      description = "Batches of live changes in flight (default: ${DEFAULT-VALUE}).")
  int connections = CONNECTIONS;

  @Option(
      names = "--viewers",
      description =
          "With --queries max, those in flight for each node (default: ${DEFAULT-VALUE}).")
  int viewers = Plan.VIEWERS;

  @Option(names = "--parts", description = "How many load machines share the run.")
  int parts = 1;

  @Option(names = "--part", description = "Which of them this is, from 0.")
  int part;

  static long freshSeed() {
    return ThreadLocalRandom.current().nextInt(1_000_000_000);
  }

  Plan plan() {
    return new Plan(seed, items, part, parts, connections, viewers, Content.of(mix, fullVectors));
  }

  boolean hasBulk() {
    return bulk || bulkRate != Phase.FLAT_OUT || bulkRows != Driver.UNTIL_TIME_IS_UP;
  }

  /** At a set rate, enough for a second's rows, so that only the cluster can fall short of it. */
  int bulkConnections() {
    return bulkRate == Phase.FLAT_OUT
        ? BULK_CONNECTIONS
        : Math.max(BULK_CONNECTIONS, (int) (bulkRate / parts / Plan.BATCH));
  }

  /** One for each place in the longest list. A shorter list repeats its last value. */
  List<Phase> phases() {
    int count = Stream.of(rates, queries, pages, seconds).mapToInt(List::size).max().orElseThrow();
    return IntStream.range(0, count)
        .mapToObj(place ->
            new Phase(
                mix,
                at(rates, place),
                at(queries, place),
                at(rates, place) == 0 ? 0 : probes,
                !noVectors,
                fetchEvery,
                at(pages, place) == Page.RESULTS,
                Duration.ofSeconds(warmUp),
                Duration.ofSeconds(at(seconds, place))))
        .toList();
  }

  private static <T> T at(List<T> values, int place) {
    return values.get(Math.min(place, values.size() - 1));
  }

  static final class Rate implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      return text.equals("max") ? Phase.FLAT_OUT : Double.parseDouble(text);
    }
  }
}
