package io.freshet.client.rotation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/** What a client knows of one gateway. Times are readings of its clock, in nanoseconds. */
final class Gateway {
  /** The best come first. */
  enum Standing {
    READY,
    DOUBTED,
    SILENT
  }

  private static final long CHECK_GAP = MILLISECONDS.toNanos(200);
  private static final long LEAST_SILENCE = MILLISECONDS.toNanos(200);

  /** A refusal weighs as much as a request that stays open for this long. */
  private static final double REFUSAL_WEIGHT = MILLISECONDS.toNanos(250);

  /** Even a full node gets some rows, so that it can say when it is full no more. */
  private static final double LEAST_IDLE_SHARE = 0.05;

  /** A node measures every 2 s, and requests must not swing from node to node in between. */
  private static final double BUSY_MEMORY = SECONDS.toNanos(6);

  /** After so long without news, a node counts as idle again. */
  private static final long BUSY_FADING = SECONDS.toNanos(30);

  private static final Pattern PERCENTAGE = Pattern.compile("\\d{1,2}|100");

  final int number;
  private final LongSupplier clock;
  private final Function<String, CompletableFuture<? extends Answer>> healthCheck;

  private int open;
  private double refusals;
  private long refusedAt;
  private double busyShare;
  private long toldBusyAt;
  private long heardAt;
  private boolean doubted;
  private boolean unreachable;

  private boolean askingReady;
  private long askedReadyAt;

  private boolean askingLive;
  private boolean owesSignOfLife;
  private long owesSince;

  /** How long its liveness takes to answer, smoothed. A distant gateway is not a silent one. */
  private long roundTrip;

  Gateway(
      int number,
      LongSupplier clock,
      Function<String, CompletableFuture<? extends Answer>> healthCheck) {
    this.number = number;
    this.clock = clock;
    this.healthCheck = healthCheck;
    heardAt = clock.getAsLong();
    refusedAt = heardAt;
    toldBusyAt = heardAt - BUSY_FADING;
    askedReadyAt = heardAt - CHECK_GAP;
  }

  synchronized void began() {
    open++;
  }

  synchronized void ended(Answer answer) {
    Verdict verdict = answer.verdict();
    open--;
    note(verdict);
    String percent = answer.busyPercent();
    if (!percent.isEmpty() && PERCENTAGE.matcher(percent).matches()) {
      double kept = Math.exp(-(double) (heardAt - toldBusyAt) / BUSY_MEMORY);
      busyShare = kept * busyShare + (1 - kept) * Integer.parseInt(percent) / 100;
      toldBusyAt = heardAt;
    }
    if (verdict == Verdict.REFUSED || verdict == Verdict.UNAVAILABLE) {
      refusals = recentRefusals(heardAt) + 1;
      refusedAt = heardAt;
    }
  }

  /** Another gateway has answered in its place, or the caller has left. */
  synchronized void abandoned(boolean overtaken) {
    open--;
    doubted |= overtaken;
  }

  /** Refusals count, or a gateway that refuses at once would always look idle. */
  synchronized long load(long now) {
    return open + Math.round(recentRefusals(now));
  }

  /**
   * The same for bulk rows. Reading them is work that any node can do, so each gets them in
   * proportion to its idle cores, and a shard's fullest node is left to the work that only it can
   * do. It is 0 only for an idle node with no request.
   */
  synchronized long loadForBulk(long now) {
    double busy = now - toldBusyAt < BUSY_FADING ? busyShare : 0;
    double idle = 1 + LEAST_IDLE_SHARE;
    return Math.round(1000 * ((load(now) + 1) * idle / (idle - busy) - 1));
  }

  /** A doubted gateway is asked whether it is ready, and only a yes ends the doubt. */
  synchronized Standing standing(long now) {
    boolean silent = unreachable || isSilent(now, 0);
    doubted |= silent;
    if (doubted && !askingReady && now - askedReadyAt >= CHECK_GAP) {
      askingReady = true;
      askedReadyAt = now;
      var _ = healthCheck.apply("/health/ready").thenAccept(this::readyAnswered);
    }
    return silent ? Standing.SILENT : doubted ? Standing.DOUBTED : Standing.READY;
  }

  /** Asks for a sign of life, if it has answered nothing at all for so long. */
  synchronized void askIfQuiet(long now, long quiet) {
    if (!askingLive && now - heardAt >= quiet) {
      askingLive = true;
      owesSince = owesSignOfLife ? owesSince : now;
      owesSignOfLife = true;
      var _ = healthCheck.apply("/health/live").thenAccept(answer -> liveAnswered(answer, now));
    }
  }

  /** Whether it has owed a sign of life for longer than is usual, and than {@code atLeast}. */
  synchronized boolean isSilent(long now, long atLeast) {
    return owesSignOfLife
        && now - owesSince > Math.max(atLeast, Math.max(LEAST_SILENCE, 3 * roundTrip));
  }

  /** Whether it has owed a sign of life for so long, which is too early to call it silent. */
  synchronized boolean hasOwedFor(long now, long time) {
    return owesSignOfLife && now - owesSince >= time;
  }

  synchronized boolean wasHeardSince(long moment) {
    return heardAt - moment >= 0;
  }

  private synchronized void readyAnswered(Answer answer) {
    askingReady = false;
    doubted = false;
    note(answer.verdict());
  }

  private synchronized void liveAnswered(Answer answer, long asked) {
    askingLive = false;
    note(answer.verdict());
    if (answer.verdict().wasHeard()) {
      roundTrip += (heardAt - asked - roundTrip) / 4;
    }
  }

  private void note(Verdict verdict) {
    unreachable = !verdict.wasHeard();
    doubted |= unreachable || verdict == Verdict.UNAVAILABLE;
    if (!unreachable) {
      heardAt = clock.getAsLong();
      owesSignOfLife = false;
    }
  }

  private double recentRefusals(long now) {
    return refusals * Math.exp(-Math.max(0, now - refusedAt) / REFUSAL_WEIGHT);
  }
}
