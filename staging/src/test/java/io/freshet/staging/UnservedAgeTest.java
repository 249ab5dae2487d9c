package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.RoomReport;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a shard says that a group's changes have not been served. */
class UnservedAgeTest {
  private static final int SHARDS = 3;
  private static final int CATALOG = 0;
  private static final int CREATOR = 1;
  private static final int CHANNEL = 2;
  private static final int HOME = 0;

  private final StagingCluster cluster =
      new StagingCluster(
          1,
          """
          owner: catalog
          groups:
            catalog: {fields: {creator_id: keyword, channel_id: keyword}}
            creator: {link: catalog.creator_id, fields: {state: keyword}}
            channel: {link: catalog.channel_id, fields: {state: keyword}}
          """,
          32 << 20);

  private long version = 1;

  @BeforeEach
  void linkItemsAndLeadForLong() {
    write(items());
    cluster.world.runFor(Duration.ofMinutes(2));
  }

  private List<Change.Put> items() {
    Version next = Version.of(version++);
    Fields fields = Fields.of(nameAtHome(CREATOR), nameAtHome(CHANNEL));
    return IntStream.range(0, 300)
        .mapToObj(n -> new Change.Put(ItemId.of("i".repeat(240) + n), CATALOG, next, fields))
        .toList();
  }

  private void write(List<? extends Change> changes) {
    assertThat(
            cluster.world.await(
                cluster.staging().write(cluster.configuration(), Origin.live("test"), changes)))
        .extracting(WriteResult::outcome)
        .containsOnly(Outcome.APPLIED);
  }

  private String nameAtHome(int group) {
    return IntStream.range(0, 100)
        .mapToObj(n -> "parent-" + n)
        .filter(name -> cluster.map().shardOf(Parents.id(group, ItemId.of(name).utf8())) == HOME)
        .findFirst()
        .orElseThrow();
  }

  private Change edit(int group) {
    return new Change.Put(
        ItemId.of(nameAtHome(group)), group, Version.of(version++), Fields.of("v" + version));
  }

  /** While no search node knows its room, the first value of a parent does not spread. */
  private void holdCopies() {
    IntStream.range(0, SHARDS).forEach(node -> cluster.service(node).room().expectReports());
  }

  private void grantRoom() {
    cluster
        .service(1)
        .room()
        .report(RoomReport.newBuilder().setSlots(1 << 30).setItemBytes(1 << 20).build());
  }

  private Duration unserved(int shard, int group) {
    return cluster
        .world
        .await(cluster.staging().status(shard))
        .unservedFor()
        .getOrDefault(group, Duration.ZERO);
  }

  private void assertUnservedSince(Duration written, int shard, int group) {
    Duration age = cluster.world.now().minus(written);
    assertThat(unserved(shard, group)).isBetween(age.minusMillis(500), age.plusMillis(500));
  }

  /** Edits items, whose ids are long, until the home's log has dropped all that it holds now. */
  private void turnLogOver() {
    long head = cluster.machine(HOME).sequence();
    cluster.eventually(() -> {
      write(items());
      cluster.world.runFor(Duration.ofMillis(100));
      return cluster.machine(HOME).changes().tail() > head;
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 5000})
  void changeIsCountedBehindAnyNumberOfAnotherGroups(int others) {
    holdCopies();
    write(IntStream.range(0, others).mapToObj(_ -> edit(CREATOR)).toList());
    cluster.world.runFor(Duration.ofSeconds(2));
    cluster.eventually(() -> unserved(HOME, CHANNEL).isZero());

    Duration written = cluster.world.now();
    write(List.of(edit(CHANNEL)));
    cluster.world.runFor(Duration.ofSeconds(2));
    assertUnservedSince(written, HOME, CHANNEL);

    grantRoom();
    cluster.eventually(() -> unserved(HOME, CHANNEL).isZero() && unserved(HOME, CREATOR).isZero());
  }

  @Test
  void parentsChangeKeepsItsAgeOnceItHasLeftTheLog() {
    holdCopies();
    Duration written = cluster.world.now();
    write(List.of(edit(CREATOR)));
    turnLogOver();
    cluster.world.runFor(Duration.ofSeconds(2));
    assertUnservedSince(written, HOME, CREATOR);

    cluster.releases = false;
    grantRoom();
    cluster.eventually(() -> cluster.machine(HOME).links().unspread(0, 1).isEmpty());
    cluster.world.runFor(Duration.ofMillis(100));
    IntStream.range(0, SHARDS).forEach(shard -> assertUnservedSince(written, shard, CREATOR));
  }

  @Test
  void unreleasedChangeKeepsItsAgeOnceItHasLeftTheLog() {
    cluster.releases = false;
    Duration written = cluster.world.now();
    turnLogOver();
    cluster.world.runFor(Duration.ofSeconds(2));

    assertUnservedSince(written, HOME, CATALOG);
  }
}
