package io.freshet.testbed.sources;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.json.Json;
import io.freshet.sources.DeadLetter;
import io.freshet.sources.reload.ImportSweep;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.SourceGaps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events whose item, order or row is in doubt give no wrong answer in silence. */
class KafkaDoubtsTest extends KafkaFixture {
  private static final String CATALOG = "group: catalog, format: debezium";

  @Test
  void newPaddedIdWaitsForItsSettingAndAStoredOneGoesOn() {
    start(CATALOG);
    put("old ", "catalog");
    change(0, "u", 10, "old ", "'title':'edited'");
    change(0, "c", 20, "new ", "'title':'made'");
    settle();
    replay();
    assertThat(rig.shown("old ", "catalog")).isEqualTo("{'title':'edited'}");
    assertThat(rig.shown("new ", "catalog")).isEqualTo("absent");
    assertThat(rig.letters("events")).singleElement().asString().contains("padded_ids");

    restart(yaml(CATALOG + ", padded_ids: true"));
    replay();
    assertThat(rig.shown("new ", "catalog")).isEqualTo("{'title':'made'}");
  }

  @Test
  void openQuestionOfRelease030NamesTheSourceAndHoldsUpARestore() throws InterruptedException {
    start(CATALOG);
    leaveQuestionOfRelease030();
    restart(yaml(CATALOG));

    rig.expectState("events", "paused", "most are gone");
    assertThat(rig.sources.wholeAsOfNanos()).isEmpty();
    assertThat(rig.sources.backups().doubt("events")).contains("most are gone");

    String unsourced = yaml(CATALOG).substring(0, yaml(CATALOG).indexOf("sources:"));
    rig.node.apply(unsourced);
    assertThat(rig.gaps()).singleElement().matches(gap -> gap.isNamed(rig.node.configuration()));
    restart(yaml(CATALOG));
    discard(rig.letters("events").getFirst());
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
  }

  @Test
  void questionWhoseLetterIsOnItsWayIsNotTakenForAnswered() throws InterruptedException {
    start(CATALOG);
    leaveQuestionOfRelease030();
    rig.stop();
    CompletableFuture<Void> watchMayLook = new CompletableFuture<>();
    AtomicInteger looks = new AtomicInteger();
    rig.beforeListingLetters =
        after ->
            after.equals("missed:")
                ? watchMayLook.thenRun(looks::incrementAndGet)
                : completedFuture(null);
    rig.lettersGoIn = new CompletableFuture<>();
    rig.start();
    Rig.eventually(() -> assertThat(rig.gaps()).hasSize(1));

    // The watch looks at most twice in a turn, and rests once it believes that nothing is asked.
    watchMayLook.complete(null);
    Rig.eventually(() -> assertThat(looks.get() > 4 || rig.gaps().isEmpty()).isTrue());
    assertThat(rig.gaps()).hasSize(1);
    rig.lettersGoIn.complete(null);
    rig.expectState("events", "paused", "most are gone");
  }

  private void leaveQuestionOfRelease030() throws InterruptedException {
    String letter =
        """
        {"position":"sweep-catalog","group":"catalog","reason":"most are gone","event":"{}",
         "whole":true,"atMillis":1}
        """;
    rig.sources.backups().restoreLetters("events", List.of(Json.MAPPER.readTree(letter)));
  }

