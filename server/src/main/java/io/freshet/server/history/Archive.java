package io.freshet.server.history;

import static io.freshet.server.history.Frames.PERIOD;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.server.history.wire.CopyReply;
import io.freshet.server.history.wire.Cursor;
import io.freshet.server.history.wire.Frame;
import io.freshet.server.history.wire.ReadReply;
import io.freshet.server.history.wire.ReadRequest;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One node's copy of the frames, in memory. It has at most one for each period, and a fixed number
 * in all, whatever any clock does. Use it on one thread.
 */
final class Archive {
  static final Duration LONGEST_READ = Duration.ofHours(1);
  private static final long MOST_FRAMES = LONGEST_READ.plusMinutes(2).dividedBy(PERIOD);
  private static final int MOST_POINTS = 150;
  private static final int BYTES_A_COPY = 128 << 10;

  private record Kept(long atMillis, ByteString frame, long arrival) {}

  private final long run;
  private final NavigableMap<Long, Kept> byTime = new TreeMap<>();
  private final NavigableMap<Long, Kept> byArrival = new TreeMap<>();
  private long arrivals;

  /**
   * @param run names this process
   */
  Archive(long run) {
    this.run = run;
  }

  /** The first frame of a period stays. */
  void add(long atMillis, ByteString frame, long nowMillis) {
    if (byTime.containsKey(atMillis)) {
      return;
    }
    Kept kept = new Kept(atMillis, frame, ++arrivals);
    byTime.put(atMillis, kept);
    byArrival.put(kept.arrival, kept);
    if (byTime.size() > MOST_FRAMES) {
      // A leader whose clock was far ahead has left frames that will never be the oldest.
      boolean isAhead = byTime.lastKey() - nowMillis > nowMillis - byTime.firstKey();
      byArrival.remove(
          (isAhead ? byTime.pollLastEntry() : byTime.pollFirstEntry()).getValue().arrival);
    }
  }

  /** The next frames that another node has not had from this one. */
  CopyReply after(Cursor cursor) {
    long after = cursor.getRun() == run ? cursor.getAfter() : 0;
    CopyReply.Builder reply = CopyReply.newBuilder();
    int bytes = 0;
    for (Kept kept : byArrival.tailMap(after, false).values()) {
      if (bytes >= BYTES_A_COPY) {
        reply.setMore(true);
        break;
      }
      reply.putFrames(kept.atMillis, kept.frame);
      bytes += kept.frame.size();
      after = kept.arrival;
    }
    return reply.setNext(Cursor.newBuilder().setRun(run).setAfter(after)).build();
  }

  /** Joins the frames into points of equal length. A point without a frame is left out. */
  ReadReply.Builder read(ReadRequest request, long nowMillis) {
    long period = PERIOD.toMillis();
    long span = 1000L * request.getSeconds();
    long step = period * Math.max(1, Math.ceilDiv(span, MOST_POINTS * period));
    // The period that has just ended may be about to be recorded.
    long latest = Math.floorDiv(nowMillis, period) * period - period;
    long until = byTime.containsKey(latest) ? latest + period : latest;
    long from = Math.floorDiv(until - span, step) * step;
    NavigableMap<Long, Frame> points = new TreeMap<>();
    for (Kept kept : byTime.subMap(from, until).values()) {
      long at = Math.floorDiv(kept.atMillis, step) * step;
      Frame frame = Frames.about(parse(kept.frame), request.getCollection());
      points.merge(at, frame.toBuilder().setAtMillis(at).build(), Frames::join);
    }
    return ReadReply.newBuilder()
        .setFromMillis(from)
        .setUntilMillis(until)
        .setStepMillis((int) step)
        .addAllPoints(points.values().stream().map(Frames::shortened).toList());
  }

  private static Frame parse(ByteString frame) {
    try {
      return Frame.parseFrom(frame);
    } catch (InvalidProtocolBufferException e) {
      throw new VerifyException("a node has made a malformed frame", e);
    }
  }
}
