package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Aggregations over many nodes, some of whose replies pass through relays. */
class SpreadAggregationsTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void aValueThatLeadsOnNoNodeIsFoundInASecondRound(int nodes, @TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(1, folder, nodes, nodes, 1)) {
      // Each node has 150 values of its own three times, and the shared one only twice.
      List<ItemRecord> items = new ArrayList<>();
      int[] made = new int[nodes];
      long sum = 0;
      for (long i = 0; items.size() < 3 * nodes; i++) {
        int shard = cluster.map().shardOf(ItemId.of("item" + i));
        if (made[shard] < 3) {
          List<String> tags = new ArrayList<>(made[shard]++ < 2 ? List.of("shared") : List.of());
          IntStream.range(0, 150).forEach(own -> tags.add(shard + "-" + own));
          items.add(cluster.record("item" + i, Map.of("tags.tags", tags, "counts.views", i)));
          sum += i;
        }
      }
      cluster.commit(items);

      JsonNode reply =
          cluster.search(
              "{'aggregations':{'top':{'values':'tags.tags','size':1},'views':{'stats':'counts.views'}}}");

      assertThat(reply.at("/aggregations/top"))
          .isEqualTo(
              TestCluster.json(
                  "{'buckets':[{'key':'shared','count':%d}],'others':%d,'exact':true}"
                      .formatted(2 * nodes, 450 * nodes)));
      assertThat(reply.at("/aggregations/views/sum").asLong()).isEqualTo(sum);
      for (TestCluster.Node gateway : cluster.nodes) {
        JsonNode page =
            cluster.search(
                gateway,
                TestCluster.json(
                    "{'query':{'filter':{'tags.tags':{'prefix':'sh'}}},'sort':['counts.views'],'sort_values':true,'limit':1,'highlight':['tags.tags'],'aggregations':{'views':{'stats':'counts.views'}}}"));
        assertThat(page.at("/hits/0/sort_values").toString()).isEqualTo("[0]");
        assertThat(page.at("/hits/0/highlights/tags.tags/0/text").asString()).isEqualTo("shared");
        assertThat(page.at("/aggregations/views/count").asInt()).isEqualTo(2 * nodes);
      }
    }
  }

  @Test
  void aSumOfDoublesIsTheExactOneRounded(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(1, folder, 3, 3, 1)) {
      Random random = new Random(1);
      List<Double> values =
          new ArrayList<>(List.of(Double.MAX_VALUE, -Double.MAX_VALUE, Double.MIN_VALUE));
      for (int i = 0; i < 300; i++) {
        double huge = Math.scalb(random.nextGaussian(), random.nextInt(-1070, 1000));
        values.addAll(List.of(huge, -huge, random.nextGaussian()));
      }
      cluster.commit(
          Streams.mapWithIndex(
                  values.stream(),
                  (value, i) -> cluster.record("item" + i, Map.of("counts.quality", value)))
              .toList());

      JsonNode reply = cluster.search("{'aggregations':{'all':{'stats':'counts.quality'}}}");

      assertThat(reply.at("/aggregations/all/sum").asDouble())
          .isEqualTo(
              values.stream()
                  .map(BigDecimal::new)
                  .reduce(BigDecimal.ZERO, BigDecimal::add)
                  .doubleValue());
    }
  }
}
