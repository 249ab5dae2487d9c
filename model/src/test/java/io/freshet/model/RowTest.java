package io.freshet.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RowTest {
  private static final Fields LARGE = Fields.of("x".repeat(200));

  private static Cell cell(int group, long changedAt, Fields fields) {
    return new Cell(group, changedAt, Version.of(changedAt, 1), null, false, 0, fields);
  }

  @Test
  void aRowHoldsTheLastCellOfEachGroupInGroupOrder() {
    Random random = new Random(7);
    SortedMap<Integer, Cell> expected = new TreeMap<>();
    Row row = Row.EMPTY;
    for (long sequence = 1; sequence < 500; sequence++) {
      Cell cell =
          cell(random.nextInt(10) * 30, sequence, Fields.of("y".repeat(random.nextInt(300))));
      expected.put(cell.group(), cell);
      row = row.with(cell);
      assertThat(row.cells()).containsExactlyElementsOf(expected.values());
      assertThat(row.sequence()).isEqualTo(sequence);
    }
  }

  @Test
  void largeValuesCanBeLeftOutAndPutBack() {
    Row whole =
        Row.EMPTY.with(cell(0, 1, LARGE)).with(cell(1, 2, Fields.of(5L))).with(cell(2, 3, LARGE));
    assertThat(whole.withoutLargeValues().withValuesAfter(2, _ -> LARGE).cells())
        .extracting(Cell::isLeftOut)
        .containsExactly(true, false, false);
    assertThat(whole.withoutLargeValues().withValuesAfter(0, _ -> LARGE)).isEqualTo(whole);
  }

  @Test
  void everyKindOfValueComesBackAsItWentIn() {
    Object[] values = {
      "sourdough 🍞",
      null,
      List.of("a", ""),
      Long.MIN_VALUE,
      -0.5,
      true,
      Instant.parse("0001-02-03T04:05:06.000007Z"),
      new float[] {1, -2},
      Fields.Marker.KEEP
    };
    assertThat(Fields.of(values).toArray(0)).isEqualTo(values);
  }

  @Test
  void versionsCompareByPartsWithMissingOnesAsZero() {
    assertThat(Version.of(7))
        .isEqualTo(Version.of(7, 0))
        .hasSameHashCodeAs(Version.of(7, 0))
        .isLessThan(Version.of(7, 0, 1));
    assertThat(Version.of(8)).isGreaterThan(Version.of(7, 99));
  }

  @Test
  void joinedTokensMergeByMaximum() {
    assertThat(Fence.parse("1.5_0.9_1.7_1.6")).hasToString("0.9_1.7");
    assertThatThrownBy(() -> Fence.parse("1.x"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("1.x");
  }
}
