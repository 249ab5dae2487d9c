package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

class DerivationInputsTest {
  private static final String YAML = "owner: catalog\ngroups:\n  catalog: {fields: {year: %s}}\n";
  private static final String ERA =
      "  era: {derive: {from: [catalog.year], url: 'http://127.0.0.1:9/era'}, fields: {name: text}}\n";

  @Test
  void anInputThatWasStoredUnderAnEarlierTypeIsGivenInThePresentOne() {
    StagingCluster cluster = new StagingCluster(1, YAML.formatted("keyword"));
    cluster.write(List.of(new Change.Put(Fixtures.A, 0, Version.of(1), Fields.of("999"))));
    cluster.rebuild(YAML.formatted("long"));
    cluster.apply(YAML.formatted("long") + ERA);
    cluster.write(List.of(new Change.Rederive(Fixtures.A, 1)));

    int shard = cluster.map().shardOf(Fixtures.A);
    assertThat(cluster.world.await(cluster.staging().debts(shard, 1, false, null, 1)))
        .map(Staging.Debt::inputs)
        .containsExactly(Fields.of(999L));
  }
}
