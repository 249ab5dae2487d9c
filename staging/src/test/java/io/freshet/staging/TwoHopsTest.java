package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TwoHopsTest {
  private static final String ONE_HOP =
      """
      owner: catalog
      groups:
        catalog: {fields: {creator_id: keyword}}
        creator: {link: catalog.creator_id, fields: {name: text, network_id: keyword}}
      """;
  private static final String TWO_HOPS =
      ONE_HOP
          + "  network: {link: creator.network_id, fields: {banned: boolean}, hide_when: {banned: true}}\n";
  private static final int CREATOR = 1;
  private static final int NETWORK = 2;

  private static Change put(String id, int group, long version, Object... values) {
    return new Change.Put(ItemId.of(id), group, Version.of(version), Fields.of(values));
  }

  private static List<Change> videos(int count) {
    return IntStream.range(0, count).mapToObj(item -> put("video" + item, 0, 1, "ada")).toList();
  }

  private static void assertSettled(StagingCluster cluster, List<Change> changes, Fields network) {
    Fence settled = cluster.settle(cluster.write(changes));
    assertThat(cluster.items())
        .isNotEmpty()
        .allSatisfy(item -> {
          Cell cell = item.row().cell(NETWORK);
          assertThat(cell.owed()).isNull();
          assertThat(cell.fields()).isEqualTo(network);
          assertThat(cell.changedAt())
              .isLessThanOrEqualTo(settled.sequence(cluster.map().shardOf(item.id())));
        });
  }

  @Test
  void theTokenOfAVideoItsCreatorOrTheirNetworkCoversBothHops() {
    StagingCluster cluster = new StagingCluster(1, TWO_HOPS);
    cluster.settle(
        cluster.write(
            List.of(
                put("ada", CREATOR, 1, "Ada", "east"),
                put("east", NETWORK, 1, false),
                put("west", NETWORK, 1, true))));

    assertSettled(cluster, videos(3000), Fields.of(false));
    assertSettled(cluster, List.of(put("ada", CREATOR, 2, "Ada", "west")), Fields.of(true));
    assertSettled(
        cluster,
        List.of(put("east", NETWORK, 2, true), put("west", NETWORK, 2, false)),
        Fields.of(false));
    assertSettled(cluster, List.of(put("ada", CREATOR, 3, "Ada")), Fields.EMPTY);
  }

  @Test
  void aCreatorsOwnRowOwesNoNetwork() {
    StagingCluster cluster = new StagingCluster(1, TWO_HOPS);
    cluster.write(List.of(put("ada", CREATOR, 1, "Ada", "west")));

    assertThat(cluster.world.await(cluster.staging().readParent(CREATOR, ItemId.of("ada"))).cells())
        .extracting(Cell::group)
        .containsExactly(CREATOR);
  }

  @Test
  void aVideosTokenWaitsForASecondHopThatIsFarSlowerThanTheFirst() {
    StagingCluster cluster =
        new StagingCluster(1, TWO_HOPS.replace("banned: boolean", "banned: boolean, about: text"));
    String about = "x".repeat(30_000);
    cluster.settle(
        cluster.write(
            List.of(put("ada", CREATOR, 1, "Ada", "east"), put("east", NETWORK, 1, false, about))));

    assertSettled(cluster, videos(500), Fields.of(false, about));
  }

  @Test
  void aNetworksBanOutlastsTheCreator() {
    StagingCluster cluster = new StagingCluster(1, TWO_HOPS);
    cluster.write(List.of(put("ada", CREATOR, 1, "Ada", "west"), put("west", NETWORK, 1, true)));
    cluster.write(videos(10));

    assertSettled(
        cluster,
        List.of(new Change.Remove(ItemId.of("ada"), CREATOR, Version.of(2), false)),
        Fields.of(true));
    assertThat(cluster.items()).allMatch(item -> item.row().cell(CREATOR).fields().get(0) == null);
    assertSettled(
        cluster,
        List.of(new Change.Remove(ItemId.of("ada"), CREATOR, Version.of(3), true)),
        Fields.EMPTY);
  }

  @Test
  void aSecondHopThatIsAddedHasReachedEveryItemWhenItsIndexServes() {
    StagingCluster cluster =
        new StagingCluster(1, ONE_HOP.substring(0, ONE_HOP.indexOf("  creator: ")));
    cluster.write(videos(5000));
    cluster.apply(ONE_HOP);
    cluster.write(List.of(put("ada", CREATOR, 1, "Ada", "west")));

    cluster.rebuild(TWO_HOPS);

    assertThat(cluster.items())
        .hasSize(5000)
        .allMatch(item -> item.row().cell(NETWORK).version() != null);
    assertSettled(cluster, List.of(put("west", NETWORK, 1, true)), Fields.of(true));
  }

  /** The first hop of a few videos is over at once, and that of many is late itself. */
  @ParameterizedTest
  @CsvSource({"600, 30000", "12000, 3000"})
  void aChangeOfNetworksIsNotProvedServedBeforeItsSecondHop(int videos, int bytes) {
    StagingCluster cluster =
        new StagingCluster(1, TWO_HOPS.replace("banned: boolean", "banned: boolean, about: text"));
    cluster.write(
        List.of(
            put("ada", CREATOR, 1, "Ada", "east"),
            put("east", NETWORK, 1, false),
            put("west", NETWORK, 1, false, "x".repeat(bytes))));
    cluster.settle(cluster.write(videos(videos)));
    cluster.world.runFor(Duration.ofSeconds(2));
    cluster.releaseTime = Duration.ofMillis(500);
    IntStream.range(0, 3)
        .forEach(node -> cluster.node(node).disk().slowDown(Duration.ofMillis(videos / 60)));

    cluster.write(List.of(put("ada", CREATOR, 2, "Ada", "west")));
    Duration written = cluster.world.now();
    BooleanSupplier isOwed =
        () ->
            IntStream.range(0, 3)
                .anyMatch(shard -> cluster.machine(shard).debts().owed(NETWORK) > 0);
    cluster.eventually(isOwed);
    cluster.eventually(() -> {
      assertThat(cluster.provenLag()).isGreaterThanOrEqualTo(cluster.world.now().minus(written));
      return !isOwed.getAsBoolean();
    });

    cluster.eventually(() -> cluster.provenLag().toSeconds() < 2);
  }
}
