package io.freshet.staging.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.wire.FetchReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A catch-up from before the oldest change that a shard has in memory. */
class ListedChangesTest {
  private static final int ITEMS = 20_000;

  private final LoneShard lone = new LoneShard(64 << 20);
  private final Map<ItemId, Long> changedAt = new HashMap<>();

  @BeforeEach
  void load() {
    lone.configure(
        ShardFormat.VERSION,
        Configuration.parse("{owner: core, groups: {core: {fields: {title: text}}}}"));
    put(IntStream.range(0, ITEMS));
    lone.reopen();
  }

  private void put(IntStream items) {
    List<Change> changes = new ArrayList<>();
    items.forEach(item -> {
      long sequence = lone.shard.sequence() + changes.size() + 1;
      ItemId id = ItemId.of("item-" + item);
      changes.add(new Change.Put(id, 0, Version.of(sequence), titleOf(sequence)));
      changedAt.put(id, sequence);
    });
    lone.apply(ShardFormat.VERSION, changes);
  }

  private static Fields titleOf(long version) {
    return Fields.of("a title so long that it is stored apart from its row " + version);
  }

  private FetchReply catchUp(long after) {
    RowFetcher fetcher = new RowFetcher(lone.node.environment());
    return lone.world.await(fetcher.catchUp(lone.shard, after, Integer.MAX_VALUE));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itGivesJustTheChangedRowsAcrossRestarts(long seed) {
    Random random = new Random(seed);
    for (int life = 0; life < 8; life++) {
      put(random.ints(random.nextInt(300), 0, 2000));
      lone.world.await(lone.shard.writeBack());
      put(random.ints(random.nextInt(300), 0, 2000));
      lone.reopen();
    }
    long from = ITEMS + 1L + random.nextInt(1000);

    Map<ItemId, Fields> given = new HashMap<>();
    for (long after = from; after < lone.shard.sequence(); ) {
      FetchReply reply = catchUp(after);
      assertThat(reply.getTooOld()).isFalse();
      addTitles(reply, given);
      after = reply.getThrough();
    }

    assertThat(given).isEqualTo(titlesChangedAfter(from));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void aScanGivesTheSameWhetherFewOrManyRowsHaveChanged(int oneIn) {
    long from = lone.shard.sequence();
    put(IntStream.range(0, ITEMS).filter(item -> item % oneIn == 0));
    RowFetcher fetcher = new RowFetcher(lone.node.environment());

    Map<ItemId, Fields> given = new HashMap<>();
    ByteString next = ByteString.EMPTY;
    do {
      FetchReply page =
          lone.world.await(
              fetcher.scan(lone.shard, from, next, 3000, RowFetcher.Extent.CHANGED_VALUES));
      addTitles(page, given);
      next = page.getNext();
    } while (!next.isEmpty());

    assertThat(given).isEqualTo(titlesChangedAfter(from));
  }

  private static void addTitles(FetchReply reply, Map<ItemId, Fields> titles) {
    for (ByteReader in = new ByteReader(reply.getRows()); in.hasMore(); ) {
      titles.put(ItemId.fromUtf8(in.sized()), Row.wrap(in.sized()).cell(0).fields());
    }
  }

  private Map<ItemId, Fields> titlesChangedAfter(long from) {
    return Maps.transformValues(
        Maps.filterValues(changedAt, at -> at > from), ListedChangesTest::titleOf);
  }

  @Test
  void oneReplyFollowsSeveralLists() {
    long from = lone.shard.sequence();
    put(IntStream.range(0, 3000));
    lone.reopen();

    assertThat(catchUp(from).getThrough()).isEqualTo(lone.shard.sequence());
  }

  @Test
  void aReplyEndsWhereAListIsMissing() {
    long from = lone.shard.sequence();
    long endOfFirst = ListedChanges.endOfListAfter(from);
    put(IntStream.range(0, 3000));
    lone.reopen(() ->
        lone.store.write(
            List.of(new KeyValueStore.Write(ListedChanges.keyAfter(endOfFirst), null))));

    assertThat(catchUp(from).getThrough()).isEqualTo(endOfFirst);
    assertThat(catchUp(endOfFirst).getTooOld()).isTrue();
  }

  @Test
  void changesThatWereTooManyToListLeaveOnlyAScan() {
    long beforeTheLast = lone.shard.sequence() - 1;
    put(IntStream.range(0, 10));
    lone.reopen();

    assertThat(catchUp(beforeTheLast).getTooOld()).isTrue();
    assertThat(catchUp(beforeTheLast + 1).getThrough()).isEqualTo(lone.shard.sequence());
  }
}
