package io.freshet.search.query.execute.count;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class KeywordOrderTest {
  /** The first and last characters of each length and each stretch of UTF-16. */
  private static final int[] LETTERS = {
    0, 0x7F, 0x80, 0x7FF, 0x800, 0xD7FF, 0xE000, 0xEFFF, 0xF000, 0xFFFF, 0x10000, 0x10FFFF
  };

  private final Random random = new Random(Long.getLong("seed", 1));

  @Test
  void bytesOrderAsTheirStringsDo() {
    for (int pair = 0; pair < 20_000; pair++) {
      String one = keyword();
      String other = keyword();
      assertThat(Integer.signum(KeywordOrder.compare(copyFromUtf8(one), copyFromUtf8(other))))
          .isEqualTo(Integer.signum(one.compareTo(other)));
    }
  }

  private String keyword() {
    return random
        .ints(random.nextInt(4), 0, LETTERS.length)
        .mapToObj(at -> Character.toString(LETTERS[at]))
        .collect(joining());
  }
}
