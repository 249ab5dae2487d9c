package io.freshet.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Unstated;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.staging.rules.WriteRules;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** In whatever order events arrive, and however often, the last that states a field decides. */
class PartialEventsTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          serve: {until: catalog.until}
          groups:
            catalog: {fields: {n: long, state: keyword, until: timestamp}, hide_when: {state: [down]}}
          """);
  private static final List<List<Object>> CHOICES =
      List.of(List.of("down", "listed"), List.of(Instant.ofEpochSecond(1)));

  @Test
  void noOrderOfPartialEventsRevealsAnItem() {
    int hidden = 0;
    int served = 0;
    for (int seed = 0; seed < 5000; seed++) {
      Random random = new Random(seed);
      Object[] lastStated = new Object[3];
      List<Change> events = new ArrayList<>();
      for (long version = 1; version <= 5; version++) {
        events.add(event(version, lastStated, random));
      }
      events.addAll(List.copyOf(events.subList(0, random.nextInt(6))));
      Collections.shuffle(events, random);

      Set<Change> refused = new HashSet<>();
      Row row = play(CONFIGURATION, events, refused);
      boolean mustHide = CONFIGURATION.hidesEver(CONFIGURATION.group(0), Fields.of(lastStated));
      boolean hides = CONFIGURATION.hidesEver(CONFIGURATION.group(0), row.cell(0).fields());
      // A refused event is a dead letter, which keeps its item hidden.
      if (refused.isEmpty()) {
        assertThat(hides).as("seed %d: %s", seed, events).isEqualTo(mustHide);
        hidden += hides ? 1 : 0;
        served += hides ? 0 : 1;
      }
    }
    assertThat(Math.min(hidden, served)).isGreaterThan(500);
  }

  @Test
  void tombstoneTakesALateTakedownAndALatePardonAsItsItemWould() {
    Configuration configuration =
        Configuration.parse(
            """
            owner: catalog
            groups:
              catalog: {fields: {n: long}}
              verdict: {fields: {n: long, state: keyword}, hide_when: {state: [down]}}
            """);
    ItemId id = ItemId.of("a");
    Change first = new Change.Put(id, 0, Version.of(1), Fields.of(1L));
    Change delete = new Change.Delete(id, 0, Version.of(2));
    Change creation = new Change.Create(id, 0, Version.of(3), Fields.of(3L), null);
    Change takedown = new Change.Put(id, 1, Version.of(1), Fields.of(1L, "down"));
    Change pardon = new Change.Put(id, 1, Version.of(2), Fields.of(2L, "listed"));
    Change partial =
        new Change.Put(id, 1, Version.of(3), Fields.of(3L).noting(new Unstated(Set.of(1), 0)));

    for (List<Change> late :
        List.of(List.of(takedown), List.of(takedown, pardon), List.of(pardon, takedown))) {
      List<Change> verdicts = new ArrayList<>(late);
      verdicts.addFirst(partial);
      for (int deleted = 0; deleted <= verdicts.size(); deleted++) {
        for (int created = deleted; created <= verdicts.size(); created++) {
          List<Change> events = new ArrayList<>(verdicts);
          events.add(created, creation);
          events.add(deleted, delete);
          events.addFirst(first);

          Set<Change> refused = new HashSet<>();
          Row row = play(configuration, events, refused);
          assertThat(refused).isEmpty();
          assertThat(configuration.group(1).hides(row.cell(1).fields()))
              .as("%s", events)
              .isEqualTo(!late.contains(pardon));
        }
      }
    }
  }

  private static Change event(long version, Object[] lastStated, Random random) {
    Object[] values = {version, null, null};
    Set<Integer> unstated = new HashSet<>();
    for (int field = 1; field <= 2; field++) {
      List<Object> choices = CHOICES.get(field - 1);
      int choice = random.nextInt(5);
      if (choice >= 3) {
        unstated.add(field);
      } else {
        values[field] = choice < choices.size() ? choices.get(choice) : null;
        lastStated[field] = values[field];
      }
    }
    Fields fields = Fields.of(values).noting(unstated.isEmpty() ? null : new Unstated(unstated, 0));
    return new Change.Put(ItemId.of("a"), 0, Version.of(version), fields);
  }

  private static Row play(Configuration configuration, List<Change> events, Set<Change> refused) {
    Row row = Row.EMPTY;
    long sequence = 0;
    for (Change event : events) {
      WriteRules.Decision decision =
          new WriteRules(configuration, row, _ -> Fields.EMPTY, false, ++sequence).decide(event);
      assertThat(decision.outcome()).as("%s in %s", event, events).isNotEqualTo(Outcome.CONFLICT);
      if (decision.outcome() == Outcome.INVALID) {
        refused.add(event);
      } else if (decision.row() != null) {
        Version before = row.cell(0).version();
        row = Row.wrap(decision.row().bytes());
        assertThat(before != null && !row.isDeleted() && before.isAfter(row.cell(0).version()))
            .isFalse();
      }
    }
    return row;
  }
}
