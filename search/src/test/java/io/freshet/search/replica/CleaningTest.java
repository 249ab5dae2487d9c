package io.freshet.search.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.model.Cell;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.search.IndexFiles;
import io.freshet.search.index.ShardIndexes;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import io.freshet.simulation.World;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica that is to write its index anew, and meets an obstacle. */
class CleaningTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse("{owner: core, groups: {core: {fields: {title: text}}}}");
  private static final int ITEMS = 1000;

  @TempDir Path folder;
  private final World world = new World(1);
  private Environment env = world.node("node").environment();
  private final View view = new View();
  private ShardIndexes indexes;
  private SearchReplicas replicas;

  @BeforeEach
  void start() {
    indexes = new ShardIndexes(folder, 64 << 20);
    open();
    fill(ITEMS);
  }

  @AfterEach
  void stop() {
    world.await(replicas.close());
    indexes.close();
  }

  @Test
  void damageThatTheCopyFindsHasTheReplicaRebuilt() throws IOException {
    world.await(replicas.close());
    world.node("node").kill();
    env = world.node("node").restart();
    open();
    publish(Publication.newBuilder());
    try (RandomAccessFile file =
        new RandomAccessFile(folder.resolve("shard-0-index-0/records/1").toFile(), "rw")) {
      file.seek(file.length() / 2);
      file.writeLong(-1);
    }

    assertThat(cleanAsFarAsItGoes()).isEqualTo(Cleaning.FAILED);
    assertThatThrownBy(() -> publish(Publication.newBuilder())).hasMessageContaining("failed");
    world.runFor(Duration.ofSeconds(2));
    fill(ITEMS);

    assertThat(cleanAsFarAsItGoes()).isEqualTo(Cleaning.DONE);
  }

  @Test
  void aCopyIsNeitherBegunNorKeptWithoutMemoryForIt() {
    assertThat(clean()).isEqualTo(Cleaning.UNDER_WAY);
    try (IndexFiles.Target other = indexes.receiveFiles(1, 0)) {
      other.reserve(ItemRoom.bytes(env.heapBytes()) * 85 / 100);

      assertThat(List.of(clean(), clean())).containsOnly(Cleaning.NO_MEMORY);
      assertThat(folder.toFile().list()).containsExactly("shard-0-index-0");
    }
    assertThat(cleanAsFarAsItGoes()).isEqualTo(Cleaning.DONE);
  }

  @Test
  void aCopyGivesItsRoomBackWhenTheDiskGetsShort() {
    assertThat(clean()).isEqualTo(Cleaning.UNDER_WAY);
    world.node("node").disk().leaveFree(200 << 20);

    assertThat(clean()).isEqualTo(Cleaning.NO_DISK);
    assertThat(folder.toFile().list()).containsExactly("shard-0-index-0");
  }

  @Test
  void anIndexThatIsFilledAnewTakesNoOlderRowsAndIsThenClean() {
    Fence order = new Fence(new TreeMap<>(Map.of(0, (long) ITEMS)));
    assertThat(world.await(replicas.refill(0, ITEMS + 1))).isFalse();
    assertThat(world.await(replicas.refill(0, ITEMS))).isTrue();
    world.runFor(Duration.ofSeconds(2));

    assertThat(fill(ITEMS - 1).getAccepted()).isFalse();
    assertThat(world.await(replicas.unclean(order))).containsExactly(0);
    assertThat(fill(ITEMS).getAccepted()).isTrue();
    assertThat(world.await(replicas.unclean(order))).isEmpty();
  }

  @Test
  void aReplicaThatWasDroppedCountsUntilItsFilesAreGone() {
    // Its worker has these to do first.
    IntStream.range(0, 50)
        .forEach(_ -> {
          var _ = replicas.clean(0, ITEMS);
        });
    view.listener.accept(mapWith(List.of()));

    assertThat(world.await(replicas.unclean(new Fence(new TreeMap<>(Map.of(0, 1L)))))).isEmpty();
    assertThat(folder.resolve("shard-0-index-0")).doesNotExist();
  }

  private final class View implements ClusterView {
    Consumer<ClusterMap> listener = _ -> {};

    @Override
    public ClusterMap map() {
      return mapWith(List.of(env.self()));
    }

    @Override
    public void watch(Consumer<ClusterMap> listener) {
      this.listener = listener;
      listener.accept(map());
    }
  }

  private void open() {
    replicas = new SearchReplicas(env, view, indexes, (_, _) -> {});
  }

  private ClusterMap mapWith(List<NodeId> search) {
    List<NodeId> self = List.of(env.self());
    TreeMap<NodeId, NodeInfo> nodes =
        new TreeMap<>(Map.of(env.self(), new NodeInfo(env.self(), Set.of(), "", "", true, false)));
    List<Placement> shards = List.of(new Placement(0, 0, self, search, search));
    return new ClusterMap(1, "", nodes, shards, CONFIGURATION, new TreeMap<>());
  }

  private Cleaning clean() {
    return world.await(replicas.clean(0, ITEMS));
  }

  private Cleaning cleanAsFarAsItGoes() {
    return Stream.generate(this::clean)
        .filter(state -> state != Cleaning.UNDER_WAY)
        .findFirst()
        .orElseThrow();
  }

  private ReplicaState fill(int items) {
    RecordBatch records = new RecordBatch(1024);
    IntStream.rangeClosed(1, items).mapToObj(CleaningTest::item).forEach(records::add);
    return publish(
        Publication.newBuilder()
            .setGeneration(
                Generation.newBuilder()
                    .setThrough(items)
                    .setAsOf(items)
                    .setRecords(records.encoded())));
  }

  private static ItemRecord item(int number) {
    Cell cell = new Cell(0, number, Version.of(1), null, false, 0, Fields.of("title " + number));
    return new ItemRecord(
        ItemId.of("i" + number), ItemRecord.Visibility.VISIBLE, Row.EMPTY.with(cell));
  }

  private ReplicaState publish(Publication.Builder publication) {
    return world.await(
        env.rpc()
            .call(
                env.self(),
                ReplicaMethods.PUBLISH,
                publication.setCut(ITEMS).build(),
                Duration.ofSeconds(5)));
  }
}
