package io.freshet.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
  private static final FeedCursor SCANNING =
      new FeedCursor(Fence.parse("0.5_1.9"), new FeedCursor.Scan(1, 70, ItemId.of("a~é")));

  @Test
  void textGivesTheSameCursor() {
    assertThat(FeedCursor.parse(SCANNING.toString())).isEqualTo(SCANNING);
  }

  @Test
  void mangledTextIsReadOrRefused() {
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder(SCANNING.toString());
      int at = random.nextInt(text.length());
      text.replace(
          at,
          at + random.nextInt(3),
          String.valueOf("9._~f-\n".charAt(random.nextInt(7))).repeat(random.nextInt(22)));
      try {
        FeedCursor cursor = FeedCursor.parse(text.toString());
        assertThat(FeedCursor.parse(cursor.toString())).isEqualTo(cursor);
      } catch (InvalidInputException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1000, 19_000);
  }
}
