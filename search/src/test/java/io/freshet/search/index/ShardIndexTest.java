package io.freshet.search.index;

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
import io.freshet.search.IndexView;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.Term;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardIndexTest {
  @TempDir Path folder;

  private ShardIndexes indexes() {
    return new ShardIndexes(folder, 1 << 20);
  }

  /** The smaller the heap, the more drains, merges and log files there are. */
  @ParameterizedTest
  @CsvSource({"1, 300000, false", "2, 1000000, false", "3, 100000000, false", "4, 3000000, true"})
  void everyOpenViewShowsItsOwnSequence(long seed, long heapBytes, boolean hasLongTexts)
      throws IOException {
    Random random = new Random(seed);
    ModelShard shard =
        hasLongTexts ? new ModelShard(random, 200).withLongTexts() : new ModelShard(random, 600);
    checkViewsWhileItChanges(shard, new SteppedNode(random, heapBytes), random);
  }

  @Test
  void soItDoesWhenRecordsAreReadPastThePageCache() throws IOException {
    Random random = new Random(8);
    checkViewsWhileItChanges(
        new ModelShard(random, 600), new SteppedNode(random, 30_000).withAFullPageCache(), random);
  }

  private void checkViewsWhileItChanges(ModelShard shard, SteppedNode node, Random random)
      throws IOException {
    List<ViewCheck> open = new ArrayList<>();
    try (ShardIndex index = node.open(folder)) {
      for (int generation = 0; generation < 120; generation++) {
        open.add(advance(index, shard.change(1 + random.nextInt(120))));
        node.step();
        while (!open.isEmpty() && random.nextInt(24) < open.size()) {
          ViewCheck old = open.remove(random.nextInt(open.size()));
          if (random.nextInt(4) == 0) {
            old.run(shard);
          }
          old.view().release();
          assertThat(old.view().tryRetain()).isFalse();
        }
      }
    }
  }

  @Test
  void aViewHoldsStillWhileTheWriterAndTheBackgroundThreadsRun() throws Exception {
    ModelShard shard = new ModelShard(new Random(5), 5000);
    ModelShard draws = new ModelShard(new Random(6), 0);
    BlockingQueue<ViewCheck> handed = new ArrayBlockingQueue<>(1);
    try (ShardIndexes indexes = indexes();
        ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION);
        ExecutorService reader = Executors.newSingleThreadExecutor()) {
      handed.add(advance(index, shard.change(8000)));
      Future<?> reads =
          reader.submit(() -> {
            for (int i = 0; i < 6; i++) {
              ViewCheck check = handed.take();
              check.run(draws);
              check.view().release();
            }
            return null;
          });
      while (!reads.isDone()) {
        ViewCheck check = advance(index, shard.change(300));
        if (!handed.offer(check)) {
          check.view().release();
        }
      }
      reads.get();
    }
  }

  @Test
  void aRunningSearchOutlastsItsIndexButNoNewOneBegins() throws IOException {
    ModelShard shard = new ModelShard(new Random(7), 3000);
    try (ShardIndexes indexes = indexes()) {
      ViewCheck running;
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        advance(index, shard.change(6000)).view().release();
      }
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        running = advance(index, shard.change(100));
        advance(index, shard.change(6000)).view().release();
      }
      indexes.delete(0, ModelShard.CONFIGURATION.index());

      running.run(shard);
      assertThat(running.view().tryRetain()).isFalse();
      running.view().release();
    }
  }

  @Test
  void piecesSurviveARestartAndOlderRecordsAreSkipped() throws IOException {
    ModelShard shard = new ModelShard(new Random(4), 400);
    ModelShard.State first = shard.change(2000);
    ModelShard.State second = shard.change(500);
    Progress mixed = new Progress(first.sequence(), second.sequence(), -77);
    try (ShardIndexes indexes = indexes()) {
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        index.apply(ModelShard.CONFIGURATION, second.changedAfter(0).subList(0, 200), mixed);
        index.apply(ModelShard.CONFIGURATION, first.changedAfter(0), mixed);
      }
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        assertThat(index.progress()).isEqualTo(mixed);
        advance(index, shard.change(100)).run(shard);
      }
      indexes.delete(0, 0);
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        assertThat(index.progress()).isEqualTo(Progress.EMPTY);
      }
    }
  }

  @Test
  void editsOfATitleDoNotIndexTheTranscriptAgain() throws IOException {
    SteppedNode node = new SteppedNode(new Random(7), 1L << 30);
    String transcript =
        IntStream.range(0, 3000).mapToObj(n -> "w" + n).collect(Collectors.joining(" "));
    Row row = row(1, 3, Fields.of(transcript));
    try (ShardIndex index = node.open(folder)) {
      for (int sequence = 2; sequence <= 30; sequence++) {
        row = row.with(cell(sequence, 0, Fields.of("title" + sequence)));
        ItemRecord record = new ItemRecord(ItemId.of("a"), Visibility.VISIBLE, row);
        index.apply(ModelShard.CONFIGURATION, List.of(record), new Progress(sequence, sequence));
        node.step();
      }
      SearchView view = (SearchView) index.openView();

      assertThat(count(view, "title30")).isOne();
      assertThat(count(view, "title29")).isZero();
      assertThat(count(view, "w2998", "w2999")).isOne();
      // An overlay's lists keep the documents that were replaced.
      assertThat(
              view.segments().stream()
                  .flatMap(segment -> segment.shares().keySet().stream())
                  .flatMap(stored -> Stream.ofNullable(stored.find(new Term("w7"))))
                  .map(Postings::size))
          .containsExactly(1L);
    }
  }

  @Test
  void theLargestValuesAreIndexed() throws IOException {
    String keyword = "é".repeat(4096);
    List<String> tags = IntStream.range(0, 100).mapToObj(n -> n + keyword.substring(1)).toList();
    String text = "\uFDFA".repeat(5000) + " again".repeat(170_000) + " last";
    Row row = row(1, 2, Fields.of(tags)).with(cell(2, 3, Fields.of(text)));
    ItemRecord record = new ItemRecord(ItemId.of("x".repeat(512)), Visibility.VISIBLE, row);
    try (ShardIndexes indexes = indexes()) {
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        index.apply(ModelShard.CONFIGURATION, List.of(record), new Progress(2, 2));
      }
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        SearchView view = (SearchView) index.openView();
        assertThat(view.get(record.id())).isEqualTo(record);
        assertThat(count(view, ItemFilter.keywordIn(ModelShard.TAGS, List.of(tags.getLast()))))
            .isOne();
        assertThat(count(view, "again", "last")).isOne();
      }
    }
  }

  @Test
  void anAddedFieldIsKeptEvenIfTheNodeRestartsWithAnOlderConfiguration() throws IOException {
    Configuration before =
        Configuration.parse("{owner: catalog, groups: {catalog: {fields: {title: text}}}}");
    Configuration after =
        before
            .next("{owner: catalog, groups: {catalog: {fields: {title: text, subtitle: text}}}}")
            .next();
    ItemRecord record =
        new ItemRecord(ItemId.of("a"), Visibility.VISIBLE, row(1, 0, Fields.of("one", "two")));
    try (ShardIndexes indexes = indexes()) {
      try (ShardIndex index = indexes.open(0, before)) {
        index.apply(after, List.of(record), new Progress(1, 1));
      }
      try (ShardIndex index = indexes.open(0, before)) {
        assertThat(count((SearchView) index.openView(), "two")).isOne();
      }
    }
  }

  @Test
  void idsWithTheSameHashStayApart() {
    List<ItemId> ids = twoIdsWithOneHash();
    ItemId first = ids.getFirst();
    ItemId second = ids.getLast();
    ItemRecord one = new ItemRecord(first, Visibility.VISIBLE, row(1, 0, Fields.of("one")));
    ItemRecord two = new ItemRecord(second, Visibility.VISIBLE, row(2, 0, Fields.of("two")));
    try (ShardIndexes indexes = indexes();
        ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
      index.apply(ModelShard.CONFIGURATION, List.of(one), new Progress(1, 1));
      IndexView early = index.openView();
      index.apply(ModelShard.CONFIGURATION, List.of(two), new Progress(2, 2));
      IndexView late = index.openView();
      assertThat(early.get(second)).isNull();
      assertThat(late.get(first)).isEqualTo(one);
      assertThat(late.get(second)).isEqualTo(two);
    }
  }

  @Test
  void idsWithTheSameHashStayApartAfterARestart() {
    List<ItemId> ids = twoIdsWithOneHash();
    List<ItemRecord> records = new ArrayList<>();
    for (int sequence = 1; sequence <= 4; sequence++) {
      Row row = row(sequence, 1, Fields.of((long) sequence));
      records.add(new ItemRecord(ids.get(sequence / 2 % 2), Visibility.VISIBLE, row));
      try (ShardIndexes indexes = indexes();
          ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        index.apply(
            ModelShard.CONFIGURATION, List.of(records.getLast()), new Progress(sequence, sequence));
        assertThat(((SearchView) index.openView()).size()).isEqualTo(Math.min(2, sequence));
      }
    }
    try (ShardIndexes indexes = indexes();
        ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
      assertThat(ids.stream().map(index.openView()::get))
          .containsExactly(records.get(3), records.get(2));
    }
  }

  @Test
  void afterARestartACountersChangeReadsNoRecord() throws IOException {
    for (long sequence = 1; sequence <= 2; sequence++) {
      ItemRecord record =
          new ItemRecord(ItemId.of("a"), Visibility.VISIBLE, row(sequence, 1, Fields.of(sequence)));
      try (ShardIndexes indexes = indexes();
          ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        if (sequence == 2) {
          spoilRecords();
        }
        index.apply(ModelShard.CONFIGURATION, List.of(record), new Progress(sequence, sequence));
        assertThat(((SearchView) index.openView()).size()).isOne();
      }
    }
  }

  /** A read of one then fails the index. */
  private void spoilRecords() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      List<Path> records = all.filter(file -> file.getParent().endsWith("records")).toList();
      assertThat(records).isNotEmpty();
      for (Path file : records) {
        Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
      }
    }
  }

  private static List<ItemId> twoIdsWithOneHash() {
    Map<Integer, ItemId> byHash = new HashMap<>();
    for (int n = 0; ; n++) {
      ItemId second = ItemId.of("item-" + n);
      ItemId first = byHash.put(second.hash(), second);
      if (first != null) {
        return List.of(first, second);
      }
    }
  }

  @Test
  void theNewestRecordOfAnItemWinsWithinOneCall() throws IOException {
    List<ItemRecord> records =
        Stream.of(1, 3, 2)
            .map(at ->
                new ItemRecord(
                    ItemId.of("a"), Visibility.VISIBLE, row(at, 0, Fields.of("title" + at))))
            .toList();
    try (ShardIndexes indexes = indexes();
        ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
      index.apply(ModelShard.CONFIGURATION, records, new Progress(3, 3));
      SearchView view = (SearchView) index.openView();
      assertThat(view.get(ItemId.of("a"))).isEqualTo(records.get(1));
      assertThat(view.size()).isOne();
      assertThat(count(view, "title3")).isOne();
    }
  }

  @Test
  void moreItemsThanOneOverlayHoldsAreAllFound() throws IOException {
    int items = 140_000;
    List<ItemRecord> records =
        IntStream.rangeClosed(1, items)
            .mapToObj(n ->
                new ItemRecord(
                    ItemId.of("i" + n),
                    Visibility.VISIBLE,
                    row(n, 0, Fields.of("all of" + n % 8192))))
            .toList();
    try (ShardIndexes indexes = new ShardIndexes(folder, 1L << 30);
        ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
      index.apply(ModelShard.CONFIGURATION, records, new Progress(items, items));
      SearchView view = (SearchView) index.openView();
      assertThat(count(view, "all", "of1")).isEqualTo(items / 8192 + 1);
      assertThat(count(view, "all")).isEqualTo(items);
    }
  }

  @Test
  void aLeftOutValueThatIsNotHeldFailsTheIndex() {
    Row row = row(1, 0, Fields.of("long ".repeat(20))).withoutLargeValues();
    List<ItemRecord> records = List.of(new ItemRecord(ItemId.of("a"), Visibility.VISIBLE, row));
    try (ShardIndexes indexes = indexes();
        ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
      assertThatThrownBy(() -> index.apply(ModelShard.CONFIGURATION, records, new Progress(1, 1)))
          .hasMessageContaining("does not hold");
      assertThatThrownBy(index::openView).hasMessageContaining("has failed");
    }
  }

  @Test
  void aGroupThatIsPendingForItsSizeStaysSoWhenARecordLeavesItOut() throws IOException {
    ItemId id = ItemId.of("a");
    Row first = row(1, 0, Fields.of("rye"));
    Cell pending = new Cell(3, 2, null, Version.of(2), false, 0, null);
    Cell edit = cell(3, 0, Fields.of("spelt"));
    List<Row> rows = List.of(first, first.with(pending), first.with(cell(2, 3, null)).with(edit));
    try (ShardIndexes indexes = indexes();
        ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
      for (Row row : rows) {
        index.apply(
            ModelShard.CONFIGURATION,
            List.of(new ItemRecord(id, Visibility.VISIBLE, row)),
            new Progress(row.sequence(), row.sequence()));
      }
      IndexView view = index.openView();
      assertThat(view.get(id).row()).isEqualTo(first.with(pending).with(edit));
      view.release();
    }
  }

  static ViewCheck advance(ShardIndex index, ModelShard.State to) {
    index.apply(
        ModelShard.CONFIGURATION,
        to.changedAfter(index.progress().oldest()),
        new Progress(to.sequence(), to.sequence()));
    return new ViewCheck((SearchView) index.openView(), to);
  }

  private static Row row(long sequence, int group, Fields value) {
    return Row.EMPTY.with(cell(sequence, group, value));
  }

  private static Cell cell(long sequence, int group, Fields value) {
    return new Cell(group, sequence, Version.of(sequence), null, false, 0, value);
  }
}
