package io.freshet.search.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multimap;
import com.google.common.reflect.Reflection;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.ShardIndexes;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import io.freshet.simulation.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.index.CorruptIndexException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a replica does when its index throws. */
class ShortageTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse("{owner: core, groups: {core: {fields: {title: text}}}}");

  private final World world = new World(1);
  private final List<Throwable> stops = new ArrayList<>();
  private ShardIndexes indexes;
  private SearchReplica replica;
  private Runnable trouble = () -> {};
  private int deletions;

  @BeforeEach
  void start(@TempDir Path folder) {
    world.onNodeFailure((_, cause) -> stops.add(cause));
    indexes = new ShardIndexes(folder, 64 << 20);
    Environment env = world.node("a").environment();
    replica = new SearchReplica(env, 0, 0, new TroubledIndexes(), env.workers().serial("index"));
    assertThat(publish(0, 3).join().getViewsList()).containsExactly(3L);
  }

  @AfterEach
  void stop() {
    indexes.close();
  }

  @Test
  void onAFullDiskItKeepsItsViewsAndGoesOnOnceThereIsRoom() {
    world.node("a").disk().fill();
    failWith(new IOException("in the words of another language"));
    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(publish(3, 5)).isCompletedExceptionally();
      assertThat(replica.views.current()).containsExactly(3L);
    }

    trouble = () -> {};
    world.node("a").disk().heal();
    assertThat(publish(3, 5).join().getViewsList()).containsExactly(5L);
    assertThat(deletions).isZero();
  }

  @Test
  void aLackOfFileHandlesIsNoDamage() {
    failWith(new FileSystemException("records/7", null, "Too many open files"));
    assertThat(publish(3, 5)).isCompletedExceptionally();
    assertThat(deletions).isZero();
  }

  @Test
  void damageDropsTheIndexAlsoOnAFullDisk() {
    world.node("a").disk().fill();
    failWith(new CorruptIndexException("checksum failed", "records/7"));
    assertThat(publish(3, 5)).isCompletedExceptionally();
    assertThat(deletions).isEqualTo(1);
    assertThat(replica.views.current()).isEmpty();
  }

  @Test
  void aFailedReadOfAMappedFileCostsTheIndexAndNotTheNode() {
    trouble =
        () -> {
          throw new InternalError("a fault occurred in an unsafe memory access operation");
        };
    assertThat(publish(3, 5)).isCompletedExceptionally();
    assertThat(deletions).isEqualTo(1);
    assertThat(stops).isEmpty();
  }

  private void failWith(IOException cause) {
    trouble =
        () -> {
          throw new UncheckedIOException(cause);
        };
  }

  private CompletableFuture<ReplicaState> publish(long after, long through) {
    Generation.Builder generation =
        Generation.newBuilder().setAfter(after).setThrough(through).setAsOf(through);
    CompletableFuture<ReplicaState> reply =
        replica.receive(Publication.newBuilder().setGeneration(generation).build(), CONFIGURATION);
    world.runFor(Duration.ofSeconds(1));
    return reply;
  }

  private final class TroubledIndexes implements ShardIndex.Factory {
    @Override
    public ShardIndex open(int shard, Configuration configuration) {
      ShardIndex real = indexes.open(shard, configuration);
      return Reflection.newProxy(
          ShardIndex.class,
          (_, method, arguments) -> {
            if (method.getName().equals("apply")) {
              trouble.run();
            }
            return method.invoke(real, arguments);
          });
    }

    @Override
    public void delete(int shard, long index) {
      deletions++;
      indexes.delete(shard, index);
    }

    @Override
    public Multimap<Integer, Long> stored() {
      return indexes.stored();
    }
  }
}
