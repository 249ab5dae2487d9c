package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What waits in a topic behind edits for which staging has no room. */
class KafkaThrottledTest extends KafkaFixture {
  private static final String BODY = "x".repeat(100_000);

  private boolean isDebezium;
  private long version;

  private void startWith(String format) {
    isDebezium = format.equals("debezium");
    String yaml =
        yaml("group: catalog, format: " + format)
            .replace(
                "{title: text, body: text}",
                "{title: keyword, body: text}, hide_when: {title: [down]}");
    rig = new Rig(yaml, folder).start();
  }

  private void put(String op, String id, String title, String body) {
    String columns = "'title':'%s','body':'%s'".formatted(title, body);
    if (isDebezium) {
      change(0, op, ++version, id, columns);
    } else {
      send(0, id, "{'id':'%s','version':%d,'fields':{%s}}".formatted(id, ++version, columns));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"values", "debezium"})
  void takedownsAndDeletesPassButNoPardonAndNoCheckpoint(String format) {
    startWith(format);
    List.of("bad", "gone", "back").forEach(id -> put("c", id, "up", ""));
    put("c", "pardoned", "down", "");
    settle();

    rig.lacksRoom = change -> change.id().toString().startsWith("hot");
    for (int row = 0; row < 200; row++) {
      put("c", "hot" + row, "new", BODY);
      if (row == 120) {
        put("u", "bad", "edited", "");
      }
    }
    put("u", "pardoned", "up", "");
    put("u", "back", "down", "");
    put("u", "bad", "down", "");
    put("u", "back", "up", "");
    if (isDebezium) {
      change(0, "d", ++version, "gone", "'title':'up'");
    } else {
      send(0, "gone", null);
    }

    Rig.eventually(() -> assertThat(List.of("bad", "gone", "back")).noneMatch(rig::isServed));
    assertThat(rig.isServed("pardoned")).isFalse();

    Set<String> shownAgain = ConcurrentHashMap.newKeySet();
    rig.afterEachWrite =
        () -> List.of("bad", "gone").stream().filter(rig::isServed).forEach(shownAgain::add);
    rig.lacksRoom = _ -> false;
    settle();
    rig.expect("gone", "catalog", "deleted");
    assertThat(rig.shown("bad", "catalog")).contains("down");
    assertThat(List.of("back", "pardoned", "hot0", "hot199")).allMatch(rig::isServed);
    assertThat(shownAgain).isEmpty();
    assertThat(rig.letters("events")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"values", "debezium"})
  void restartAmidTheWaitLosesNoEditAndHidesNothingForGood(String format) {
    startWith(format);
    put("c", "back", "up", "");
    settle();
    rig.lacksRoom = change -> change.id().toString().startsWith("hot");
    for (int row = 0; row < 200; row++) {
      put("c", "hot" + row, "new", BODY);
    }
    put("u", "back", "down", "");
    put("u", "back", "up", "");
    Rig.eventually(() -> assertThat(rig.isServed("back")).isFalse());

    rig.stop();
    rig.lacksRoom = _ -> false;
    rig.start();
    settle();
    assertThat(List.of("back", "hot0", "hot199")).allMatch(rig::isServed);
  }
}
