package io.freshet.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class GrowthTest {
  private final Growth growth = new Growth();
  private long items;

  @Test
  void clusterIsCalmOnlyWhileItHasItemsAndNoLoadAddsMore() {
    assertThat(isCalmAfterAdding(0)).isFalse();
    assertThat(isCalmAfterAdding(5000)).isFalse();
    assertThat(isCalmAfterAdding(10)).isTrue();
    assertThat(isCalmAfterAdding(5000)).isFalse();
  }

  private boolean isCalmAfterAdding(long itemsATick) {
    for (int tick = 0; tick < 3 * Growth.CALM_TICKS; tick++) {
      items += itemsATick;
      growth.heard(Map.of(0, items));
      growth.tick();
    }
    return growth.isCalm();
  }
}
