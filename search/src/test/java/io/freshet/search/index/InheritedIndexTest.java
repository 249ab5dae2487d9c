package io.freshet.search.index;

import static io.freshet.search.index.ShardIndexTest.advance;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.search.IndexFiles;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.upkeep.SharedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second index that starts from the first one's files. */
class InheritedIndexTest {
  private static final long TINY_HEAP = 1 << 20;
  private static final int PAGE = 20;

  /** Its numbers are keywords, a keyword is a number, and three fields are not indexed. */
  private static final String OTHER_FIELDS =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: text, creator: {type: keyword, index: false}, at: timestamp, notes: json}
        counts:
          fields: {views: keyword, score: double, live: boolean}
        tags:
          fields: {tags: keyword, state: long}
        transcript:
          fields: {words: {type: text, index: TEXT_IS_KEPT}}
        embedding:
          fields: {vector: {type: vector, index: false}}
      """;

  @TempDir Path root;

  private final Random random = new Random(31);
  private final ModelShard shard = new ModelShard(random, 300);
  private final SteppedNode node = new SteppedNode(random, TINY_HEAP);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itEndsAsIfBuiltFromNothingThroughCrashes(boolean keepsText) throws IOException {
    Configuration old = Configuration.parse(OTHER_FIELDS.replace("TEXT_IS_KEPT", "" + keepsText));
    Path folder = root.resolve("second");
    try (ShardIndex first = node.open(root.resolve("first"), old)) {
      for (int generation = 0; generation < 30; generation++) {
        ModelShard.State state = shard.change(100);
        List<ItemRecord> records = new ArrayList<>();
        state.changedAfter(0).forEach(record -> records.add(asOfOld(record)));
        records.add(new ItemRecord(ItemId.of("dropped"), Visibility.VISIBLE, titled()));
        first.apply(old, records, new Progress(state.sequence(), state.sequence()));
        node.step();
      }
      inherit(first, old, folder);
    }

    ShardIndex second = node.open(folder);
    assertThat(second.progress().oldest()).isZero();
    for (int pages : List.of(3, 7)) {
      scan(second, pages, () -> {}, InheritedIndexTest::asOfOld);
      folder = SteppedNode.crashImage(folder, root.resolve("after-" + pages));
      second.close();
      second = node.open(folder);
    }
    scan(second, Integer.MAX_VALUE, () -> {}, InheritedIndexTest::asOfOld);

    ViewCheck built = advance(second, shard.change(1));
    built.run(shard);
    assertThat(built.view().get(ItemId.of("dropped"))).isNull();
    second.close();
  }

  @Test
  void fieldsAreFilledFromRecordsThatStayTheSame() throws IOException {
    Configuration old =
        Configuration.parse(
            OTHER_FIELDS
                .replace("TEXT_IS_KEPT", "false")
                .replace("views: keyword", "views: long")
                .replace("state: long", "state: keyword"));
    ModelShard.State state = shard.change(3000);
    try (ShardIndex first = node.open(root.resolve("first"), old)) {
      first.apply(old, state.changedAfter(0), new Progress(state.sequence(), state.sequence()));
      inherit(first, old, root.resolve("second"));
    }
    try (ShardIndex second = node.open(root.resolve("second"))) {
      scan(second, Integer.MAX_VALUE, () -> {}, UnaryOperator.identity());
      advance(second, shard.change(1)).run(shard);
    }
  }

  @Test
  void neitherIndexSpoilsTheFilesThatTheyShare() throws IOException {
    try (ShardIndex first = node.open(root.resolve("first"))) {
      Runnable change =
          () -> {
            advance(first, shard.change(100)).view().release();
            node.step();
          };
      IntStream.range(0, 30).forEach(_ -> change.run());
      inherit(first, ModelShard.CONFIGURATION, root.resolve("second"));
      IntStream.range(0, 100).forEach(_ -> change.run());

      try (ShardIndex second = node.open(root.resolve("second"))) {
        scan(second, Integer.MAX_VALUE, change, UnaryOperator.identity());
        ModelShard.State end = shard.change(1);
        advance(second, end).run(shard);
        advance(first, end).run(shard);
      }
    }
  }

  @Test
  void itWritesNoRecordOrTextThatStaysTheSame() throws IOException {
    ModelShard.State state = shard.change(3000);
    try (ShardIndex first = node.open(root.resolve("first"))) {
      advance(first, state).view().release();
      for (int second = 0; second < 60; second++) {
        node.step();
        first.tidy();
      }
      inherit(first, ModelShard.CONFIGURATION, root.resolve("second"));
    }
    try (ShardIndex second = node.open(root.resolve("second"))) {
      advance(second, state).run(shard);
    }
    for (String part : List.of("records", "text")) {
      try (Stream<Path> files = Files.list(root.resolve("second").resolve(part))) {
        assertThat(files)
            .isNotEmpty()
            .allSatisfy(file -> assertThat(SharedFiles.isShared(file)).isTrue());
      }
    }
  }

  private void inherit(ShardIndex first, Configuration present, Path folder) {
    try (IndexFiles.Source files = first.offerFiles();
        ReceivedFiles target = new ReceivedFiles(folder)) {
      target.inherit((OfferedFiles) files, node.resources, present, ModelShard.CONFIGURATION);
      target.install();
    }
  }

  /** Gives it the first pages of a scan, each from a later state of the shard. */
  private void scan(
      ShardIndex index, int pages, Runnable between, UnaryOperator<ItemRecord> asServed) {
    long through = shard.change(0).sequence();
    ItemId last = null;
    for (int page = 0; page < pages; page++) {
      between.run();
      ModelShard.State state = shard.change(10);
      ItemId after = last;
      List<ItemRecord> records =
          state.records().values().stream()
              .filter(record -> after == null || record.id().compareTo(after) > 0)
              .limit(PAGE)
              .toList();
      BitSet same = new BitSet();
      for (int i = 0; i < records.size(); i++) {
        same.set(i, asServed.apply(records.get(i)).equals(records.get(i)));
      }
      index.apply(
          ModelShard.CONFIGURATION,
          records,
          same,
          new Progress(records.isEmpty() ? through : 0, state.sequence()));
      if (records.isEmpty()) {
        return;
      }
      last = records.getLast().id();
      IntStream.range(0, 5).forEach(_ -> node.step());
    }
  }

  private static Row titled() {
    return Row.EMPTY.with(new Cell(0, 1, Version.of(1), null, false, 0, Fields.of("w0")));
  }

  /** The other configuration's record, in which other items are hidden too. */
  private static ItemRecord asOfOld(ItemRecord record) {
    if (record.visibility() == Visibility.DELETED) {
      return record;
    }
    Row row = converted(record.row(), ModelShard.VIEWS, views -> "v" + views);
    row = converted(row, ModelShard.STATE, state -> (long) state.hashCode());
    boolean isHidden = record.id().hash() % 3 == 0;
    return new ItemRecord(record.id(), isHidden ? Visibility.HIDDEN : Visibility.VISIBLE, row);
  }

  private static Row converted(Row row, FieldRef field, UnaryOperator<Object> conversion) {
    Cell cell = row.cell(field.group());
    if (cell.fields() == null || cell.fields().get(field.field()) == null) {
      return row;
    }
    Object[] values = cell.fields().toArray(0);
    values[field.field()] = conversion.apply(values[field.field()]);
    return row.with(cell.withFields(Fields.of(values)));
  }
}
