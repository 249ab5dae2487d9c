package io.freshet.server.routes.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.freshet.assembly.RecordBuilder;
import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.simulation.World;
import io.freshet.staging.Staging;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewerParentsTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          "{owner: core, groups: {core: {fields: {by: keyword}}, creator: {link: core.by, fields: {state: keyword}, hide_when: {state: [banned]}}}}");
  private static final ClusterMap MAP =
      new ClusterMap(
          1,
          "",
          new TreeMap<>(),
          List.of(new Placement(0, 0, List.of(), List.of(), List.of())),
          CONFIGURATION,
          new TreeMap<>());
  private static final String LARGE = "x".repeat(900_000);

  private final World world = new World(1);
  private final NoticedRows rows =
      new NoticedRows(
          staging(),
          () -> MAP,
          new ReadTurns(world.node("a").environment().loop()),
          new MemoryBudget(1 << 30, () -> 0).open());
  private String parentsState = "banned";
  private int parentsRead;

  @Test
  void aBanThatHasNotReachedAnItemYetHidesItsRecord() {
    Staging.Item item = cover(List.of(item(0, "ada"))).items().getFirst();

    ItemRecord record = new RecordBuilder(CONFIGURATION).build(item.id(), item.row());
    assertThat(record.visibility()).isEqualTo(ItemRecord.Visibility.HIDDEN);
    assertThat(record.row().cell(1).version()).isEqualTo(Version.of(1).append(Version.of(2)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void largeParentsEndThePage(int parents) {
    parentsState = LARGE;
    List<Staging.Item> items =
        IntStream.range(0, 64).mapToObj(i -> item(i, "c" + i % parents)).toList();

    Staging.Page page = cover(items);

    assertThat(parentsRead).isLessThanOrEqualTo(5);
    assertThat(page.items())
        .hasSize(5)
        .allMatch(item -> Fields.of(LARGE).equals(item.row().cell(1).fields()));
    assertThat(page.next()).isEqualTo(items.get(5).id());
  }

  @Test
  void theParentOfAnUnreadLinkIsNotRead() {
    Staging.Item linked = item(0, "ada");
    Row unread = linked.row().with(new Cell(1, 3, null, Version.of(1), false, 0, null));
    List<Staging.Item> items = List.of(new Staging.Item(linked.id(), unread));
    assertThat(cover(items).items()).isEqualTo(items);
    assertThat(parentsRead).isZero();
  }

  @Test
  void aParentThatASplitOnlyMovedRaisesNoVersion() {
    parentsState = "ok";
    Row edited =
        Row.EMPTY
            .with(new Cell(0, 5, Version.of(7), null, false, 0, Fields.of("ada")))
            .with(
                new Cell(
                    1, 3, Version.of(1).append(Version.of(2)), null, false, 1, Fields.of("ok")));
    List<Staging.Item> items = List.of(new Staging.Item(ItemId.of("item"), edited));

    assertThat(cover(items).items().getFirst().row().cell(1)).isEqualTo(edited.cell(1));
  }

  private Staging.Page cover(List<Staging.Item> items) {
    return world.await(rows.cover(new Staging.Page(items, 3, null)));
  }

  private static Staging.Item item(int number, String creator) {
    return new Staging.Item(
        ItemId.of("item" + number),
        Row.EMPTY
            .with(new Cell(0, 2, Version.of(1), null, false, 0, Fields.of(creator)))
            .with(
                new Cell(
                    1, 3, Version.of(1).append(Version.of(1)), null, false, 1, Fields.of("ok"))));
  }

  private Staging staging() {
    return Reflection.newProxy(
        Staging.class,
        (_, method, arguments) -> {
          assertThat(method.getName()).isEqualTo("firstRows");
          Row parent =
              Row.EMPTY.with(
                  new Cell(1, 4, Version.of(2), null, false, 0, Fields.of(parentsState)));
          List<Staging.Item> first =
              ((List<?>) arguments[1])
                  .stream()
                      .limit(Math.ceilDiv((int) arguments[2], parent.bytes().length))
                      .map(id -> new Staging.Item((ItemId) id, parent))
                      .toList();
          parentsRead += first.size();
          return completedFuture(first);
        });
  }
}
