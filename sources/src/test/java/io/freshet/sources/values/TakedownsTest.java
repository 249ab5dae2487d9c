package io.freshet.sources.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TakedownsTest {
  @Test
  void listedValueCountsWithEveryKindOfSpaceAroundIt() {
    Takedowns takedowns = new Takedowns(Set.of("blocked"));
    IntStream spaces =
        IntStream.range(0, 0x10000)
            .filter(c -> Character.isSpaceChar(c) || Character.isWhitespace(c));
    IntStream.concat(spaces, IntStream.of(0x200B, 0x2060, 0xFEFF))
        .mapToObj(Character::toString)
        .forEach(space -> {
          assertThat(takedowns.spellLoosely(space + "Blocked" + space)).isEqualTo("blocked");
          assertThat(takedowns.spellLoosely("Fine" + space)).isEqualTo("Fine" + space);
        });
  }
}
