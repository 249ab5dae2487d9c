package io.freshet.staging.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.FirstValues;
import io.freshet.staging.rules.SenderFields;
import io.freshet.staging.rules.WriteRules;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LogEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change that is alone in its batch always meets the rules, so such a shard is the model. */
class FirstValuesTest {
  private static final int STEPS = 400;
  private static final String PLAIN_GROUPS =
      """
        tags: {fields: {first: keyword, second: keyword}}
        rights: {fields: {first: keyword, second: keyword, third: keyword}}
      """;
  private static final List<String> TEXTS =
      List.of("taken_down", "parent-0", "apart ".repeat(9), "long ".repeat(1000));

  private final LoneShard together = new LoneShard(64 << 10);
  private final LoneShard oneByOne = new LoneShard(64 << 10);

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4})
  void aBatchLeavesWhatEachOfItsPutsWouldAlone(long seed) {
    Random random = new Random(seed);
    RandomLog log = new RandomLog(seed, together.shard, PLAIN_GROUPS);
    List<ItemId> ids = new ArrayList<>();
    for (int step = 0; step < STEPS; step++) {
      LogEntry other = log.next();
      together.apply(ShardFormat.VERSION, other.toBuilder());
      oneByOne.apply(ShardFormat.VERSION, other.toBuilder());
      List<Change> puts = new ArrayList<>();
      for (int item = 0; item < 6; item++) {
        // Most ids are new, and the others have whatever the random log or an earlier batch left.
        ItemId id =
            switch (random.nextInt(8)) {
              case 0 -> ItemId.of("item-" + random.nextInt(20));
              case 1 -> ItemId.of("new-" + random.nextInt(ids.size() + 1));
              default -> ItemId.of("new-" + ids.size());
            };
        ids.add(id);
        puts.addAll(puts(id, random));
      }
      compare(puts, random);
    }
    together.reopen();
    oneByOne.reopen();
    for (ItemId id : ids) {
      assertThat(together.shard.wholeRow(id)).isEqualTo(oneByOne.shard.wholeRow(id));
    }
  }

  @Test
  void onlyGroupsThatFollowOrAreFollowedAlwaysNeedTheRules() {
    Configuration configuration =
        Configuration.parse(
            """
            owner: catalog
            groups:
              catalog: {fields: {title: text}}
              credit: {fields: {creator_id: keyword}}
              creator: {link: credit.creator_id, fields: {name: keyword}}
            """
                + PLAIN_GROUPS);
    FirstValues values = new FirstValues(configuration);

    assertThat(configuration.groups())
        .filteredOn(group -> {
          Change put = new Change.Put(ItemId.of("a"), group.id(), Version.of(1), Fields.of("a"));
          WriteRules rules = new WriteRules(configuration, Row.EMPTY, _ -> Fields.EMPTY, true, 1);
          values.learn(Row.EMPTY, put, 1, rules.decide(put));
          return values.repeated(Row.EMPTY, put, 2) != null;
        })
        .extracting(GroupSpec::name)
        .containsExactly("catalog", "tags", "rights");
  }

  private List<Change> puts(ItemId id, Random random) {
    List<GroupSpec> groups = together.shard.groups();
    List<Change> puts = new ArrayList<>();
    for (int left = 1 + random.nextInt(8); left > 0; left--) {
      String text = TEXTS.get(random.nextInt(TEXTS.size()));
      puts.add(
          new Change.Put(
              id,
              groups.get(random.nextInt(groups.size())).id(),
              Version.of(random.nextInt(4)),
              random.nextBoolean() ? Fields.of(text) : Fields.of(text, "parent-1")));
    }
    if (random.nextBoolean()) {
      puts.sort(Comparator.comparingInt(Change::group));
    }
    return puts;
  }

  private void compare(List<Change> puts, Random random) {
    Configuration current = together.shard.configuration();
    Configuration previous = current.transition().previous();
    Batch.Builder sent = Batch.newBuilder().setBulk(true).setRanksAsStream(random.nextInt(4) == 0);
    Configuration known = previous != null && random.nextBoolean() ? previous : current;
    puts.forEach(put -> SenderFields.note(sent, known, put.group()));
    LogEntry.Builder singles = LogEntry.newBuilder();
    puts.forEach(
        put -> singles.addBatches(LoneShard.batchOf(List.of(put)).mergeFrom(sent.build())));
    LogEntry.Builder whole =
        LogEntry.newBuilder().addBatches(LoneShard.batchOf(puts).mergeFrom(sent.build()));
    long before = together.shard.sequence();

    assertThat(ByteString.copyFrom(together.apply(ShardFormat.VERSION, whole)))
        .isEqualTo(ByteString.copyFrom(oneByOne.apply(ShardFormat.VERSION, singles)));
    assertThat(stateOf(together.shard, puts, before))
        .isEqualTo(stateOf(oneByOne.shard, puts, before));
  }

  private static List<Object> stateOf(Shard shard, List<Change> puts, long after) {
    List<Object> state = new ArrayList<>();
    state.addAll(List.of(shard.items(), shard.livingRows(), shard.rows().surplusBytes()));
    state.add(shard.debts().counts());
    for (Change put : puts) {
      state.addAll(List.of(shard.rows().get(put.id()).row, shard.wholeRow(put.id())));
    }
    for (long sequence = after + 1; sequence <= shard.sequence(); sequence++) {
      ChangeLog.Entry entry = shard.changes().entry(sequence);
      state.addAll(List.of(entry.previous(), entry.notices(entry.id())));
    }
    return state;
  }
}
