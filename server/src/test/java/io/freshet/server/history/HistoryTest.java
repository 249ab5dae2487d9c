package io.freshet.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.NodeInfo;
import io.freshet.runtime.NodeId;
import io.freshet.server.history.wire.CopyReply;
import io.freshet.server.history.wire.Cursor;
import io.freshet.server.history.wire.Frame;
import io.freshet.server.history.wire.Load;
import io.freshet.server.history.wire.ReadRequest;
import io.freshet.server.history.wire.Sample;
import io.freshet.server.http.SearchTimers;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final long PERIOD = Frames.PERIOD.toMillis();
  private static final long PERIOD_NANOS = Frames.PERIOD.toNanos();
  private static final long NOON = 1_800_000_000_000L;

  private static Load searches(long millis, double... times) {
    List<Integer> bounds = SearchTimers.BOUNDS_MILLIS;
    Load.Builder load =
        Load.newBuilder().setMillis(millis).addAllTimes(Collections.nCopies(bounds.size(), 0L));
    for (double time : times) {
      int bucket = (int) bounds.stream().filter(bound -> bound < time).count();
      load.setTimes(bucket, load.getTimes(bucket) + 1);
    }
    return load.build();
  }

  private static Sample sample(long number, Load load) {
    return Sample.newBuilder().setRun(1).setNumber(number).setLoad(load).build();
  }

  private static NodeInfo node(String address, boolean alive) {
    return new NodeInfo(new NodeId(address), Set.of(), "", "", alive, false);
  }

  private static void record(Archive archive, long at, double... times) {
    Frame frame =
        Recorder.frame(at, Map.of("a", sample(1, searches(PERIOD, times))), List.of(), Map.of());
    archive.add(at, frame.toByteString(), at + PERIOD);
  }

  private static HistoryReply read(Archive archive, int seconds, long now) {
    return HistoryReply.of(
        archive.read(ReadRequest.newBuilder().setSeconds(seconds).build(), now).build(),
        0,
        Map.of());
  }

  @Test
  void percentilesAreWithinTheirBucketOfTheTruth() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      double scale = Math.pow(10, 0.5 + 2.5 * random.nextDouble());
      double[] times =
          random
              .doubles(1 + random.nextInt(300))
              .map(x -> scale * (1 + 4 * x * x))
              .sorted()
              .toArray();
      for (double share : new double[] {0.5, 0.99}) {
        double truth = times[(int) Math.ceil(share * times.length) - 1];
        assertThat(Loads.percentileMillis(searches(PERIOD, times), share))
            .isBetween(truth / 1.7, truth * 1.7);
      }
    }
    assertThat(Loads.percentileMillis(searches(PERIOD), 0.5)).isNull();
  }

  @Test
  void aSampleCountsOnceHoweverOftenItComesAndDoesNotStandForLong() {
    Recorder recorder = new Recorder();
    recorder.take("a", sample(1, searches(PERIOD, 5)), 0);
    recorder.take("a", sample(2, searches(PERIOD, 5, 5, 5)), 1);
    recorder.take("a", sample(2, searches(PERIOD, 5, 5, 5)), 2);
    recorder.take("a", sample(1, searches(PERIOD, 5)), 3);

    Frame frame = Recorder.frame(NOON, recorder.endPeriod(PERIOD_NANOS), List.of(), Map.of());
    assertThat(Loads.answered(frame.getTotal())).as("four in two periods").isEqualTo(2);

    List<NodeInfo> nodes = List.of(node("a", true), node("b", false));
    Frame later = Recorder.frame(NOON, recorder.endPeriod(3 * PERIOD_NANOS), nodes, Map.of());
    assertThat(later.getNodesMap()).isEmpty();
    assertThat(later.getSilentList()).containsExactly("a");
    assertThat(later.getDownList()).containsExactly("b");
  }

  @Test
  void aFleetsFrameStaysSmallAndKeepsItsSlowNodeAndItsTotal() {
    Map<String, Sample> samples = new HashMap<>();
    IntStream.range(0, 384)
        .forEach(n -> samples.put("10.0.0." + n + ":7500", sample(1, searches(PERIOD, 8, 20, 40))));
    samples.put(
        "stalls:7500", sample(1, searches(PERIOD, 8).toBuilder().setStalledMillis(900).build()));

    Frame frame = Frames.shortened(Recorder.frame(NOON, samples, List.of(), Map.of()));

    assertThat(frame.getSerializedSize()).isLessThan(1000);
    assertThat(Frames.slowest(frame.getNodesMap(), 1)).containsOnlyKeys("stalls:7500");
    assertThat(Loads.answered(frame.getTotal())).isEqualTo(3 * 384 + 1);
  }

  @Test
  void timeThatWasNotRecordedIsMissingOrMarkedAtEveryScale() {
    Archive archive = new Archive(1);
    long outage = NOON + 600_000;
    for (long at = NOON; at < NOON + 3_600_000; at += PERIOD) {
      if (at < outage || at >= outage + 10_000) {
        record(archive, at, 5);
      }
    }

    assertThat(read(archive, 60, outage + 30_000).points())
        .hasSize(25)
        .noneMatch(
            point -> point.hasHole() || (point.atMs() >= outage && point.atMs() < outage + 10_000));
    HistoryReply hour = read(archive, 3600, NOON + 3_600_000);
    assertThat(hour.points()).hasSize(150).allMatch(point -> point.searches().answered() == 0.5);
    assertThat(hour.points().stream().filter(HistoryReply.Point::hasHole))
        .singleElement()
        .matches(point -> point.atMs() == outage && point.partial());
  }

  @Test
  void aCopyHasTheWholeHourAndNeitherAgeNorAWrongClockMakesItGrow() {
    Archive first = new Archive(1);
    long nextYear = NOON + 365 * 86_400_000L;
    IntStream.range(0, 500).forEach(n -> record(first, nextYear + n * PERIOD, 5));
    long end = NOON + 3 * 3_600_000;
    for (long at = NOON; at < end; at += PERIOD) {
      record(first, at, 5, 900);
    }

    Archive second = new Archive(2);
    Cursor cursor = Cursor.newBuilder().setRun(7).setAfter(Long.MAX_VALUE).build();
    int frames = 0;
    CopyReply reply;
    do {
      reply = first.after(cursor);
      reply.getFramesMap().forEach((at, frame) -> second.add(at, frame, end));
      frames += reply.getFramesCount();
      cursor = reply.getNext();
    } while (reply.getMore());

    assertThat(frames).isBetween(1800, 1900);
    assertThat(first.after(cursor).getFramesMap()).isEmpty();
    assertThat(read(second, 3600, end)).isEqualTo(read(first, 3600, end));
    assertThat(read(second, 3600, end).points())
        .hasSize(150)
        .noneMatch(HistoryReply.Point::hasHole);
  }
}
