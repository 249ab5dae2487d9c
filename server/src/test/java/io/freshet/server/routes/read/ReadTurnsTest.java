package io.freshet.server.routes.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.OverloadedException;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadTurnsTest {
  private final World world = new World(1);
  private final ReadTurns turns = new ReadTurns(world.node("a").environment().loop());
  private final List<CompletableFuture<Boolean>> begun = new ArrayList<>();

  @Test
  void aBurstIsReadAFewAtATime() {
    List<CompletableFuture<Boolean>> reads =
        IntStream.range(0, 100).mapToObj(i -> read(i % 10)).toList();
    for (int done = 0; done < reads.size(); done++) {
      world.runFor(Duration.ofMillis(1));
      assertThat(begun.size() - done).isBetween(1, ReadTurns.MOST_IN_ALL);
      begun.get(done).complete(true);
    }
    assertThat(reads).allMatch(world::await);
  }

  @Test
  void shardsThatDoNotAnswerHoldUpNoOtherAndTheirLineIsRefused() {
    List<CompletableFuture<Boolean>> stuck =
        IntStream.range(0, 50).mapToObj(i -> read(i % 5)).toList();
    assertThat(world.await(turns.take(7, () -> completedFuture(true)))).isTrue();
    assertThatThrownBy(() -> world.await(stuck.getLast())).isInstanceOf(OverloadedException.class);
    assertThat(begun).hasSize(5 * ReadTurns.MOST_OF_A_SHARD);
  }

  private CompletableFuture<Boolean> read(int shard) {
    return turns.take(
        shard,
        () -> {
          begun.add(new CompletableFuture<>());
          return begun.getLast();
        });
  }
}
