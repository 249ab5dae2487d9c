package io.freshet.testbed.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The counts and times of one phase. Those of several load machines can be added up. */
public final class Measurement {
  /** Counter: live changes that were acknowledged. */
  public static final String CHANGES = "changes";

  public static final String BULK_ROWS = "bulk_rows";
  public static final String QUERIES = "queries";
  public static final String FAILED_QUERIES = "failed_queries";

  /** Counter: the further gateways that viewers' queries went to, when one was late or away. */
  public static final String REPEATED_QUERIES = "repeated_queries";

  public static final String CHECKED_QUERIES = "checked_queries";
  public static final String CHECKED_HITS = "checked_hits";
  public static final String PROBE_SEARCHES = "probe_searches";

  /** Counter: changes that were due, and that the cluster was too far behind to be offered. */
  public static final String UNSENT = "unsent_changes";

  /** Figure: how long the window was open. */
  public static final String SECONDS = "seconds";

  public static final String OFFERED = "offered_changes_per_second";

  /** Figure: the share of all changes that fell to this part, if there are several. */
  public static final String PART_SHARE = "part_share_of_changes";

  /** Figure: the cores that all nodes together kept busy. */
  public static final String NODE_CORES = "node_cores_busy";

  public static final String LOAD_CORES = "load_cores_busy";

  /** Time: from when a batch's oldest change was due until the whole batch was acknowledged. */
  public static final String ACKNOWLEDGEMENT = "acknowledgement";

  /** Freshness without the wait before the acknowledgement, which an overload makes long. */
  public static final String AFTER_ACKNOWLEDGEMENT = "after_acknowledgement";

  public static final String QUERY = "query";

  /** Time: the part of a query's time that passed inside the load, before it was sent. */
  public static final String QUERY_UNSENT = "query_before_sending";

  /** Time: the part of a checked query's time that its gateway reported. */
  public static final String QUERY_IN_GATEWAY = "query_in_gateway";

  /** The start of the name of each source's time. */
  public static final String FRESHNESS = "freshness.";

  /** The same for the probes that are also {@linkplain DirectProbes searched for directly}. */
  public static final String DIRECT_FRESHNESS = "direct.";

  private static final int PERIOD_SECONDS = 10;

  /** A summary of times, in milliseconds. */
  public record Times(long count, double p50, double p99, double max) {}

  private final SortedMap<String, Long> counters = new ConcurrentSkipListMap<>();
  private final SortedMap<String, Double> figures = new ConcurrentSkipListMap<>();
  private final SortedMap<String, String> examples = new ConcurrentSkipListMap<>();
  private final SortedMap<String, Histogram> microseconds = new ConcurrentSkipListMap<>();

  /** For each kind of time, the worst milliseconds of what was due in each second. */
  private final SortedMap<String, SortedMap<Integer, Double>> timeline =
      new ConcurrentSkipListMap<>();

  /** The queries' microseconds again, by the period in which they were due. */
  private final SortedMap<Integer, Histogram> queryPeriods = new ConcurrentSkipListMap<>();

  /** How many of the queries that were due in each second failed. */
  private final SortedMap<Integer, Long> failedQueries = new ConcurrentSkipListMap<>();

  void countFailedQueries(int second, long amount) {
    failedQueries.merge(second, amount, Long::sum);
  }

  public void count(String name, long amount) {
    counters.merge(name, amount, Long::sum);
  }

  /** Notes a figure. Of several with one name, the highest is kept. */
  public void figure(String name, double value) {
    figures.merge(name, value, Math::max);
  }

  /** Keeps the first message for a counter of failures. */
  void example(String counter, String message) {
    examples.putIfAbsent(counter, message);
  }

  public SortedMap<String, String> examples() {
    return Collections.unmodifiableSortedMap(examples);
  }

  /** The changes a second that were offered to this part. */
  public double offeredHere() {
    return figure(OFFERED) * figures.getOrDefault(PART_SHARE, 1.0);
  }

