package io.freshet.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdHashesTest {
  @Test
  void passesOverMoreIdsThanFitFindEachMissingOneOnce() {
    List<ItemId> all = IntStream.range(0, 2000).mapToObj(n -> ItemId.of("item" + n)).toList();
    List<ItemId> missing = new ArrayList<>();
    int passes = 0;
    for (long from = 0; from < IdHashes.END; passes++) {
      IdHashes ids = new IdHashes(from, 256);
      all.subList(100, 2000).forEach(ids::add);
      all.subList(100, 1000).forEach(ids::add);
      all.stream().filter(id -> ids.covers(id) && !ids.contains(id)).forEach(missing::add);
      from = ids.last() + 1;
    }

    assertThat(missing).containsExactlyInAnyOrderElementsOf(all.subList(0, 100));
    assertThat(passes).isBetween(8, 16);
  }
}
