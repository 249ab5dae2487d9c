package io.freshet.search.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.search.index.ShardIndexes;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.simulation.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpeningTest {
  @Test
  void aReplicaThatIsBehindOpensOnlyItsLastViewsAndThoseThatSearchesAwait(@TempDir Path folder) {
    Configuration configuration =
        Configuration.parse("{owner: core, groups: {core: {fields: {title: text}}}}");
    World world = new World(1);
    Environment env = world.node("a").environment();
    try (ShardIndexes indexes = new ShardIndexes(folder, 64 << 20)) {
      SearchReplica replica = new SearchReplica(env, 0, 0, indexes, env.workers().serial("index"));
      for (int end = 1; end <= 6; end++) {
        Generation.Builder next =
            Generation.newBuilder().setAfter(end - 1).setThrough(end).setAsOf(end);
        replica.receive(Publication.newBuilder().setGeneration(next).build(), configuration);
      }

      CompletableFuture<Void> second = replica.opening(2);
      assertThat(second).isNotDone();
      assertThat(replica.opening(3)).as("too far off to wait for").isNull();
      world.runFor(Duration.ofSeconds(1));

      assertThat(second).isCompleted();
      assertThat(replica.views.current()).containsExactly(2L, 5L, 6L);
    }
  }
}
