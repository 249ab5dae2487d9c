package io.freshet.sources.postgres.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemId;
import io.freshet.sources.postgres.catalog.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldChangesTest {
  private static final int OWNER = 0;
  private static final int OTHER = 1;
  private static final int LINKED = 2;
  private static final ItemId A = ItemId.of("a");

  @TempDir Path folder;

  private HeldChanges held(long maxWeight) {
    return new HeldChanges(
        new HeldChanges.Rules(group -> group == LINKED, () -> folder, maxWeight));
  }

  private static HeldChange row(int group, long ordinal, boolean isNew, Object... values) {
    return new HeldChange(A, group, ordinal, values, isNew, false);
  }

  private List<HeldChange> outcome(HeldChange... changes) throws IOException, InterruptedException {
    List<HeldChange> out = new ArrayList<>();
    try (HeldChanges held = held(Long.MAX_VALUE)) {
      for (HeldChange change : changes) {
        held.add(change);
      }
      held.release(out::addAll);
    }
    return out;
  }

  @Test
  void rowKeepsThePlaceOfItsFirstChange() throws Exception {
    assertThat(
            outcome(
                row(OWNER, 1, false, "x"), row(OTHER, 2, false, "x"), row(OWNER, 3, false, "y")))
        .extracting(HeldChange::ordinal)
        .containsExactly(3L, 2L);
  }

  @Test
  void deleteAndInsertLeaveOneNewRow() throws Exception {
    assertThat(outcome(HeldChange.deletion(A, OWNER, 2), row(OWNER, 3, true, "y")))
        .singleElement()
        .matches(HeldChange::isNew);
  }

  @Test
  void rowThatCameFromAnotherIdTakesNoValueOfThisOne() throws Exception {
    assertThat(
            outcome(
                row(OWNER, 1, false, "x"),
                HeldChange.deletion(A, OWNER, 2),
                row(OWNER, 3, true, Table.UNCHANGED)))
        .singleElement()
        .satisfies(row -> assertThat(row.values()).containsExactly(Table.UNCHANGED));
  }

  @Test
  void parentKeepsItsLastValueBeforeItsDelete() throws Exception {
    assertThat(
            outcome(
                row(LINKED, 1, false, "fine"),
                row(LINKED, 2, false, "banned"),
                HeldChange.deletion(A, LINKED, 3)))
        .extracting(HeldChange::ordinal)
        .containsExactly(2L, 3L);
  }

  /** With no limit, one level of files, and two. The rows may go early, but the deletes never. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, 50_000, 1000})
  void randomTransactionLeavesWhatItsTableHolds(long maxWeight) throws Exception {
    Random random = new Random(1);
    Map<String, Object[]> table = new TreeMap<>();
    for (int n = 0; n < 500; n++) {
      table.put("v" + n, new Object[] {"old", "old"});
    }
    Map<String, Object[]> staged = new TreeMap<>(table);
    Map<ItemId, Integer> times = new HashMap<>();
    Consumer<HeldChange> staging =
        change -> {
          String id = change.id().toString();
          assertThat(times.merge(change.id(), 1, Integer::sum)).isEqualTo(1);
          if (change.deletes()) {
            assertThat(table).doesNotContainKey(id);
            staged.remove(id);
          } else {
            Object[] values = change.values().clone();
            values[1] = Table.UNCHANGED.equals(values[1]) ? staged.get(id)[1] : values[1];
            staged.put(id, values);
          }
        };
    try (HeldChanges held = held(maxWeight)) {
      for (int ordinal = 1; ordinal <= 4000; ordinal++) {
        String id = "v" + random.nextInt(1000);
        Object[] before = table.get(id);
        Object[] logged = {"n" + ordinal, "b" + ordinal};
        table.put(id, logged.clone());
        if (before != null && random.nextInt(3) == 0) {
          table.remove(id);
          logged = null;
        } else if (before != null && random.nextBoolean()) {
          table.get(id)[1] = before[1];
          logged[1] = Table.UNCHANGED;
        }
        held.add(new HeldChange(ItemId.of(id), OWNER, ordinal, logged, before == null, false));
        if (ordinal == 3000) {
          held.releaseRows(
              _ -> true,
              changes -> {
                assertThat(changes).noneMatch(HeldChange::deletes);
                changes.forEach(staging);
              });
          times.clear();
        }
      }
      held.release(changes -> changes.forEach(staging));
    }
    assertThat(staged.keySet()).isEqualTo(table.keySet());
    table.forEach(
        (id, values) -> assertThat(Arrays.asList(staged.get(id))).containsExactly(values));
    assertThat(folder).isEmptyDirectory();
  }
}
