package io.freshet.search.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.search.index.ShardIndexes;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import io.freshet.simulation.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica at sequence 10, whose history has the hash 111 from sequence 5 on. */
class ForkTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse("owner: core\ngroups:\n  core: {fields: {title: text}}\n");

  private final World world = new World(1);
  private final List<Throwable> stops = new ArrayList<>();
  private ShardIndexes indexes;
  private SearchReplica replica;

  @BeforeEach
  void start(@TempDir Path folder) {
    world.onNodeFailure((_, cause) -> stops.add(cause));
    indexes = new ShardIndexes(folder, 64 << 20);
    open();
    assertThat(publish(0, 3, Map.of()).join().getViewsList()).containsExactly(3L);
    assertThat(publish(3, 10, Map.of(5L, 111L)).join().getAccepted()).isTrue();
  }

  @AfterEach
  void stop() {
    indexes.close();
  }

  private void open() {
    Environment env = world.node("a").restart();
    replica = new SearchReplica(env, 0, 0, indexes, env.workers().serial("index"));
  }

  private CompletableFuture<ReplicaState> publish(long after, long asOf, Map<Long, Long> marks) {
    Generation.Builder generation =
        Generation.newBuilder().setAfter(after).setThrough(asOf).setAsOf(asOf).putAllMarks(marks);
    CompletableFuture<ReplicaState> reply =
        replica.receive(Publication.newBuilder().setGeneration(generation).build(), CONFIGURATION);
    world.runFor(Duration.ofSeconds(1));
    return reply;
  }

  @Test
  void aNewLeaderAndALateDuplicateAreNoFork() {
    assertThat(publish(8, 20, Map.of(5L, 111L, 11L, 222L)).join().getNewest()).isEqualTo(20);
    assertThat(publish(3, 10, Map.of(5L, 111L)).join().getNewest()).isEqualTo(20);
    assertThat(publish(20, 30, Map.of(11L, 222L)).join().getNewest()).isEqualTo(30);
    assertThat(stops).isEmpty();
  }

  @Test
  void anotherHistoryStopsTheNodeAndOpensNoView() {
    publish(10, 20, Map.of(9L, 333L));
    assertThat(stops).singleElement().asString().contains("forked");
    assertThat(replica.views.newest()).isNegative();
  }

  @Test
  void itDoesSoAfterARestartToo() {
    world.await(replica.close());
    open();
    publish(10, 20, Map.of(9L, 333L));
    assertThat(stops).singleElement().asString().contains("forked");
  }
}
