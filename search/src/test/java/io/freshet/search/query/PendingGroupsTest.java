package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Two items hold the same values, and one of them waits for its tags and its counts. */
class PendingGroupsTest {
  private static final Map<String, ?> VALUES =
      Map.of(
          "catalog.title",
          "kite",
          "catalog.category",
          "toys",
          "tags.tags",
          List.of("FR"),
          "counts.views",
          7L);

  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 1, 2, 1);
    cluster.commit(List.of(cluster.record("known", VALUES), cluster.record("waiting", VALUES)));
    commitWaitingFor("tags", "counts");
  }

  private void commitWaitingFor(String... groups) {
    ItemRecord next = cluster.record("waiting", VALUES);
    Row row = next.row();
    for (String name : groups) {
      int group = TestCluster.CONFIGURATION.group(name).id();
      row = row.with(new Cell(group, row.sequence(), null, Version.of(999), false, 0, null));
    }
    cluster.commit(List.of(new ItemRecord(next.id(), next.visibility(), row)));
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'filter':{'tags.tags':{'not':'DE'}}",
        "'filter':{'tags.tags':{'not':{'all':['DE','FR']}}}",
        "'filter':{'tags.tags':{'not':{'gte':'X'}}}",
        "'filter':{'counts.views':{'not':[1,2]}}",
        "'filter':{'counts.views':{'not':{'gt':10}}}",
        "'filter':{'counts.quality':{'exists':false}}",
        "'filter':{'not':{'counts.live':true}}",
        "'filter':{'not':{'not':{'tags.tags':'FR'}}}",
        "'filter':{'not':{'tags.tags':'DE','catalog.category':'toys'}}",
        "'filter':{'not':{'any':[{'tags.tags':'DE'},{'catalog.category':'food'}]}}",
        "'filter':{'any':[{'not':{'tags.tags':'DE'}},{'catalog.category':'food'}]}",
        "'filter':{'any':[{'tags.tags':'DE'},{'tags.tags':{'not':'DE'}}]}",
        "'query':{'none':{'words':'knife'}}",
        "'query':{'none':{'phrase':'a knife','slop':2,'in':'tags.caption'}}",
        "'query':{'any':{'none':{'pattern':'kn*','in':'tags.caption'}}}",
        "'query':{'none':{'best':[{'filter':{'counts.live':true}}]}}",
        "'filter':{'not':{'query':{'words':'knife'}}}",
        "'filter':{'tags.tags':{'not':{'prefix':'D'}}}",
        "'filter':{'tags.caption':{'exists':false}}",
        "'query':{'none':{'filter':{'counts.views':[11,12,13,14,15,16,17,18,19]}}}",
        "'filter':{'counts.place':{'not':{'within':{'meters':5,'of':{'lat':1,'lon':2}}}}}",
        "'without':'knife'"
      })
  void noConditionOnAPendingGroupHolds(String condition) {
    // Often enough for the filter to become a bit set.
    for (int use = 0; use < 5; use++) {
      assertThat(ids(cluster.search("{" + condition + "}"))).containsExactly("known");
      assertThat(
              cluster
                  .search(
                      "{"
                          + (condition.startsWith("'query'") ? "" : "'q':'kite',")
                          + "'count':true,"
                          + condition
                          + "}")
                  .get("total")
                  .asInt())
          .isOne();
    }
    cluster.commit(List.of(cluster.record("waiting", VALUES)));
    assertThat(ids(cluster.search("{" + condition + "}"))).hasSize(2);
  }

  @Test
  void anAggregationDoesNotTakeAPendingValueForAMissingOne() {
    JsonNode reply =
        cluster.search(
            "{'aggregations':{'views':{'stats':'counts.views','missing':1},'live':{'values':'counts.live','missing':false}}}");

    assertThat(reply.at("/aggregations/views/sum").asInt()).isEqualTo(7);
    assertThat(reply.at("/aggregations/live/buckets"))
        .isEqualTo(TestCluster.json("[{'key':false,'count':1}]"));
  }

  @Test
  void aSecondStageFindsNoValueInAPendingGroup() {
    JsonNode reply = cluster.search("{'rerank':{'score':'counts.views + 10 * has(counts.views)'}}");
    assertThat(ids(reply)).containsExactly("known", "waiting");
    assertThat(reply.findValues("score")).map(JsonNode::asDouble).containsExactly(17.0, 0.0);
  }

  @Test
  void aPendingVectorHasNoNeighbours() {
    Map<String, ?> vector = Map.of("embedding.vector", new float[] {1, 2});
    cluster.commit(List.of(cluster.record("known", vector), cluster.record("waiting", vector)));
    String search = "{'vector':{'field':'embedding.vector','id':'waiting'}}";
    assertThat(ids(cluster.search(search))).containsExactly("known");
    commitWaitingFor("embedding");
    assertThat(ids(cluster.search(search))).isEmpty();
  }

  @Test
  void whatIsKnownStillDecides() {
    for (String condition :
        List.of(
            "'filter':{'catalog.category':{'not':'food'}}",
            "'filter':{'any':[{'tags.tags':{'not':'DE'}},{'catalog.category':'toys'}]}",
            "'filter':{'not':{'tags.tags':'FR','catalog.category':'food'}}",
            "'without':'knife','search_in':{'catalog.title':1}")) {
      assertThat(ids(cluster.search("{" + condition + "}"))).as(condition).hasSize(2);
    }
  }
}
