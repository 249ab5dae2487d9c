package io.freshet.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemId;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdHashTest {
  @Test
  void isTheHashThatChoosesAnItemsShard() {
    Random random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      int highest = 1 << random.nextInt(7, 16);
      int[] letters = random.ints(random.nextInt(1, 40), 1, highest).toArray();
      String id = new String(letters, 0, letters.length);

      assertThat(IdHash.of(id)).as(id).isEqualTo(ItemId.of(id).hash());
    }
  }
}
