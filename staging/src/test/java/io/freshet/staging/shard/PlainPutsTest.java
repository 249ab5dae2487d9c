package io.freshet.staging.shard;

import io.freshet.staging.wire.Atomicity;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.PlainPuts;
import io.freshet.staging.rules.SenderFields;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An atomic batch of one change always meets the rules, so that shard is the model. */
class PlainPutsTest {
  private static final String PLAIN_GROUPS =
      """
        tags: {fields: {first: keyword, second: keyword}}
        rights: {fields: {first: keyword, second: keyword, third: keyword}}
      """;
  private static final List<String> TEXTS =
      List.of("taken_down", "parent-0", "apart ".repeat(9), "long ".repeat(1000));

  private final LoneShard together = new LoneShard(64 << 10);
  private final LoneShard oneByOne = new LoneShard(64 << 10);

  static LongStream seeds() {
    return LongStream.range(0, 5);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void putsOfOneItemLeaveWhatEachWouldAlone(long seed) {
    Random random = new Random(seed);
    RandomLog log = new RandomLog(seed, together.shard, PLAIN_GROUPS);
    for (int step = 0; step < 600; step++) {
      LogEntry other = log.next();
      assertThat(together.apply(ShardFormat.VERSION, other.toBuilder())).isEqualTo(applyByTheRules(other.toBuilder()));
      // Some ids are new, and the others have whatever the random log has left.
      ItemId id = ItemId.of(random.nextBoolean() ? "new-" + step : "item-" + (step / 60 + 2));
      if (id.toString().startsWith("new") || random.nextInt(2) == 0) {
        compare(puts(id, random), random);
      }
    }
    together.reopen();
    oneByOne.reopen();
    for (int step = 0; step < 600; step++) {
      ItemId id = ItemId.of("new-" + step);
      assertThat(together.shard.wholeRow(id)).isEqualTo(oneByOne.shard.wholeRow(id));
    }
  }

  @Test
  void onlyTheOwnerAndTheInputsOfOtherGroupsNeedTheRules() {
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
    PlainPuts values = new PlainPuts(configuration, true, Edition.CURRENT, _ -> null);

    assertThat(configuration.groups())
        .filteredOn(group -> {
          Change put = new Change.Put(ItemId.of("a"), group.id(), Version.of(1), Fields.of("a"));
          return values.setBy(put, Row.EMPTY, 1) != null;
        })
        .extracting(GroupSpec::name)
        .containsExactly("tags", "rights");
  }

  private List<ByteString> applyByTheRules(LogEntry.Builder entry) {
    entry.getBatchesBuilderList().forEach(batch -> batch.setAtomicity(Atomicity.ALL_OR_NONE));
    return oneByOne.apply(ShardFormat.VERSION, entry);
  }

  private List<Change> puts(ItemId id, Random random) {
    List<GroupSpec> groups = together.shard.groups();
    List<Change> puts = new ArrayList<>();
    for (int left = 2 + random.nextInt(8); left > 0; left--) {
      String text = TEXTS.get(random.nextInt(TEXTS.size()));
      int group = groups.get(random.nextInt(groups.size())).id();
      Version latest = together.shard.rows().get(id).row.cell(group).latest();
      puts.add(new Change.Put(id, group, Version.of(Math.max(0, (latest == null ? 1 : latest.part(0)) + random.nextInt(-1, 3))),
              random.nextBoolean() ? Fields.of(text) : Fields.of(text, "parent-1")));
    }
    return puts;
  }

  private void compare(List<Change> puts, Random random) {
    Configuration current = together.shard.configuration();
    Configuration previous = current.transition().previous();
    Batch.Builder sent = Batch.newBuilder().setBulk(random.nextBoolean());
    Configuration known = previous != null && random.nextBoolean() ? previous : current;
    puts.forEach(put -> SenderFields.note(sent, known, put.group()));
    LogEntry.Builder singles = LogEntry.newBuilder();
    puts.forEach(
        put -> singles.addBatches(LoneShard.batchOf(List.of(put)).mergeFrom(sent.build())));
    LogEntry.Builder whole =
        LogEntry.newBuilder().addBatches(LoneShard.batchOf(puts).mergeFrom(sent.build()));
    long before = together.shard.sequence();

    assertThat(ByteString.copyFrom(together.apply(ShardFormat.VERSION, whole)))
        .isEqualTo(ByteString.copyFrom(applyByTheRules(singles)));
    ItemId id = puts.getFirst().id();
    assertThat(stateOf(together.shard, id, before)).isEqualTo(stateOf(oneByOne.shard, id, before));
  }

  private static List<Object> stateOf(Shard shard, ItemId id, long after) {
    List<Object> state = new ArrayList<>();
    state.addAll(List.of(shard.rows().get(id).row, shard.wholeRow(id), shard.debts().counts()));
    state.addAll(List.of(shard.items(), shard.livingRows(), shard.rows().surplusBytes()));
    for (long sequence = after + 1; sequence <= shard.sequence(); sequence++) {
      ChangeLog.Entry entry = shard.changes().entry(sequence);
      state.addAll(List.of(entry.previous(), entry.notices(id)));
    }
    return state;
  }
}
