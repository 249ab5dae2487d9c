package io.freshet.search.index;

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
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A large shard has its likeliest filters before its first search, and only while they may pay. */
class GuessedFiltersTest {
  private static final Configuration SHOP =
      Configuration.parse("owner: a\ngroups: {a: {fields: {state: keyword, category: keyword}}}");
  private static final FieldRef STATE = new FieldRef(0, 0);
  private static final FieldRef CATEGORY = new FieldRef(0, 1);
  private static final int CATEGORIES = 8;
  private static final int LARGE = Sections.LEAST_ITEMS_FOR_A_GUESS + 8000;

  private final Random random = new Random(1);
  private final SteppedNode node = new SteppedNode(random, 1L << 30);
  private final int[] itemsByCategory = new int[CATEGORIES];
  private long sequence;
  @TempDir Path root;

  @Test
  void theyAreFoundAsItGrowsGoWhenUnusedAndAreThereAfterAStart() throws IOException {
    try (ShardIndex index = node.open(root, SHOP)) {
      put(index, 0, 1000);
      idle(index, 30);
      assertThat(isKept(index, CATEGORY, "c0")).isFalse();

      put(index, 1000, LARGE);
      idle(index, 30);
      assertEveryCategoryIsKept(index);
      assertThat(isKept(index, STATE, "s0")).isFalse();

      idle(index, 11 * 60);
      assertThat(isKept(index, CATEGORY, "c1")).isFalse();
      index.save();
    }
    try (ShardIndex index = node.open(root, SHOP)) {
      assertEveryCategoryIsKept(index);
    }
  }

  private void assertEveryCategoryIsKept(ShardIndex index) {
    SearchView view = (SearchView) index.openView();
    for (int category = 0; category < CATEGORIES; category++) {
      DocSet[] byLeaf = docs(view, CATEGORY, "c" + category);
      AtomicInteger passing = new AtomicInteger();
      for (int leaf = 0; leaf < byLeaf.length; leaf++) {
        DocSet docs = byLeaf[leaf];
        SegmentView segment = view.segments().get(leaf);
        assertThat(docs).isInstanceOf(DocBits.class);
        segment.docs().forEach(doc -> passing.addAndGet(docs.contains(doc) ? 1 : 0));
      }
      assertThat(passing).hasValue(itemsByCategory[category]);
    }
    view.release();
  }

  private static boolean isKept(ShardIndex index, FieldRef field, String keyword) {
    SearchView view = (SearchView) index.openView();
    boolean kept = Arrays.stream(docs(view, field, keyword)).allMatch(DocBits.class::isInstance);
    view.release();
    return kept;
  }

  private static DocSet[] docs(SearchView view, FieldRef field, String keyword) {
    return view.passing(ItemFilter.keywordIn(field, List.of(keyword)), () -> {});
  }

  private void idle(ShardIndex index, int seconds) {
    for (int second = 0; second < seconds; second++) {
      node.step();
      index.tidy();
    }
  }

  private void put(ShardIndex index, int from, int to) {
    List<ItemRecord> records = IntStream.range(from, to).mapToObj(this::item).toList();
    index.apply(SHOP, records, new Progress(sequence, sequence));
  }

  private ItemRecord item(int number) {
    int category = random.nextInt(CATEGORIES);
    itemsByCategory[category]++;
    Fields values = Fields.of("s" + random.nextInt(2), "c" + category);
    Cell cell = new Cell(0, ++sequence, Version.of(sequence), null, false, 0, values);
    return new ItemRecord(ItemId.of("i" + number), Visibility.VISIBLE, Row.EMPTY.with(cell));
  }
}
