package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.resolve.HotItems;
import io.freshet.sources.resolve.Lookup;
import io.freshet.staging.Origin;
import io.freshet.staging.wire.Atomicity;
import io.freshet.testbed.load.Tasks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hot items and bulk jobs cost the other lookups nothing, and hot items stay served. */
class LookupOrderTest {
  private static final String ONE_AT_A_TIME = "url: 'SERVICE/replica/{id}', concurrency: 1";

  @TempDir Path folder;
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private volatile ToLongFunction<String> versionAt = _ -> 1;
  private final JsonServer service =
      new JsonServer(request -> {
        asked.add(request.uri());
        long version = versionAt.applyAsLong(request.uri());
        return new JsonServer.Reply(
            200, Map.of("version", version, "fields", Map.of("state", "at" + version)));
      });
  private Rig rig;

  @AfterEach
  void stop() {
    rig.close();
    service.close();
  }

  @Test
  void hotItemIsNeverOwedThoughItsLookupIsSlowAndLags() {
    start("url: 'SERVICE/replica/{id}'");
    AtomicInteger attempts = new AtomicInteger();
    // A machine that stalls for seconds lets an item cool.
    Rig.eventually(() -> {
      String id = "hot" + attempts.incrementAndGet();
      for (long version : List.of(1, 2, 3, 4)) {
        AtomicInteger replies = new AtomicInteger();
        versionAt = slowly(_ -> replies.getAndIncrement() == 0 ? version - 1 : version);
        announce(Origin.live("test"), "verdict", version, List.of(id));
        rig.expect(id, "verdict", "{'state':'at" + version + "'}");
      }
      assertThat(rig.appliedTo(id)).filteredOn(Change.Announce.class::isInstance).hasSize(1);
    });
  }

  @Test
  void atomicAnnouncementOfAHotItemIsPaidBeforeItIsAnswered() {
    start("url: 'SERVICE/replica/{id}'");
    Origin atomic = Origin.live("test").with(Atomicity.ALL_OR_NONE);
    AtomicInteger attempts = new AtomicInteger();
    // A machine that stalls for seconds lets an item cool.
    Rig.eventually(() -> {
      String id = "hot" + attempts.incrementAndGet();
      versionAt = slowly(_ -> 1);
      announce(atomic, "verdict", 1, List.of(id));
      rig.expect(id, "verdict", "{'state':'at1'}");
      for (long version : List.of(2, 3, 4)) {
        versionAt = slowly(_ -> version);
        announce(atomic, "verdict", version, List.of(id));
        assertThat(rig.cell(id, "verdict").version()).isEqualTo(Version.of(version));
      }
    });
  }

  @Test
  void atomicAnnouncementIsNotPaidToTheNextItem() {
    start("url: 'SERVICE/replica/{id}'");
    versionAt = _ -> 3;
    Origin atomic = Origin.live("test").with(Atomicity.ALL_OR_NONE);
    // The first lookups may be too slow to come with their announcements.
    for (String name : ids("item", 20)) {
      ItemId id = ItemId.of(name);
      List<Change> lines =
          List.of(
              new Change.Announce(id, rig.group("review"), Version.of(2)),
              new Change.Delete(id, rig.group("catalog"), Version.of(2)),
              new Change.Create(id, rig.group("catalog"), Version.of(3), Fields.of("new")));
      rig.sources.write(rig.node.configuration(), atomic, lines).join();

      assertThat(rig.shown(name, "review")).isEqualTo("absent");
    }
  }

  private static ToLongFunction<String> slowly(ToLongFunction<String> version) {
    return uri -> {
      Tasks.sleep(Lookup.QUICK.multipliedBy(2));
      return version.applyAsLong(uri);
    };
  }

  @Test
  void lookupThatBeginsToFailHoldsASenderUpOnceAndNotForEachHotItem() {
    versionAt = slowly(_ -> 2);
    start("url: 'SERVICE/replica/{id}'");
    List<String> hot = ids("hot", 20);
    for (int version : List.of(1, 2)) {
      announce(Origin.live("test"), "verdict", version, hot);
    }

    long began = System.nanoTime();
    hot.forEach(id -> announce(Origin.live("test"), "verdict", 3, List.of(id, id)));

    assertThat(Duration.ofNanos(System.nanoTime() - began))
        .isLessThan(HotItems.LONGEST_WAIT.multipliedBy(10));
    assertThat(hot).allMatch(id -> Version.of(3).equals(rig.cell(id, "verdict").owed()));
  }

  @Test
  void liveRetryPassesABulkJob() {
    AtomicInteger tries = new AtomicInteger();
    versionAt =
        uri -> {
          Tasks.sleep(Duration.ofMillis(10));
          return uri.endsWith("live") && tries.incrementAndGet() < 3 ? 0 : 1;
        };
    start(ONE_AT_A_TIME);
    announce(Origin.bulk("job"), "verdict", 1, ids("bulk", 1000));
    Rig.eventually(() -> assertThat(asked).isNotEmpty());

    announce(Origin.live("test"), "verdict", 1, List.of("live"));

    rig.expect("live", "verdict", "{'state':'at1'}");
    assertThat(asked.lastIndexOf("/replica/live") - asked.indexOf("/replica/live")).isLessThan(100);
  }

  @Test
  void bulkJobOfAGroupThatCanHideLeavesASharedPrimaryToLiveEdits() {
    versionAt = uri -> uri.startsWith("/primary") ? 1 : 0;
    start(
        "url: 'SERVICE/replica/{id}', primary_url: 'SERVICE/primary/{id}', primary_per_second: 20");
    announce(Origin.bulk("job"), "verdict", 1, ids("bulk", 200));
    Rig.eventually(() -> assertThat(asked).anyMatch(uri -> uri.startsWith("/primary")));

    announce(Origin.live("test"), "catalog", 1, ids("live", 20));

    ids("live", 20).forEach(id -> rig.expect(id, "catalog", "{'state':'at1'}"));
    assertThat(asked.stream().filter(uri -> uri.startsWith("/primary/bulk")).count())
        .isLessThan(150);
  }

  @Test
  void whatIsDerivedFromABulkJobsLookupsIsBulkWork() {
    start(ONE_AT_A_TIME);
    announce(Origin.bulk("job"), "catalog", 1, List.of("a"));

    rig.expect("a", "tokens", "{'tokens':['at1']}");
    assertThat(rig.cell("a", "tokens").bulk()).isTrue();
    assertThat(rig.cell("a", "catalog").bulk()).isFalse();
  }

  private void start(String lookup) {
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {state: keyword}, lookup: {LOOKUP}}
          verdict: {fields: {state: keyword}, hide_when: {state: [down]}, lookup: {LOOKUP}}
          tokens: {fields: {tokens: keyword}, derive: {from: [catalog.state], builtin: tokens}}
          review: {fields: {state: keyword}, lookup: {LOOKUP}}
        """;
    rig =
        new Rig(
                yaml.replace("LOOKUP", lookup + ", audit_per_second: 0")
                    .replace("SERVICE", service.url()),
                folder)
            .start();
  }

  private static List<String> ids(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(n -> prefix + n).toList();
  }

  private void announce(Origin origin, String group, long version, List<String> ids) {
    List<Change.Announce> changes =
        ids.stream()
            .map(id -> new Change.Announce(ItemId.of(id), rig.group(group), Version.of(version)))
            .toList();
    rig.sources.write(rig.node.configuration(), origin, changes).join();
  }
}
