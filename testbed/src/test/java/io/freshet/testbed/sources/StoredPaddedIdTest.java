package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.reload.ImportSweep;
import io.freshet.sources.reload.Sweep;
import org.junit.jupiter.api.Test;

/** An item that is stored under a padded id misses no takedown in silence. */
class StoredPaddedIdTest extends KafkaFixture {
  private static final String CATALOG = "group: catalog, format: debezium";

  private final long began = System.currentTimeMillis();

  @Test
  void sourceIsNamedAndClosesSearchesOnceATakedownHasMissed() {
    startWithAStoredItem();
    expectGaps(false);
    put("a", "verdict", "taken_down");
    expectGaps(false, true);
    put("a  ", "verdict", "taken_down");
    expectGaps(false);
  }

  @Test
  void settingEndsTheGap() {
    startWithAStoredItem();
    expectGaps(false);
    restart(yaml(CATALOG + ", padded_ids: true"));
    expectGaps();
    restart(yaml(CATALOG));
    expectGaps(false);
  }

  @Test
  void snapshotThatRespellsTheIdEndsTheGapOnceItsTakedownHasFollowed() {
    startWithAStoredItem();
    put("a  ", "verdict", "taken_down");
    expectGaps(false);
    snapshotRow("a", "first");
    snapshotRow("b", "last");
    // It shows that the other partition has all its rows.
    change(1, "c", began + 1000, "later", "'title':'made'");
    settle();
    rig.expectState("events", "paused", "missed:");
    rig.sources.resume("events").join();
    rig.expect("a  ", "catalog", "withdrawn");
    expectGaps(true);
    put("a", "verdict", "taken_down");
    expectGaps();
  }

  @Test
  void reloadThatKeepsThePaddingEndsNoGap() throws Exception {
    startWithAStoredItem();
    expectGaps(false);
    ImportSweep sweep =
        new ImportSweep(
            rig.node.configuration().group("catalog"),
            rig.staging.fence().join(),
            System.currentTimeMillis(),
            null,
            true);
    rig.write(new Change.Put(ItemId.of("a  "), rig.group("catalog"), Version.of(2), Fields.EMPTY));
    Gap gap = rig.gaps().getFirst();
    for (Sweep.Cursor next = Sweep.Cursor.START; next != null; ) {
      next = rig.sources.sweep(sweep, next, Sweep.Scope.GONE_AND_UNSURE).join().swept().next();
    }
    assertThat(rig.gaps()).containsExactly(gap);
  }

  @Test
  void paddedIdThatIsStoredLaterIsNamedAtItsFirstEvent() {
    start(CATALOG);
    change(0, "c", 10, "b", "'title':'made'");
    settle();
    put("a  ", "catalog", "old");
    change(0, "u", 20, "a  ", "'title':'edited'");
    expectGaps(false);
  }

  private void startWithAStoredItem() {
    start(CATALOG + ", padded_ids: true");
    put("a  ", "catalog", "old");
    restart(yaml(CATALOG));
  }

  private void snapshotRow(String id, String mark) {
    send(
        0,
        "{'id':'%s'}".formatted(id),
        "{'op':'r','after':{'id':'%s'},'source':{'lsn':50,'ts_ms':%d,'snapshot':'%s','table':'t'}}"
            .formatted(id, began, mark));
  }

  private void put(String id, String group, String value) {
    rig.write(new Change.Put(ItemId.of(id), rig.group(group), Version.of(1), Fields.of(value)));
  }

  /** Whether each closes searches. */
  private void expectGaps(Boolean... closes) {
    Rig.eventually(() ->
        assertThat(rig.gaps())
            .map(gap -> gap.closes(rig.node.configuration()))
            .containsExactlyInAnyOrder(closes));
  }
}
