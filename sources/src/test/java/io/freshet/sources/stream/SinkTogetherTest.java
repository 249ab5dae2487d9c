package io.freshet.sources.stream;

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
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A transaction releases an item and mends its title, and both groups can hide it. */
class SinkTogetherTest {
  private static final ItemId ID = ItemId.of("a");
  private static final Change RELEASE = new Change.Put(ID, 1, Version.of(8), Fields.of("fine"));
  private static final Change MEND = new Change.Put(ID, 0, Version.of(9), Fields.of("mended"));
  private static final WriteResult APPLIED =
      new WriteResult(Outcome.APPLIED, Version.of(1), 0, 1, null, null);
  private static final Event EVENT = new AnyEvent("", Json.MAPPER.nullNode(), true);
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text, status: keyword}, hide_when: {status: [private]}}
            verdict: {fields: {state: keyword}, hide_when: {state: [down]}}
          """);

  private record AnyEvent(String position, JsonNode content, boolean canBeReadAgain)
      implements Event {}

  private final List<List<Change>> calls = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> gate = new CompletableFuture<>();
  private final Sink sink =
      new Sink(
          new Context(
              CONFIGURATION, "c", () -> 1, null, null, (_, _, all) -> write(all), null, null, null),
          Origin.live("db"),
          new Activity("db", "test", new SimpleMeterRegistry()));

  @Test
  void behindAnEarlierVerdictInFlight() throws InterruptedException {
    sink.add(new Change.Put(ID, 1, Version.of(1), Fields.of("down")), EVENT);
    var _ = sink.send();
    expectOneCall();
  }

  @Test
  void atTheEndOfAFullBatch() throws InterruptedException {
    for (int i = 1; i < 4000; i++) {
      sink.add(new Change.Put(ItemId.of("i" + i), 0, Version.of(1), Fields.EMPTY), EVENT);
    }
    expectOneCall();
  }

  @Test
  void whenOnlyTheTitleNeedsAFurtherWave() throws InterruptedException {
    sink.add(new Change.Put(ID, 0, Version.of(2), Fields.of("slur")), EVENT);
    sink.add(new Change.Amend(ID, 0, Version.of(1), Fields.of("late")), EVENT);
    sink.add(new Change.Put(ID, 1, Version.of(3), Fields.of("down")), EVENT);
    expectOneCall();
  }

  private void expectOneCall() throws InterruptedException {
    sink.takeTogether(List.of(Reading.of(EVENT, RELEASE), Reading.of(EVENT, MEND)));
    gate.complete(true);
    sink.flush();

    assertThat(calls)
        .filteredOn(call -> call.contains(RELEASE))
        .singleElement()
        .matches(call -> call.contains(MEND), "holds the mended title");
  }

  private CompletableFuture<List<WriteResult>> write(List<? extends Change> changes) {
    calls.add(List.copyOf(changes));
    return gate.thenApply(_ -> Collections.nCopies(changes.size(), APPLIED));
  }

  @AfterEach
  void close() {
    sink.close();
  }
}