  /** Records a time that began in the given second of the phase. */
  public void time(String name, int second, long nanos) {
    histogram(name).recordValue(Math.max(0, nanos / 1000));
    if (name.equals(QUERY)) {
      queryPeriod(second / PERIOD_SECONDS).recordValue(Math.max(0, nanos / 1000));
    }
    boolean isOfSource = name.startsWith(FRESHNESS) || name.startsWith(DIRECT_FRESHNESS);
    worst(isOfSource ? name.substring(0, name.indexOf('.')) : name, second, nanos / 1e6);
  }

  public long count(String name) {
    return counters.getOrDefault(name, 0L);
  }

  public double figure(String name) {
    return figures.getOrDefault(name, Double.NaN);
  }

  public double perSecond(String counter) {
    return count(counter) / figure(SECONDS);
  }

  public SortedMap<String, Long> counters() {
    return Collections.unmodifiableSortedMap(counters);
  }

  public SortedMap<String, Double> figures() {
    return Collections.unmodifiableSortedMap(figures);
  }

  public SortedMap<String, Times> times() {
    SortedMap<String, Times> times = new TreeMap<>();
    microseconds.forEach((name, all) -> times.put(name, timesOf(all)));
    return times;
  }

  /** The queries of each ten seconds, by the first of those seconds. */
  public SortedMap<Integer, Times> queryTimesByPeriod() {
    SortedMap<Integer, Times> times = new TreeMap<>();
    queryPeriods.forEach((period, all) -> times.put(period * PERIOD_SECONDS, timesOf(all)));
    return times;
  }

  private static Times timesOf(Histogram microseconds) {
    return new Times(
        microseconds.getTotalCount(),
        microseconds.getValueAtPercentile(50) / 1e3,
        microseconds.getValueAtPercentile(99) / 1e3,
        microseconds.getMaxValue() / 1e3);
  }

  /** For each of the three, the worst source's. Sources are never pooled. Null without probes. */
  public @Nullable Times freshness() {
    return worstOf(FRESHNESS);
  }

  public @Nullable Times directFreshness() {
    return worstOf(DIRECT_FRESHNESS);
  }

  private @Nullable Times worstOf(String kind) {
    return times().entrySet().stream()
        .filter(named -> named.getKey().startsWith(kind))
        .map(Map.Entry::getValue)
        .reduce((a, b) ->
            new Times(
                Math.min(a.count(), b.count()),
                Math.max(a.p50(), b.p50()),
                Math.max(a.p99(), b.p99()),
                Math.max(a.max(), b.max())))
        .orElse(null);
  }

  /** How many probes took longer than this, in the source that has the most of them. */
  public long mostProbesOver(double millis) {
    return microseconds.entrySet().stream()
        .filter(named -> named.getKey().startsWith(FRESHNESS))
        .map(Map.Entry::getValue)
        .mapToLong(all ->
            all.getCountBetweenValues(
                all.nextNonEquivalentValue((long) (millis * 1000)), all.getMaxValue()))
        .max()
        .orElse(0);
  }

  /** The CPU time of all nodes, whatever they spent it on, over the changes and bulk rows. */
  public double cpuMicrosPerChange() {
    return figure(NODE_CORES) * 1e6 / (perSecond(CHANGES) + perSecond(BULK_ROWS));
  }

  /**
   * The known costs, whatever they were spent on, over the changes and bulk rows, and again over
   * the searches. So each is true only of a load that is mostly the one or the other.
   */
  public Map<String, Double> costs() {
    Map<String, Double> costs = new LinkedHashMap<>();
    addCosts(costs, "change", perSecond(CHANGES) + perSecond(BULK_ROWS));
    addCosts(costs, "search", perSecond(QUERIES));
    costs.values().removeIf(cost -> !Double.isFinite(cost));
    return costs;
  }

  private void addCosts(Map<String, Double> costs, String unit, double rate) {
    costs.put("machine_cpu_us_per_" + unit, figure(Usage.MACHINE_CORES) * 1e6 / rate);
    costs.put("messages_per_" + unit, figure(Usage.MESSAGES) / rate);
    costs.put("tcp_segments_per_" + unit, figure(Usage.SEGMENTS) / rate);
    costs.put("peer_bytes_per_" + unit, figure(Usage.BYTES) / rate);
    costs.put("log_fsyncs_per_" + unit, figure(Usage.FSYNCS) / rate);
  }

