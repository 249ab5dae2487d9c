package io.freshet.search.index;

import static com.google.common.base.Preconditions.checkState;
import static io.freshet.search.index.Counting.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexMemoryTest {
  private final SteppedNode node = new SteppedNode(new Random(1), 8 << 20);
  private long sequence;

  @TempDir Path root;

  @Test
  void newItemsTakeThePlacesOfDeletedOnesOnceNoViewShowsThose() throws IOException {
    try (ShardIndex index = node.open(root)) {
      apply(index, 100, n -> titled("first" + n, "first"));
      SearchView first = (SearchView) index.openView();
      apply(index, 100, n -> deleted("first" + n));
      apply(index, 100, n -> titled("second" + n, "second"));
      assertThat(first.get(ItemId.of("first7"))).isNotNull();
      assertThat(first.get(ItemId.of("second7"))).isNull();
      assertThat(count(first, "first")).isEqualTo(100);
      first.release();
      for (int round = 0; round < 30; round++) {
        String prefix = round + "-";
        apply(index, 100, n -> titled(prefix + n, "brief"));
        apply(index, 100, n -> deleted(prefix + n));
      }
      apply(index, 1000, n -> deleted("never seen " + n));
    }
    try (ShardIndex index = node.open(root)) {
      apply(index, 200, n -> titled("first" + n, "again"));
      SearchView view = (SearchView) index.openView();
      assertThat(view.ordinalLimit()).isEqualTo(300);
      assertThat(List.of(count(view, "first"), count(view, "second"), count(view, "again")))
          .containsExactly(0, 100, 200);
    }
  }

  @Test
  void theLogBuffersOfManyIndexesFitTheDirectMemoryOfTheirNode() throws IOException {
    BufferPoolMXBean direct =
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .filter(pool -> pool.getName().equals("direct"))
            .findAny()
            .orElseThrow();
    long heapBytes = 128 << 20;
    SteppedNode crowded = new SteppedNode(new Random(1), heapBytes);
    List<ShardIndex> indexes = new ArrayList<>();
    for (int shard = 0; shard < 200; shard++) {
      indexes.add(crowded.open(root.resolve("shard" + shard)));
    }
    long before = direct.getTotalCapacity();
    for (ShardIndex index : indexes) {
      apply(index, 3, n -> titled("a long id ".repeat(6) + n, "first"));
      apply(index, 3, n -> titled("a long id ".repeat(6) + n, "edited"));
    }
    assertThat(direct.getTotalCapacity() - before).isLessThan(heapBytes / 3);
    indexes.forEach(ShardIndex::close);
  }

  @Test
  void idsOfEveryLengthAreKeptApartFromTheirRecords() throws IOException {
    IntFunction<String> id = n -> "é".repeat(n / 2) + "x".repeat(n % 2 + 1);
    try (ShardIndex index = node.open(root)) {
      apply(index, 500, n -> titled("gone" + "y".repeat(n), "title"));
      apply(index, 500, n -> deleted("gone" + "y".repeat(n)));
      apply(index, 512, n -> titled(id.apply(n), "title"));
    }
    try (ShardIndex index = node.open(root)) {
      SearchView view = (SearchView) index.openView();
      assertThat(IntStream.range(0, 512).mapToObj(ordinal -> view.id(ordinal).toString()))
          .containsExactlyElementsOf(IntStream.range(0, 512).mapToObj(id).toList());
      assertThat(view.get(ItemId.of(id.apply(300)))).isNotNull();
    }
  }

  @Test
  void oneGenerationOfLongTextsLeavesFewOfThemOnTheHeap() throws IOException {
    try (ShardIndex index = node.open(root)) {
      // Each takes about a MiB of overlay, and no background thread runs.
      apply(
          index,
          24,
          n ->
              titled(
                  "log" + n,
                  IntStream.range(0, 8000)
                      .mapToObj(word -> "w" + (n * 8000 + word))
                      .collect(Collectors.joining(" "))));
      SearchView view = (SearchView) index.openView();
      int onHeap =
          view.segments().stream()
              .filter(leaf -> leaf.dictionary().identity() == null)
              .mapToInt(leaf -> leaf.maxDoc())
              .sum();
      assertThat(onHeap).isLessThanOrEqualTo(6);
      assertThat(IntStream.range(0, 24).map(n -> count(view, "w" + n * 8000))).containsOnly(1);
    }
  }

  @Test
  void aKeywordRangeStopsAmongItsTermsWhenTheTimeIsUp() throws IOException {
    try (ShardIndex index = node.open(root)) {
      apply(index, 3000, n -> record("i" + n, Fields.of("title", "creator" + n)));
      SearchView view = (SearchView) index.openView();
      AtomicInteger checksLeft = new AtomicInteger(8);
      Runnable checkTime = () -> checkState(checksLeft.decrementAndGet() >= 0, "past the deadline");
      ItemFilter range =
          ItemFilter.keywordRange(ModelShard.CREATOR, new ItemFilter.Bound("a", true), null);
      assertThatThrownBy(() -> view.passing(range, checkTime)).hasMessageContaining("deadline");
    }
  }

  @Test
  void rareKeywordsFillTheRoomForItemsBeforeTheyFillTheHeap() throws IOException {
    long heapBytes = 4 << 20;
    SteppedNode small = new SteppedNode(new Random(1), heapBytes);
    List<String> fields = IntStream.range(0, 20).mapToObj(i -> "k" + i + ": keyword").toList();
    Configuration wide =
        Configuration.parse(
            "{owner: a, groups: {a: {fields: {%s}}}}".formatted(String.join(", ", fields)));
    long itemsInAFifth = heapBytes / 5 / fields.size() / Integer.BYTES;
    try (ShardIndex index = small.open(root, wide)) {
      while (sequence < itemsInAFifth) {
        List<ItemRecord> items =
            Stream.generate(() -> "i" + sequence)
                .map(id -> record(id, Fields.of(Collections.nCopies(fields.size(), id).toArray())))
                .limit(1000)
                .toList();
        index.apply(wide, items, new Progress(sequence, sequence));
        small.stepWithoutSpareTime();
      }

      assertThat(small.resources.heldBytes).hasValueGreaterThan(ItemRoom.bytes(heapBytes));
    }
  }

  @Test
  void overlaysOfASmallHeapLeaveRoomForAnIdleNode() {
    long heapBytes = 256 << 20;
    long idleNodeBytes = NodeResources.IDLE_NODE_BYTES;
    // One is open, three are closed, and an old view holds another.
    long overlays =
        5 * new SteppedNode(new Random(1), heapBytes, idleNodeBytes).resources.overlayBudget(0);

    assertThat(overlays + idleNodeBytes).isLessThanOrEqualTo(HeapShare.INDEX.of(heapBytes));
  }

  private void apply(ShardIndex index, int count, IntFunction<ItemRecord> records) {
    List<ItemRecord> changed = IntStream.range(0, count).mapToObj(records).toList();
    index.apply(ModelShard.CONFIGURATION, changed, new Progress(sequence, sequence));
  }

  private ItemRecord titled(String id, String title) {
    return record(id, Fields.of(title));
  }

  private ItemRecord record(String id, Fields catalog) {
    Cell cell = new Cell(0, ++sequence, Version.of(sequence), null, false, 0, catalog);
    return new ItemRecord(ItemId.of(id), Visibility.VISIBLE, Row.EMPTY.with(cell));
  }

  private ItemRecord deleted(String id) {
    return new ItemRecord(
        ItemId.of(id), Visibility.DELETED, Row.tombstone(++sequence, Version.of(sequence)));
  }
}
