package io.freshet.assembly;

import static io.freshet.assembly.AnyLines.ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Plan;
import io.freshet.model.config.Transition;
import io.freshet.model.saved.BlockReader;
import io.freshet.model.saved.BlockWriter;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.Erasures;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.rules.SecondHops;
import io.freshet.staging.rules.WriteRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/**
 * Whatever is sent, the rules must not throw, since that would stop every replica. Nor may a read
 * go back, a stated value change at one version, or a link go unread. Each run starts under the
 * rules of release 0.6.0. Run more with {@code -Druns=100000}.
 */
class AnyLinesTest {
  private static final int RUNS = Integer.getInteger("runs", 3000);
  private static final int STEPS = 40;

  private final List<Object> story = new ArrayList<>();
  private final Map<Integer, Cell> seen = new HashMap<>();
  private Configuration configuration;
  private Edition edition;
  private Row row;

  @Test
  void noLineStopsAReplicaOrTakesAReadBack() {
    List<Configuration[]> schemas = new ArrayList<>();
    for (String lookup : List.of("", "lookup: {url: x},")) {
      String yaml = AnyLines.YAML.replace("LOOKUP", lookup);
      Configuration first = Configuration.parse(yaml);
      Configuration without =
          installed(
              first.next(
                  yaml.replaceAll("  (rights|studio|network):.*\n", "")
                      .replace("from: rights.time, ", "")));
      schemas.add(new Configuration[] {first, without});
    }
    for (int seed = 0; seed < RUNS; seed++) {
      try {
        run(new Random(seed * 0x9E3779B97F4A7C15L), schemas.get(seed % 2));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed %d: %s%n%s%n%s".formatted(seed, e, story, row), e);
      }
    }
  }

  private static Configuration installed(Plan plan) {
    return Transition.retire(Transition.switchOver(plan.next()));
  }

  private void run(Random random, Configuration[] schemas) {
    AnyLines lines = new AnyLines(random, random.nextBoolean());
    int upgradeAt = random.nextBoolean() ? 0 : random.nextInt(STEPS / 2);
    int removalAt = STEPS / 2 + random.nextInt(2 * STEPS);
    story.clear();
    seen.clear();
    row = Row.EMPTY;
    for (int step = 0; step < STEPS; step++) {
      edition = step < upgradeAt ? Edition.WITH_ONE_ORDER : Edition.CURRENT;
      configuration = schemas[step < removalAt ? 0 : 1];
      if (step == upgradeAt || step == removalAt) {
        story.add(step == upgradeAt ? "upgrade" : "removal");
        seen.clear();
      }
      switch (random.nextInt(step < upgradeAt ? 17 : 20)) {
        case 0, 1, 2 -> configuration.dependents().forEach(this::readParent);
        case 17 -> erase();
        case 18 -> write(new Change.Release(ID, 1 + random.nextInt(4), Cell.EARLIER_ITEMS));
        case 19 -> checkBackup();
        default -> write(lines.next(configuration, row, step));
      }
      if (edition == Edition.CURRENT) {
        checkRecord();
      }
    }
  }

  private static Fields leftOut(int group) {
    throw new AssertionError("the row is whole, also in group " + group);
  }

  private WriteRules rules() {
    return new WriteRules(
        configuration, row, AnyLinesTest::leftOut, false, row.sequence() + 1, edition);
  }

  private void write(Change change) {
    story.add(change);
    keep(rules().decide(change));
  }

  private void keep(WriteRules.Decision decision) {
    Row changed = decision.row();
    if (changed != null) {
      assertThat(decision.version()).isNotNull();
      assertThat(changed.sequence()).isEqualTo(row.sequence() + 1);
      assertThat(decision.touched()).isEqualTo(changed.cellsChangedAfter(row.sequence()));
      row = changed;
    }
  }

  private void erase() {
    story.add("erasure");
    row =
        new Erasures(configuration, row, AnyLinesTest::leftOut, row.sequence() + 1, edition, true)
            .erased(ID);
  }

  private void readParent(GroupSpec linked) {
    ItemId parent = Parents.of(row, linked, AnyLinesTest::leftOut);
    Cell cell = row.cell(linked.id());
    if (parent == null || !LinkRules.isUnread(cell)) {
      return;
    }
    story.add("read " + linked.name());
    String name = Parents.nameOf(parent).toString();
    Fields value = Fields.of(name, name.equals("down") ? "fine" : null);
    Row stored = Row.EMPTY.with(new Cell(linked.id(), 1, Version.of(1), null, false, 0, value));
    Cell copy =
        new LinkRules(edition)
            .answered(row, AnyLinesTest::leftOut, linked, cell.owed(), stored, row.sequence() + 1);
    row =
        SecondHops.following(
            SecondHops.in(configuration), row, row.with(copy), AnyLinesTest::leftOut, false);
    keep(rules().afterReadingParent(configuration.inputsOf(linked).getLast().group()));
  }

  private void checkBackup() {
    for (Cell cell : row.cellsWithEarlierWrites()) {
      if (configuration.group(cell.group()) != null) {
        byte[] block =
            new BlockWriter(configuration).add(new Change.RestoreCell(ID, cell, null)).finish();
        Change read = BlockReader.read(configuration, block, Assertions::fail).getFirst();
        assertThat(((Change.RestoreCell) read).cell().marks().earlier())
            .isEqualTo(cell.marks().earlier());
      }
    }
  }

  private void checkRecord() {
    ItemRecord record = new RecordBuilder(configuration).build(ID, row);
    assertThat(record.row().cellsWithEarlierWrites()).isEmpty();
    if (row
        .isDeleted()) { // Erasure may cut a tombstone's value, which the next item then serves at
      // the same version.
      seen.replaceAll((_, cell) -> cell.withFields(null));
    }
    for (GroupSpec group : configuration.groups()) {
      if (group.link() != null && Parents.of(row, group, AnyLinesTest::leftOut) != null) {
        assertThat(row.cell(group.id()).latest()).as("%s is read", group.name()).isNotNull();
      }
      Cell is = record.row().cell(group.id());
      if (record.visibility() != ItemRecord.Visibility.VISIBLE || is.version() == null) {
        continue;
      }
      Cell was = seen.put(group.id(), is);
      if (was != null) {
        assertThat(is.version()).as(group.name()).isGreaterThanOrEqualTo(was.version());
        assertThat(
                is.version().isAfter(was.version())
                    || was.fields() == null
                    || group.link() != null
                    || Objects.equals(is.fields(), was.fields()))
            .as("%s changes in place", group.name())
            .isTrue();
      }
    }
  }
}