  /** The headline figures, then every counter and time. */
  public ObjectNode toJson() {
    ObjectNode json = JsonMapper.shared().createObjectNode();
    put(json, "changes_per_second", perSecond(CHANGES));
    put(json, "bulk_rows_per_second", perSecond(BULK_ROWS));
    put(json, "queries_per_second", perSecond(QUERIES));
    put(json, "cpu_us_per_change", cpuMicrosPerChange());
    costs().forEach((name, cost) -> put(json, name, cost));
    Times worst = freshness();
    if (worst != null) {
      put(json, "freshness_p99_ms", worst.p99());
      put(json, "freshness_max_ms", worst.max());
    }
    figures.forEach((name, value) -> put(json.withObjectProperty("figures"), name, value));
    json.putPOJO("counters", counters);
    json.putPOJO("examples", examples);
    json.putPOJO("times_ms", times());
    return json;
  }

  /** The same with the histograms and the timeline, which {@link #add} needs. */
  public ObjectNode toDetailedJson() {
    ObjectNode json = toJson();
    microseconds.forEach(
        (name, all) -> json.withObjectProperty("histograms").put(name, encode(all)));
    queryPeriods.forEach((period, all) ->
        json.withObjectProperty("query_histograms").put(period.toString(), encode(all)));
    json.putPOJO("query_ms_each_ten_seconds", queryTimesByPeriod());
    json.putPOJO("failed_queries_by_second", failedQueries);
    timeline.forEach((name, seconds) -> {
      ArrayNode worst = json.withObjectProperty("worst_ms_each_second").putArray(name);
      IntStream.rangeClosed(0, seconds.lastKey())
          .forEach(second -> worst.add(Math.round(seconds.getOrDefault(second, 0.0))));
    });
    return json;
  }

  /** Adds another load machine's part of the same phase. */
  public void add(JsonNode detailed) throws DataFormatException {
    detailed.path("counters").forEachEntry((name, value) -> count(name, value.asLong()));
    detailed.path("figures").forEachEntry((name, value) -> figure(name, value.asDouble()));
    figures.remove(PART_SHARE);
    detailed.path("examples").forEachEntry((name, text) -> example(name, text.asString()));
    for (Map.Entry<String, JsonNode> named : detailed.path("histograms").properties()) {
      histogram(named.getKey()).add(decode(named.getValue()));
    }
    for (Map.Entry<String, JsonNode> period : detailed.path("query_histograms").properties()) {
      queryPeriod(Integer.parseInt(period.getKey())).add(decode(period.getValue()));
    }
    detailed
        .path("failed_queries_by_second")
        .forEachEntry(
            (second, count) -> countFailedQueries(Integer.parseInt(second), count.asLong()));
    detailed
        .path("worst_ms_each_second")
        .forEachEntry((name, seconds) ->
            IntStream.range(0, seconds.size())
                .forEach(at -> worst(name, at, seconds.path(at).asDouble())));
  }

  /** Writes a figure to three decimals, unless it is unknown. */
  public static void put(ObjectNode json, String name, double value) {
    if (Double.isFinite(value)) {
      json.put(name, Math.round(value * 1000) / 1000.0);
    }
  }

  private Histogram histogram(String name) {
    return microseconds.computeIfAbsent(name, _ -> new SynchronizedHistogram(3));
  }

  private Histogram queryPeriod(int period) {
    return queryPeriods.computeIfAbsent(period, _ -> new SynchronizedHistogram(2));
  }

  private static byte[] encode(Histogram histogram) {
    ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(bytes);
    return Arrays.copyOf(bytes.array(), length);
  }

  private static Histogram decode(JsonNode bytes) throws DataFormatException {
    return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes.binaryValue()), 0);
  }

  private void worst(String name, int second, double millis) {
    timeline
        .computeIfAbsent(name, _ -> new ConcurrentSkipListMap<>())
        .merge(second, millis, Math::max);
  }
}
