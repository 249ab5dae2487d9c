package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.runtime.Defence;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.resolve.Budget;
import io.freshet.sources.resolve.Endpoint;
import io.freshet.sources.support.Stored;
import io.freshet.staging.Origin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What fails, or is cut short, costs the other items nothing. */
@Timeout(120)
class ResolverLimitsTest {
  private static final String CATALOG =
      "owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\n";
  private static final String DERIVED =
      CATALOG
          + "  tokens: {fields: {tokens: keyword}, derive: {from: [catalog.title], builtin: tokens}}\n";

  @TempDir Path folder;

  @Test
  void newQuestionGoesBeforeTheHalvesOfRefusedRetries() {
    List<List<String>> requests = new CopyOnWriteArrayList<>();
    CountDownLatch allAsked = new CountDownLatch(1);
    AtomicReference<Endpoint<String, String>> self = new AtomicReference<>();
    CompletableFuture<CompletableFuture<String>> good = new CompletableFuture<>();
    Endpoint.Transport<String, String> server =
        ids -> {
          allAsked.await();
          if (ids.size() > 16 && !good.isDone()) {
            requests.clear();
            good.complete(
                self.get().ask("good", Endpoint.Priority.FIRST_TRY, Duration.ofMinutes(1)));
          } else {
            requests.add(ids);
          }
          if (ids.contains("bad")) {
            throw new Endpoint.RefusedException("bad id");
          }
          return ids.stream().<Supplier<String>>map(id -> () -> id).toList();
        };
    try (Endpoint<String, String> endpoint =
        new Endpoint<>("test", server, new Endpoint.Limits(64, 1), Budget.UNLIMITED)) {
      self.set(endpoint);
      IntStream.range(0, 64)
          .forEach(_ -> endpoint.ask("bad", Endpoint.Priority.RETRY, Duration.ofMinutes(1)));
      allAsked.countDown();
      assertThat(good.join().join()).isEqualTo("good");
      assertThat(requests.getFirst()).contains("good");
    }
  }

  @Test
  void resultThatSpoilsItsReplyFailsAlone() {
    CountDownLatch allAsked = new CountDownLatch(1);
    Endpoint.Transport<String, String> server =
        results -> {
          allAsked.await();
          JsonNode reply = Json.readTree(results.toString().getBytes(UTF_8));
          return reply.valueStream().<Supplier<String>>map(result -> result::toString).toList();
        };
    try (Endpoint<String, String> endpoint =
        new Endpoint<>("test", server, new Endpoint.Limits(64, 1), Budget.UNLIMITED)) {
      List<CompletableFuture<String>> answers =
          Stream.of("NaN", "1", "NaN", "2")
              .map(result ->
                  endpoint.ask(result, Endpoint.Priority.FIRST_TRY, Duration.ofMinutes(1)))
              .toList();
      allAsked.countDown();
      assertThat(answers.stream().map(answer -> answer.exceptionally(_ -> "failed").join()))
          .containsExactly("failed", "1", "failed", "2");
    }
  }

  @Test
  void idsThatStayForbiddenDoNotCloseTheServiceToOthers() {
    AtomicInteger forbidden = new AtomicInteger();
    try (JsonServer service =
            new JsonServer(request -> {
              if (request.uri().contains("private")) {
                forbidden.incrementAndGet();
                return new JsonServer.Reply(403, Map.of());
              }
              return new JsonServer.Reply(
                  200, Map.of("version", 1, "fields", Map.of("title", "t")));
            });
        Rig rig =
            new Rig(
                    CATALOG.replace("}}", "}, lookup: {url: '" + service.url() + "/{id}'}}"),
                    folder)
                .start()) {
      IntStream.range(0, 500)
          .forEach(n -> rig.write(new Change.Announce(ItemId.of("private" + n), 0, Version.of(1))));
      // An open breaker lets 24 requests a second through, which would not come to this in time.
      Rig.eventually(() -> assertThat(forbidden).hasValueGreaterThan(4000));
      rig.write(new Change.Announce(ItemId.of("public"), 0, Version.of(1)));
      rig.expect("public", "catalog", "{'title':'t'}");
    }
  }

  @Test
  void idsThatStayUnansweredShareNoBatch() {
    Map<String, List<Integer>> batchSizes = new ConcurrentHashMap<>();
    try (JsonServer service =
            new JsonServer(request -> {
              JsonNode ids = request.body().path("ids");
              ids.forEach(id ->
                  batchSizes
                      .computeIfAbsent(id.asString(), _ -> new CopyOnWriteArrayList<>())
                      .add(ids.size()));
              return new JsonServer.Reply(503, Map.of());
            });
        Rig rig =
            new Rig(
                CATALOG.replace(
                    "}}",
                    "}, lookup: {url: '"
                        + service.url()
                        + "/many', batch_size: 50, concurrency: 1, timeout_ms: 60000, audit_per_second: 0}}"),
                folder)) {
      rig.staging
          .write(
              rig.node.configuration(),
              Origin.live("test"),
              IntStream.range(0, 20)
                  .<Change>mapToObj(n -> new Change.Announce(ItemId.of("s" + n), 0, Version.of(1)))
                  .toList())
          .join();
      rig.start();
      Rig.eventually(
          () -> assertThat(batchSizes.values()).hasSize(20).allMatch(sizes -> sizes.size() > 2));
      assertThat(batchSizes.values()).allMatch(sizes -> sizes.get(2) == 1);
    }
  }

  @Test
  void passResumesAtAPlaceThatIsNoText() {
    ItemId parent = ItemId.fromUtf8(new byte[] {(byte) 0xFF, 1, 'c'});
    Configuration configuration = Configuration.parse(DERIVED);
    List<ItemId> afterThePlace = new CopyOnWriteArrayList<>();
    AtomicInteger pages = new AtomicInteger();
    try (LoneSources node = new LoneSources(DERIVED, folder, EnumSet.allOf(Defence.class))) {
      node.start(
          new MemoryStaging(() -> configuration) {
            @Override
            public synchronized CompletableFuture<Page> scan(
                int shard, long changedAfter, ItemId from, int limit) {
              int page = pages.incrementAndGet();
              if (page == 21) {
                return CompletableFuture.failedFuture(new UnavailableException("away"));
              }
              if (page > 21) {
                afterThePlace.add(from);
              }
              return completedFuture(new Page(List.of(), 0, page > 21 ? null : parent));
            }
          });
      Rig.eventually(() -> assertThat(afterThePlace).isNotEmpty());
      assertThat(afterThePlace).containsExactly(parent);
    }
  }

  @Test
  void passThatAnEarlierReleaseFinishedRunsOnceMore() {
    try (Rig rig = new Rig(CATALOG, folder)) {
      rig.staging
          .write(
              rig.node.configuration(),
              Origin.live("test"),
              List.of(new Change.Put(ItemId.of("a"), 0, Version.of(1), Fields.of("Rye"))))
          .join();
      rig.node.apply(DERIVED);
      rig.node
          .metadata()
          .compareAndSet(
              "sources/derived/" + rig.group("tokens") + "/0",
              0,
              Stored.encode(Map.of("model", 0, "done", true)))
          .join();
      rig.start();
      rig.expect("a", "tokens", "{'tokens':['rye']}");
    }
  }
}
