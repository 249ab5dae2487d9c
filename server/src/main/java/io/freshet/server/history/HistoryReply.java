package io.freshet.server.history;

import static io.freshet.server.history.Frames.PERIOD;

import com.google.common.collect.Maps;
import io.freshet.server.history.wire.CollectionFigures;
import io.freshet.server.history.wire.Frame;
import io.freshet.server.history.wire.Load;
import io.freshet.server.history.wire.ReadReply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The reply of {@code /v1/status/history}, which openapi.yaml describes. A figure that was not
 * measured is absent.
 */
record HistoryReply(
    long fromMs, long untilMs, int stepMs, List<Point> points, @Nullable Point recent) {

  record Point(
      long atMs,
      boolean hasHole,
      boolean partial,
      Searches searches,
      List<Node> nodes,
      List<String> silent,
      List<String> down,
      List<Shard> shards,
      Map<String, Long> behindMs,
      Map<String, Long> owedMs,
      Map<String, Long> sourceLagMs,
      Map<String, Trouble> troubles,
      Map<String, Calls> collections) {}

  /** The rates are for a second. */
  record Searches(
      double answered,
      double refused,
      double failed,
      @Nullable Double medianMs,
      @Nullable Double p99Ms) {}

  record Calls(double rate, @Nullable Double meanMs) {}

  record Node(
      String id, Searches searches, Calls calls, double busy, double taken, double stalled) {}

  record Shard(int shard, long unservedMs) {}

  record Trouble(String node, String state, String detail) {}

  /**
   * @param reached by number, the names of the collections that the caller may know of
   */
  static HistoryReply of(ReadReply read, long collection, Map<Long, String> reached) {
    List<Point> points =
        read.getPointsList().stream()
            .map(frame -> {
              long span =
                  Math.min(read.getStepMillis(), read.getUntilMillis() - frame.getAtMillis());
              boolean hasHole = frame.getPeriods() < span / PERIOD.toMillis();
              return point(frame, hasHole, collection, reached);
            })
            .toList();
    return new HistoryReply(
        read.getFromMillis(),
        read.getUntilMillis(),
        read.getStepMillis(),
        points,
        read.getRecent().getPeriods() > 0
            ? point(read.getRecent(), false, collection, reached)
            : null);
  }

  private static Point point(
      Frame frame, boolean hasHole, long collection, Map<Long, String> reached) {
    CollectionFigures own =
        frame.getCollectionsOrDefault(
            collection, CollectionFigures.newBuilder().setPartial(true).build());
    Map<String, Calls> collections = new TreeMap<>();
    reached.forEach((number, name) -> {
      if (frame.containsCollections(number)) {
        collections.put(name, calls(frame.getCollectionsOrThrow(number).getLoad()));
      }
    });
    return new Point(
        frame.getAtMillis(),
        hasHole,
        hasHole || own.getPartial(),
        searches(frame.getTotal()),
        Frames.slowest(frame.getNodesMap(), Integer.MAX_VALUE).entrySet().stream()
            .map(node -> node(node.getKey(), node.getValue()))
            .toList(),
        frame.getSilentList(),
        frame.getDownList(),
        Frames.largest(own.getShardsMap(), Long::doubleValue, Integer.MAX_VALUE).entrySet().stream()
            .map(shard -> new Shard(shard.getKey(), shard.getValue()))
            .toList(),
        own.getUnservedMap(),
        own.getOwedMap(),
        own.getSourcesMap(),
        Maps.transformValues(
            own.getTroublesMap(),
            one -> new Trouble(one.getNode(), one.getState(), one.getDetail())),
        collections);
  }

  private static Node node(String id, Load load) {
    return new Node(
        id,
        searches(load),
        calls(load),
        shareOfTime(load.getBusyMillis(), load),
        shareOfTime(load.getTakenMillis(), load),
        shareOfTime(load.getStalledMillis(), load));
  }

  private static Searches searches(Load load) {
    Double median = Loads.percentileMillis(load, 0.5);
    Double p99 = Loads.percentileMillis(load, 0.99);
    return new Searches(
        rate(Loads.answered(load), load),
        rate(load.getRefused(), load),
        rate(load.getFailed(), load),
        median == null ? null : rounded(median),
        p99 == null ? null : rounded(p99));
  }

  private static Calls calls(Load load) {
    return new Calls(
        rate(load.getCalls(), load),
        load.getCalls() == 0 ? null : rounded(Loads.meanCallMillis(load)));
  }

  private static double rate(long count, Load load) {
    return rounded(1000 * Loads.share(count, load.getMillis()));
  }

  private static double shareOfTime(long millis, Load load) {
    return rounded(Math.min(1, Loads.share(millis, load.getMillis())));
  }

  private static double rounded(double value) {
    return Math.round(100 * value) / 100.0;
  }
}
