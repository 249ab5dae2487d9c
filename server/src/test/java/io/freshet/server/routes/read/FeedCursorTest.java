package io.freshet.server.routes.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.staging.rules.Parents;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
  private static final FeedCursor SCANNING =
      new FeedCursor(Fence.parse("0.5_1.9"), new FeedCursor.Scan(1, 70, ItemId.of("a~é")));

  @Test
  void textGivesTheSameCursor() {
    assertThat(FeedCursor.parse(SCANNING.toString(7), 7)).isEqualTo(SCANNING);
  }

  @Test
  void aScanMayStopAtAParentWithTheLongestName() {
    FeedCursor cursor =
        new FeedCursor(
            Fence.parse("0.5"),
            new FeedCursor.Scan(0, 9, Parents.id(3, new byte[ItemId.MAX_BYTES])));
    assertThat(FeedCursor.parse(cursor.toString(0), 0)).isEqualTo(cursor);
  }

  @Test
  void mangledTextIsReadOrRefused() {
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder(SCANNING.toString(0));
      int at = random.nextInt(text.length());
      text.replace(
          at,
          at + random.nextInt(3),
          String.valueOf("9._~f-\n".charAt(random.nextInt(7))).repeat(random.nextInt(22)));
      try {
        FeedCursor cursor = FeedCursor.parse(text.toString(), 0);
        assertThat(FeedCursor.parse(cursor.toString(0), 0)).isEqualTo(cursor);
      } catch (InvalidInputException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1000, 19_000);
  }

  @Test
  void childJoinsOnceItsParentIsReadUpToTheSplitOrIsScanned() {
    Split split =
        Split.newBuilder()
            .setStage(Split.Stage.STAGE_SERVING)
            .setSealedAt(50)
            .setOpenedAt(90)
            .build();
    ClusterMap map =
        new ClusterMap(
            1,
            "",
            new TreeMap<>(),
            List.of(
                new Placement(0, 0, List.of(), List.of(), List.of()),
                new Placement(1, 7, List.of(), List.of(), List.of(), split)),
            null,
            new TreeMap<>());

    assertThat(FeedCursor.parse("0.49", 0).admitting(map).read()).hasToString("0.49");
    assertThat(FeedCursor.parse("0.50", 0).admitting(map).read()).hasToString("0.50_1.90");
    assertThat(FeedCursor.parse("0.20~0.40.61", 0).admitting(map).read()).hasToString("0.20_1.20");
    assertThat(FeedCursor.parse("0.60_1.95", 0).admitting(map).read()).hasToString("0.60_1.95");
  }
}
