package io.freshet.server.history;

import io.freshet.server.history.wire.CollectionFigures;
import io.freshet.server.history.wire.Frame;
import io.freshet.server.history.wire.Load;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Joins and shortens frames. Over a longer time counts add up, and a delay is the worst one. */
final class Frames {
  static final Duration PERIOD = Duration.ofSeconds(2);

  /** How many nodes and shards a kept frame names, so that its size does not grow with a fleet. */
  static final int NAMED = 8;

  private Frames() {}

  static Frame join(Frame earlier, Frame later) {
    return Frame.newBuilder()
        .setAtMillis(earlier.getAtMillis())
        .setPeriods(earlier.getPeriods() + later.getPeriods())
        .setTotal(Loads.plus(earlier.getTotal(), later.getTotal()))
        .putAllNodes(merge(earlier.getNodesMap(), later.getNodesMap(), Loads::plus))
        .addAllSilent(some(earlier.getSilentList(), later.getSilentList()))
        .addAllDown(some(earlier.getDownList(), later.getDownList()))
        .putAllCollections(
            merge(earlier.getCollectionsMap(), later.getCollectionsMap(), Frames::join))
        .build();
  }

  static CollectionFigures join(CollectionFigures earlier, CollectionFigures later) {
    return CollectionFigures.newBuilder()
        .putAllUnserved(merge(earlier.getUnservedMap(), later.getUnservedMap(), Math::max))
        .putAllOwed(merge(earlier.getOwedMap(), later.getOwedMap(), Math::max))
        .putAllShards(merge(earlier.getShardsMap(), later.getShardsMap(), Math::max))
        .putAllSources(merge(earlier.getSourcesMap(), later.getSourcesMap(), Math::max))
        .putAllTroubles(
            merge(
                earlier.getTroublesMap(),
                later.getTroublesMap(),
                (first, next) -> first.getDetail().isEmpty() ? next : first))
        .setPartial(earlier.getPartial() || later.getPartial())
        .setLoad(Loads.plus(earlier.getLoad(), later.getLoad()))
        .build();
  }

  /** With only its slowest nodes and shards. */
  static Frame shortened(Frame frame) {
    Frame.Builder result =
        frame.toBuilder().clearNodes().putAllNodes(slowest(frame.getNodesMap(), NAMED));
    frame
        .getCollectionsMap()
        .forEach((number, own) ->
            result.putCollections(
                number,
                own.toBuilder()
                    .clearShards()
                    .putAllShards(largest(own.getShardsMap(), Long::doubleValue, NAMED))
                    .build()));
    return result.build();
  }

  /** With one collection's delays, and only the load of the others. */
  static Frame about(Frame frame, long collection) {
    Frame.Builder result = frame.toBuilder();
    frame
        .getCollectionsMap()
        .forEach((number, own) ->
            result.putCollections(
                number,
                number == collection
                    ? own
                    : CollectionFigures.newBuilder().setLoad(own.getLoad()).build()));
    return result.build();
  }

  static Map<String, Load> slowest(Map<String, Load> nodes, int most) {
    return largest(nodes, Loads::slowness, most);
  }

  /** In falling order, and then by key. */
  static <K extends Comparable<K>, V> Map<K, V> largest(
      Map<K, V> all, ToDoubleFunction<V> size, int most) {
    record Sized<K, V>(K key, V value, double size) {}
    Map<K, V> result = new LinkedHashMap<>();
    all.entrySet().stream()
        .map(entry ->
            new Sized<>(entry.getKey(), entry.getValue(), size.applyAsDouble(entry.getValue())))
        .sorted(
            Comparator.comparingDouble((Sized<K, V> one) -> -one.size).thenComparing(Sized::key))
        .limit(most)
        .forEach(one -> result.put(one.key, one.value));
    return result;
  }

  static <K, V> Map<K, V> merge(Map<K, V> a, Map<K, V> b, BinaryOperator<V> both) {
    Map<K, V> result = new HashMap<>(a);
    b.forEach((key, value) -> result.merge(key, value, both));
    return result;
  }

  private static List<String> some(List<String> a, List<String> b) {
    return Stream.concat(a.stream(), b.stream()).distinct().limit(NAMED).toList();
  }
}
