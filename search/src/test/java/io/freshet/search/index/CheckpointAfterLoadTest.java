package io.freshet.search.index;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointAfterLoadTest {
  private static final int FIELDS = 50;
  private static final Configuration NUMBERS =
      Configuration.parse(
          IntStream.range(0, FIELDS)
              .mapToObj(field -> "n" + field + ": long")
              .collect(joining(", ", "owner: a\ngroups: {a: {fields: {", "}}}")));

  private final Random random = new Random(1);
  private final SteppedNode node = new SteppedNode(random, 1L << 30);
  private long sequence;
  @TempDir Path root;

  @Test
  void theEndOfALoadIsSavedWithinAMinuteThoughItIsASmallPartOfTheItems() throws IOException {
    Path folder = root.resolve("loaded");
    try (ShardIndex index = node.open(folder, NUMBERS)) {
      put(index, 0, 160_000, 0);
      waitAMinute(index);
      index.save();

      put(index, 160_000, 168_000, 0);
      // Too many cells change for a checkpoint of only those, as in a load's merges.
      put(index, 0, 8000, FIELDS);
      waitAMinute(index);

      Path image = SteppedNode.crashImage(folder, root.resolve("image"));
      try (ShardIndex recovered = node.open(image, NUMBERS)) {
        assertThat(recovered.progress()).isEqualTo(index.progress());
      }
    }
  }

  private void waitAMinute(ShardIndex index) {
    for (int second = 0; second < 60; second++) {
      node.step();
      index.tidy();
    }
  }

  private void put(ShardIndex index, int from, int to, int fields) {
    List<ItemRecord> records = IntStream.range(from, to).mapToObj(n -> item(n, fields)).toList();
    index.apply(NUMBERS, records, new Progress(sequence, sequence));
  }

  private ItemRecord item(int number, int fields) {
    Fields values = Fields.of(random.longs(fields).boxed().toArray());
    Cell cell = new Cell(0, ++sequence, Version.of(sequence), null, false, 0, values);
    return new ItemRecord(ItemId.of("i" + number), Visibility.VISIBLE, Row.EMPTY.with(cell));
  }
}
