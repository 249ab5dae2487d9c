package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.RowKeys;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.shard.MovingKeys;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.Pull;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the simulator's split scenarios do not reach. */
class SplitTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, owner: keyword}}
        a: {fields: {text: text}}
        b: {fields: {text: text}}
        c: {fields: {text: text}}
        d: {fields: {text: text}}
        e: {fields: {text: text}}
        f: {fields: {text: text}}
        g: {fields: {text: text}}
        h: {fields: {text: text}}
        i: {fields: {text: text}}
        views: {versions: staging, fields: {count: long}}
        creator: {link: catalog.owner, fields: {name: text}}
      """;

  private static final int VIEWS = 10;
  private static final int CREATOR = 11;

  private final StagingCluster cluster = new StagingCluster(1, YAML);

  @Test
  void parentKeepsNoRowThatItHandedOver() {
    List<ItemId> ids = IntStream.range(0, 3000).mapToObj(i -> ItemId.of("item" + i)).toList();
    cluster.write(ids.stream().map(id -> put(id, 0, "title of " + id + ".".repeat(50))).toList());

    cluster.splitInto(6);

    for (int shard = 0; shard < 6; shard++) {
      int number = shard;
      List<ItemId> own =
          ids.stream().filter(id -> cluster.map().shardOf(id) == number).sorted().toList();
      assertThat(own).hasSizeBetween(400, 600);
      assertThat(cluster.world.await(cluster.staging().status(shard)).items())
          .isEqualTo(own.size());
      Shard machine = cluster.machine(shard);
      cluster.world.await(machine.writeBack());
      List<byte[]> keys = new ArrayList<>();
      byte[] vocabulary = {'y'};
      machine.store().scan(new byte[] {1}, vocabulary, (key, _) -> keys.add(key));
      assertThat(keys.stream().filter(RowKeys::isRow).map(RowKeys::idOfRow)).isEqualTo(own);
      assertThat(keys)
          .as("a row and a large value for each item, and the state")
          .hasSize(2 * own.size() + 1);
    }
  }

  @Test
  void correctionUnderAFenceFromBeforeASplitEndsOnlyADebtThatIsOlderThanTheFence() {
    List<ItemId> ids = IntStream.range(0, 40).mapToObj(i -> ItemId.of("item" + i)).toList();
    cluster.write(ids.stream().map(id -> new Change.Announce(id, 1, Version.of(99))).toList());
    cluster.write(ids.stream().map(id -> new Change.Announce(id, 2, Version.of(98))).toList());
    Fence fence = cluster.world.await(cluster.staging().fence());
    cluster.splitInto(6);
    cluster.write(ids.stream().map(id -> new Change.Announce(id, 2, Version.of(99))).toList());

    List<Change> corrections = new ArrayList<>();
    for (ItemId id : ids) {
      long before = cluster.map().sharding().sequenceOf(fence, cluster.map().shardOf(id));
      for (int group = 1; group <= 2; group++) {
        corrections.add(
            new Change.Correct(id, group, Version.of(1), Fields.of("right"), before, null));
      }
    }
    cluster.write(corrections);
    assertThat(cluster.world.await(cluster.staging().rows(ids)).values())
        .hasSameSizeAs(ids)
        .allMatch(row -> row.cell(1).owed() == null && row.cell(2).owed() != null);
  }

  @Test
  void correctionUnderAFenceFromBeforeASplitReplacesOnlyWhatIsOlderThanTheFence() {
    List<ItemId> ids = IntStream.range(0, 60).mapToObj(i -> ItemId.of("item" + i)).toList();
    cluster.write(ids.stream().map(id -> put(id, 1, "wrong")).toList());
    Fence fence = cluster.world.await(cluster.staging().fence());
    cluster.write(
        ids.stream().map(id -> new Change.Put(id, 2, Version.of(2), Fields.of("later"))).toList());

    cluster.splitInto(6);

    for (int group = 1; group <= 2; group++) {
      List<Change> corrections = new ArrayList<>();
      for (ItemId id : ids) {
        long before = cluster.map().sharding().sequenceOf(fence, cluster.map().shardOf(id));
        corrections.add(
            new Change.Correct(id, group, Version.of(1), Fields.of("right"), before, null));
      }
      cluster.write(corrections);
    }
    assertThat(cluster.world.await(cluster.staging().rows(ids)).values())
        .hasSameSizeAs(ids)
        .allMatch(row -> Fields.of("right").equals(row.cell(1).fields()))
        .allMatch(row -> Fields.of("later").equals(row.cell(2).fields()));
  }

  @Test
  void idsThatAreDeletedAndUsedAgainThroughoutASplitKeepTheirFloorsAndNothingElse() {
    List<ItemId> ids = IntStream.range(0, 60).mapToObj(i -> ItemId.of("item" + i)).toList();
    Fields old = Fields.of("old".repeat(30));
    cluster.write(ids.stream().map(id -> new Change.Put(id, 1, Version.of(5), old)).toList());
    cluster.requestShards(6);
    for (long round = 1; !cluster.isSplitInto(6) || round % 2 == 0; round++) {
      Version version = Version.of(round);
      boolean deletes = round % 2 == 1;
      cluster.write(
          ids.stream()
              .<Change>map(id ->
                  deletes
                      ? new Change.Delete(id, 0, version)
                      : new Change.Create(id, 0, version, Fields.of("new")))
              .toList());
    }
    cluster.write(ids.stream().map(id -> new Change.Put(id, 1, Version.of(5), old)).toList());

    assertThat(cluster.world.await(cluster.staging().rows(ids)).values())
        .allMatch(row -> Fields.of("new").equals(row.cell(0).fields()))
        .allMatch(row -> row.cell(1).version() == null);
  }

  @Test
  void parentFillsNoSecondChildUntilItHasDroppedTheRowsOfTheFirst() {
    List<ItemId> ids = IntStream.range(0, 30_000).mapToObj(i -> ItemId.of("item" + i)).toList();
    cluster.write(ids.stream().map(id -> put(id, 0, "title")).toList());
    cluster.requestShards(4);
    cluster.world.runUntil(() -> cluster.map().shards().size() == 4);
    int parent =
        IntStream.range(0, 3)
            .filter(shard -> cluster.map().sharding().splitsOf(shard) > 0)
            .findFirst()
            .orElseThrow();
    Pull second =
        Pull.newBuilder()
            .setChild(4)
            .setFirstHash(cluster.map().placement(3).firstHash() - (1 << 20))
            .build();
    StagingClient client = (StagingClient) cluster.staging();

    assertThat(cluster.world.await(client.pull(parent, second)).hasFill()).isFalse();
    assertThat(cluster.machine(parent).splits().lineage().hasLeftoverItems()).isTrue();

    cluster.splitInto(4);
    assertThat(cluster.world.await(client.pull(parent, second)).hasFill()).isTrue();
  }

  @Test
  void childDropsTheRowsAboveItsRangeThatAnEarlierReleaseGaveIt() {
    cluster.splitInto(6);
    int child =
        IntStream.range(3, 6)
            .filter(shard -> cluster.map().lastHash(shard) != -1)
            .findFirst()
            .orElseThrow();
    List<ItemId> ids = IntStream.range(0, 3000).mapToObj(i -> ItemId.of("item" + i)).toList();
    cluster.write(ids.stream().map(id -> put(id, 0, "title")).toList());
    ByteWriter copies = new ByteWriter(64);
    List<ItemId> strays =
        ids.stream()
            .filter(id -> Integer.compareUnsigned(id.hash(), cluster.map().lastHash(child)) > 0)
            .toList();
    strays.forEach(id -> ChangeCodec.write(copies, put(id, 0, "stale copy")));
    StagingClient client = (StagingClient) cluster.staging();
    cluster.world.await(
        client.submit(
            child,
            "test",
            Batch.newBuilder().setCount(strays.size()).setChanges(copies.toByteString())));
    assertThat(cluster.items()).hasSizeGreaterThan(ids.size());

    cluster.crashAndRestart(1);
    cluster.crashAndRestart(2);
    cluster.eventually(() ->
        cluster.machine(child).items()
            == ids.stream().filter(id -> cluster.map().shardOf(id) == child).count());

    assertThat(cluster.items()).map(Staging.Item::id).containsExactlyInAnyOrderElementsOf(ids);
    cluster.eventually(() -> !cluster.machine(child).splits().lineage().hasLeftoverItems());
    cluster.splitInto(9);
    assertThat(cluster.items()).hasSameSizeAs(ids);
  }

  @Test
  void rowLargerThanAnEntryMovesWhole() {
    ItemId id = movedBy(6, "item");
    String text = "x".repeat(1 << 20);
    for (int group = 0; group < 10; group++) {
      cluster.write(List.of(put(id, group, text)));
    }

    cluster.splitInto(6);

    assertThat(cluster.map().shardOf(id)).isGreaterThan(2);
    assertThat(cluster.world.await(cluster.staging().read(id)).cells())
        .hasSize(10)
        .allMatch(cell -> Fields.of(text).equals(cell.fields()));
  }

  @Test
  void deadLettersMoveWithTheirSourceThoughTheyChangeMeanwhile() {
    String source = movedBy(6, "source").toString();
    LetterStore letters = cluster.staging().letters();
    NavigableMap<String, LetterStore.Entry> kept = new TreeMap<>();
    IntStream.range(1000, 2500).forEach(at -> kept.put("p" + at, letter("p" + at)));
    cluster.world.await(letters.keep(source, List.copyOf(kept.values())));

    cluster.requestShards(6);
    for (int at = 2500; !cluster.isSplitInto(6); at++) {
      String added = "p" + at;
      String removed = kept.pollFirstEntry().getKey();
      kept.put(added, letter(added));
      insist(() -> letters.keep(source, List.of(letter(added))));
      insist(() -> letters.remove(source, List.of(removed)));
    }

    assertThat(cluster.world.await(letters.list(source, "", 10_000)))
        .isEqualTo(List.copyOf(kept.values()));
    assertThat(cluster.world.await(letters.size(source)).letters()).isEqualTo(kept.size());
    for (int parent = 0; parent < 3; parent++) {
      assertThat(MovingKeys.leftovers(cluster.machine(parent), 0)).isEmpty();
    }
  }

  @Test
  void addFromAnyMomentOfASplitIsKnownWhenItIsSentAgain() {
    List<Change> sent = new ArrayList<>();
    cluster.requestShards(6);
    while (!cluster.isSplitInto(6)) {
      int first = sent.size();
      for (int seq = first; seq < first + 20; seq++) {
        sent.add(
            new Change.Add(
                ItemId.of("item" + seq),
                VIEWS,
                Fields.of(1L),
                new Change.WriterSeq("writer" + seq % 7, seq)));
      }
      cluster.write(sent.subList(first, sent.size()));
    }

    assertThat(
            cluster.world.await(
                cluster.staging().write(cluster.configuration(), Origin.live("test"), sent)))
        .extracting(WriteResult::outcome)
        .containsOnly(Outcome.DUPLICATE);
  }

  @Test
  void parentsChangeReachesTheItemsThatMoveWhileItSpreads() {
    List<ItemId> ids = IntStream.range(0, 4500).mapToObj(i -> ItemId.of("item" + i)).toList();
    cluster.write(
        ids.stream()
            .map(id -> new Change.Put(id, 0, Version.of(1), Fields.of("title", "ada")))
            .toList());
    for (int shards = 4; shards <= 6; shards++) {
      int child = shards - 1;
      cluster.requestShards(shards);
      cluster.world.runUntil(() -> cluster.machine(child - 3).splits().handovers() > 0);
      Fields name = Fields.of("name " + shards);
      // The parent's home is not sealed in two of the three rounds, so this spreads before the
      // switch.
      Fence token =
          cluster.write(
              List.of(new Change.Put(ItemId.of("ada"), CREATOR, Version.of(shards), name)));
      cluster.world.await(cluster.staging().settle(token, Duration.ofSeconds(30)));

      assertThat(cluster.world.await(cluster.staging().rows(ids)).values())
          .allMatch(row -> name.equals(row.cell(CREATOR).fields()));
    }
  }

  @Test
  void secondIndexAndSplitWaitForEachOther() {
    String retyped = YAML.replace("title: text", "title: keyword");
    cluster.requestShards(4);
    cluster.world.runUntil(() -> cluster.map().placements().size() == 4);
    assertThatThrownBy(() -> cluster.apply(retyped))
        .hasMessageContaining("while a shard is being split");

    cluster.splitInto(4);
    cluster.apply(retyped);
    assertThatThrownBy(() -> cluster.requestShards(5))
        .hasMessageContaining("a second index is being built");
  }

  private void insist(Supplier<CompletableFuture<?>> request) {
    while (!cluster.world.await(request.get().handle((_, failure) -> failure == null))) {
      cluster.world.runFor(Duration.ofMillis(10));
    }
  }

  /** A name in the upper half of one of the three first shards. */
  private static ItemId movedBy(int shards, String prefix) {
    return IntStream.range(0, 100)
        .mapToObj(i -> ItemId.of(prefix + i))
        .filter(id -> ((Integer.toUnsignedLong(id.hash()) * shards) >> Integer.SIZE) % 2 == 1)
        .findFirst()
        .orElseThrow();
  }

  private static LetterStore.Entry letter(String position) {
    return new LetterStore.Entry(position, ByteString.copyFromUtf8("letter " + position));
  }

  private static Change put(ItemId id, int group, String text) {
    return new Change.Put(id, group, Version.of(1), Fields.of(text));
  }
}
