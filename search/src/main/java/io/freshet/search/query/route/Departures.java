package io.freshet.search.query.route;

import com.google.common.collect.EvictingQueue;
import io.freshet.search.query.wire.HubTimes;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;

/** What a gateway knows of one hub's {@link Timetable}. Times are by the gateway's own clock. */
final class Departures {
  /** For a search that travels a little more slowly than the quickest of the last ones did. */
  private static final long MARGIN_NANOS = Duration.ofMillis(1).toNanos();

  private static final int JOURNEYS_KEPT = 4;
  private static final long ASKED_AGAIN_AFTER_NANOS = Duration.ofSeconds(20).toNanos();

  /** By then two clocks may have drifted apart by a slot. */
  private static final long FORGOTTEN_AFTER_NANOS = Duration.ofMinutes(1).toNanos();

  /** A greater difference shows a hub that has restarted, with another clock. */
  private static final long OTHER_CLOCK_NANOS = Duration.ofSeconds(5).toNanos();

  /** The hub's clock at a search's arrival, less the gateway's at its sending. */
  private final Queue<Long> leads = EvictingQueue.create(JOURNEYS_KEPT);

  private long leastLead;
  private HubTimes times = HubTimes.getDefaultInstance();
  private boolean everTold;
  private long toldNanos;

  /**
   * @param told in the reply to a search that was sent then. It is empty if the hub keeps no turns
   */
  void learn(HubTimes told, long sentNanos) {
    long lead = told.getArrivedNanos() - sentNanos;
    if (!areKnown(sentNanos) || Math.abs(lead - leastLead) > OTHER_CLOCK_NANOS) {
      leads.clear();
    }
    leads.add(lead);
    leastLead = Collections.min(leads);
    times = told;
    everTold = true;
    toldNanos = sentNanos;
  }

  boolean areKnown(long now) {
    return times.getPeriodNanos() > 0 && now - toldNanos < FORGOTTEN_AFTER_NANOS;
  }

  /** Whether so many journeys were timed that one was probably quick. */
  boolean areProved(long now) {
    return areKnown(now) && leads.size() == JOURNEYS_KEPT;
  }

  boolean areWorthAsking(long now) {
    return !everTold || now - toldNanos > ASKED_AGAIN_AFTER_NANOS;
  }

  /** How long a search that is sent now will wait at the hub. The times must be known. */
  long waitNanos(long now) {
    long margin = MARGIN_NANOS;
    long arrival = now + leastLead + margin;
    return margin + Math.floorMod(times.getDepartureNanos() - arrival, times.getPeriodNanos());
  }

  /**
   * Whether the hub has said within this time that it has no time to spare, and nothing else since.
   */
  boolean isBehind(long withinNanos, long now) {
    return (times.getIsBehind() || times.getIsFull()) && now - toldNanos < withinNanos;
  }

  /** How far the time by which the hub counts its turns is ahead of this node's clock. */
  long turnsAheadNanos() {
    return leastLead + times.getTurnsAheadNanos();
  }

  long latenessNanos() {
    return 1000L * times.getLatenessMicros();
  }

  /** How long the hub's batches take; 0 if that is not known. */
  long runNanos() {
    return times.getRunNanos();
  }
}
