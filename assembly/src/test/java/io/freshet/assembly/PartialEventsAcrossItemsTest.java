package io.freshet.assembly;

import static io.freshet.assembly.JudgedItem.ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Unstated;
import io.freshet.model.Version;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The last event that states a field decides, also for the next item under the same id. */
class PartialEventsAcrossItemsTest {
  private static final int CATALOG = 0;
  private static final int RIGHTS = 1;

  /** Each way hides by the second field of {@code rights}, or by its second or third. */
  enum Way {
    TIMES(
        "serve: {until: rights.a, from: rights.b}",
        "{fields: {n: long, a: timestamp, b: timestamp}}",
        Instant.parse("2001-01-01T00:00:00Z"),
        Instant.parse("2099-01-01T00:00:00Z")),
    TAKEDOWN("", "{fields: {n: long, a: keyword}, hide_when: {a: [down]}}", "down"),
    BOTH(
        "serve: {until: rights.b}",
        "{fields: {n: long, a: keyword, b: timestamp}, hide_when: {a: [down]}}",
        "down",
        Instant.parse("2001-01-01T00:00:00Z")),
    LINK(
        "",
        "{fields: {n: long, a: keyword}}\n  bans: {link: rights.a, fields: {banned: boolean}, hide_when: {banned: [true]}}",
        "it");

    private final String yaml;

    @SuppressWarnings("ImmutableEnumChecker") // It is an immutable list of immutable values.
    private final List<Object> hiding;

    Way(String serve, String rights, Object... hiding) {
      yaml =
          "owner: catalog\n%s\ngroups:\n  catalog: {fields: {n: long}}\n  rights: %s\n"
              .formatted(serve, rights);
      this.hiding = List.of(hiding);
    }

    JudgedItem item() {
      JudgedItem item = new JudgedItem(yaml);
      if (this == LINK) {
        item.put("bans", true);
      }
      return item;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TIMES,false",
    "TIMES,true",
    "TAKEDOWN,false",
    "TAKEDOWN,true",
    "BOTH,false",
    "BOTH,true",
    "LINK,false",
    "LINK,true"
  })
  void noOrderChangesWhatIsServed(Way way, boolean namesLives) {
    int hidden = 0;
    int served = 0;
    for (int seed = 0; seed < 1500; seed++) {
      Random random = new Random(seed);
      boolean[] hides = new boolean[way.hiding.size()];
      int lastOfFirstItem = 1 + random.nextInt(4);
      List<Change> events = new ArrayList<>();
      for (int version = 1; version <= 4; version++) {
        Change event = event(way, version, hides, random);
        events.add(namesLives ? event.in(life(version <= lastOfFirstItem ? 1 : 2)) : event);
      }
      events.addAll(List.copyOf(events.subList(0, random.nextInt(3))));
      Collections.shuffle(events, random);
      int deleted = random.nextInt(events.size() + 1);
      int created = deleted + random.nextInt(events.size() + 1 - deleted);
      events.add(created, creation().in(namesLives ? life(2) : null));
      events.add(deleted, deletion().in(namesLives ? life(1) : null));
      events.addFirst(firstOwner().in(namesLives ? life(1) : null));

      JudgedItem item = way.item();
      boolean isRefused = false;
      for (Change event : events) {
        isRefused |= item.write(event).isFailure();
        item.settle();
      }
      // A refused event is a dead letter, which keeps its item hidden.
      if (!isRefused) {
        boolean mustHide = hides[0] || hides[hides.length - 1];
        assertThat(item.isVisible()).as("seed %d: %s", seed, events).isEqualTo(!mustHide);
        hidden += mustHide ? 1 : 0;
        served += mustHide ? 0 : 1;
      }
    }
    assertThat(Math.min(hidden, served)).isGreaterThan(50);
  }

  @Test
  void unreadEventOfADeletedItemHidesUntilTheNextItemStatesItsLink() {
    JudgedItem item = Way.LINK.item();
    item.write(firstOwner());
    item.write(deletion());
    item.write(new Change.Announce(ID, RIGHTS, Version.of(1)));
    item.write(creation());
    item.write(partial(2));
    item.settle();
    assertThat(item.isVisible()).isFalse();

    item.write(new Change.Put(ID, RIGHTS, Version.of(3), Fields.of(3L)));
    item.settle();
    assertThat(item.isVisible()).isTrue();
  }

  @Test
  void lateUnreadEventHidesTheNextItemIfANewerOneLeftItsTimeOut() {
    JudgedItem item = Way.TIMES.item();
    item.write(firstOwner());
    item.write(partial(2));
    item.write(deletion());
    item.write(new Change.Announce(ID, RIGHTS, Version.of(1)));
    item.write(creation());
    assertThat(item.isVisible()).isFalse();

    item.write(new Change.Put(ID, RIGHTS, Version.of(1), Fields.of(1L)));
    assertThat(item.isVisible()).isTrue();
  }

  private static Change partial(long version) {
    return new Change.Put(
        ID, RIGHTS, Version.of(version), Fields.of(version).noting(new Unstated(Set.of(1), 0)));
  }

  private static Change event(Way way, long version, boolean[] hides, Random random) {
    Object[] values = {version, null, null};
    Set<Integer> unstated = new HashSet<>();
    for (int i = 0; i < hides.length; i++) {
      int choice = random.nextInt(5);
      if (choice >= 3) {
        unstated.add(i + 1);
      } else {
        hides[i] = choice == 0;
        values[i + 1] = hides[i] ? way.hiding.get(i) : null;
      }
    }
    Fields fields = Fields.of(values).noting(unstated.isEmpty() ? null : new Unstated(unstated, 0));
    return new Change.Put(ID, RIGHTS, Version.of(version), fields);
  }

  private static Change firstOwner() {
    return new Change.Put(ID, CATALOG, Version.of(1), Fields.of(1L));
  }

  private static Change deletion() {
    return new Change.Delete(ID, CATALOG, Version.of(2));
  }

  private static Change creation() {
    return new Change.Create(ID, CATALOG, Version.of(3), Fields.of(3L), null);
  }

  private static Life life(long number) {
    return new Life(Version.of(number));
  }
}
