package io.freshet.control.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.wire.Epoch;
import io.freshet.model.Cut;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuorumCutsTest {
  private final World world = new World(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readThatBeginsUnderAnOldMapDoesNotGoBackInANewShard(boolean atOnce) {
    Epoch.Builder first = Epoch.newBuilder().setNumber(1).addFloor(5);
    for (String keeper : List.of("k1", "k2", "k3")) {
      first
          .addKeepersBuilder()
          .setAddress(keeper)
          .setIncarnation(startKeeper(world.node(keeper).environment()));
    }
    Epoch beforeSplit = first.build();
    Epoch afterSplit = first.setNumber(2).addFloor(10).build();
    QuorumCuts informed = new QuorumCuts(world.node("informed").environment());
    QuorumCuts late = new QuorumCuts(world.node("late").environment());
    late.follow(List.of(beforeSplit));
    world.await(
        Sealing.seal(
            world.node("informed").environment(), beforeSplit, _ -> new CompletableFuture<>()));
    world.runFor(Duration.ofMillis(10));
    informed.follow(List.of(afterSplit));
    world.network().block(new NodeId("informed"), new NodeId("k3"));
    world.network().block(new NodeId("late"), new NodeId("k1"));
    assertThat(world.await(informed.release(1, 20))).isEqualTo(20);

    CompletableFuture<Cut> read = atOnce ? late.readAtOnce() : late.read();
    world.runFor(Duration.ofMillis(10));
    late.follow(List.of(afterSplit));

    assertThat(world.await(read).sequence(1)).isEqualTo(20);
  }

  private static long startKeeper(Environment env) {
    Incarnation incarnation = new Incarnation(env);
    new KeeperService(env, incarnation);
    return incarnation.current();
  }
}
