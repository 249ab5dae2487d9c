package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.CONFIGURATION;
import static io.freshet.search.query.TestCluster.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.request.Sight;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Derived and linked groups are added, and their first passes have reached no item yet. */
class NewGroupTest {
  private static final Configuration EXTENDED =
      CONFIGURATION
          .next(
              CONFIGURATION
                  .yaml()
                  .replace(
                      "synonyms:",
                      """
                        rating:
                          derive: {from: [tags.caption], url: "http://127.0.0.1:1/"}
                          fields: {bad: boolean}
                        shop: {link: catalog.category, fields: {bad: boolean, chain: keyword, sign: text}}
                        chain: {link: shop.chain, fields: {bad: boolean}}
                      synonyms:\
                      """))
          .next();

  private static final List<String> GROUPS = List.of("rating", "shop", "chain");

  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 1, 1, 1, 64 << 20);
    cluster.commit(List.of(withInputs("old"), withoutInputs("bare")));
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void cutFromBeforeTheGroupLetsNoItemThrough() {
    cluster.configure(EXTENDED);

    assertOnlyPass("bare");
    assertThat(ids(cluster.search("{'without':'knife'}"))).containsExactly("bare");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itemsWaitUntilThePassReachesThem(boolean restarts) {
    // More than one step of the sweep takes.
    cluster.commit(IntStream.range(0, 9000).mapToObj(i -> withInputs("old" + i)).toList());
    addGroups();
    for (int step = 0; step < 4; step++) {
      if (restarts) {
        cluster.nodes.forEach(TestCluster.Node::reopenIndexes);
      }
      assertOnlyPass("bare");
      tidy();
    }

    cluster.commit(List.of(reached(withInputs("old"))));
    assertOnlyPass("bare", "old");
  }

  @Test
  void writesAfterTheSweepAreJudgedToo() {
    addGroups();
    tidy();
    assertOnlyPass("bare");

    // Staging may take these before it hears of the groups.
    cluster.commit(List.of(withInputs("late"), withInputs("bare"), withoutInputs("old")));
    assertOnlyPass("old");

    cluster.commit(List.of(withOnlyNewCounts("late"), withOnlyNewCounts("old")));
    assertOnlyPass("old");

    cluster.commit(List.of(cluster.tombstone("late")));
    cluster.commit(List.of(withoutInputs("late")));
    assertOnlyPass("late", "old");
  }

  @Test
  void itemWhoseInputIsPendingWaitsToo() {
    ItemRecord next = withoutInputs("bare");
    Row row = next.row();
    for (String input : List.of("catalog", "tags")) {
      row = row.with(new Cell(idOf(input), row.sequence(), null, Version.of(99), false, 0, null));
    }
    cluster.commit(List.of(new ItemRecord(next.id(), next.visibility(), row)));
    addGroups();

    assertOnlyPass();
  }

  @Test
  void keysFilterHidesAWaitingItemFromAGet() {
    addGroups();
    for (String group : GROUPS) {
      Sight sight = new Sight(false, TestCluster.json("{'not':{'" + group + ".bad':true}}"), null);
      assertThat(isSeen("old", sight)).as(group).isFalse();
      assertThat(isSeen("bare", sight)).as(group).isTrue();
    }
  }

  private boolean isSeen(String id, Sight sight) {
    try (Reservation memory = cluster.gateway().process.environment().memory().open()) {
      return cluster
              .world
              .await(cluster.gateway().queries.get(ItemId.of(id), Fence.NONE, sight, false, memory))
              .record()
          != null;
    }
  }

  private void addGroups() {
    cluster.configure(EXTENDED);
    cluster.indexed = EXTENDED;
    cluster.commit(List.of());
  }

  private void tidy() {
    cluster.tidy();
    cluster.commit(List.of());
  }

  private void assertOnlyPass(String... expected) {
    for (String group : GROUPS) {
      assertThat(ids(cluster.search("{'filter':{'not':{'" + group + ".bad':true}}}")))
          .as(group)
          .containsExactlyInAnyOrder(expected);
    }
  }

  private ItemRecord withInputs(String id) {
    return cluster.record(id, Map.of("catalog.category", "toys", "tags.caption", "kite"));
  }

  private ItemRecord withoutInputs(String id) {
    ItemRecord record = cluster.titled(id, "kite");
    Row row = record.row().with(Cell.absent(idOf("tags")).at(record.row().sequence()));
    return new ItemRecord(record.id(), record.visibility(), row);
  }

  private ItemRecord withOnlyNewCounts(String id) {
    ItemRecord was = cluster.records.get(ItemId.of(id));
    Cell counts = cluster.record(id, Map.of("counts.views", 1L)).row().cell(idOf("counts"));
    return new ItemRecord(was.id(), was.visibility(), was.row().with(counts));
  }

  private static ItemRecord reached(ItemRecord record) {
    Row row = record.row();
    for (String group : GROUPS) {
      row =
          row.with(
              new Cell(idOf(group), row.sequence(), Version.of(1), null, false, 0, Fields.EMPTY));
    }
    return new ItemRecord(record.id(), record.visibility(), row);
  }

  private static int idOf(String group) {
    return EXTENDED.group(group).id();
  }
}
