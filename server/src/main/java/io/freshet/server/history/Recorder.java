package io.freshet.server.history;

import static io.freshet.server.history.Frames.PERIOD;

import io.freshet.control.NodeInfo;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.server.history.wire.CollectionFigures;
import io.freshet.server.history.wire.Frame;
import io.freshet.server.history.wire.Load;
import io.freshet.server.history.wire.Sample;
import io.freshet.server.routes.Staleness;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Makes a frame of the nodes' samples. Nodes take them at their own times, so a period may bring
 * two of one node, which are joined, or none, and then the last one stands in for one more period.
 */
final class Recorder {
  private static final long STANDS_NANOS = PERIOD.multipliedBy(2).toNanos();
  private static final Load ONE_PERIOD = Load.newBuilder().setMillis(PERIOD.toMillis()).build();

  private record Heard(Sample sample, long atNanos, boolean isRecorded) {}

  private final Map<String, Heard> heard = new HashMap<>();

  void take(String node, Sample sample, long nowNanos) {
    Heard last = heard.get(node);
    if (last == null || last.sample.getRun() != sample.getRun()) {
      heard.put(node, new Heard(sample, nowNanos, false));
    } else if (sample.getNumber() > last.sample.getNumber()) {
      boolean joins = !last.isRecorded && nowNanos - last.atNanos <= STANDS_NANOS;
      heard.put(node, new Heard(joins ? join(last.sample, sample) : sample, nowNanos, false));
    }
  }

  private static Sample join(Sample earlier, Sample later) {
    return later.toBuilder()
        .setLoad(Loads.plus(earlier.getLoad(), later.getLoad()))
        .putAllCollections(
            Frames.merge(earlier.getCollectionsMap(), later.getCollectionsMap(), Frames::join))
        .build();
  }

  /** The samples that stand for the period which ends now, by node. */
  Map<String, Sample> endPeriod(long nowNanos) {
    heard.values().removeIf(last -> nowNanos - last.atNanos > STANDS_NANOS);
    heard.replaceAll((_, last) -> new Heard(last.sample, last.atNanos, true));
    Map<String, Sample> samples = new HashMap<>();
    heard.forEach((node, last) -> samples.put(node, last.sample));
    return samples;
  }

  /**
   * Any thread may call.
   *
   * @param collections by number
   */
  static Frame frame(
      long atMillis,
      Map<String, Sample> samples,
      Collection<NodeInfo> nodes,
      Map<Long, Staleness> collections) {
    Frame.Builder frame = Frame.newBuilder().setAtMillis(atMillis).setPeriods(1);
    samples.forEach((node, sample) -> frame.putNodes(node, sample.getLoad()));
    frame.setTotal(together(samples.values().stream().map(Sample::getLoad).toList()));
    for (NodeInfo node : nodes) {
      String address = node.id().address();
      if (samples.containsKey(address) || node.draining()) {
        continue;
      }
      if (node.alive() && frame.getSilentCount() < Frames.NAMED) {
        frame.addSilent(address);
      } else if (!node.alive() && frame.getDownCount() < Frames.NAMED) {
        frame.addDown(address);
      }
    }
    collections.forEach((number, staleness) ->
        frame.putCollections(
            number,
            figures(
                samples.values().stream()
                    .filter(sample -> sample.containsCollections(number))
                    .map(sample -> sample.getCollectionsOrThrow(number))
                    .toList(),
                staleness)));
    return frame.build();
  }

  private static Load together(List<Load> loads) {
    return loads.stream().reduce(ONE_PERIOD, Loads::beside);
  }

  private static CollectionFigures figures(List<CollectionFigures> ofNodes, Staleness staleness) {
    CollectionFigures.Builder all = joined(ofNodes).toBuilder();
    all.setLoad(together(ofNodes.stream().map(CollectionFigures::getLoad).toList()));
    all.setPartial(
        !IntStream.range(0, staleness.map().shards().size()).allMatch(all::containsShards));
    Configuration configuration = staleness.map().configuration();
    if (configuration == null) {
      return all.build();
    }
    for (String source : configuration.sources().keySet()) {
      Long lag = staleness.lagMillis(source);
      if (lag != null) {
        all.putSources(source, Math.max(0, lag));
      }
    }
    for (GroupSpec group : configuration.groups()) {
      Long lag = staleness.sourceLagMillis(group);
      if (lag == null) {
        all.removeUnserved(group.name());
      } else {
        all.putUnserved(group.name(), lag + all.getUnservedOrDefault(group.name(), 0));
      }
    }
    return all.build();
  }

  /** By halves, since each join copies the shards of both. */
  private static CollectionFigures joined(List<CollectionFigures> all) {
    int half = all.size() / 2;
    return switch (all.size()) {
      case 0 -> CollectionFigures.getDefaultInstance();
      case 1 -> all.getFirst();
      default -> Frames.join(joined(all.subList(0, half)), joined(all.subList(half, all.size())));
    };
  }
}
