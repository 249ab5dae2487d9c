package io.freshet.sources.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.staging.rules.WriteRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Any order that batches allow must leave what the log leaves when it is applied one by one. */
class BatchOrderTest {
  private static final ItemId ID = ItemId.of("a");
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: first
          groups:
            first: {fields: {a: keyword, b: keyword, c: keyword}}
            second: {fields: {a: keyword, b: keyword, c: keyword}}
          """);
  private static final int OWNER = CONFIGURATION.owner();
  private static final List<Integer> GROUPS =
      CONFIGURATION.groups().stream().map(group -> group.id()).toList();

  private record AnyEvent(
      String position, JsonNode content, boolean canBeReadAgain, boolean comesInOrder)
      implements Event {}

  private record Flight(Batch batch, Deque<Change> unsent) {}

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anyAllowedOrderLeavesTheLogsValuesAlsoAfterACrash(boolean withoutStrays) {
    Event event = new AnyEvent("", Json.MAPPER.nullNode(), true, withoutStrays);
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      List<Change> log = log(random, withoutStrays);
      Shard inOrder = new Shard();
      log.forEach(inOrder::apply);
      Shard shard = new Shard();
      int checkpoint = deliver(log, event, shard, random, random.nextInt(2 * log.size()));
      deliver(log.subList(checkpoint, log.size()), event, shard, random, Integer.MAX_VALUE);

      assertThat(shard.served()).as("seed %d: %s", seed, log).isEqualTo(inOrder.served());
    }
  }

  /** As a database writes it: both groups start whole, also after each creation. */
  private static List<Change> log(Random random, boolean withoutStrays) {
    List<Change> log = new ArrayList<>();
    for (int lives = 1 + random.nextInt(2); lives > 0; lives--) {
      for (int group : GROUPS) {
        Fields whole = fields(log, 0);
        log.add(
            group == OWNER
                ? new Change.Create(ID, group, next(log), whole)
                : new Change.Put(ID, group, next(log), whole));
      }
      for (int edits = random.nextInt(8); edits > 0; edits--) {
        int group = GROUPS.get(random.nextInt(4) / 3);
        int kept = random.nextInt(4);
        log.add(
            kept == 0
                ? new Change.Put(ID, group, next(log), fields(log, 0))
                : new Change.Amend(ID, group, next(log), fields(log, kept)));
        if (!withoutStrays
            && random.nextInt(4) == 0
            && log.get(random.nextInt(log.size())) instanceof Change.Put stray) {
          log.add(stray);
        }
      }
      if (lives > 1 || random.nextInt(4) == 0) {
        log.add(new Change.Delete(ID, OWNER, next(log)));
      }
    }
    return log;
  }

  private static Version next(List<Change> log) {
    return Version.of(log.size() + 1);
  }

  /**
   * @param kept a bit for each of the first two fields that is left unchanged
   */
  private static Fields fields(List<Change> log, int kept) {
    String value = "v" + next(log);
    return Fields.of(
        (kept & 1) == 0 ? value : Fields.Marker.KEEP,
        (kept & 2) == 0 ? value : Fields.Marker.KEEP,
        value);
  }

  /** Stops after so many changes, and gives the length of the log that is durable as a whole. */
  private static int deliver(
      List<Change> log, Event event, Shard shard, Random random, int changes) {
    List<Flight> flights = new ArrayList<>();
    List<Integer> starts = new ArrayList<>();
    for (int at = 0; at < log.size(); ) {
      starts.add(at);
      Batch batch = new Batch();
      for (int end = Math.min(log.size(), at + 1 + random.nextInt(4)); at < end; at++) {
        batch.add(log.get(at), event);
      }
      Deque<Change> unsent = new ArrayDeque<>();
      for (Batch.Wave wave : batch.waves) {
        List<Batch.Entry> entries = new ArrayList<>(wave.entries());
        Collections.shuffle(entries, random);
        entries.forEach(entry -> unsent.add(entry.change()));
      }
      flights.add(new Flight(batch, unsent));
    }
    for (int sent = 0; sent < changes && !flights.isEmpty(); ) {
      int index = random.nextInt(flights.size());
      Flight flight = flights.get(index);
      if (flights.subList(0, index).stream()
          .noneMatch(earlier -> flight.batch().mustFollow(earlier.batch()))) {
        shard.apply(flight.unsent().remove());
        sent++;
        if (flight.unsent().isEmpty()) {
          flights.remove(index);
          starts.remove(/* index */ index);
        }
      }
    }
    return starts.isEmpty() ? log.size() : starts.getFirst();
  }

  private static final class Shard {
    private Row row = Row.EMPTY;
    private long sequence;

    /** As {@link Delivery} does, it announces a value that staging could not take. */
    void apply(Change change) {
      WriteRules.Decision decision =
          new WriteRules(CONFIGURATION, row, _ -> Fields.EMPTY, false, ++sequence).decide(change);
      row = decision.row() == null ? row : decision.row();
      if (decision.outcome().isFailure() && change instanceof Change.Versioned named) {
        apply(new Change.Announce(ID, named.group(), named.version()));
      }
    }

    List<String> served() {
      return row.isDeleted()
          ? List.of()
          : GROUPS.stream().map(row::cell).map(Shard::describe).toList();
    }

    private static String describe(Cell cell) {
      return cell.version() + " " + cell.fields() + ", owing " + cell.owed();
    }
  }
}
