package io.freshet.staging.shard;

import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.CONFIGURATION;
import static io.freshet.staging.Fixtures.ENGAGEMENT;
import static io.freshet.staging.Fixtures.once;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Entries of a few bytes that rewrite many large values. */
class LargeRewritesTest {
  private static final int BUDGET = 1 << 20;
  private static final int ITEMS = 200;
  private static final String NOTE = "x".repeat(100_000);

  private final LoneShard lone = new LoneShard(BUDGET);
  private long seq;

  private static ItemId item(int number) {
    return ItemId.of("item-" + number);
  }

  private Change add(int item) {
    return new Change.Add(item(item), ENGAGEMENT, Fields.of(1L), once(++seq));
  }

  @BeforeEach
  void fill() {
    lone.configure(3, CONFIGURATION);
    for (int item = 0; item < ITEMS; item++) {
      lone.apply(
          3, List.of(new Change.Expect(item(item), ENGAGEMENT, null, Fields.of(0L, NOTE), null)));
    }
    lone.reopen();
  }

  @Test
  void anEntryOfAnEarlierReleaseIsAppliedWholeOutsideTheHeap() {
    List<Change> adds = IntStream.range(0, 4 * ITEMS).mapToObj(line -> add(line % ITEMS)).toList();

    assertThat(lone.apply(3, adds)).allMatch(result -> result.outcome() == Outcome.APPLIED);

    assertThat(lone.shard.changes.heldBytes()).isLessThan(2 * BUDGET);
    assertEachItemHasFourViews();
    lone.reopen();
    assertEachItemHasFourViews();
  }

  private void assertEachItemHasFourViews() {
    assertThat(IntStream.range(0, ITEMS))
        .allMatch(item ->
            Fields.of(4L, NOTE).equals(lone.shard.wholeRow(item(item)).cell(ENGAGEMENT).fields()));
  }

  @Test
  void anEntryEndsEachBatchWhereItWouldRewriteTooMuch() {
    Change title = new Change.Put(item(0), CATALOG, Version.of(1), Fields.of("title"));
    List<Change> first = new ArrayList<>(IntStream.range(0, ITEMS).mapToObj(this::add).toList());
    first.add(title);

    List<List<WriteResult>> results =
        lone.applyBatches(ShardFormat.VERSION, List.of(first, List.of(title, add(0))));

    assertThat(results.getFirst().subList(0, 88))
        .allMatch(result -> result.outcome() == Outcome.APPLIED);
    assertThat(results.getFirst().subList(88, ITEMS + 1))
        .allMatch(result -> result.outcome() == Outcome.THROTTLED);
    assertThat(results.getLast())
        .map(WriteResult::outcome)
        .containsExactly(Outcome.APPLIED, Outcome.THROTTLED);
    assertThat(lone.apply(ShardFormat.VERSION, first).get(88).outcome())
        .as("a resend gets past the lines that were applied")
        .isEqualTo(Outcome.APPLIED);
  }
}
