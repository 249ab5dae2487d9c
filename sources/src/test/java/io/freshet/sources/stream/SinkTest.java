package io.freshet.sources.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SinkTest {
  private static final WriteResult APPLIED =
      new WriteResult(Outcome.APPLIED, Version.of(1), 0, 1, null, null);

  private record AnyEvent(String position, JsonNode content, boolean canBeReadAgain)
      implements Event {}

  private final BlockingQueue<CompletableFuture<List<WriteResult>>> writes =
      new LinkedBlockingQueue<>();

  @Test
  void aStreamThatNeverPausesDoesNotKeepWhatItHasStaged() throws Exception {
    Configuration configuration =
        Configuration.parse("{owner: catalog, groups: {catalog: {fields: {title: text}}}}");
    Context context =
        new Context(
            configuration,
            "c",
            () -> 1,
            null,
            null,
            (_, _, changes) -> write(changes),
            null,
            null,
            null);
    try (Sink sink =
        new Sink(
            context, Origin.live("db"), new Activity("db", "test", new SimpleMeterRegistry()))) {
      WeakReference<Event> first = add(sink, 0);
      CompletableFuture<?> staged = sink.send();
      CompletableFuture<List<WriteResult>> open = writes.take();
      for (int i = 1; i < 20; i++) {
        add(sink, i);
        CompletableFuture<?> nextStaged = sink.send();
        CompletableFuture<List<WriteResult>> next = writes.take();
        open.complete(List.of(APPLIED));
        staged.get();
        open = next;
        staged = nextStaged;
      }

      System.gc();
      assertThat(first.get()).isNull();
    }
  }

  private CompletableFuture<List<WriteResult>> write(List<? extends Change> changes) {
    if (changes.isEmpty()) {
      return completedFuture(List.of());
    }
    CompletableFuture<List<WriteResult>> answer = new CompletableFuture<>();
    writes.add(answer);
    return answer;
  }

  private static WeakReference<Event> add(Sink sink, int number) throws InterruptedException {
    Event event = new AnyEvent("" + number, Json.MAPPER.nullNode(), false);
    sink.add(new Change.Put(ItemId.of("i" + number), 0, Version.of(1), Fields.EMPTY), event);
    return new WeakReference<>(event);
  }
}
