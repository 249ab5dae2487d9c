package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.runtime.Defence;
import io.freshet.sources.audit.SourceAudits;
import io.freshet.staging.Origin;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.sources.JsonServer.Reply;
import io.freshet.testbed.sources.JsonServer.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class LookupTest {
  private static final String BOTH =
      "url: 'SERVICE/replica/{id}', primary_url: 'SERVICE/primary/{id}'";
  private static final String REPLICA = "url: 'SERVICE/replica/{id}'";

  @TempDir Path folder;
  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private volatile Function<Request, Reply> handler = _ -> found(7, "ok");
  private final JsonServer service =
      new JsonServer(request -> {
        requests.add(request);
        return handler.apply(request);
      });
  private Rig rig;

  @AfterEach
  void stop() {
    rig.close();
    service.close();
  }

  @Test
  void quickLookupSparesTheDebt() {
    start(REPLICA);
    AtomicInteger next = new AtomicInteger();
    // The first ones may be slower than a quick lookup is allowed to be.
    Rig.eventually(() -> {
      String id = "item" + next.incrementAndGet();
      assertThat(announce(id, 7).outcome()).isEqualTo(Outcome.APPLIED);
      assertThat(rig.appliedTo(id)).singleElement().isInstanceOf(Change.Fetched.class);
    });
    assertThat(announce("item" + next.get(), 7).outcome()).isEqualTo(Outcome.SUPERSEDED);
  }

  @Test
  void olderReplyIsNeverUsedAndANewerOneIsStoredAtItsOwnVersion() {
    handler = _ -> found(6, "stale");
    start(BOTH);
    assertThat(announce("a", 7).outcome()).isEqualTo(Outcome.APPLIED);
    rig.expectState(
        "moderation", "retrying", "item 'a' owes version 7: the source is still at version 6");
    assertThat(rig.cell("a", "moderation").version()).isNull();
    handler = _ -> found(9, "fresh");
    rig.expect("a", "moderation", "{'state':'fresh'}");
    assertThat(rig.cell("a", "moderation").version()).isEqualTo(Version.of(9));
  }

  @Test
  void withoutTheFenceAStaleValueIsStoredAsTheAnnouncedVersion() {
    handler = _ -> found(6, "stale");
    rig =
        new Rig(yaml(BOTH), folder, EnumSet.complementOf(EnumSet.of(Defence.LOOKUP_FENCE))).start();
    announce("a", 7);
    rig.expect("a", "moderation", "{'state':'stale'}");
    assertThat(rig.cell("a", "moderation").version()).isEqualTo(Version.of(7));
  }

  @Test
  void notFoundCountsOnlyWithAVersionAtOrAboveTheAnnouncedOne() {
    handler =
        request -> {
          String id = request.uri().substring(request.uri().lastIndexOf('/') + 1);
          return new Reply(404, id.equals("plain") ? "gone" : Map.of("id", id, "version", 7));
        };
    start(REPLICA);
    announce("plain", 7);
    announce("older", 8);
    announce("reached", 7);
    rig.write(new Change.Announce(ItemId.of("owned"), rig.group("catalog"), Version.of(7)));
    rig.expect("reached", "moderation", "{}");
    rig.expect("owned", "catalog", "withdrawn");
    rig.expectState("moderation", "retrying", "owes version");
    assertThat(rig.shown("plain", "moderation")).isEqualTo("pending");
    assertThat(rig.shown("older", "moderation")).isEqualTo("pending");
  }

  @Test
  void notFoundLiftsNoTakedownAndAHigherVersionEndsIt() {
    handler = _ -> found(7, "taken_down");
    start(REPLICA);
    announce("a", 7);
    rig.expect("a", "moderation", "{'state':'taken_down'}");

    handler = _ -> new Reply(404, Map.of("id", "a", "version", 8));
    announce("a", 8);
    rig.expect("a", "moderation", "{'state':'taken_down'}");
    rig.write(new Change.Announce(ItemId.of("a"), rig.group("catalog"), Version.of(8)));
    rig.expect("a", "catalog", "withdrawn");

    handler = _ -> new Reply(200, Map.of("version", 9, "fields", Map.of("title", "back")));
    rig.write(new Change.Announce(ItemId.of("a"), rig.group("catalog"), Version.of(9)));
    rig.expect("a", "catalog", "{'title':'back'}");
  }

  @Test
  void otherContentAtTheStoredVersionWinsOnlyIfItHides() {
    start(REPLICA);
    for (String id : List.of("quick", "slow")) {
      handler = _ -> found(7, "ok");
      announce(id, 7);
      rig.expect(id, "moderation", "{'state':'ok'}");
      handler =
          _ -> {
            Tasks.sleep(Duration.ofMillis(id.equals("slow") ? 200 : 0));
            return found(7, "taken_down");
          };
      announce(id, 7);
      rig.expect(id, "moderation", "{'state':'taken_down'}");
      assertThat(rig.cell(id, "moderation").version()).isGreaterThan(Version.of(7));
    }

    handler = _ -> found(7, "ok");
    Rig.eventually(() -> {
      announce("slow", 7);
      assertThat(rig.status("moderation").detail()).contains("'slow': the lookup has");
    });
    rig.expect("slow", "moderation", "{'state':'taken_down'}");
  }

  @Test
  void auditEndsAWithdrawalOnlyOnceTheReplicaMustHaveHeardOfIt() {
    start(REPLICA + ", lag_ms: 500, audit_per_second: 0");
    int group = rig.group("moderation");
    for (int version : List.of(6, 7)) {
      ItemId id = ItemId.of("at" + version);
      rig.write(new Change.Put(id, group, Version.of(version), Fields.of("ok")));
      rig.write(new Change.Withdraw(id, group, Version.of(version), null));
    }

    audit();
    assertThat(List.of("at6", "at7")).allMatch(id -> rig.cell(id, "moderation").isWithdrawn());
    assertThat(rig.cell("at6", "moderation").owed()).isNull();

    Rig.eventually(() -> {
      audit();
      assertThat(List.of("at6", "at7")).allMatch(id -> rig.cell(id, "moderation").hasRow());
    });
  }

  @Test
  void auditCountsARepairWhoseWriteWasSentTwiceAndNoEventThatWasOnItsWay() {
    start(REPLICA + ", audit_per_second: 0");
    int group = rig.group("moderation");
    for (String id : List.of("late", "missed")) {
      rig.write(new Change.Put(ItemId.of(id), group, Version.of(6), Fields.of("ok")));
    }
    rig.arrivesTwice = origin -> origin.equals(Origin.live("audit"));
    handler =
        request -> {
          if (request.uri().endsWith("/late")) {
            rig.write(new Change.Put(ItemId.of("late"), group, Version.of(7), Fields.of("ok")));
          }
          return found(7, "ok");
        };

    assertThat(audit()).containsExactly("missed");
  }

  /** Gives the ids that it has repaired. */
  private List<String> audit() {
    List<String> repaired = new ArrayList<>();
    String cursor = null;
    do {
      SourceAudits.Answer page = rig.sources.audit(cursor).join();
      page.missed().forEach(missed -> repaired.add(missed.id()));
      cursor = page.cursor();
    } while (cursor != null);
    return repaired;
  }

  @Test
  void notFoundThatDoesNotNameTheItemProvesNothing() {
    handler =
        request ->
            new Reply(
                404,
                request.uri().endsWith("routed")
                    ? Map.of("error", "no route", "version", 9)
                    : Map.of("id", "request-81", "version", 9));
    start(REPLICA);
    for (String id : List.of("routed", "traced")) {
      announce(id, 7);
      Rig.eventually(() -> assertThat(count("/replica/" + id)).isGreaterThan(2));
      assertThat(rig.shown(id, "moderation")).isEqualTo("pending");
    }
  }

  @Test
  void serviceIsLeftAloneForAsLongAsItsRetryAfterSays() {
    List<Long> askedAt = new CopyOnWriteArrayList<>();
    handler =
        _ -> {
          askedAt.add(System.nanoTime());
          return askedAt.size() == 1
              ? new Reply(429, "later", Map.of("Retry-After", "2"))
              : found(7, "ok");
        };
    start(REPLICA + ", concurrency: 1, audit_per_second: 0");
    announce("a", 7);

    rig.expect("a", "moderation", "{'state':'ok'}");
    assertThat(Duration.ofNanos(askedAt.get(1) - askedAt.get(0)))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
  }

  @Test
  void replyWithoutFieldsIsAnErrorAndNotAnEmptyValue() {
    handler = _ -> new Reply(200, Map.of("version", 7, "data", Map.of("state", "taken_down")));
    start(REPLICA);
    announce("a", 7);
    rig.expectState("moderation", "retrying", "no object of fields at 'fields'");
    assertThat(rig.shown("a", "moderation")).isEqualTo("pending");
  }

  @Test
  void replicaThatIsBehindIsLeftAloneUntilItCatchesUp() {
    handler = request -> found(request.uri().startsWith("/primary") ? 7 : 1, "ok");
    start(BOTH + ", primary_per_second: 5000");
    rig.expectState("moderation", "running", "");
    announceAndAwait("first", 100);
    rig.expectState("moderation", "running", "the replica is behind");
    requests.clear();
    long began = System.nanoTime();
    announceAndAwait("second", 200);
    long probesAllowed = 2 + (System.nanoTime() - began) / Duration.ofMillis(200).toNanos();
    assertThat(count("/replica/second")).isLessThanOrEqualTo(probesAllowed);

    handler = _ -> found(7, "ok");
    AtomicInteger round = new AtomicInteger();
    Rig.eventually(() -> {
      String name = "third" + round.incrementAndGet() + "-";
      announceAndAwait(name, 10);
      assertThat(count("/primary/" + name)).isZero();
    });
  }

  @Test
  void primaryIsAskedNoFasterThanItsBudget() {
    handler = request -> found(request.uri().startsWith("/primary") ? 7 : 1, "ok");
    long began = System.nanoTime();
    start(BOTH + ", primary_per_second: 40");
    announceAndAwait("item", 100);
    assertThat((double) count("/primary"))
        .isBetween(100.0, 2 + 40 * (System.nanoTime() - began) / 1e9);
  }

  @Test
  void stuckDebtsDoNotHoldUpOthers() {
    handler =
        request -> {
          if (request.uri().contains("hangs")) {
            Tasks.sleep(Duration.ofMinutes(5));
          }
          return found(7, "ok");
        };
    start(REPLICA + ", timeout_ms: 60000");
    announce("hangs", 7);
    announceAll("never", 2500, 8);
    announce("fine", 7);
    rig.expect("fine", "moderation", "{'state':'ok'}");
    assertThat(rig.shown("hangs", "moderation")).isEqualTo("pending");
  }

  @Test
  void failingServiceIsSparedAndItsDebtsArePaidWhenItReturns() {
    handler = _ -> new Reply(503, "down");
    start(REPLICA + ", concurrency: 1");
    announceAll("item", 500, 7);
    rig.expectState("moderation", "retrying", "url: HTTP status 503");
    assertThat(requests.size()).isLessThan(250);
    handler = _ -> found(7, "ok");
    IntStream.range(0, 500).forEach(n -> rig.expect("item" + n, "moderation", "{'state':'ok'}"));
  }

  @Test
  void slowServiceTimesOut() {
    handler =
        _ -> {
          Tasks.sleep(Duration.ofMinutes(5));
          return found(7, "late");
        };
    start(REPLICA + ", timeout_ms: 100");
    announce("a", 7);
    rig.expectState("moderation", "retrying", "no answer within 100 ms");
  }

  @Test
  void idsAreEscapedAndHeadersCarrySecretsFromFiles() throws IOException {
    Path token = Files.writeString(folder.resolve("token"), "s3cret\n");
    start(REPLICA + ", headers: {Authorization: 'Bearer ${file:" + token + "}'}");
    for (String id : List.of("../a b?c=d#é/%", "..")) {
      announce(id, 7);
      rig.expect(id, "moderation", "{'state':'ok'}");
    }
    assertThat(requests)
        .extracting(Request::uri)
        .containsOnly("/replica/..%2Fa%20b%3Fc%3Dd%23%C3%A9%2F%25", "/replica/%2E%2E");
    assertThat(requests.getFirst().header().apply("Authorization")).isEqualTo("Bearer s3cret");
  }

  @Test
  void batchesFollowTheirPathsAndOneRefusedIdFailsAlone() {
    handler =
        request -> {
          List<String> ids =
              request.body().path("ids").valueStream().map(JsonNode::asString).toList();
          return ids.contains("item13")
              ? new Reply(400, "bad id")
              : new Reply(
                  200,
                  ids.reversed().stream()
                      .map(id -> Map.of("key", id, "rev", 7, "verdict", Map.of("label", id)))
                      .toList());
        };
    start(
        "url: 'SERVICE/many', batch_size: 100, paths: {items: ., id: key, version: rev, fields: {state: verdict.label}}");
    announceAll("item", 1000, 7);
    IntStream.range(0, 1000)
        .filter(n -> n != 13)
        .forEach(n -> rig.expect("item" + n, "moderation", "{'state':'item" + n + "'}"));
    assertThat(rig.shown("item13", "moderation")).isEqualTo("pending");
    assertThat(requests)
        .allMatch(request -> request.body().path("ids").size() <= 100)
        .hasSizeLessThan(300);
  }

  @Test
  void sqlLookupTurnsFromALaggingReplicaToThePrimary() throws IOException {
    String awkward = "o'brien\", \\ {x}); drop table verdicts; --";
    try (PostgresServer primary = PostgresServer.start("fsync=off")) {
      primary.execute(
          "postgres",
          """
          create table verdicts (id text primary key, version bigint, state text, deleted boolean);
          insert into verdicts values ('a', 1, 'ok', false), ('b', 1, 'ok', false)
          """);
      try (PostgresServer replica = primary.startReplica(Duration.ofHours(1))) {
        primary.execute(
            "postgres",
            "update verdicts set version = 2, state = 'taken_down', deleted = id = 'b';"
                + "insert into verdicts values ($$"
                + awkward
                + "$$, 2, 'new', false)");
        String onReplica =
            "query: 'select * from verdicts where id = any(?)', url: '"
                + replica.url("postgres")
                + "'";
        start(onReplica);
        List.of("a", "b", awkward).forEach(id -> announce(id, 2));
        rig.expectState("moderation", "retrying", "owes version 2");
        assertThat(rig.shown("a", "moderation")).isEqualTo("pending");

        rig.node.apply(yaml(onReplica + ", primary_url: '" + primary.url("postgres") + "'"));
        rig.expect("a", "moderation", "{'state':'taken_down'}");
        rig.expect("b", "moderation", "{}");
        rig.expect(awkward, "moderation", "{'state':'new'}");
      }
    }
  }

  @Test
  void groupThatCanHideAnItemGoesFirstOnASharedPrimary() {
    handler = request -> request.uri().startsWith("/replica") ? found(6, "stale") : found(7, "ok");
    String lookup = BOTH + ", primary_per_second: ";
    String labels =
        "  labels: {fields: {state: keyword}, lookup: {%s}}\n"
            .formatted((lookup + 39).replace("SERVICE", service.url()));
    rig = new Rig(yaml(lookup + 1) + labels, folder).start();
    List<Change.Announce> backlog =
        IntStream.range(0, 2000)
            .mapToObj(n ->
                new Change.Announce(ItemId.of("label" + n), rig.group("labels"), Version.of(7)))
            .toList();
    rig.sources.write(rig.node.configuration(), Origin.live("test"), backlog).join();
    Rig.eventually(() -> assertThat(count("/primary/label")).isPositive());

    announceAndAwait("verdict", 40);

    String order =
        requests.stream()
            .filter(request -> request.uri().startsWith("/primary/"))
            .map(request -> request.uri().contains("verdict") ? "v" : "l")
            .collect(Collectors.joining());
    String meanwhile = order.substring(order.indexOf('v'), order.lastIndexOf('v'));
    assertThat(meanwhile.replace("v", "").length()).as(order).isLessThan(20);
    long labelled = count("/primary/label");
    Rig.eventually(() -> assertThat(count("/primary/label")).isGreaterThan(labelled));
  }

  private void start(String lookup) {
    rig = new Rig(yaml(lookup), folder).start();
  }

  private String yaml(String lookup) {
    return """
    owner: catalog
    groups:
      catalog: {fields: {title: text}, lookup: {url: 'SERVICE/catalog/{id}'}}
      moderation:
        fields: {state: keyword}
        hide_when: {state: [taken_down]}
        lookup: {%s}
    """
        .formatted(lookup)
        .replace("SERVICE", service.url());
  }

  private static Reply found(long version, String state) {
    return new Reply(200, Map.of("version", version, "fields", Map.of("state", state)));
  }

  private WriteResult announce(String id, long version) {
    return rig.write(
        new Change.Announce(ItemId.of(id), rig.group("moderation"), Version.of(version)));
  }

  private void announceAll(String prefix, int count, long version) {
    List<Change.Announce> announcements =
        IntStream.range(0, count)
            .mapToObj(n ->
                new Change.Announce(
                    ItemId.of(prefix + n), rig.group("moderation"), Version.of(version)))
            .toList();
    rig.sources.write(rig.node.configuration(), Origin.live("test"), announcements).join();
  }

  private void announceAndAwait(String prefix, int count) {
    announceAll(prefix, count, 7);
    IntStream.range(0, count).forEach(n -> rig.expect(prefix + n, "moderation", "{'state':'ok'}"));
  }

  private long count(String uriStart) {
    return requests.stream().filter(request -> request.uri().startsWith(uriStart)).count();
  }
}
