package io.freshet.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.search.ShardIndex;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The filters that searches have used are there in the first view after a start. */
class UsedFiltersTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theyPassWhatTestingEachItemDoesAndFollowLaterChanges(long seed) throws IOException {
    Random random = new Random(seed);
    ModelShard shard = new ModelShard(random, 6000);
    List<ItemFilter> filters = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      long one = shard.number();
      long other = one ^ (1L << random.nextInt(Long.SIZE));
      filters.add(
          ItemFilter.numberRange(ModelShard.VIEWS, Math.min(one, other), Math.max(one, other)));
    }
    IntStream.range(0, 3)
        .forEach(i -> filters.add(ItemFilter.keywordIn(ModelShard.STATE, List.of("s" + i))));

    SteppedNode node = new SteppedNode(random, 1 << 24);
    List<Set<Integer>> expected;
    try (ShardIndex index = node.open(root)) {
      ShardIndexTest.advance(index, shard.change(15_000)).view().release();
      expected = passing(index, filters, false);
      for (int round = 0; round < 30; round++) {
        filters.forEach(filter -> use(index, filter));
        node.step();
        index.tidy();
      }
    }
    try (ShardIndex index = new SteppedNode(random, 1 << 24).open(root)) {
      assertThat(passing(index, filters, true)).isEqualTo(expected);
      ViewCheck later = ShardIndexTest.advance(index, shard.change(2000));
      later.run(shard);
      later.view().release();
    }
  }

  private static void use(ShardIndex index, ItemFilter filter) {
    SearchView view = (SearchView) index.openView();
    view.passing(filter, () -> {});
    view.release();
  }

  /** For each filter, the ordinals of the items that pass. */
  private static List<Set<Integer>> passing(
      ShardIndex index, List<ItemFilter> filters, boolean areKept) {
    SearchView view = (SearchView) index.openView();
    List<Set<Integer>> all = new ArrayList<>();
    for (ItemFilter filter : filters) {
      Set<Integer> ordinals = new TreeSet<>();
      DocSet[] byLeaf = view.passing(filter, () -> {});
      for (int leaf = 0; leaf < byLeaf.length; leaf++) {
        DocSet docs = byLeaf[leaf];
        SegmentView segment = view.segments().get(leaf);
        assertThat(docs instanceof DocBits).isEqualTo(areKept);
        segment
            .docs()
            .forEach(doc -> {
              if (docs.contains(doc)) {
                ordinals.add(segment.ordinals()[doc]);
              }
            });
      }
      all.add(ordinals);
    }
    view.release();
    return all;
  }
}
