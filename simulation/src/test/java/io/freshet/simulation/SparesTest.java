package io.freshet.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.Spares.Use;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SparesTest {
  private static final Rpc.Method<Empty, Empty> ECHO =
      new Rpc.Method<>("echo", Empty.parser(), Empty.parser());

  private final World world = new World(1);
  private final Rpc rpc = world.node("a").environment().rpc();

  @Test
  void eachUseLeavesSomethingForTheMoreUrgentOnes() {
    world.runFor(Duration.ofHours(1));
    assertThat(spendAll(Use.HEDGE)).isEqualTo(50);
    assertThat(spendAll(Use.RETRY)).isEqualTo(25);
    assertThat(spendAll(Use.FAILOVER)).isEqualTo(25);
    assertThat(rpc.spares().pause(Use.RETRY, 1, Duration.ZERO).toMillis()).isBetween(200L, 400L);
  }

  @Test
  void onlyAnsweredCallsEarn() {
    spendAll(Use.FAILOVER);
    Rpc peer = world.node("b").environment().rpc();
    callOften(peer);
    assertThat(spendAll(Use.FAILOVER)).as("while the peer serves nothing").isZero();

    peer.serve(ECHO, (_, nothing) -> CompletableFuture.completedFuture(nothing));
    callOften(peer);
    assertThat(spendAll(Use.FAILOVER)).isBetween(99, 100);
  }

  private void callOften(Rpc peer) {
    for (int i = 0; i < 1000; i++) {
      var _ = rpc.call(peer.self(), ECHO, Empty.getDefaultInstance(), Duration.ofSeconds(1));
    }
    world.runFor(Duration.ofMillis(10));
  }

  private int spendAll(Use use) {
    int calls = 0;
    while (rpc.spares().pay(use, 1)) {
      calls++;
    }
    return calls;
  }
}
