package io.freshet.control.cut;

import static java.util.Objects.requireNonNull;

import io.freshet.control.Cuts;
import io.freshet.control.group.Callbacks;
import io.freshet.control.layout.KeeperPlanner;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Keeper;
import io.freshet.control.wire.KeeperCall;
import io.freshet.control.wire.KeeperReply;
import io.freshet.control.wire.KeeperReply.Standing;
import io.freshet.control.wire.Releases;
import io.freshet.control.wire.SharedRead;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.Spares.Use;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One read of a range, which may raise it too. It goes on across epochs until it has a result. */
final class Round {
  static final Rpc.Method<SharedRead, Releases> SHARED_READ =
      new Rpc.Method<>("cut.read", SharedRead.parser(), Releases.parser());

  private static final Duration DEPUTY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration HEDGE_AFTER = Duration.ofMillis(20);
  private static final Duration RESEND_AFTER = Duration.ofMillis(100);

  /** For the other keepers' answers. With all of them there is nothing to write back. */
  private static final Duration WRITE_BACK_AFTER = Duration.ofMillis(5);

  private static final int MAX_RESENDS = 20;
  private static final int UNPAID_RESEND_EVERY = 4;

  final CompletableFuture<List<Long>> result = new CompletableFuture<>();

  /** The result, or for a read in a hurry what it is about to write back. */
  final CompletableFuture<List<Long>> found = new CompletableFuture<>();

  private final Environment env;
  private final LongConsumer onTime;
  private final BitSet shards = new BitSet();
  private final BitSet asked = new BitSet();
  private final BitSet unanswered = new BitSet();
  private List<Long> raise = List.of();

  /** What was {@link #found} early. The result is never below it. */
  private List<Long> promised = List.of();

  private long foundInEpoch;
  private Epoch epoch = Epoch.getDefaultInstance();
  private Answers answers = new Answers(epoch);
  private Loop.@Nullable Timer timer;
  private boolean onlyReads = true;
  private boolean isHurried;
  private boolean writingBack;
  private boolean disagreed;
  private int resends;

  /**
   * @param onTime hears the time of the cut, just before the result
   */
  Round(Environment env, LongConsumer onTime) {
    this.env = env;
    this.onTime = onTime;
  }

  /**
   * Makes the result valid for the whole range, with any shard that a later epoch adds. Call it
   * before the start.
   */
  void read() {
    shards.set(0, KeeperPlanner.TIME_PLACE + 1);
  }

  /** As {@link #read}, and it writes back without waiting for the last keeper's answer. */
  void readInAHurry() {
    read();
    isHurried = true;
  }

  void raise(int place, long sequence) {
    raise = Sequences.max(raise, Sequences.only(place, sequence));
    shards.set(place);
    onlyReads = false;
  }

  boolean onlyReads() {
    return onlyReads;
  }

  /** Completes once a majority holds what was {@link #found}, in the epoch that it was found in. */
  CompletableFuture<Void> confirmed() {
    return result.thenAccept(_ -> {
      if (foundInEpoch != epoch.getNumber()) {
        throw new UnavailableException("the cut's keepers changed while it was being read");
      }
    });
  }

  /** Starts a read by asking one keeper to make it. If that is slow or fails, it asks them all. */
  void startThrough(Epoch in, int deputy) {
    begin(in);
    Callbacks.whenDone(
        env.loop(),
        env.rpc()
            .call(
                new NodeId(in.getKeepers(deputy).getAddress()),
                SHARED_READ,
                SharedRead.newBuilder().setRange(in.getRange()).setEpoch(in.getNumber()).build(),
                DEPUTY_TIMEOUT),
        read -> {
          if (in.getNumber() == epoch.getNumber()) {
            finish(read.getSequencesList(), read.getMillis());
          }
        },
        _ -> {
          if (!result.isDone()) {
            askTheRest();
          }
        });
  }

  /**
   * Starts, or starts again in a later epoch. It asks only a majority at first.
   *
   * @param quickest whom to ask: the keepers that answered the last round of this epoch. If there
   *     are none, all.
   */
  void start(Epoch in, Collection<Integer> quickest) {
    begin(in);
    if (!quickest.isEmpty()) {
      quickest.stream().limit(answers.majority()).forEach(this::ask);
    } else {
      askTheRest();
    }
  }

  private void begin(Epoch in) {
    epoch = in;
    answers = new Answers(in);
    asked.clear();
    writingBack = false;
    if (timer == null) {
      timer = env.loop().schedule(HEDGE_AFTER, this::resend);
    }
  }

