package io.freshet.control.group;

import io.freshet.control.wire.Epoch;
import io.freshet.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Seals each epoch of the cut that the layout marks as ending, for the control leader. */
final class EpochEnder {
  private static final Logger LOG = LoggerFactory.getLogger(EpochEnder.class);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final Environment env;
  private final Function<Epoch, CompletableFuture<List<Long>>> sealing;
  private final Runnable replan;
  private final Set<Epoch> begun = new HashSet<>();
  private final Map<Epoch, List<Long>> floors = new HashMap<>();

  EpochEnder(
      Environment env, Function<Epoch, CompletableFuture<List<Long>>> sealing, Runnable replan) {
    this.env = env;
    this.sealing = sealing;
    this.replan = replan;
  }

  /** The floor that follows each epoch that is sealed. */
  Map<Epoch, List<Long>> floors() {
    return floors;
  }

  void follow(List<Epoch> epochs) {
    List<Epoch> ending = epochs.stream().filter(Epoch::getEnding).toList();
    begun.retainAll(ending);
    floors.keySet().retainAll(ending);
    ending.stream().filter(begun::add).forEach(this::seal);
  }

  private void seal(Epoch epoch) {
    Callbacks.whenDone(
        env.loop(),
        sealing.apply(epoch),
        floor -> {
          floors.put(epoch, floor);
          replan.run();
        },
        failure -> {
          LOG.debug("the cut's keepers cannot change yet: {}", failure.getMessage());
          env.loop().schedule(RETRY_PAUSE, () -> retry(epoch));
        });
  }

  private void retry(Epoch epoch) {
    begun.remove(epoch);
    replan.run();
  }
}
