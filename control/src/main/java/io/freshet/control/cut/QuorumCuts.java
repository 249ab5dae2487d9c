package io.freshet.control.cut;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.control.Cuts;
import io.freshet.control.FoundCut;
import io.freshet.control.layout.KeeperPlanner;
import io.freshet.control.wire.Epoch;
import io.freshet.model.Cut;
import io.freshet.runtime.Environment;
import io.freshet.runtime.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The cut as one node reads and raises it, through the keepers that its layout names. */
public final class QuorumCuts implements Cuts {
  private final Environment env;
  private final PresentTime present;
  private final List<Register> registers = new ArrayList<>();

  public QuorumCuts(Environment env) {
    this.env = env;
    present = new PresentTime(env);
    env.rpc()
        .serve(
            Round.SHARED_READ,
            (_, read) ->
                read.getRange() < registers.size()
                    ? registers.get(read.getRange()).readForAnother(read.getEpoch())
                    : notPlaced());
  }

  /** Takes the latest epoch of each range. */
  public void follow(List<Epoch> epochs) {
    epochs.stream().findFirst().ifPresent(present::follow);
    for (Epoch epoch : epochs) {
      if (epoch.getRange() == registers.size()) {
        registers.add(new Register(env, epoch));
      } else {
        registers.get(epoch.getRange()).follow(epoch);
      }
    }
  }

  @Override
  public long presentMillis() {
    return present.millis();
  }

  @Override
  public CompletableFuture<Cut> read() {
    return readEach(range -> range.join(Round::read));
  }

  @Override
  public CompletableFuture<Cut> readAtOnce() {
    return readEach(range -> range.readAtOnce().result);
  }

  @Override
  public CompletableFuture<FoundCut> findAtOnce() {
    List<CompletableFuture<Void>> confirmations = new ArrayList<>();
    return readEach(
            range -> {
              Round round = range.readAtOnce();
              confirmations.add(round.confirmed());
              return round.found;
            })
        .thenApply(cut ->
            new FoundCut(
                cut, CompletableFuture.allOf(confirmations.toArray(CompletableFuture[]::new))));
  }

  private CompletableFuture<Cut> readEach(Function<Register, CompletableFuture<List<Long>>> read) {
    if (registers.isEmpty()) {
      return notPlaced();
    }
    List<CompletableFuture<List<Long>>> ranges = registers.stream().map(read).toList();
    return CompletableFuture.allOf(ranges.toArray(CompletableFuture[]::new))
        .thenApply(_ -> {
          List<Long> cut = new ArrayList<>();
          ranges.forEach(range -> cut.addAll(range.join()));
          return Cut.of(cut);
        });
  }

  @Override
  public CompletableFuture<Long> release(int shard, long sequence) {
    if (registers.isEmpty()) {
      return notPlaced();
    }
    int place = shard % KeeperPlanner.SHARDS_A_RANGE;
    return registers
        .get(shard / KeeperPlanner.SHARDS_A_RANGE)
        .join(round -> round.raise(place, sequence))
        .thenApply(sequences -> {
          if (sequences.get(place) == UNKNOWN) {
            throw new UnavailableException("the cut of shard " + shard + " is being recovered");
          }
          return sequences.get(place);
        });
  }

  @Override
  public long millis() {
    return registers.isEmpty() ? 0 : registers.getFirst().millis();
  }

  /** As {@link #release}, for the time. */
  CompletableFuture<List<Long>> releaseTime(long millis) {
    return registers.getFirst().join(round -> round.raise(KeeperPlanner.TIME_PLACE, millis));
  }

  private static <T> CompletableFuture<T> notPlaced() {
    return failedFuture(
        new UnavailableException("this node does not know the cluster's shards yet"));
  }
}
