package io.freshet.search.query.route;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.search.query.admission.RecentRate;
import io.freshet.search.query.wire.HandedSearch;
import io.freshet.search.query.wire.Page;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's searches at one hub, and whether that hub is of use. A hub that has been quiet is
 * sent an empty search, which its loop answers at once. That tells a frozen hub from slow searches.
 */
final class HubLink {
  /** A hub whose probe takes longer has stalled at least, so another may well be quicker. */
  private static final Duration SILENT_AFTER = Duration.ofMillis(20);

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(80);

  /** For a hub that is down or was never heard from, so that a connection can be made. */
  private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofMillis(500);

  static final Duration MEMORY_OF_LOSSES = Duration.ofSeconds(5);
  private static final int MOST_DOUBLINGS = 4;

  private static final long LONG_WAIT_NANOS = Duration.ofMillis(800).toNanos();

  private static final Duration AVOIDED_FOR = Duration.ofSeconds(1);

  private record Call(CompletableFuture<Page> page, Runnable hedge, long sentNanos) {}

  private final NodeId id;
  private final Loop loop;
  private final Rpc rpc;
  private final RecentRate losses;
  private final Supplier<Duration> patience;
  private final Departures departures = new Departures();
  private final List<Call> calls = new ArrayList<>();
  private Loop.@Nullable Timer watch;
  private boolean probing;
  private boolean everHeard;
  private boolean down;
  private boolean silent;
  private long avoidedUntilNanos;
  private long heardNanos;
  private long lostNanos;

  /** Since when searches have waited without a word from the hub. */
  private long quietSinceNanos;

  /** That of the last probe, so that a hub which is far away is not taken for frozen. */
  private long roundTripNanos;

  /**
   * @param losses those of all the gateway's hubs
   * @param patience how long the hub may be quiet before it is probed
   */
  HubLink(NodeId id, Environment environment, RecentRate losses, Supplier<Duration> patience) {
    this.patience = patience;
    this.losses = losses;
    this.id = id;
    this.loop = environment.loop();
    this.rpc = environment.rpc();
    this.avoidedUntilNanos = loop.nanoTime();
  }

  boolean isUp() {
    return !down;
  }

  /** Finds out whether it is there, unless that is under way or was just tried. Says if it does. */
  boolean lookFor() {
    boolean due = !probing && !isAvoided();
    if (due) {
      probe();
    }
    return due;
  }

  Departures departures() {
    return departures;
  }

  /** Asks for the hub's times, which also connects to it, if that is due. Says whether it was. */
  boolean askForDepartures() {
    boolean due = !probing && !down && departures.areWorthAsking(loop.nanoTime());
    if (due) {
      probe();
    }
    return due;
  }

  /** When it went down, if it is. */
  long lostNanos() {
    return lostNanos;
  }

  boolean isKnownSince(long nanos) {
    return everHeard && heardNanos - nanos > 0;
  }

  /** Whether it is silent, or has just failed a search that another hub might have answered. */
  boolean isAvoided() {
    return (silent && probing) || loop.nanoTime() - avoidedUntilNanos < 0;
  }

  /**
   * Fails as soon as the hub seems to be gone. Cancelling it stops the hub's work.
   *
   * @param hedge is run if the hub falls silent before that
   */
  CompletableFuture<Page> call(HandedSearch search, Runnable hedge) {
    if (calls.stream().allMatch(open -> open.page().isDone())) {
      calls.clear();
      quietSinceNanos = loop.nanoTime();
    }
    long sent = loop.nanoTime();
    CompletableFuture<Page> call =
        rpc.call(id, Hub.SEARCH, search, Duration.ofMillis(search.getTimeoutMillis()));
    calls.add(new Call(call, hedge, sent));
    if (watch == null) {
      watch = loop.schedule(patience.get(), this::check);
    }
    return Futures.cancelling(
        call,
        call.whenComplete((page, _) -> {
          if (page != null) {
            heard();
            departures.learn(page.getHubTimes(), sent);
            if (page.getDeclined() == Page.Declined.STUCK
                || page.getDeclined() == Page.Declined.BUSY) {
              avoid();
            }
          }
        }));
  }

  /** The control group has found the hub dead, so no probe need run out. */
  void giveUpIfSilent() {
    if (silent || !everHeard) {
      lost();
    }
  }

  private void check() {
    watch = null;
    calls.removeIf(open -> open.page().isDone());
    if (!calls.isEmpty()) {
      // Searches that have waited long gain little from quick news, and their probes would add up.
      long waited = Math.min(loop.nanoTime() - calls.getLast().sentNanos(), LONG_WAIT_NANOS);
      long left =
          quietSinceNanos + Math.max(patience.get().toNanos(), waited / 2) - loop.nanoTime();
      if (left <= 0) {
        probe();
        long now = loop.nanoTime();
        loop.schedule(SILENT_AFTER.plusNanos(roundTripNanos), () -> hedgeIfSilent(now));
      }
      watch = loop.schedule(left > 0 ? Duration.ofNanos(left) : patience.get(), this::check);
    }
  }

  private void hedgeIfSilent(long sinceNanos) {
    if (everHeard && probing && heardNanos - sinceNanos <= 0) {
      silent = true;
      List.copyOf(calls).stream()
          .filter(call -> !call.page().isDone())
          .forEach(call -> call.hedge().run());
    }
  }

  void probe() {
    if (probing) {
      return;
    }
    probing = true;
    long sent = loop.nanoTime();
    Duration timeout =
        everHeard && !down ? PROBE_TIMEOUT.plusNanos(roundTripNanos) : FIRST_PROBE_TIMEOUT;
    // If hub after hub seems lost, they are more likely slow, and moving on makes them slower.
    double lost = losses.perSecond(sent) * MEMORY_OF_LOSSES.toSeconds();
    timeout = timeout.multipliedBy(1L << Math.min(Math.round(lost), MOST_DOUBLINGS));
    rpc.call(id, Hub.SEARCH, HandedSearch.getDefaultInstance(), timeout)
        .whenComplete((page, _) -> {
          probing = false;
          if (page != null) {
            departures.learn(page.getHubTimes(), sent);
            roundTripNanos = loop.nanoTime() - sent;
            heard();
          } else if (!everHeard || down || quietSinceNanos - sent <= 0) {
            lost();
          }
        });
  }

  private void heard() {
    heardNanos = loop.nanoTime();
    quietSinceNanos = heardNanos;
    everHeard = true;
    silent = false;
    down = false;
  }

  private void lost() {
    if (!down) {
      lostNanos = loop.nanoTime();
      losses.add(calls.stream().allMatch(call -> call.page().isDone()) ? 0 : 1, lostNanos);
    }
    down = true;
    avoid();
    new ArrayList<>(calls).forEach(call -> call.page().cancel(false));
    calls.clear();
  }

  private void avoid() {
    avoidedUntilNanos = loop.nanoTime() + AVOIDED_FOR.toNanos();
  }
}
