package io.freshet.control.cut;

import io.freshet.control.group.Callbacks;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Releases;
import io.freshet.runtime.Environment;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's way to one range. One round runs at a time. Callers share the next, since a round that
 * began before a call may miss a release that ended before it.
 *
 * <p>A node that is no keeper has one of the keepers, its <em>deputy</em>, read for it. The deputy
 * answers all who ask within a few milliseconds from one round. So a search costs the keepers one
 * call in place of one each, and their rounds are bounded at any rate of searches.
 */
final class Register {
  private static final long SHARED_READ_PERIOD_NANOS = Duration.ofMillis(5).toNanos();

  /** With more open, the keepers are slow, and further rounds would only add to their load. */
  private static final int MOST_HURRIED = 2;

  private final Environment env;
  private final List<Round> hurried = new ArrayList<>();
  private Epoch epoch;
  private Collection<Integer> quickest = List.of();
  private @Nullable Round running;
  private @Nullable Round next;
  private boolean nextIsOwn;
  private boolean nextIsShared;
  private boolean wakeSet;
  private long startedAtNanos;
  private long millis;

  /** A keeper's place in the epoch, modulo their number. */
  private int deputy;

  Register(Environment env, Epoch epoch) {
    this.env = env;
    this.epoch = epoch;
    this.startedAtNanos = env.loop().nanoTime() - SHARED_READ_PERIOD_NANOS;
    this.deputy = env.loop().random().nextInt(Integer.MAX_VALUE);
  }

  void follow(Epoch latest) {
    if (latest.getNumber() > epoch.getNumber()) {
      epoch = latest;
      quickest = List.of();
      if (running != null) {
        running.start(latest, quickest);
      }
      List.copyOf(hurried).forEach(round -> round.start(latest, List.of()));
    }
  }

  long millis() {
    return millis;
  }

  /** Adds to the next round, and gives its result. */
  CompletableFuture<List<Long>> join(Consumer<Round> addition) {
    nextIsOwn = true;
    return add(addition).result;
  }

  /** Reads in a round of its own, which waits for no other and asks every keeper. */
  Round readAtOnce() {
    if (hurried.size() >= MOST_HURRIED) {
      nextIsOwn = true;
      return add(Round::read);
    }
    Round round = newRound();
    round.readInAHurry();
    hurried.add(round);
    round.result.whenComplete((_, _) -> hurried.remove(round));
    round.start(epoch, List.of());
    return round;
  }

  private Round newRound() {
    return new Round(env, found -> millis = Math.max(millis, found));
  }

  /** The caller's map must fit the result, so both nodes have to be in the same epoch. */
  CompletableFuture<Releases> readForAnother(long epochNumber) {
    // Many wait on this round, so it asks every keeper, and a frozen one delays nobody.
    nextIsShared = true;
    return add(Round::read)
        .result
        .thenApply(sequences -> {
          if (epoch.getNumber() != epochNumber) {
            throw new UnavailableException("the cut is in another epoch here");
          }
          return Releases.newBuilder().addAllSequences(sequences).setMillis(millis).build();
        });
  }

  private Round add(Consumer<Round> addition) {
    Round round = next == null ? newRound() : next;
    next = round;
    addition.accept(round);
    startNext();
    return round;
  }

  private void startNext() {
    Round round = next;
    if (running == null && round != null && (nextIsOwn || !waitsForMoreReaders())) {
      running = round;
      next = null;
      Collection<Integer> toAsk = nextIsShared ? List.of() : quickest;
      nextIsOwn = false;
      nextIsShared = false;
      startedAtNanos = env.loop().nanoTime();
      Callbacks.whenDone(env.loop(), round.result, _ -> ended(round), _ -> ended(round));
      if (round.onlyReads() && !isKeeper()) {
        round.startThrough(epoch, deputy % epoch.getKeepersCount());
      } else {
        round.start(epoch, toAsk);
      }
    }
  }

  private boolean isKeeper() {
    return epoch.getKeepersList().stream()
        .anyMatch(keeper -> keeper.getAddress().equals(env.self().address()));
  }

  private boolean waitsForMoreReaders() {
    long left = startedAtNanos + SHARED_READ_PERIOD_NANOS - env.loop().nanoTime();
    if (left > 0 && !wakeSet) {
      wakeSet = true;
      env.loop()
          .schedule(
              Duration.ofNanos(left),
              () -> {
                wakeSet = false;
                startNext();
              });
    }
    return left > 0;
  }

  private void ended(Round round) {
    running = null;
    quickest = round.quickest();
    if (round.onlyReads()) {
      // Keepers were asked themselves only if the deputy was slow or gone.
      deputy = round.firstToAnswer().orElse(deputy);
    }
    startNext();
  }
}
