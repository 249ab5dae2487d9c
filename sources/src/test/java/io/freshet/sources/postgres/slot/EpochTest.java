package io.freshet.sources.postgres.slot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.postgres.catalog.Storage;
import io.freshet.sources.postgres.slot.TableSweep.Pass;
import io.freshet.sources.postgres.wire.PgOutput;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Stored;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EpochTest {
  @Test
  void epochThatAnEarlierReleasePausedAtATruncationHandsItsSlotOn() {
    String stored =
        """
        {"format":1,"value":{"number":4,"origin":"1/1/f","start":100,"acknowledged":150,
          "phase":"TRUNCATED","cursor":{"done":[0],"after":null},"note":"t was truncated"}}
        """;
    Epoch old = Stored.decode("epoch", ByteString.copyFromUtf8(stored), Epoch.class);
    Epoch next = Epoch.unborn(5, "1/1/g", old).startedAt(200, 150, 5);

    assertThat(old.phase()).isEqualTo(Epoch.Phase.VOID);
    assertThat(versionAt(next, 160)).isBetween(Version.of(4, 160, 1), Version.of(4, 160, 2));
    assertThat(Stored.decode("epoch", Stored.encode(next), Epoch.class)).isEqualTo(next);
  }

  /** A public method such as {@code isOutdated} would add a property. */
  @Test
  void epochIsStoredWithItsComponentsAndNothingElse() {
    String stored =
        """
        {"format":1,"value":{"number":4,"origin":"o","start":1,"acknowledged":2,"phase":"STREAM",\
        "cursor":{"done":[0],"after":null,"group":null,"interrupted":{},\
        "sweeps":{"0":{"ended":null,"running":null,"rekeyed":true}}},"note":"",\
        "trail":{"commit":1,"time":2,"server":"s","exact":true},"earlier":[],\
        "truncations":[{"group":0,"commit":1,"ordinal":2,"keptFrom":3}],\
        "storage":[{"group":0,"table":1,"names":[{"schema":"s","table":"t"}],"file":2,\
        "columns":["c"],"mapping":"m","children":null}],"unreadAfter":null,"takenSlot":null}}\
        """;
    Epoch epoch = Stored.decode("epoch", ByteString.copyFromUtf8(stored), Epoch.class);
    assertThat(Stored.encode(epoch).toStringUtf8()).isEqualTo(stored);
  }

  @Test
  void unreadCommitsKeepTheirOwnEpochsThroughSeveralNewOnes() {
    Epoch first = Epoch.unborn(1, "", null).startedAt(100, 100, 1);
    Epoch second = Epoch.unborn(2, "", first).startedAt(200, 150, 2);
    Epoch stillborn = Epoch.unborn(3, "", second);
    Epoch last = Epoch.unborn(4, "", stillborn).startedAt(300, 150, 4);

    assertThat(versionAt(last, 199).part(0)).isEqualTo(1);
    assertThat(versionAt(last, 200).part(0)).isEqualTo(2);
    assertThat(versionAt(last, 300)).isEqualTo(Version.of(4, 300, 1));
    assertThat(versionAt(last, 199)).isGreaterThan(versionAt(second, 199));
    assertThat(Epoch.unborn(5, "", last).startedAt(400, 350, 5).earlier())
        .containsExactly(new Epoch.Span(4, 300, List.of(), null));
  }

  @Test
  void sweepsGoOnInTheNextEpochButAYesHoldsOnlyForATableThatIsKept() {
    Epoch last = Epoch.unborn(2, "1/1/f", null).startedAt(100, 100, 2).storedAs(tables("old"));
    for (int group = 0; group < 3; group++) {
      Pass halfway =
          Pass.below(last.floor(group), group != 1)
              .at(new Sweep.Cursor(4, ItemId.apart(1, new byte[] {7})));
      last = last.at(last.cursor().finishing(group)).with(group, TableSweep.NONE.running(halfway));
    }
    Epoch next = Epoch.unborn(3, "1/1/g", last).startedAt(200, 150, 3).keeping(last, tables("new"));

    assertThat(Stored.decode("epoch", Stored.encode(next), Epoch.class)).isEqualTo(next);
    assertThat(List.of(0, 1, 2))
        .map(next::sweepOf)
        .containsExactly(last.sweepOf(0), last.sweepOf(1), TableSweep.NONE);
    assertThat(next.sweepOf(0).running().cursor().from())
        .isEqualTo(ItemId.apart(1, new byte[] {7}));
  }

  private static List<Storage> tables(String mappingOfAllButTheFirst) {
    return IntStream.range(0, 3)
        .mapToObj(group ->
            new Storage(
                group,
                1L,
                List.of(),
                1,
                List.of(),
                group == 0 ? "same" : mappingOfAllButTheFirst,
                null))
        .toList();
  }

  private static Version versionAt(Epoch epoch, long commit) {
    return epoch.versionOf(new PgOutput.Begin(commit, 0, 7), 1);
  }
}