  /** The topic is missing, so the source can prove nothing. */
  @Test
  void noDoubtEndsByTheWay() throws InterruptedException {
    String whole = yaml("group: verdict, format: debezium").replace(topic, "missing");
    rig = new Rig(whole, folder).start();
    String question =
        "{\"position\":\"missed:sweep-x\",\"group\":\"verdict\",\"reason\":\"?\",\"event\":\"{}\",\"whole\":true,\"atMillis\":1}";
    rig.sources.backups().restoreLetters("events", List.of(Json.MAPPER.readTree(question)));
    // The source's first scan for other spellings is a proof, so it must precede the doubts.
    String scanned = "sources/other-spellings/events/" + rig.group("verdict");
    Rig.eventually(() -> assertThat(rig.node.metadata().get(scanned).join()).isPresent());
    // A scan of staging ends the doubts on padded ids by itself, as StoredPaddedIdTest shows.
    for (Doubt kind : Doubt.values()) {
      String source = kind.name().startsWith("PADDED") ? "former" : "events";
      new SourceGaps(rig.node.metadata()).open(kind, source, rig.group("verdict"), "", "why");
    }
    Map<String, Runnable> events = new LinkedHashMap<>();
    events.put("a restart", () -> restart(whole));
    events.put("a replay", this::replay);
    events.put(
        "a discard of all", () -> rig.sources.discard("events", DeadLetter.Selection.ALL).join());
    events.put("another group's reload", () -> sweep("tags", rig.staging.fence().join()));
    events.put("an unfenced import", () -> sweep("verdict", rig.staging.fence().join(), false));
    events.put(
        "a life", () -> restart(whole.replace("format:", "paths: {life: after.born}, format:")));
    events.put("on_gap", () -> restart(whole.replace("format:", "on_gap: serve, format:")));
    events.put("another topic", () -> restart(whole.replace("missing", "absent")));
    events.put("another group", () -> restart(whole.replace("group: verdict", "group: tags")));
    events.put("a removal", () -> rig.node.apply(whole.substring(0, whole.indexOf("sources:"))));
    events.put("a return", () -> restart(whole));
    events.put("accept-gap", () -> rig.sources.acceptGaps("events").join());
    events.put(
        "a look at the brokers",
        () ->
            Rig.eventually(() ->
                assertThat(rig.gaps())
                    .anyMatch(gap -> gap.reason().contains("there is no topic missing"))));

    for (Map.Entry<String, Runnable> event : events.entrySet()) {
      event.getValue().run();
      if (!rig.node.configuration().sources().isEmpty()) {
        rig.expectState("events", "paused", "missed:sweep-x");
      }
      assertThat(rig.gaps()).map(Gap::kind).as("after " + event.getKey()).contains(Doubt.values());
    }
  }

  @Test
  void sweepTakesNoDeleteOrCreationForAWriteOfAnotherGroup() {
    start(CATALOG);
    put("a", "catalog");
    put("a", "verdict");
    Fence fence = rig.staging.fence().join();
    int owner = rig.group("catalog");
    rig.write(new Change.Delete(ItemId.of("a"), owner, Version.of(2)));
    rig.write(new Change.Create(ItemId.of("a"), owner, Version.of(3), Fields.EMPTY));
    put("later", "verdict");
    sweep("verdict", fence);
    assertThat(rig.cell("a", "verdict").hasRow()).isFalse();
    assertThat(rig.cell("later", "verdict").hasRow()).isTrue();
  }

  @Test
  void letterFromBeforeACompleteImportBringsNoRowBack() {
    start(CATALOG + ", paths: {id: after.wrong}");
    String insert = "{'op':'c','after':{'id':'%s'},'source':{'lsn':%d,'ts_ms':1}}";
    send(0, null, insert.formatted("gone", 10));
    settle();
    sweep("catalog", rig.staging.fence().join());
    settle();
    send(0, null, insert.formatted("later", 20));
    settle();
    assertThat(rig.letters("events")).hasSize(2);

    restart(yaml(CATALOG));
    replay();
    assertThat(rig.shown("gone", "catalog")).isEqualTo("absent");
    assertThat(rig.shown("later", "catalog")).isEqualTo("{}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letterOfAGroupThatCanHideBringsBackOnlyATakedown(boolean hadAValue) {
    String verdict = "group: verdict, format: debezium";
    start(verdict + ", paths: {fields: {state: after.state, reason: after.note}}");
    for (String id : List.of("gone", "banned")) {
      put(id, "catalog");
      if (hadAValue) {
        change(0, "c", 5, id, "'state':'ok'");
      }
    }
    change(0, "u", 10, "gone", "'state':'ok','note':{'a':1}");
    change(0, "u", 20, "banned", "'state':'taken_down','note':{'a':1}");
    settle();
    assertThat(rig.letters("events")).hasSize(2);
    sweep("verdict", rig.staging.fence().join());

    restart(yaml(verdict));
    replay();
    assertThat(rig.letters("events")).isEmpty();
    assertThat(rig.shown("gone", "verdict")).isEqualTo("{}");
    assertThat(rig.cell("gone", "verdict").owed()).isNull();
    assertThat(rig.shown("banned", "verdict")).contains("taken_down");
  }

  private void put(String id, String group) {
    rig.write(new Change.Put(ItemId.of(id), rig.group(group), Version.of(1), Fields.of("ok")));
  }

  private void sweep(String group, Fence fence) {
    sweep(group, fence, true);
  }

  private void sweep(String group, Fence fence, boolean precedesExport) {
    ImportSweep sweep =
        new ImportSweep(
            rig.node.configuration().group(group),
            fence,
            System.currentTimeMillis(),
            null,
            precedesExport);
    for (Sweep.Cursor next = Sweep.Cursor.START; next != null; ) {
      next = rig.sources.sweep(sweep, next, Sweep.Scope.GONE_AND_UNSURE).join().swept().next();
    }
  }

  private void replay() {
    rig.sources.replay("events", new DeadLetter.Selection(null, "", 100), false).join();
  }
}
