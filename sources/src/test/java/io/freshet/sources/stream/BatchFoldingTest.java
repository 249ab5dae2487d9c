package io.freshet.sources.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.json.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An item's changes fold although its groups alternate, and no wave ends within a transaction. */
class BatchFoldingTest {
  private static final ItemId ID = ItemId.of("a");
  private static final int GROUPS = 4;
  private static final Fields OWED = Fields.of("owed");
  private static final Event EVENT = new AnyEvent("", Json.MAPPER.nullNode(), true, true);

  private record AnyEvent(
      String position, JsonNode content, boolean canBeReadAgain, boolean comesInOrder)
      implements Event {}

  @Test
  void busyItemIsStagedOnceForEachGroup() {
    List<Change> log = new ArrayList<>();
    for (int i = 1; i <= 1000; i++) {
      log.add(new Change.Amend(ID, i % GROUPS, Version.of(i), Fields.of("ok", "v" + i)));
    }

    assertThat(waves(log.stream().map(List::of).toList()))
        .containsExactly(log.subList(log.size() - GROUPS, log.size()));
  }

  @Test
  void eachWaveLeavesTheItemAsSomeTransactionLeftItAndInTheirOrder() {
    for (int seed = 0; seed < 20_000; seed++) {
      List<List<Change>> log = transactions(new Random(seed));
      List<List<Fields>> committed = states(log);
      List<List<Fields>> staged = states(waves(log));

      int reached = 0;
      for (List<Fields> state : staged) {
        int further = committed.subList(reached, committed.size()).indexOf(state);
        assertThat(further).as("%s", log).isNotNegative();
        reached += further;
      }
      assertThat(staged.getLast()).as("%s", log).isEqualTo(committed.getLast());
    }
  }

  private static List<List<Change>> transactions(Random random) {
    List<List<Change>> log = new ArrayList<>();
    for (int count = 1; log.size() < 10; ) {
      List<Change> changes = new ArrayList<>();
      int groups = 1 + random.nextInt((1 << GROUPS) - 1);
      for (int group = 0; group < GROUPS; group++) {
        if ((groups & 1 << group) != 0) {
          changes.add(change(random, group, Version.of(count++)));
        }
      }
      log.add(changes);
    }
    return log;
  }

  private static Change change(Random random, int group, Version version) {
    String text = "v" + version;
    return switch (random.nextInt(12)) {
      case 0 -> new Change.Announce(ID, group, version);
      case 1 -> new Change.Remove(ID, group, version);
      case 2, 3 -> new Change.Put(ID, group, version, Fields.of("down", text));
      case 4, 5, 6 -> new Change.Amend(ID, group, version, Fields.of(Fields.Marker.KEEP, text));
      default -> new Change.Put(ID, group, version, Fields.of("ok", text));
    };
  }

  private static List<List<Change>> waves(List<List<Change>> log) {
    Batch batch = new Batch();
    for (List<Change> transaction : log) {
      batch.addTogether(transaction.stream().map(one -> new Batch.Entry(one, EVENT)).toList());
    }
    return batch.waves.stream()
        .map(wave -> wave.entries().stream().map(Batch.Entry::change).toList())
        .toList();
  }

  /** The groups' values after each step. */
  private static List<List<Fields>> states(List<List<Change>> steps) {
    List<Fields> values = new ArrayList<>(Collections.nCopies(GROUPS, Fields.of("ok", "first")));
    List<List<Fields>> states = new ArrayList<>();
    for (List<Change> step : steps) {
      for (Change change : step) {
        Fields old = values.get(change.group());
        boolean hasValue = !old.equals(OWED) && !old.equals(Fields.EMPTY);
        values.set(
            change.group(),
            switch (change) {
              case Change.Put put -> put.fields();
              case Change.Amend amend when hasValue -> Batch.fill(amend.fields(), old);
              case Change.Remove _ -> Fields.EMPTY;
              default -> OWED;
            });
      }
      states.add(List.copyOf(values));
    }
    return states;
  }
}
