package io.freshet.sources.kafka.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import java.util.BitSet;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class GtidsTest {
  private static final String SERVER = new UUID(1, 2).toString();

  @Test
  void setHasExactlyTheNumbersOfItsOwnServersIntervals() {
    for (int seed = 0; seed < 200; seed++) {
      BitSet numbers = BitSet.valueOf(new long[] {new Random(seed).nextLong()});
      StringBuilder set = new StringBuilder(new UUID(3, 4) + ":1-99,\n" + SERVER);
      for (int from = numbers.nextSetBit(0);
          from >= 0;
          from = numbers.nextSetBit(numbers.nextClearBit(from))) {
        int to = numbers.nextClearBit(from) - 1;
        set.append(":").append(from).append(to == from ? "" : "-" + to);
      }
      set.append(":tag:1-99");
      for (int number = 1; number < 70; number++) {
        assertThat(Gtids.Gtid.parse(SERVER + ":" + number).isIn(set.toString()))
            .as("%d in %s", number, set)
            .isEqualTo(numbers.get(number));
        assertThat(Gtids.Gtid.parse(SERVER + ":tag:" + number).isIn(set.toString())).isTrue();
      }
    }
  }

  @Test
  void mariaDbCountsByDomain() {
    assertThat(Gtids.Gtid.parse("0-1-7").isIn("1-1-3,0-2-8")).isTrue();
    assertThat(Gtids.Gtid.parse("1-1-7").isIn("1-1-3,0-2-8")).isFalse();
  }

  @Test
  void copyAddsNothingAndTheTextHasAll() {
    Gtids.Gtid first = Gtids.Gtid.parse(SERVER + ":7");
    Gtids read =
        Gtids.NONE
            .after(first, new Change.Place(1, 0, 10, 500))
            .after(Gtids.Gtid.parse("0-2-8"), new Change.Place(1, 1, 20, 100));

    assertThat(read.after(first, new Change.Place(1, 2, 10, 900))).isEqualTo(read);
    assertThat(Gtids.parse(read.text())).isEqualTo(read);
  }
}
