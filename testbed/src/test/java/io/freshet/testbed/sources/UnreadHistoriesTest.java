package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.DeadLetter;
import io.freshet.testbed.sources.Encoding.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * No event that is partial or cannot be read reveals an item, and its replay gives the result that
 * it would have had in time.
 *
 * <p>Each seed gives a history, which is sent for two items. All of the timely one's events can be
 * read. Some of the late one's cannot until the registry has caught up or, in JSON, until a field
 * that they do not fit has left the configuration.
 */
class UnreadHistoriesTest extends KafkaFixture {
  private static final int SEEDS = Integer.getInteger("seeds", 150);

  private enum Kind {
    PARDON,
    TAKEDOWN,
    PARTIAL,
    DELETE,
    /** Debezium's delete and insert of one transaction. */
    REPLACE
  }

  /**
   * @param isLate whether the late item's event cannot be read at first
   * @param insertIsLate the same for the second half of a replacement
   * @param isKeyless whether a plain event has no key, so that nothing names its item if it is late
   */
  private record Step(Kind kind, boolean isLate, boolean insertIsLate, boolean isKeyless) {
    @Override
    public String toString() {
      return (isLate ? "late " : "")
          + (isKeyless ? "keyless " : "")
          + kind
          + (kind == Kind.REPLACE && insertIsLate ? " with a late insert" : "");
    }
  }

  private final LaggingRegistry registry = new LaggingRegistry(broker, topic);
  private final Map<String, List<Step>> histories = new HashMap<>();
  private final Set<String> revealed = ConcurrentHashMap.newKeySet();
  private Encoding encoding;
  private boolean isDebezium;
  private String group;
  private long position = 1;

  @AfterEach
  void stopRegistry() {
    registry.close();
  }

  @ParameterizedTest
  @CsvSource({
    "JSON, values, catalog",
    "AVRO, values, verdict",
    "PROTOBUF, values, catalog",
    "PROTOBUF_IMPLICIT, values, verdict",
    "JSON, debezium, verdict",
    "AVRO, debezium, catalog",
    "AVRO, debezium, verdict",
    "PROTOBUF, debezium, catalog"
  })
  void nothingUnreadRevealsAnItemAndItsReplayIsAsGoodAsInTime(
      Encoding encoding, String format, String group) {
    this.encoding = encoding;
    this.group = group;
    isDebezium = format.equals("debezium");
    for (int seed = 0; seed < SEEDS; seed++) {
      List<Step> history = historyOf(new Random(seed));
      histories.put("timely" + seed, history);
      histories.put("late" + seed, history);
    }
    rig = new Rig(configuration(format, "rank: long, "), folder).start();
    for (String id : histories.keySet()) {
      rig.write(new Change.Put(ItemId.of(id), rig.group("tags"), Version.of(1), Fields.of("kept")));
      if (!group.equals("catalog")) {
        rig.write(new Change.Put(ItemId.of(id), 0, Version.of(1), Fields.of("item")));
      }
    }
    rig.afterEachChange = change -> noteIfRevealed(change.id().toString());
    histories.keySet().stream().sorted().forEach(this::sendHistory);
    registry.flush();
    settle();

    assertThat(revealed).isEmpty();
    assertThat(rig.letters("events")).hasSizeGreaterThan(SEEDS / 2);
    for (String id : histories.keySet()) {
      if (isHiddenAfter(id, histories.get(id).size()) && !hasUnnamedEvent(id)) {
        assertThat(rig.isServed(id)).as("%s is served: %s", id, histories.get(id)).isFalse();
      }
    }
    if (histories.keySet().stream().anyMatch(this::hasUnnamedEvent)) {
      rig.expectState("events", "paused", "any item's takedown");
      assertThat(rig.sources.wholeAsOfNanos()).isEmpty();
    }

    registry.catchUp();
    restart(configuration(format, ""));
    rig.sources.replay("events", new DeadLetter.Selection(null, "", Integer.MAX_VALUE)).join();
    assertThat(revealed).isEmpty();
    for (int seed = 0; seed < SEEDS; seed++) {
      List<Step> history = histories.get("late" + seed);
      int shown = seed;
      assertThat(resultOf("late" + seed))
          .as(() -> describe("late" + shown))
          .isEqualTo(resultOf("timely" + seed));
      if (history.getLast().kind() != Kind.PARTIAL) {
        assertThat(rig.isServed("late" + seed))
            .as("seed %d: %s", seed, history)
            .isEqualTo(!isHiddenAfter("late" + seed, history.size()));
      }
    }
  }

  private String describe(String id) {
    List<String> left = new ArrayList<>();
    List<DeadLetter> page = rig.letters("events");
    while (!page.isEmpty()) {
      page.stream()
          .filter(it -> id.equals(it.item()))
          .forEach(it -> left.add(it.position() + " " + it.reason()));
      page = rig.sources.deadLetters("events", page.getLast().position(), 1000).join();
    }
    return "%s: %s%n%s%n%s%n%s"
        .formatted(id, histories.get(id), rig.appliedTo(id), rig.cell(id, group), left);
  }

