package io.freshet.staging;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.THROTTLED;
import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.once;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is throttled, and what is not, while a part of the cluster cannot keep up. */
class OverloadTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        review: {versions: staging, fields: {state: keyword}, hide_when: {state: [down]}}
        notes: {versions: staging, fields: {note: text}}
      """;
  private static final String WITH_DRAFTS =
      YAML.replace("{title: text}}", "{title: keyword}, hide_when: {title: [draft]}}");
  private static final int CATALOG = 0;
  private static final int REVIEW = 1;
  private static final int NOTES = 2;

  @Test
  void resentLineDoesNotUndoTheTakedownThatFollowedIt() {
    StagingCluster cluster = new StagingCluster(1, YAML);
    cluster.world.runFor(Duration.ofSeconds(10));
    cluster.releases = false;
    cluster.write(IntStream.rangeClosed(1, 11_000).mapToObj(v -> title(A, v, "")).toList());
    cluster.world.runFor(Duration.ofSeconds(3));
    List<Change> lines =
        List.of(title(A, 20_000, ""), patch(REVIEW, "up", 1), patch(REVIEW, "down", 2));

    List<Outcome> outcomes = send(cluster, lines);
    assertThat(outcomes).startsWith(THROTTLED).endsWith(APPLIED);
    cluster.releases = true;
    resend(cluster, lines, outcomes);

    assertThat(valueOf(cluster, REVIEW)).isEqualTo(Fields.of("down"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteWithNoVersionDoesNotOvertakeTheCreationBeforeIt(boolean lacksRoom) {
    StagingCluster cluster = new StagingCluster(1, YAML);
    cluster.world.runFor(Duration.ofSeconds(10));
    if (lacksRoom) {
      cluster.service(1).room().report(RoomTest.NO_MEMORY);
    } else {
      cluster.releases = false;
      cluster.write(IntStream.rangeClosed(1, 11_000).mapToObj(v -> patch(NOTES, "", v)).toList());
    }
    cluster.world.runFor(Duration.ofSeconds(3));
    List<Change> lines =
        List.of(
            title(neighbourOfA(cluster), 1, "not urgent"),
            patch(NOTES, "not urgent", 20_000),
            new Change.Create(A, CATALOG, Version.of(3), Fields.of("brief")),
            patch(NOTES, "nor this", 20_001),
            new Change.DeleteLatest(A, CATALOG, new Change.Place(0, 1)));

    List<Outcome> outcomes = send(cluster, lines);
    // The delete takes the creation along, and that the line before it. Or all three wait.
    Outcome together = lacksRoom ? THROTTLED : APPLIED;
    assertThat(outcomes).containsExactly(THROTTLED, together, together, THROTTLED, together);
    cluster.releases = true;
    cluster.world.runFor(Duration.ofSeconds(6));
    resend(cluster, lines, outcomes);

    assertThat(cluster.world.await(cluster.staging().read(A)).isDeleted()).isTrue();
  }

  @Test
  void anIndexThatHasProvedSlowIsGivenNoMoreThanItCanServeInTime() {
    StagingCluster cluster = new StagingCluster(1, YAML);
    cluster.world.runFor(Duration.ofSeconds(10));
    int shard = cluster.map().shardOf(A);
    AtomicLong indexed = new AtomicLong();
    cluster.index = notice -> notice.getShard() == shard ? indexed.get() : notice.getSequence();
    long longestBacklog = 0;

    // In each 100 ms the index serves 100 changes, and is offered 400.
    for (int step = 0; step < 600; step++) {
      List<Change> lines =
          IntStream.range(400 * step, 400 * (step + 1)).mapToObj(v -> title(A, v + 1, "")).toList();
      var _ = cluster.staging().write(cluster.configuration(), Origin.live("edits"), lines);
      cluster.world.runFor(Duration.ofMillis(100));
      long head = cluster.machine(shard).sequence();
      indexed.set(Math.min(head, indexed.get() + 100));
      longestBacklog = step < 200 ? 0 : Math.max(longestBacklog, head - indexed.get());
    }

    assertThat(longestBacklog).as("changes, of a millisecond each").isLessThan(5000);
    assertThat(indexed.get()).as("the index is kept busy").isGreaterThan(50_000);
  }

  @ParameterizedTest
  @CsvSource({"400, 0, 100", "400, 1500, 100", "20, 0, 0"})
  void aLightSourcePassesAFlood(int offered, int bytes, int served) {
    StagingCluster cluster = new StagingCluster(1, YAML);
    cluster.world.runFor(Duration.ofSeconds(10));
    if (served == 0) {
      fallBehind(cluster);
    }
    cluster.indexAt(served);
    ItemId edited = neighbourOfA(cluster);
    Set<Outcome> ofFlood = new HashSet<>();

    for (int step = 0; step < 100; step++) {
      List<Change> lines =
          IntStream.range(offered * step, offered * (step + 1))
              .mapToObj(v -> title(A, v + 1, "x".repeat(bytes)))
              .toList();
      var _ =
          cluster
              .staging()
              .write(cluster.configuration(), Origin.live("test"), lines)
              .thenAccept(results -> ofFlood.add(results.getLast().outcome()));
      var edit =
          cluster
              .staging()
              .write(
                  cluster.configuration(),
                  Origin.live("editors"),
                  List.of(title(edited, step + 1, "t")));
      cluster.world.runFor(Duration.ofMillis(100));
      assertThat(cluster.world.await(edit).getFirst().outcome()).isEqualTo(APPLIED);
    }

    assertThat(ofFlood).contains(THROTTLED);
  }

  @Test
  void floodOfDraftsIsThrottledWhileATakedownOfItsSourcePasses() {
    StagingCluster cluster = new StagingCluster(1, WITH_DRAFTS);
    fallBehind(cluster);

    List<Outcome> outcomes = new ArrayList<>();
    for (int first = 1; first < 10_000; first += 1000) {
      outcomes.addAll(
          send(
              cluster,
              IntStream.range(first, first + 1000).mapToObj(v -> title(A, v, "draft")).toList()));
    }

    assertThat(outcomes.getFirst()).isEqualTo(APPLIED);
    assertThat(outcomes.getLast()).isEqualTo(THROTTLED);
    assertThat(send(cluster, List.of(patch(REVIEW, "down", 20_000)))).containsExactly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"draft", "public"})
  void creationDoesNotPassTheLinesOfTheOldItem(String created) {
    StagingCluster cluster = new StagingCluster(1, WITH_DRAFTS);
    fallBehind(cluster);
    List<Change> lines =
        List.of(
            patch(NOTES, "of the old item", 20_000),
            new Change.Delete(A, CATALOG, Version.of(2)),
            new Change.Create(A, CATALOG, Version.of(3), Fields.of(created)),
            title(A, 4, "draft"));

    List<Outcome> outcomes = send(cluster, lines);
    assertThat(outcomes).endsWith(APPLIED, APPLIED, APPLIED);
    cluster.releases = true;
    resend(cluster, lines, outcomes);

    assertThat(valueOf(cluster, CATALOG)).isEqualTo(Fields.of("draft"));
    assertThat(valueOf(cluster, NOTES)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newerLifeDoesNotPassTheLinesOfTheOldItem(boolean lacksRoom) {
    StagingCluster cluster = new StagingCluster(1, WITH_DRAFTS);
    cluster.write(List.of(inLife(1, title(A, 1, "old"))));
    throttle(cluster, lacksRoom);
    List<Change> lines =
        List.of(
            patch(NOTES, "of the old item".repeat(100), 20_000), inLife(2, title(A, 1, "draft")));

    List<Outcome> outcomes = send(cluster, lines);
    assertThat(outcomes).containsOnly(lacksRoom ? THROTTLED : APPLIED);
    recoverAndResend(cluster, lines, outcomes);

    assertThat(valueOf(cluster, CATALOG)).isEqualTo(Fields.of("draft"));
    assertThat(valueOf(cluster, NOTES)).isNull();
  }

  @Test
  void takedownOfThePresentLifePassesALineWithoutRoom() {
    StagingCluster cluster = new StagingCluster(1, WITH_DRAFTS);
    cluster.write(List.of(inLife(1, title(A, 1, "old"))));
    throttle(cluster, true);

    assertThat(
            send(
                cluster,
                List.of(patch(NOTES, "long".repeat(400), 1), inLife(1, title(A, 2, "draft")))))
        .containsExactly(THROTTLED, APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resentLifeDoesNotUndoTheDeleteThatFollowedIt(boolean lacksRoom) {
    StagingCluster cluster = new StagingCluster(1, YAML);
    Change old = lacksRoom ? new Change.Delete(A, CATALOG, Version.of(1)) : title(A, 1, "old");
    cluster.write(List.of(inLife(1, old)));
    throttle(cluster, lacksRoom);
    List<Change> lines =
        List.of(inLife(2, title(A, 1, "brief")), new Change.Delete(A, CATALOG, Version.of(2)));

    recoverAndResend(cluster, lines, send(cluster, lines));

    assertThat(cluster.world.await(cluster.staging().read(A)).isDeleted()).isTrue();
  }

  @Test
  void newerLifeOfADeletedIdNeedsRoom() {
    StagingCluster cluster = new StagingCluster(1, YAML);
    cluster.write(List.of(inLife(1, new Change.Delete(A, CATALOG, Version.of(2)))));
    throttle(cluster, true);

    assertThat(send(cluster, List.of(inLife(2, title(A, 1, "new"))))).containsExactly(THROTTLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 600_000})
  void approvalDoesNotPassTheEditThatItApproves(int bytesBetween) {
    StagingCluster cluster = new StagingCluster(1, YAML);
    cluster.world.runFor(Duration.ofSeconds(10));
    cluster.service(1).room().report(RoomTest.NO_MEMORY);
    cluster.world.runFor(Duration.ofMillis(100));
    List<Change> lines =
        List.of(
            patch(NOTES, "mended", 1),
            patch(NOTES, "x".repeat(bytesBetween), 2),
            patch(REVIEW, "up", 3));

    assertThat(send(cluster, lines)).containsOnly(THROTTLED);
  }

  @Test
  void announcementsOfABulkJobAreListedApartFromLiveOnes() {
    StagingCluster cluster =
        new StagingCluster(
            1,
            YAML.replace(
                "{title: text}}", "{title: text}, lookup: {url: 'http://127.0.0.1:9/{id}'}}"));
    ItemId live = neighbourOfA(cluster);
    int shard = cluster.map().shardOf(A);
    Function<Boolean, List<ItemId>> listed =
        bulk ->
            cluster.world.await(cluster.staging().debts(shard, CATALOG, bulk, null, 10)).stream()
                .map(Staging.Debt::id)
                .toList();
    cluster.write(List.of(announce(live, 1)));

    cluster.world.await(
        cluster
            .staging()
            .write(
                cluster.configuration(),
                Origin.bulk("job"),
                List.of(announce(A, 1), announce(live, 2))));
    assertThat(listed.apply(true)).containsExactly(A);
    assertThat(listed.apply(false)).containsExactly(live);

    cluster.write(List.of(announce(A, 2), title(live, 2, "paid")));
    assertThat(listed.apply(true)).isEmpty();
    assertThat(listed.apply(false)).containsExactly(A);
  }

  private static Change announce(ItemId id, long version) {
    return new Change.Announce(id, CATALOG, Version.of(version));
  }

  @Test
  void lineWithoutRoomIsNotOvertakenInALongRequest() {
    StagingCluster cluster = new StagingCluster(1, YAML);
    cluster.world.runFor(Duration.ofSeconds(10));
    cluster.service(1).room().report(RoomTest.NO_MEMORY);
    cluster.world.runFor(Duration.ofMillis(100));
    // The review gives the item a row, so that there is room for the last line.
    List<Change> lines =
        List.of(
            patch(NOTES, "first", 1),
            patch(REVIEW, "up", 2),
            title(A, 1, "x".repeat(600_000)),
            patch(NOTES, "last", 3),
            patch(REVIEW, "down", 4));

    List<Outcome> outcomes = send(cluster, lines);
    assertThat(outcomes).startsWith(THROTTLED).endsWith(APPLIED);
    cluster.world.runFor(Duration.ofSeconds(6));
    resend(cluster, lines, outcomes);

    assertThat(valueOf(cluster, NOTES)).isEqualTo(Fields.of("last"));
  }

  @Test
  void nodeWhoseStoresFailNeitherRunsOutOfHeapNorStopsItsShards() {
    long heapBytes = 1 << 20;
    StagingCluster cluster = new StagingCluster(1, YAML, heapBytes);
    cluster.world.runFor(Duration.ofSeconds(10));
    cluster.node(1).disk().breakStores();

    int throttled = 0;
    for (int item = 0; item < 30_000; item += 30) {
      List<Change> lines =
          IntStream.range(item, item + 30)
              .mapToObj(id -> title(ItemId.of("i" + id), 1, "x".repeat(1000)))
              .toList();
      while (send(cluster, lines).stream().anyMatch(Outcome::asksForResend)) {
        assertThat(++throttled).isLessThan(50);
      }
    }

    cluster.node(1).disk().heal();
    cluster.world.runFor(Duration.ofSeconds(30));
    cluster.node(2).crash();
    cluster.write(List.of(patch(NOTES, "with the healed node", 1)));
    assertThat(valueOf(cluster, NOTES)).isEqualTo(Fields.of("with the healed node"));
  }

  private static ItemId neighbourOfA(StagingCluster cluster) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> ItemId.of("n" + n))
        .filter(id -> cluster.map().shardOf(id) == cluster.map().shardOf(A))
        .findFirst()
        .orElseThrow();
  }

  /** The shard of item A then throttles live writes. */
  private static void fallBehind(StagingCluster cluster) {
    cluster.world.runFor(Duration.ofSeconds(10));
    cluster.releases = false;
    cluster.write(IntStream.rangeClosed(1, 11_000).mapToObj(v -> patch(NOTES, "", v)).toList());
    cluster.world.runFor(Duration.ofSeconds(3));
  }

  private static void throttle(StagingCluster cluster, boolean lacksRoom) {
    if (lacksRoom) {
      cluster.world.runFor(Duration.ofSeconds(10));
      cluster.service(1).room().report(RoomTest.NO_MEMORY);
      cluster.world.runFor(Duration.ofMillis(100));
    } else {
      fallBehind(cluster);
    }
  }

  private static void recoverAndResend(
      StagingCluster cluster, List<Change> lines, List<Outcome> outcomes) {
    cluster.releases = true;
    cluster.world.runFor(Duration.ofSeconds(6));
    resend(cluster, lines, outcomes);
  }

  private static Change inLife(int life, Change change) {
    return change.in(new Life(Version.of(life)));
  }

  private static Change title(ItemId id, long version, String title) {
    return new Change.Put(id, CATALOG, Version.of(version), Fields.of(title));
  }

  private static Change patch(int group, String value, long seq) {
    return new Change.Patch(A, group, Fields.of(value), once(seq));
  }

  private static List<Outcome> send(StagingCluster cluster, List<Change> lines) {
    return cluster
        .world
        .await(cluster.staging().write(cluster.configuration(), Origin.live("test"), lines))
        .stream()
        .map(WriteResult::outcome)
        .toList();
  }

  private static void resend(StagingCluster cluster, List<Change> lines, List<Outcome> outcomes) {
    List<Change> again = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      if (outcomes.get(i).asksForResend()) {
        again.add(lines.get(i));
      }
    }
    cluster.write(again);
  }

  private static Object valueOf(StagingCluster cluster, int group) {
    return cluster.world.await(cluster.staging().read(A)).cell(group).fields();
  }
}
