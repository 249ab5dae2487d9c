package io.freshet.staging.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Compares the rules for lives with two small models. */
class LivesModelTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        note: {fields: {text: text}}
        verdict: {fields: {state: keyword}, hide_when: {state: [down]}}
        offers: {many: true, fields: {state: keyword}}
        blocks: {many: true, fields: {state: keyword}, hide_when: {state: [down]}}
        likes: {versions: staging, fields: {count: long}}
      """;
  private static final Configuration FIRST = Configuration.parse(YAML);
  private static final Configuration CHANGED =
      FIRST.next(YAML + "  more: {fields: {more: long}}").next();
  private static final ItemId A = ItemId.of("a");
  private static final int OWNER = 0;
  private static final int NOTE = 1;
  private static final int VERDICT = 2;
  private static final int OFFERS = 3;
  private static final int BLOCKS = 4;
  private static final int LIKES = 5;
  private static final int LIVES = 3;

  private static Life life(int start) {
    return new Life(Version.of(start));
  }

  /** By group, what a get shows; nothing if the item is deleted or hidden. */
  private static Map<Integer, Object> served(Item item) {
    Map<Integer, Object> record = new TreeMap<>();
    boolean isHidden = !item.cell(OWNER).hasRow();
    for (Cell cell : item.row.cells()) {
      isHidden |= cell.marks().lineage().hasTakedown();
      if (cell.hasRow() && cell.owed() == null) {
        isHidden |= FIRST.group(cell.group()).hides(cell.fields());
        record.put(
            cell.group(),
            FIRST.group(cell.group()).many() ? childrenIn(cell) : cell.fields().get(0));
      }
    }
    return isHidden ? Map.of() : record;
  }

  private static Map<String, Object> childrenIn(Cell cell) {
    Map<String, Object> children = new TreeMap<>();
    ChildList.read(cell.fields()).stream()
        .filter(child -> child.state() == Child.State.LIVE)
        .forEach(child -> children.put(child.key(), child.fields().get(1)));
    return children;
  }

  /** What the sources of one id did, in their own order, and the record that follows from it. */
  private static final class History {
    final List<Change> writes = new ArrayList<>();
    final Map<Integer, Object> record = new TreeMap<>();

    /** By group or child, the version that a write must pass to lift its takedowns. */
    final Map<String, Integer> takedowns = new HashMap<>();

    private final Random random;
    private final boolean hasPlaces;

    History(Random random) {
      this.random = random;
      hasPlaces = random.nextInt(3) == 0;
      for (int life = 1; life <= LIVES; life++) {
        record.clear();
        int last = 1 + random.nextInt(3);
        writeValues(life, OWNER, last);
        writeValues(life, NOTE, random.nextInt(4));
        writeValues(life, VERDICT, random.nextInt(4));
        writeChildren(life, OFFERS);
        writeChildren(life, BLOCKS);
        if (random.nextInt(life < LIVES ? 2 : 8) == 0) {
          send(life, new Change.Delete(A, OWNER, Version.of(last + 1)));
          record.clear();
        }
      }
    }

    private String value(int life, int version, boolean canHide) {
      return canHide && random.nextInt(5) == 0 ? "down" : life + "." + version;
    }

    private void judge(String what, int version, String value) {
      takedowns.computeIfPresent(what, (_, bound) -> version > bound ? null : bound);
      if ("down".equals(value)) {
        takedowns.merge(what, version, Math::max);
      }
    }

    private void writeValues(int life, int group, int versions) {
      String value = null;
      for (int number = 1; number <= versions; number++) {
        Version version = Version.of(number);
        value =
            group != OWNER && random.nextInt(6) == 0 ? null : value(life, number, group == VERDICT);
        for (int copies = 1 + random.nextInt(2); copies > 0; copies--) {
          send(
              life,
              value == null
                  ? new Change.Remove(A, group, version)
                  : anyKind(group, version, Fields.of(value)));
        }
        if (random.nextInt(3) == 0) {
          send(life, new Change.Announce(A, group, version));
        }
      }
      if (value != null) {
        record.put(group, value);
      }
      if (group == VERDICT) {
        judge("verdict", versions, value);
      }
    }

    private Change.Versioned anyKind(int group, Version version, Fields fields) {
      return switch (hasPlaces ? 4 : random.nextInt(6)) {
        case 0 -> new Change.Found(A, group, version, fields, 0);
        case 1 -> new Change.Fetched(A, group, version, fields, version);
        case 2 -> new Change.Correct(A, group, version, fields, 0, version);
        case 3 ->
            group == OWNER && version.part(0) == 1
                ? new Change.Create(A, group, version, fields)
                : new Change.Put(A, group, version, fields);
        default -> new Change.Put(A, group, version, fields);
      };
    }

    private void writeChildren(int life, int group) {
      Map<String, String> children = new TreeMap<>();
      Map<String, Integer> writtenAt = new TreeMap<>();
      for (int number = 1, last = random.nextInt(4); number <= last; number++) {
        Version version = Version.of(number);
        String key = random.nextBoolean() ? "x" : "y";
        String value = random.nextInt(4) == 0 ? null : value(life, number, group == BLOCKS);
        Extent extent = random.nextInt(4) == 0 ? Extent.ALL : Extent.SOME;
        if (extent == Extent.ALL) {
          children.clear();
          writtenAt.putAll(Map.of("x", number, "y", number));
        }
        children.compute(key, (_, _) -> value);
        writtenAt.put(key, number);
        Child child =
            value == null
                ? Child.removed(key, version)
                : Child.live(key, version, Fields.of(null, value));
        Change line = new Change.Children(A, group, version, List.of(child), extent, null);
        writes.addAll(Collections.nCopies(1 + random.nextInt(2), line.in(life(life))));
      }
      if (!children.isEmpty()) {
        record.put(group, children);
      }
      if (group == BLOCKS) {
        writtenAt.forEach((key, version) -> judge(key, version, children.get(key)));
      }
    }

    private void send(int life, Change.Versioned change) {
      Change.Place place =
          new Change.Place(change.group() + 1, life * 10L + change.version().part(0));
      writes.add(
          (hasPlaces
                  ? Item.event(
                      random.nextInt(5) == 0 ? new Change.Replay(change, 0) : change, place)
                  : change)
              .in(life(life)));
    }
  }

  @Test
  void versionedWritesThatNameTheirLivesGiveOneRecordInAnyOrder() {
    for (int seed = 0; seed < 10_000; seed++) {
      Random random = new Random(seed);
      History history = new History(random);
      Collections.shuffle(history.writes, random);
      Item item = new Item();
      item.configuration = random.nextBoolean() ? FIRST : CHANGED;
      for (Change write : history.writes) {
        Version noticed = item.cell(write.group()).noticed();
        boolean isImported = write.lifeless() instanceof Change.Put && random.nextInt(4) == 0;
        assertThat(item.decide(write, isImported).reason()).as("seed %d: %s", seed, write).isNull();
        assertThat(noticed != null && noticed.isAfter(item.cell(write.group()).noticed()))
            .as("seed %d", seed)
            .isFalse();
        Map<Integer, Object> record = served(item);
        if (record.get(NOTE) instanceof String note && record.get(OWNER) instanceof String title) {
          assertThat(note.charAt(0)).as("seed %d", seed).isEqualTo(title.charAt(0));
        }
        item = random.nextInt(60) == 0 ? item.restored() : item;
      }
      assertThat(served(item))
          .as("seed %d: %s", seed, history.writes)
          .isEqualTo(history.takedowns.isEmpty() ? history.record : Map.of());
      assertThat(item.row.isDeleted() ? List.<Cell>of() : item.row.owedCells())
          .as("seed %d: %s", seed, history.writes)
          .isEmpty();
    }
  }

  @Test
  void childrenThatWereAnsweredDeletedNeedALifeOnTheNextItem() {
    Item item = new Item();
    item.configuration = FIRST;
    Change line =
        Change.Children.some(
            A, OFFERS, List.of(Child.live("x", Version.of(5), Fields.of(null, "old"))));
    item.live(new Change.Delete(A, OWNER, Version.of(2)));
    item.live(line);
    item.live(new Change.Create(A, OWNER, Version.of(3), Fields.of("new")));
    assertThat(item.live(line)).isEqualTo(Outcome.INVALID);
  }

  /** A group's newest write. Its version stays as a floor once its life is over. */
  private record Newest(int life, int version, Object value) {}

  @Test
  void writeThatNamesNoLifeIsOfTheItemThatItFinds() {
    for (int seed = 0; seed < 10_000; seed++) {
      Random random = new Random(seed);
      Item item = new Item();
      item.configuration = random.nextBoolean() ? FIRST : CHANGED;
      Map<Integer, Newest> model = new TreeMap<>();
      Map<Integer, Integer> goneBackFrom = new TreeMap<>();
      int present = 0;
      for (int step = 0; step < 16; step++) {
        int group =
            step == 0
                ? OWNER
                : List.of(OWNER, NOTE, NOTE, VERDICT, VERDICT, LIKES).get(random.nextInt(6));
        boolean isNamed = group == OWNER || random.nextBoolean();
        int life = isNamed ? Math.max(1, present + random.nextInt(-1, 2)) : present;
        int version = 1 + random.nextInt(5);
        Newest was = model.getOrDefault(group, new Newest(0, 0, 0L));
        Change change =
            group == LIKES
                ? new Change.Add(A, group, Fields.of(1L), new Change.WriterSeq("w", step))
                : new Change.Put(A, group, Version.of(version), Fields.of(life + "." + version));
        Outcome outcome = item.live(change.in(isNamed ? life(life) : null));

        boolean isNewer =
            group == LIKES || version > was.version() || (isNamed && life > was.life());
        boolean wins = life >= Math.max(present, was.life()) && isNewer;
        if (wins && !isNamed && version <= goneBackFrom.getOrDefault(group, 0)) {
          assertThat(outcome).as("seed %d, step %d", seed, step).isEqualTo(Outcome.INVALID);
        } else if (wins) {
          if (group != LIKES && version <= was.version()) {
            goneBackFrom.merge(group, was.version(), Math::max);
          }
          Object value =
              group == LIKES
                  ? (Object) (life > was.life() ? 1 : (long) was.value() + 1)
                  : life + "." + version;
          model.put(group, new Newest(life, version, value));
        }
        present = model.get(OWNER).life();
        Map<Integer, Object> expected = new TreeMap<>();
        model.forEach((each, newest) ->
            expected.compute(
                each, (_, _) -> newest.life() == model.get(OWNER).life() ? newest.value() : null));
        assertThat(served(item)).as("seed %d, step %d", seed, step).isEqualTo(expected);
      }
    }
  }
}
