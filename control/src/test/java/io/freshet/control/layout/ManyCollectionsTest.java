package io.freshet.control.layout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.freshet.control.CollectionId;
import io.freshet.control.wire.Delta;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.level.Release;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The planner with the most collections on a fleet. */
class ManyCollectionsTest extends ModelFleet {
  private static final Configuration FIRST =
      Configuration.parse("{owner: a, groups: {a: {fields: {title: text}}}}");

  private Delta planAll() {
    Observations ofNodes = seen();
    Map<CollectionId, Observations> each =
        Maps.toMap(layout.collectionIds(), id -> ofNodes.of(id, List.of(), Map.of()));
    return Planner.planAll(layout, layout.change().build(), each);
  }

  @Test
  void theirCopiesAndKeepersGoToDifferentNodesAndStayThere() {
    start(192, 0);
    converge();
    layout = layout.with(layout.change().setLevel(Release.LEVEL_07).build());
    for (int i = 1; i < CollectionId.MOST; i++) {
      layout = layout.with(CollectionChanges.create(layout, "c" + i, FIRST).build());
    }

    layout = layout.with(planAll());

    List<Layout> others = layout.collections().values().stream().map(Layout.Part::own).toList();
    assertThat(
            others.stream()
                .flatMap(own -> own.shards().getFirst().getStaging().getWantedList().stream()))
        .hasSize(3 * others.size())
        .doesNotHaveDuplicates();
    assertThat(others.stream().flatMap(own -> Layout.keepers(own.epochs().getFirst()).stream()))
        .doesNotHaveDuplicates();
    assertThat(layout.isChangedBy(planAll())).isFalse();
  }
}
