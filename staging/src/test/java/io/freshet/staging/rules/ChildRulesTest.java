package io.freshet.staging.rules;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.CONFLICT;
import static io.freshet.model.Outcome.DELETED;
import static io.freshet.model.Outcome.DUPLICATE;
import static io.freshet.model.Outcome.INVALID;
import static io.freshet.model.Outcome.SUPERSEDED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.ChildOrder;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.KnownFields;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.model.json.RecordWriter;
import io.freshet.model.saved.BlockReader;
import io.freshet.model.saved.BlockWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChildRulesTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            parts:
              many: true
              fields: {name: keyword, note: text, count: long, price: double, sold: boolean, at: timestamp}
            blocks: {fields: {state: keyword, reason: keyword}, hide_when: {state: [down]}}
            tags: {fields: {tag: keyword}}
          sources:
            db: {type: postgres, tables: [{group: blocks, many: true}]}
            topic: {type: kafka, group: tags, many: true}
          """);
  private static final ItemId A = ItemId.of("a");
  private static final int PARTS = 1;
  private static final int BLOCKS = 2;
  private static final int TAGS = 3;

  private Item item = newItem();

  private static Item newItem() {
    Item item = new Item();
    item.configuration = CONFIGURATION;
    return item;
  }

  private static Child live(String key, long version, Object... values) {
    Object[] fields = new Object[values.length + 1];
    System.arraycopy(values, 0, fields, 1, values.length);
    return Child.live(key, Version.of(version), Fields.of(fields));
  }

  private static Child removed(String key, long version) {
    return Child.removed(key, Version.of(version));
  }

  static Change.Children some(int group, Child... children) {
    return Change.Children.some(A, group, List.of(children));
  }

  private static Change all(int group, long version, Extent extent, Child... children) {
    return new Change.Children(A, group, Version.of(version), List.of(children), extent, null);
  }

  private List<Child> stored(int group) {
    return ChildList.read(item.cell(group).valueOrEmpty(_ -> Fields.EMPTY));
  }

  private String served(int group) {
    Fields value = item.cell(group).valueOrEmpty(_ -> Fields.EMPTY);
    byte[] json =
        Json.render(out -> RecordWriter.writeFields(out, CONFIGURATION.group(group), value));
    return new String(json, UTF_8).replace('"', '\'');
  }

  private void restoreFromABackup(ItemId id) {
    Item restored = newItem();
    for (Cell cell : item.row.cells()) {
      Change.RestoreCell saved = new Change.RestoreCell(id, cell, item.row.deletedAt());
      byte[] block = new BlockWriter(CONFIGURATION).add(saved).finish();
      Change read = BlockReader.read(CONFIGURATION, block, Assertions::fail).getFirst();
      assertThat(read.id()).isEqualTo(id);
      restored.bulk(read);
    }
    item = restored;
  }

  private static Child anyChild(Random random, String key, long version) {
    Object[] values = {
      "k" + random.nextInt(300),
      List.of("", "é\u2029", "x".repeat(200)).get(random.nextInt(3)),
      random.nextLong() >> random.nextInt(64),
      random.nextGaussian(),
      random.nextBoolean(),
      Instant.ofEpochMilli(random.nextInt())
    };
    for (int i = 0; i < values.length; i++) {
      values[i] = random.nextInt(3) == 0 ? null : values[i];
    }
    return live(key, version, values);
  }

  @Test
  void writesInAnyOrderLeaveTheLastChildrenAtAVersionThatOnlyRises() {
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      item = newItem();
      Map<Integer, Child> table = new TreeMap<>();
      List<Change> writes = new ArrayList<>();
      for (int version = 1; version <= 20; version++) {
        int key = 7 + random.nextInt(6);
        Child child = anyChild(random, "" + key, version);
        int kind = random.nextInt(12);
        if (kind == 0) {
          table.clear();
        }
        table.put(key, child);
        if (kind > 8) {
          table.remove(key);
          child = removed("" + key, version);
        }
        Change write = kind == 0 ? all(PARTS, version, Extent.ALL, child) : some(PARTS, child);
        writes.addAll(Collections.nCopies(1 + random.nextInt(2), write));
      }
      Collections.shuffle(writes, random);
      for (Change write : writes) {
        Cell before = item.cell(PARTS);
        assertThat(item.live(write)).as("%s", writes).isIn(APPLIED, DUPLICATE, SUPERSEDED);
        Cell after = item.cell(PARTS);
        assertThat(after.equals(before) || after.version().isAfter(before.version())).isTrue();
        if (random.nextInt(10) == 0) {
          restoreFromABackup(A);
        }
      }
      assertThat(stored(PARTS))
          .as("%s", writes)
          .filteredOn(child -> child.state() == Child.State.LIVE)
          .containsExactlyElementsOf(table.values());
    }
  }

  @ParameterizedTest
  @EnumSource
  void keysAreInOneTotalOrder(ChildOrder byKey) {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<byte[]> keys = new ArrayList<>();
      for (int i = 0; i < 30; i++) {
        StringBuilder key = new StringBuilder();
        random
            .ints(random.nextInt(5), 0, 10)
            .forEach(at -> key.append("-019aé.e\"\u001f".charAt(at)));
        keys.add(key.toString().getBytes(UTF_8));
      }
      keys.sort(byKey);
      for (int i = 0; i < keys.size(); i++) {
        for (int j = i; j < keys.size(); j++) {
          int order = byKey.compare(keys.get(i), keys.get(j));
          assertThat(order).isNotPositive();
          assertThat(order == 0).isEqualTo(Arrays.equals(keys.get(i), keys.get(j)));
          assertThat(byKey.compare(keys.get(j), keys.get(i))).isNotNegative();
        }
      }
    }
  }

  @Test
  void listsStayInStepAndAChildsTieIsAConflict() {
    item.live(some(PARTS, live("10", 1, "b", null, 5L), live("9", 1, "a", "first")));
    assertThat(served(PARTS))
        .isEqualTo("{'name':['a','b'],'note':['first',null],'count':[null,5]}");

    assertThat(item.live(some(PARTS, live("8", 1, "c"), live("9", 1, "other"))))
        .isEqualTo(CONFLICT);
    assertThat(stored(PARTS)).hasSize(2);
  }

  @Test
  void groupIsOwedWhileAChildLacksTheValuesThatItKeeps() {
    item.live(some(PARTS, live("1", 1, "a", "long")));
    item.live(some(PARTS, live("1", 2, "b", Fields.Marker.KEEP)));
    assertThat(served(PARTS)).isEqualTo("{'name':['b'],'note':['long']}");

    item.live(some(PARTS, live("2", 3, "c", Fields.Marker.KEEP)));
    item.live(some(PARTS, removed("1", 4)).settledUpTo(Version.of(9)));
    item.live(some(PARTS, live("3", 5, "d")).settledUpTo(Version.of(9)));
    assertThat(item.cell(PARTS).owed()).isEqualTo(Version.of(3));

    item.live(
        all(PARTS, 3, Extent.ALL_FOUND, live("1", 3, "b", "long"), live("2", 3, "c", "read")));
    assertThat(item.cell(PARTS).owed()).isNull();
    assertThat(served(PARTS)).isEqualTo("{'name':['c','d'],'note':['read',null]}");
  }

  @Test
  void settledTombstonesBecomeOneFloor() {
    for (int version = 1; version < 200; version += 2) {
      item.live(
          some(BLOCKS, removed("" + (version - 2), version), live("" + version, version + 1, "ok"))
              .settledUpTo(Version.of(version - 1)));
    }
    assertThat(stored(BLOCKS)).hasSize(2);
    assertThat(item.live(some(BLOCKS, live("5", 6, "down")))).isEqualTo(SUPERSEDED);
  }

  @Test
  void copiesOfOwnRowsKeepOnlyTheNewestTombstones() {
    Child[] gone = IntStream.range(1, 6000).mapToObj(n -> removed("" + n, n)).toArray(Child[]::new);
    item.live(some(TAGS, gone));

    assertThat(item.live(some(TAGS, live("late", 1, "kept")))).isEqualTo(APPLIED);
    assertThat(stored(TAGS).size()).isBetween(2000, 2100);
  }

  @Test
  void missingRowLiftsNoTakedownButAStatedRemovalDoes() {
    item.live(some(BLOCKS, live("1", 1, "down"), live("2", 1, "ok")));
    item.live(all(BLOCKS, 5, Extent.ALL_FOUND));
    assertThat(served(BLOCKS)).isEqualTo("{'state':['down']}");
    assertThat(ChildRules.oldestIn(item.cell(BLOCKS))).isEqualTo(Version.of(1));

    item.live(some(BLOCKS, removed("1", 6)));
    assertThat(item.cell(BLOCKS).hasRow()).isFalse();
  }

  @Test
  void newItemHasItsSourcesChildrenAndNoneThatAClientGaveTheOld() {
    item.live(some(PARTS, live("1", 1, "old")));
    item.live(some(TAGS, live("1", 1, "stays"), live("2", 1, "goes")));
    item.live(new Change.Delete(A, 0, Version.of(2)));
    assertThat(item.live(some(PARTS, live("2", 5, "late")))).isEqualTo(DELETED);
    item.live(some(TAGS, removed("2", 3), live("3", 3, "early")));
    restoreFromABackup(A);
    item.live(new Change.Create(A, 0, Version.of(4), Fields.of("new")));

    assertThat(item.live(some(PARTS, live("1", 1, "old")))).isEqualTo(SUPERSEDED);
    assertThat(served(PARTS)).isEqualTo("{}");
    assertThat(served(TAGS)).isEqualTo("{'tag':['stays','early']}");
  }

  @Test
  void entryOfRelease05KeepsAnErasedItemsBlocksApartButNotTheirOtherValues() {
    item.live(new Change.Put(A, 0, Version.of(1), Fields.of("title")));
    item.live(some(BLOCKS, live("1", 1, "down", "secret"), live("2", 1, "down", "secret")));
    item.live(new Change.Delete(A, 0, Version.of(2)));

    item.row =
        new Erasures(
                CONFIGURATION,
                item.row,
                _ -> Fields.EMPTY,
                item.row.sequence(),
                Edition.WITH_LIVES,
                true)
            .erased(A);
    item.live(some(BLOCKS, removed("1", 3)));

    assertThat(stored(BLOCKS)).containsExactly(removed("1", 3), live("2", 1, "down"));
  }

  @Test
  void fullGroupRefusesAChildButTakesARemoval() {
    item.live(
        some(
            PARTS,
            live("1", 1, null, "x".repeat(1_000_000)),
            live("2", 1, null, "y".repeat(1_000_000))));

    assertThat(item.live(some(PARTS, live("3", 2, null, "z".repeat(200_000))))).isEqualTo(INVALID);
    assertThat(item.live(some(PARTS, removed("1", 3)))).isEqualTo(APPLIED);
  }

  @Test
  void ownRowRemembersTheItemsThatItsChildHasLeftUntilTheyHaveHeard() {
    ItemId key = ItemId.apart(TAGS, "7".getBytes(UTF_8));
    item.live(new Change.Put(key, TAGS, Version.of(1), Fields.of("a")));
    item.live(new Change.Put(key, TAGS, Version.of(2), Fields.of("b")));
    item.live(new Change.Remove(key, TAGS, Version.of(3)));
    restoreFromABackup(key);
    item.live(new Change.FormerItems(key, TAGS, Version.of(2), List.of()));
    assertThat(item.cell(TAGS).marks().lineage().formerItems()).containsExactly(A, ItemId.of("b"));

    item.live(new Change.FormerItems(key, TAGS, Version.of(3), List.of()));
    assertThat(item.cell(TAGS).marks().lineage().formerItems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-10|-2|-1.5|0|1.25|1.5|2|9|10|1e+20",
        "01941f29-7c00|01941f2a-7c00|01941f30-7c00",
        "2026-03-01 09:30:00+00|2026-03-01 09:30:00.123456+00|2026-03-01 09:30:00.98765+00",
        "2026-03-01T09:30:00Z|2026-03-01T09:30:00.1Z|2026-03-01T09:30:00.12Z",
        "[\"a\",\"9\"]|[\"a\",\"10\"]|[\"a b\",\"-2\"]|[\"a b\",\"-1\"]"
      })
  void listOfRelease05GetsTheOrderOfItsKeysValuesFromAnyWrite(String keys) {
    Child[] children =
        Stream.of(keys.split("\\|")).map(key -> live(key, 1, "name")).toArray(Child[]::new);
    item.row =
        new WriteRules(CONFIGURATION, item.row, _ -> Fields.EMPTY, false, 1, Edition.WITH_LIVES)
            .decide(some(PARTS, children))
            .row();
    item.live(some(PARTS, children[0]));
    assertThat(stored(PARTS)).containsExactly(children);
  }

  @Test
  void blockThatWasReloadedUnderAnotherKeyGoesWithItsNewRow() {
    item.live(some(BLOCKS, live("1", 1, "down", "court")));
    item.live(some(BLOCKS, live("2", 6, "down", "court")));
    item.live(all(BLOCKS, 5, Extent.ALL_FOUND));
    assertThat(stored(BLOCKS)).containsExactly(live("2", 6, "down", "court"));
  }

  @Test
  void linesOfOneVersionLeaveTheSameInAnyOrderAndTheStreamWins() {
    for (int seed = 0; seed < 200; seed++) {
      item = newItem();
      List<Runnable> lines =
          new ArrayList<>(
              List.of(
                  () ->
                      item.bulk(
                          all(PARTS, 5, Extent.ALL, live("x", 5, "bulk"), live("z", 5, "bulk"))),
                  () -> item.live(all(PARTS, 5, Extent.ALL, live("x", 5, "live"))),
                  () -> item.live(some(PARTS, live("y", 5, "block"))),
                  () -> item.live(some(PARTS, live("old", 4, "gone"))),
                  () -> restoreFromABackup(A)));
      Collections.shuffle(lines, new Random(seed));
      lines.forEach(Runnable::run);
      assertThat(served(PARTS)).as("seed %d", seed).isEqualTo("{'name':['live','block']}");
    }
  }

  @Test
  void fieldThatItsSenderDidNotKnowIsFilledAtTheChildsOwnVersion() {
    Change first = some(PARTS, live("1", 5, "name"));
    item.row =
        new WriteRules(CONFIGURATION, item.row, _ -> Fields.EMPTY, false, 1)
            .sentWith(new KnownFields(3, List.of()))
            .decide(first)
            .row();
    assertThat(item.live(some(PARTS, live("1", 5, "name", "known")))).isEqualTo(CONFLICT);
    assertThat(item.live(some(PARTS, live("1", 5, "name", null, 7L)))).isEqualTo(APPLIED);
    assertThat(item.live(first)).isEqualTo(DUPLICATE);
    assertThat(served(PARTS)).isEqualTo("{'name':['name'],'count':[7]}");
  }

  @Test
  void correctionUndoesAMistypedVersionOfChildrenAndOfTheirFloor() {
    Change mistyped = all(PARTS, 700, Extent.ALL, live("x", 700, "wrong"), live("z", 700, "wrong"));
    item.live(mistyped);
    Version served = item.cell(PARTS).version();
    Fields right =
        ((Change.Children) all(PARTS, 7, Extent.ALL, live("x", 7, "right")))
            .asValue(CONFIGURATION.group(PARTS));
    Change correction =
        new Change.Correct(A, PARTS, Version.of(7), right, item.row.sequence(), Version.of(700));

    assertThat(item.live(correction)).isEqualTo(APPLIED);
    assertThat(item.cell(PARTS).version()).isGreaterThan(served);
    assertThat(item.live(some(PARTS, live("y", 8, "next")))).isEqualTo(APPLIED);
    assertThat(item.live(correction)).isEqualTo(DUPLICATE);
    assertThat(item.live(mistyped)).isEqualTo(CONFLICT);
    assertThat(served(PARTS)).isEqualTo("{'name':['right','next']}");
  }

  @Test
  void otherBlockTakesNoStandingBlocksPlace() {
    item.live(
        some(
            BLOCKS,
            live("1", 1, "down", "court"),
            live("2", 1, "down", "twin"),
            live("3", 1, "down", "twin"),
            live("de", 1, "down", "law")));
    item.live(
        some(
            BLOCKS,
            live("4", 6, "down", "spam"),
            live("5", 6, "down", "twin"),
            live("fr", 6, "down", "law")));
    item.live(all(BLOCKS, 5, Extent.ALL_FOUND));
    assertThat(stored(BLOCKS)).hasSize(7);
  }
}
