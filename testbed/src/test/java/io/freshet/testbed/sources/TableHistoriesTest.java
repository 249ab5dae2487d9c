package io.freshet.testbed.sources;

import static io.freshet.sources.DeadLetter.Selection.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded histories of a table whose ids are used again end alike, however they are delivered. */
class TableHistoriesTest extends KafkaFixture {
  private static final int IDS = 150;

  enum Delivery {
    STREAMED_AND_READ_AGAIN,
    DOUBLED,
    LATER_PARTITION_FIRST,
    COMPACTED,
    REPLAYED
  }

  private record Event(String op, int lsn, String id, int revision) {}

  private final List<Event> history = new ArrayList<>();
  private final Map<String, Event> last = new TreeMap<>();

  static Stream<Arguments> ways() {
    return Stream.of(Delivery.values())
        .flatMap(delivery ->
            Stream.of(
                Arguments.of(delivery, "catalog", "source.lsn"),
                Arguments.of(delivery, "catalog", "after.rev"),
                Arguments.of(delivery, "verdict", "source.lsn"),
                Arguments.of(delivery, "verdict", "after.rev")));
  }

  @ParameterizedTest
  @MethodSource("ways")
  void indexEndsEqualToTheTable(Delivery delivery, String group, String version) {
    Random random = new Random(delivery.name().hashCode());
    boolean owns = group.equals("catalog");
    // Versions that start again need an operator in the owner group, and one partition in any.
    makeHistory(random, !owns && delivery != Delivery.LATER_PARTITION_FIRST);
    String settings = "group: %s, format: debezium, paths: {version: %s}".formatted(group, version);
    List<Event> early = history.subList(0, history.size() / 2);
    List<Event> late = history.subList(early.size(), history.size());
    start(delivery == Delivery.REPLAYED ? settings.replace("{", "{id: after.no, ") : settings);
    switch (delivery) {
      case STREAMED_AND_READ_AGAIN -> {
        send(0, history, owns);
        assertEqualToTable(group);
        rig.applied.clear();
        readAgain(settings);
        assertThat(rig.applied).isEmpty();
      }
      case DOUBLED -> {
        send(0, history, owns);
        rig.applied.clear();
        send(0, history.subList(random.nextInt(early.size()), history.size()), owns);
        assertThat(rig.applied).isEmpty();
      }
      case LATER_PARTITION_FIRST -> {
        send(1, late, owns);
        send(0, early, owns);
      }
      case COMPACTED -> {
        send(0, early, owns);
        for (Event event : late.stream().filter(last::containsValue).toList()) {
          if (event.op().equals("d")) {
            send(0, "{'id':'" + event.id() + "'}", null);
          } else {
            send(0, event, owns);
          }
        }
        settle();
        // Without its insert, an update cannot say that its row is new.
        last.values().removeIf(event -> event.op().equals("u") && wasMadeAgain(event, early, late));
        rig.sources.discard("events", ALL).join();
      }
      case REPLAYED -> {
        send(0, history, owns);
        restart(yaml(settings));
        rig.sources.replay("events", ALL).join();
      }
    }
    assertEqualToTable(group);
  }

  private static boolean wasMadeAgain(Event event, List<Event> early, List<Event> late) {
    return early.stream().anyMatch(each -> each.id().equals(event.id()))
        && late.stream().anyMatch(each -> each.id().equals(event.id()) && each.op().equals("c"));
  }

  private void makeHistory(Random random, boolean revisionsStartAgain) {
    for (int lsn = 1; lsn <= 6 * IDS; lsn++) {
      String id = "v" + random.nextInt(IDS);
      Event before = last.get(id);
      String op =
          before == null || before.op().equals("d") ? "c" : random.nextBoolean() ? "u" : "d";
      int revision =
          before == null || (op.equals("c") && revisionsStartAgain)
              ? 1
              : before.revision() + (op.equals("d") ? 0 : 1);
      history.add(new Event(op, lsn, id, revision));
      last.put(id, history.getLast());
    }
  }

  private void send(int partition, List<Event> events, boolean owns) {
    events.forEach(event -> send(partition, event, owns));
    settle();
  }

  /** The owner's table has the default replica identity, and the other logs whole rows. */
  private void send(int partition, Event event, boolean owns) {
    int revision = owns && event.op().equals("d") ? 0 : event.revision();
    String field = owns ? "title" : "state";
    change(
        partition,
        event.op(),
        event.lsn(),
        event.id(),
        "'rev':%d,'%s':'at %d'".formatted(revision, field, event.lsn()));
  }

  private void assertEqualToTable(String group) {
    Map<String, String> expected = new HashMap<>();
    Map<String, String> shown = new HashMap<>();
    last.forEach((id, event) -> {
      expected.put(id, event.op().equals("d") ? "" : "at " + event.lsn());
      shown.put(id, rig.shown(id, group).replaceAll("deleted|absent|\\{}|\\{'\\w+':'|'}", ""));
    });
    assertThat(shown).containsExactlyInAnyOrderEntriesOf(expected);
    assertThat(rig.letters("events")).isEmpty();
  }
}
