package io.freshet.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.Version;
import io.freshet.sources.support.Stored;
import java.util.List;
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
    Epoch next = Epoch.unborn(5, "1/1/g", old).startedAt(200, 150);

    assertThat(old.phase()).isEqualTo(Epoch.Phase.VOID);
    assertThat(versionAt(next, 160)).isBetween(Version.of(4, 160, 1), Version.of(4, 160, 2));
    assertThat(Stored.decode("epoch", Stored.encode(next), Epoch.class)).isEqualTo(next);
  }

  @Test
  void unreadCommitsKeepTheirOwnEpochsThroughSeveralNewOnes() {
    Epoch first = Epoch.unborn(1, "", null).startedAt(100, 100);
    Epoch second = Epoch.unborn(2, "", first).startedAt(200, 150);
    Epoch stillborn = Epoch.unborn(3, "", second);
    Epoch last = Epoch.unborn(4, "", stillborn).startedAt(300, 150);

    assertThat(versionAt(last, 199).part(0)).isEqualTo(1);
    assertThat(versionAt(last, 200).part(0)).isEqualTo(2);
    assertThat(versionAt(last, 300)).isEqualTo(Version.of(4, 300, 1));
    assertThat(versionAt(last, 199)).isGreaterThan(versionAt(second, 199));
    assertThat(Epoch.unborn(5, "", last).startedAt(400, 350).earlier())
        .containsExactly(new Epoch.Span(4, 300, List.of(), null));
  }

  private static Version versionAt(Epoch epoch, long commit) {
    return epoch.versionOf(new PgOutput.Begin(commit, 0, 7), 1);
  }
}