  /** None if they disagreed: the range is busy, so the next round will need every keeper too. */
  Collection<Integer> quickest() {
    return answers.areMajority() && !disagreed ? answers.keepers() : List.of();
  }

  Optional<Integer> firstToAnswer() {
    return answers.keepers().stream().findFirst();
  }

  private void finish(List<Long> sequences, long millis) {
    onTime.accept(millis);
    requireNonNull(timer).cancel();
    List<Long> known = known(sequences);
    find(known);
    result.complete(known);
  }

  private void find(List<Long> known) {
    if (!found.isDone()) {
      foundInEpoch = epoch.getNumber();
      found.complete(known);
    }
  }

  private List<Long> known(List<Long> sequences) {
    List<Long> known = new ArrayList<>(sequences);
    epoch.getUnknownList().forEach(place -> known.set(place, Cuts.UNKNOWN));
    return known;
  }

  private void resend() {
    if (++resends > MAX_RESENDS) {
      UnavailableException failure =
          new UnavailableException(
              "no majority of the cut's keepers answers: "
                  + epoch.getKeepersList().stream().map(Keeper::getAddress).toList());
      found.completeExceptionally(failure);
      result.completeExceptionally(failure);
      return;
    }
    BitSet spared = resends == 1 ? asked : new BitSet();
    if (env.rpc().spares().pay(resends == 1 ? Use.FAILOVER : Use.RETRY, lacking(spared).length)) {
      asked.and(spared);
      askTheRest();
    } else if (resends % UNPAID_RESEND_EVERY == 0) {
      // Keepers that are only slow must not be asked twice, or they would never catch up.
      asked.and(unanswered);
      askTheRest();
    }
    timer = env.loop().schedule(RESEND_AFTER, this::resend);
  }

  private void askTheRest() {
    Arrays.stream(lacking(asked)).forEach(this::ask);
  }

  /** The keepers whose answers are not yet enough, but for some. */
  private int[] lacking(BitSet except) {
    return IntStream.range(0, epoch.getKeepersCount())
        .filter(keeper -> !except.get(keeper) && !answers.holds(keeper, raise, shards))
        .toArray();
  }

  private void ask(int keeper) {
    asked.set(keeper);
    unanswered.set(keeper);
    long number = epoch.getNumber();
    Callbacks.whenDone(
        env.loop(),
        KeeperService.call(
            env.rpc(),
            epoch,
            epoch.getKeepers(keeper),
            KeeperCall.newBuilder().setReleases(Releases.newBuilder().addAllSequences(raise))),
        reply -> answered(number, keeper, reply),
        _ -> answered(number, keeper, KeeperReply.getDefaultInstance()));
  }

  private void answered(long epochNumber, int keeper, KeeperReply reply) {
    if (result.isDone() || epochNumber != epoch.getNumber()) {
      return;
    }
    unanswered.clear(keeper);
    if (reply.getStanding() != Standing.STANDING_INTACT) {
      askTheRest();
      return;
    }
    answers.add(keeper, reply.getSequencesList());
    if (!answers.areMajority()) {
      return;
    }
    List<Long> needed = Sequences.max(answers.needed(), promised);
    List<Long> held = answers.held();
    if (Answers.covers(held, needed, shards)) {
      finish(
          held.subList(0, epoch.getFloorCount()),
          shards.get(KeeperPlanner.TIME_PLACE) ? Sequences.at(held, KeeperPlanner.TIME_PLACE) : 0);
    } else if (!writingBack) {
      writingBack = true;
      disagreed = true;
      boolean othersAreAsked = asked.cardinality() > answers.keepers().size();
      env.loop()
          .schedule(
              othersAreAsked && !isHurried ? WRITE_BACK_AFTER : Duration.ZERO,
              () -> writeBack(epochNumber));
    }
  }

  /** The time is never told early, since all of this node's queries go by it. */
  private void findEarly() {
    long millis = Sequences.at(answers.held(), KeeperPlanner.TIME_PLACE);
    if (isHurried && !found.isDone() && millis >= Sequences.at(raise, KeeperPlanner.TIME_PLACE)) {
      promised = raise;
      onTime.accept(millis);
      find(known(promised.subList(0, epoch.getFloorCount())));
    }
  }

  /** More answers can only lower what is needed, so one write-back is enough. */
  private void writeBack(long epochNumber) {
    if (!result.isDone() && epochNumber == epoch.getNumber()) {
      raise = Sequences.max(raise, answers.needed());
      asked.clear();
      askTheRest();
      findEarly();
    }
  }
}
