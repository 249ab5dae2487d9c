package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.CONFIGURATION;
import static io.freshet.staging.Fixtures.MODERATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.saved.BlockReader;
import io.freshet.model.saved.BlockWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Assertions;

class RestoresTest {
  private static final List<Integer> GROUPS = List.of(CATALOG, MODERATION);

  @Property(tries = 3000, seed = "1")
  void runsLoadedNewestFirstGiveTheRowWithAllItsMarksHoweverOften(@ForAll long seed) {
    Random random = new Random(seed);
    Item original = new Item();
    List<List<Change>> runs = new ArrayList<>();
    for (int step = 0; step < 24; ) {
      long after = original.sequence;
      for (int left = random.nextInt(1, 6); left > 0; left--) {
        AnyChangesTest.Write write = AnyChangesTest.next(random, original, step++);
        original.decide(write.change(), write.bulk());
      }
      runs.add(backUp(original.row, after));
      Collections.shuffle(runs.getLast(), random);
    }
    Item restored = new Item();
    for (int attempt = 0; attempt < 2; attempt++) {
      runs.reversed().forEach(run -> run.forEach(restored::bulk));
      assertThat(restored.row.deletedAt()).as("%s", runs).isEqualTo(original.row.deletedAt());
      for (int group : GROUPS) {
        assertThat(lasting(restored.cell(group)))
            .as("%s", runs)
            .isEqualTo(lasting(original.cell(group)));
      }
    }
  }

  @Example
  void aWriterThatCameTooEarlyBringsNoDeletedItemBack() {
    Item original = new Item();
    original.live(new Change.Delete(A, CATALOG, Version.of(5)));
    Item restored = new Item();
    restored.live(new Change.Put(A, CATALOG, Version.of(4), Fields.of("late")));

    backUp(original.row, 0).forEach(restored::bulk);
    assertThat(restored.row.deletedAt()).isEqualTo(Version.of(5));
  }

  private static List<Change> backUp(Row row, long after) {
    List<Change> lines = new ArrayList<>();
    for (Cell cell : row.cellsChangedAfter(after)) {
      if (GROUPS.contains(cell.group())) {
        byte[] block =
            new BlockWriter(CONFIGURATION)
                .add(new Change.RestoreCell(A, cell, row.deletedAt()))
                .finish();
        lines.add(BlockReader.read(CONFIGURATION, block, Assertions::fail).getFirst());
      }
    }
    return lines;
  }

  /** All of a cell but its sequences. */
  private static List<Object> lasting(Cell cell) {
    Marks marks = cell.marks().withdrawn(cell.isWithdrawn() ? 1 : 0, cell.marks().absentAt());
    return Arrays.asList(cell.version(), cell.owed(), cell.bulk(), cell.fields(), marks);
  }
}
