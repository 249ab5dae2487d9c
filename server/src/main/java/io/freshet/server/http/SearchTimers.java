package io.freshet.server.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.regex.Pattern;

/** The timers of the routes that search, whose buckets are fine enough to give percentiles. */
public final class SearchTimers {
  static final String REQUESTS = "freshet.http.requests";

  /** Nodes send each other counts by these buckets, so they are part of the wire format. */
  public static final List<Integer> BOUNDS_MILLIS =
      List.of(
          1, 2, 3, 5, 7, 10, 15, 25, 35, 50, 70, 100, 150, 250, 350, 500, 700, 1000, 1500, 2500,
          3500, 5000, 10_000, 30_000, 120_000);

  private static final Pattern SEARCH = Pattern.compile("/(search|searches|_m?search|_count)$");

  private SearchTimers() {}

  static boolean isSearch(String route) {
    return SEARCH.matcher(route).find();
  }

  /** One for each route and status that has occurred. */
  public static List<Timer> in(MeterRegistry meters) {
    return List.copyOf(meters.find(REQUESTS).tag("route", SearchTimers::isSearch).timers());
  }
}
