package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.json.Json;
import io.freshet.sources.DeadLetter;
import io.freshet.sources.reload.ImportSweep;
import io.freshet.sources.reload.Sweep;
import java.util.List;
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
    String letter =
        """
        {"position":"sweep-catalog","group":"catalog","reason":"most are gone","event":"{}",
         "whole":true,"atMillis":1}
        """;
    rig.sources.backups().restoreLetters("events", List.of(Json.MAPPER.readTree(letter)));
    restart(yaml(CATALOG));

    rig.expectState("events", "paused", "most are gone");
    assertThat(rig.sources.wholeAsOfNanos()).isEmpty();
    assertThat(rig.sources.backups().doubt("events")).contains("most are gone");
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
    ImportSweep sweep =
        new ImportSweep(
            rig.node.configuration().group(group), fence, System.currentTimeMillis(), null, true);
    for (Sweep.Cursor next = Sweep.Cursor.START; next != null; ) {
      next = rig.sources.sweep(sweep, next, Sweep.Scope.GONE_AND_UNSURE).join().swept().next();
    }
  }

  private void replay() {
    rig.sources.replay("events", new DeadLetter.Selection(null, "", 100), false).join();
  }
}
