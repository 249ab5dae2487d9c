package io.freshet.simulation;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FuturesTest {
  private final World world = new World(1);
  private final Environment node = world.node("a").environment();
  private final Loop loop = node.loop();

  @Test
  void workRunsOffTheLoopAndCompletesOnIt() {
    List<Boolean> onLoop = new ArrayList<>();
    world.await(
        Futures.run(loop, node.workers().serial("w"), () -> onLoop.add(loop.isCurrent()))
            .thenRun(() -> onLoop.add(loop.isCurrent())));
    assertThat(onLoop).containsExactly(false, true);
  }

  @Test
  void aGuardedChainStopsTheNodeOnlyForTheUnexpected() {
    Futures.guard(loop, failedFuture(new UnavailableException("later")));
    world.runFor(Duration.ofSeconds(1));
    Futures.guard(loop, failedFuture(new IllegalStateException("a bug")));
    assertThatThrownBy(() -> world.runFor(Duration.ofSeconds(1))).hasMessageContaining("a bug");
  }
}
