package io.freshet.testbed.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Question;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Builds a history by hand. Each request takes a tenth of a second, after the one before. */
final class MadeUp {
  private static final long STEP = Duration.ofMillis(100).toNanos();

  private final List<Event> events = new ArrayList<>();
  private long now;

  static ObjectNode record(Item item, long catalogVersion) {
    ObjectNode record = JsonMapper.shared().createObjectNode().put("id", item.toString());
    record.putObject("groups");
    return with(
        record, Group.CATALOG, catalogVersion, Group.CATALOG.fields(item, catalogVersion, false));
  }

  static ObjectNode with(ObjectNode record, Group group, Object version, JsonNode fields) {
    ObjectNode cell = record.withObjectProperty("groups").putObject(group.key());
    cell.set("version", JsonMapper.shared().valueToTree(version));
    cell.set("fields", fields);
    return record;
  }

  long now() {
    return now;
  }

  /** A negative time makes the next request overlap the last. */
  MadeUp pass(Duration time) {
    now += time.toNanos();
    return this;
  }

  MadeUp applied(Change change) {
    return answered(change, "applied", change.version());
  }

  MadeUp answered(Change change, String outcome, long version) {
    return answered(change, new Event.Answer(outcome, version, 0));
  }

  MadeUp answered(Change change, Event.Answer answer) {
    return add(new Event.Write(0, now, now + STEP - 1, List.of(change), List.of(answer), ""));
  }

  MadeUp read(Question question, int status, String body) {
    return add(new Event.Read(events.size() % 3, now, now + STEP - 1, question, status, body));
  }

  MadeUp shows(Question question, ObjectNode record) {
    return read(question, 200, record.toString());
  }

  MadeUp misses(Question question) {
    return read(question, 404, "{}");
  }

  MadeUp finds(Question question, int total, ObjectNode... hits) {
    ObjectNode body = JsonMapper.shared().createObjectNode().put("total", total);
    body.putArray("hits").addAll(List.of(hits));
    if (hits.length > 0) {
      body.withArray("/facets/catalog.origin/buckets")
          .addObject()
          .put("value", "stream")
          .put("count", total);
    }
    return shows(question, body);
  }

  /** The broken promises but for the final state, which most of these histories never read. */
  List<Promise> broken() {
    return all().stream().filter(promise -> promise != Promise.CONVERGES).toList();
  }

  Set<Promise> all() {
    return Checker.check(events, true).findings().broken();
  }

  /** The history is good so far, and the step breaks this one promise. */
  void breaks(Promise promise, Runnable lastStep) {
    assertThat(broken()).isEmpty();
    lastStep.run();
    assertThat(broken()).containsExactly(promise);
  }

  /** Adds the event that the function makes of a start and an end. */
  MadeUp add(BiFunction<Long, Long, Event> event) {
    return add(event.apply(now, now + STEP - 1));
  }

  private MadeUp add(Event event) {
    events.add(event);
    now += STEP;
    return this;
  }
}
