package io.freshet.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keeping a filter makes the writer test every item, so it must have been worth that. */
class FilterCacheTest {
  private static final int ITEMS = 10_000;

  @Test
  void aFilterIsKeptForTheDocsThatItTestedAndNotForItsUses(@TempDir Path folder)
      throws IOException {
    try (ShardIndex index = new SteppedNode(new Random(1), 100_000_000).open(folder)) {
      index.apply(
          ModelShard.CONFIGURATION,
          IntStream.rangeClosed(1, ITEMS).mapToObj(FilterCacheTest::item).toList(),
          new Progress(ITEMS, ITEMS));
      assertThat(isKeptAfter(index, 100, 1)).isFalse();
      assertThat(isKeptAfter(index, 3, 100)).isTrue();
    }
  }

  private static boolean isKeptAfter(ShardIndex index, int uses, int docsEach) {
    ItemFilter filter = ItemFilter.numberRange(ModelShard.VIEWS, 5, 9);
    ColumnarView before = (ColumnarView) index.openView();
    for (int use = 0; use < uses; use++) {
      IntStream.range(0, docsEach).forEach(filter.in(before, () -> {})[0]::contains);
    }
    before.release();
    index.tidy();
    ColumnarView after = (ColumnarView) index.openView();
    boolean isKept = after.fields.filters().docs(filter.test(after)) != null;
    after.release();
    return isKept;
  }

  private static ItemRecord item(int number) {
    Version version = Version.of(number);
    Row row =
        Row.EMPTY
            .with(new Cell(0, number, version, null, false, 0, Fields.of("rye")))
            .with(new Cell(1, number, version, null, false, 0, Fields.of((long) number)));
    return new ItemRecord(ItemId.of("item-" + number), Visibility.VISIBLE, row);
  }
}
