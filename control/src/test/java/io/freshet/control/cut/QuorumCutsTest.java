package io.freshet.control.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.FoundCut;
import io.freshet.control.wire.Epoch;
import io.freshet.model.Cut;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuorumCutsTest {
  private final World world = new World(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readThatBeginsUnderAnOldMapDoesNotGoBackInANewShard(boolean atOnce) {
    Epoch.Builder first = startKeepers();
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

  @Test
  void cutThatOneKeeperHoldsIsFoundAtOnceAndConfirmedOnlyWhenMostHoldIt() {
    Epoch epoch = startKeepers().build();
    FoundCut found = findWhatOnlyOneKeeperHolds(epoch, follower("hub", epoch));

    assertThat(found.cut().sequence(0)).isEqualTo(9);
    assertThat(found.confirmed()).isNotDone();
    world.await(found.confirmed());
    QuorumCuts later = follower("later", epoch);
    world.network().block(new NodeId("later"), new NodeId("k1"));
    assertThat(world.await(later.read()).sequence(0)).isEqualTo(9);
  }

  @Test
  void foundCutIsNotConfirmedInAnotherEpoch() {
    Epoch epoch = startKeepers().build();
    QuorumCuts hub = follower("hub", epoch);
    FoundCut found = findWhatOnlyOneKeeperHolds(epoch, hub);

    hub.follow(List.of(epoch.toBuilder().setNumber(2).addFloor(10).build()));

    world.runUntil(found.confirmed()::isDone);
    assertThat(found.confirmed().exceptionNow()).isInstanceOf(UnavailableException.class);
  }

  private FoundCut findWhatOnlyOneKeeperHolds(Epoch epoch, QuorumCuts hub) {
    world.network().block(new NodeId("assembler"), new NodeId("k2"));
    world.network().block(new NodeId("assembler"), new NodeId("k3"));
    var _ = follower("assembler", epoch).release(0, 9);
    world.runFor(Duration.ofMillis(10));
    world.node("assembler").kill();
    world.network().block(new NodeId("hub"), new NodeId("k3"));
    return world.await(hub.findAtOnce());
  }

  private QuorumCuts follower(String name, Epoch epoch) {
    QuorumCuts cuts = new QuorumCuts(world.node(name).environment());
    cuts.follow(List.of(epoch));
    return cuts;
  }

  private Epoch.Builder startKeepers() {
    Epoch.Builder epoch = Epoch.newBuilder().setNumber(1).addFloor(5);
    for (String keeper : List.of("k1", "k2", "k3")) {
      epoch
          .addKeepersBuilder()
          .setAddress(keeper)
          .setIncarnation(startKeeper(world.node(keeper).environment()));
    }
    return epoch;
  }

  private static long startKeeper(Environment env) {
    Incarnation incarnation = new Incarnation(env);
    new KeeperService(env, incarnation);
    return incarnation.current();
  }
}