  private String configuration(String format, String rank) {
    String fields = "{fields: {title: text, state: keyword, %s}, hide_when: {state: [taken_down]}}";
    return """
    owner: catalog
    groups:
      catalog: %s
      verdict: %s
      tags: {fields: {tags: keyword}}
    sources:
      events: {type: kafka, brokers: "%s", topic: %s, group: %s, format: %s, reuses_ids: false, %s}
    """
        .formatted(
            fields.formatted(rank),
            fields.formatted(rank),
            broker.address(),
            topic,
            group,
            format,
            registry.setting()
                + ", paths: {ignore: "
                + (isDebezium ? "after" : "fields")
                + ".rank}");
  }

  private List<Step> historyOf(Random random) {
    List<Step> history = new ArrayList<>();
    for (int left = 1 + random.nextInt(6); left > 0; left--) {
      Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
      // The delete of another group's row is a pardon, and that of the owner's is final.
      boolean fits =
          switch (kind) {
            case DELETE -> left == 1 && !history.isEmpty() && group.equals("catalog");
            case REPLACE -> isDebezium && !history.isEmpty();
            default -> true;
          };
      history.add(
          new Step(
              fits ? kind : Kind.PARTIAL,
              random.nextInt(3) == 0,
              random.nextBoolean(),
              !isDebezium && encoding != Encoding.JSON && random.nextInt(2) == 0));
    }
    return history;
  }

  private boolean hasUnnamedEvent(String id) {
    return id.startsWith("late")
        && histories.get(id).stream().anyMatch(step -> step.isLate() && step.isKeyless());
  }

  /** What the source has last stated, within the first so many steps. */
  private boolean isHiddenAfter(String id, int steps) {
    return histories.get(id).subList(0, steps).reversed().stream()
        .map(Step::kind)
        .filter(kind -> kind != Kind.PARTIAL && kind != Kind.REPLACE)
        .findFirst()
        .filter(kind -> kind != Kind.PARDON)
        .isPresent();
  }

  private void noteIfRevealed(String id) {
    Fields value = rig.cell(id, group).fields();
    if (rig.isServed(id)
        && value != null
        && !hasUnnamedEvent(id)
        && isHiddenAfter(id, value.get(0) instanceof String step ? Integer.parseInt(step) : 0)) {
      revealed.add(id + " at " + value + ": " + histories.get(id));
    }
    if (value != null && value.equals(Fields.EMPTY) && rig.isServed(id) && wasEverHidden(id)) {
      revealed.add(id + " without its row: " + histories.get(id));
    }
  }

  /** No history here ends another group's row, so an empty one is half of a replacement. */
  private boolean wasEverHidden(String id) {
    List<Step> history = histories.get(id);
    return IntStream.range(0, history.size())
        .filter(i -> history.get(i).kind() == Kind.REPLACE)
        .allMatch(i -> isHiddenAfter(id, i));
  }

  private String resultOf(String id) {
    if (rig.isServed(id)) {
      return rig.shown(id, group) + rig.shown(id, "tags");
    }
    return "hidden with " + rig.shown(id, "tags");
  }

  private void sendHistory(String id) {
    List<Step> history = histories.get(id);
    for (int number = 1; number <= history.size(); number++) {
      Step step = history.get(number - 1);
      boolean mayBeLate = id.startsWith("late");
      boolean isLate = mayBeLate && step.isLate();
      String state =
          step.kind() == Kind.PARTIAL ? null : isHiddenAfter(id, number) ? "taken_down" : "listed";
      List<Member> row = rowOf(id, number, state, isLate);
      long transaction = ++position;
      if (!isDebezium) {
        sendPlain(id, number, step, row, isLate);
      } else if (step.kind() == Kind.DELETE || step.kind() == Kind.REPLACE) {
        sendChange(id, "d", row, transaction, isLate);
        registry.send(partitionOf(id), keyOf(id), null);
      } else {
        sendChange(id, number == 1 ? "c" : "u", row, transaction, isLate);
      }
      if (step.kind() == Kind.REPLACE) {
        isLate = mayBeLate && step.insertIsLate();
        sendChange(id, "c", rowOf(id, number, state, isLate), transaction, isLate);
      }
    }
  }

  /** A database's null is a stated value, so its partial row lacks the column. */
  private List<Member> rowOf(String id, int number, String state, boolean isLate) {
    List<Member> row = new ArrayList<>(List.of(new Member("title", String.valueOf(number))));
    if (isDebezium) {
      row.add(new Member("id", id));
    }
    if (state != null || !isDebezium) {
      row.add(new Member("state", state));
    }
    row.add(new Member("rank", isLate && encoding == Encoding.JSON ? "first" : (Object) 1L));
    return row;
  }

  private void sendPlain(String id, long version, Step step, List<Member> row, boolean isLate) {
    List<Member> event =
        List.of(
            new Member("id", id),
            new Member("version", version),
            new Member("deleted", step.kind() == Kind.DELETE ? 1L : 0L),
            new Member("fields", row));
    registry.send(partitionOf(id), step.isKeyless() ? null : id, encoding, event, !isLate);
  }

  private void sendChange(String id, String op, List<Member> row, long txId, boolean isLate) {
    List<Member> source =
        List.of(new Member("lsn", ++position), new Member("ts_ms", txId), new Member("txId", txId));
    List<Member> event =
        List.of(
            new Member("op", op),
            new Member(op.equals("d") ? "before" : "after", row),
            new Member("source", source));
    registry.send(partitionOf(id), keyOf(id), encoding, event, !isLate);
  }

  private static String keyOf(String id) {
    return "{\"id\":\"" + id + "\"}";
  }

  private static int partitionOf(String id) {
    return id.hashCode() & 1;
  }
}
