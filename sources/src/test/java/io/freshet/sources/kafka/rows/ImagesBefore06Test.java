package io.freshet.sources.kafka.rows;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.level.Release;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ImagesBefore06Test {
  @Test
  void aChildsOwnRowIsNotWrittenAsAnItemsListBeforeTheUpgradeIsFinished() {
    Configuration ofItems =
        Configuration.parse(
            "{owner: a, groups: {a: {fields: {title: text}}, tags: {many: true, fields: {tag: keyword}}}}");
    GroupSpec tags = ofItems.group("tags");
    List<Configuration> used = new ArrayList<>();
    Context.Writer staging =
        (configuration, _, _) -> {
          used.add(configuration);
          return completedFuture(List.of());
        };
    Context cluster =
        new Context(
            ofItems, "c", () -> 1, null, null, staging, null, null, () -> Release.FIRST_LEVEL);
    Context rows = ImagesBefore06.over(cluster).ofChildRows(tags);

    Change removal = new Change.Remove(ItemId.of("7"), tags.id(), Version.of(1));
    WriteStep.send(rows, Origin.live("db"), List.of(removal)).join();

    assertThat(used).singleElement().isSameAs(rows.configuration());
  }
}
