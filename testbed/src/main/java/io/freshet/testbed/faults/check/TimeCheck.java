package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Programme;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A query must show the {@link Programme} as it is at one tick: none before one that was shown,
 * none that most clocks have yet to reach, and unless the reply is marked, none that is 5 s old.
 */
final class TimeCheck {
  private static final String TIME = "time";

  private TimeCheck() {}

  /**
   * @param events in the order of their starts
   */
  static void check(List<Event> events, Findings findings) {
    long aheadFrom =
        Event.only(Event.Act.class, events).stream()
            .filter(act -> act.what().equals(Event.Act.MOST_CLOCKS_AHEAD))
            .mapToLong(Event::start)
            .min()
            .orElse(Long.MAX_VALUE);
    Floors<String> shown = new Floors<>();
    for (Event.WhatIsOn read : Event.only(Event.WhatIsOn.class, events)) {
      shown.advanceTo(read.start());
      Duration lead = read.end() < aheadFrom ? Duration.ZERO : Programme.LEAD_OF_MOST_CLOCKS;
      long least = shown.get(TIME).position();
      long most = Programme.tickAfter(read.elapsed().plus(lead));
      long[] fitting = LongStream.rangeClosed(least, most).filter(it -> fits(read, it)).toArray();
      if (fitting.length == 0) {
        findings.add(Promise.TIMES, "%s fits no tick from %d to %d".formatted(read, least, most));
        continue;
      }
      shown.raise(TIME, fitting[0], read);
      Duration atStart = read.elapsed().minusNanos(read.end() - read.start());
      long due = Programme.tickAfter(atStart.minus(Checker.PROMISED));
      if (fitting[fitting.length - 1] < due && !read.lagging()) {
        findings.add(Promise.NOT_SILENTLY_STALE, read + " has not reached tick " + due);
      }
    }
  }

  private static boolean fits(Event.WhatIsOn read, long tick) {
    Long only = read.only();
    return LongStream.rangeClosed(Math.max(0, tick - Programme.TICKS_OPEN + 1), tick)
        .filter(number -> only == null || number == only)
        .boxed()
        .toList()
        .equals(read.open());
  }
}
