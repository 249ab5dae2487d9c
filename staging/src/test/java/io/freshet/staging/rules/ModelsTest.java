package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.put;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Transition;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** One item through random edits, deletes, answers and changes of model, up and down. */
class ModelsTest {
  private final Item item = new Item();
  private long version;

  private static String yaml(int model) {
    return """
    owner: catalog
    groups:
      catalog: {fields: {title: text, note: text}}
      tokens: {derive: {from: [catalog.%s], builtin: tokens, model: %d}, fields: {tokens: keyword}}
    """
        .formatted(model % 2 == 0 ? "title" : "note", model);
  }

  @RepeatedTest(20)
  void noVersionGoesBackAndNoIndexShowsAValueOfOtherInputs(RepetitionInfo seed) {
    Random random = new Random(seed.getCurrentRepetition());
    item.configuration = Configuration.parse(yaml(2));
    Version shown = Version.of(0);
    for (int step = 0; step < 500; step++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> write(random);
        case 2 -> moveConfigurationOn(random);
        default ->
            derive(
                item.configuration
                    .groups()
                    .get(1 + random.nextInt(item.configuration.groups().size() - 1)));
      }

      Version now = item.cell(tokensOf(item.configuration).id()).latest();
      if (now != null) {
        assertThat(now).isGreaterThanOrEqualTo(shown);
        assertThat(now.size()).isLessThanOrEqualTo(4);
        shown = now;
      }
      for (Configuration index : item.configuration.indexes()) {
        Cell cell = item.cell(tokensOf(index).id());
        if (cell.version() != null && cell.owed() == null) {
          assertThat(cell.fields()).isEqualTo(valueFor(tokensOf(index)));
        }
      }
    }
  }

  private void write(Random random) {
    Object[] values = {"t" + random.nextInt(2), "n" + random.nextInt(2)};
    if (item.row.isDeleted()) {
      item.live(new Change.Create(A, 0, Version.of(++version), Fields.of(values)));
    } else if (random.nextInt(8) == 0) {
      item.live(new Change.Delete(A, 0, Version.of(++version)));
    } else {
      version += random.nextInt(2);
      item.decide(put(0, version, values), random.nextBoolean());
    }
  }

  private void moveConfigurationOn(Random random) {
    Configuration present = item.configuration;
    if (present.building() != null) {
      item.configuration = Transition.switchOver(present);
    } else if (present.transition().second() != null) {
      item.configuration = Transition.retire(present);
      int former = tokensOf(present.transition().second()).id();
      item.bulk(new Change.Rederive(A, former));
      assertThat(item.cell(former).latest()).isNull();
    } else if (present.nextModels().isEmpty() || random.nextInt(4) == 0) {
      item.configuration = present.next(yaml(random.nextInt(4))).next();
    } else {
      item.bulk(new Change.Rederive(A, present.nextModels().getFirst().id()));
      item.configuration = present.switchModels().next();
    }
  }

  private void derive(GroupSpec group) {
    Version owed = item.cell(group.id()).owed();
    item.bulk(
        owed == null
            ? new Change.Rederive(A, group.id())
            : new Change.Put(A, group.id(), owed, valueFor(group)));
  }

  private Fields valueFor(GroupSpec group) {
    Object input = requireNonNull(item.cell(0).fields()).get(group.inputs().getFirst().field());
    return Fields.of(input + "/" + requireNonNull(group.derive()).model());
  }

  private static GroupSpec tokensOf(Configuration configuration) {
    return requireNonNull(configuration.group("tokens"));
  }
}
