package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.RoomReport;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copy of a parent counts towards the limit on its item's size. */
class LargeCopiesTest {
  private static final int CATALOG = 0;
  private static final int CREATOR = 1;

  private final StagingCluster cluster =
      new StagingCluster(
          1,
          """
          owner: catalog
          groups:
            catalog: {fields: {creator_id: keyword, title: text}}
            creator: {link: catalog.creator_id, fields: {about: text}}
          """);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itemThatIsTooLargeForItsCopyOwesItAndHoldsUpNoOther(boolean parentIsFirst) {
    cluster.world.runFor(Duration.ofSeconds(30));
    Fields large = Fields.of("a".repeat(6000));
    List<Change> parent = List.of(put("ada", CREATOR, 1, large));
    List<Change> items =
        List.of(
            put("long", CATALOG, 1, Fields.of("ada", "t".repeat(6000))),
            put("short", CATALOG, 1, Fields.of("ada", "t")));

    write(parentIsFirst ? parent : items);
    write(parentIsFirst ? items : parent);

    assertThat(copyOn("short").fields()).isEqualTo(large);
    assertThat(copyOn("long").version()).isNull();
    assertThat(copyOn("long").owed()).isEqualTo(copyOn("short").version());
    cluster.world.runFor(Duration.ofSeconds(10));
    int shard = cluster.map().shardOf(ItemId.of("long"));
    assertThat(cluster.world.await(cluster.staging().status(shard)).owedFor().get(CREATOR))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(10));

    Fields smaller = Fields.of("a".repeat(3000));
    write(List.of(put("ada", CREATOR, 2, smaller)));
    assertThat(copyOn("long").fields()).isEqualTo(smaller);
    assertThat(copyOn("long").owed()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatWasLeftOutComesOnceItFits(boolean heapGrows) {
    cluster.world.runFor(Duration.ofSeconds(30));
    Fields large = Fields.of("a".repeat(6000));
    write(List.of(put("ada", CREATOR, 1, large)));
    write(List.of(put("long", CATALOG, 1, Fields.of("ada", "t".repeat(6000)))));
    Cell leftOut = copyOn("long");
    cluster.world.runFor(Duration.ofSeconds(3));
    assertThat(copyOn("long").changedAt()).isEqualTo(leftOut.changedAt());
    // No spread follows this version, so the item must not wait for one.
    write(List.of(put("ada", CREATOR, 2, large)));

    if (heapGrows) {
      grant(20_000);
    } else {
      write(List.of(put("long", CATALOG, 2, Fields.of("ada", "t"))));
    }
    cluster.world.runFor(Duration.ofSeconds(2));

    assertThat(copyOn("long").fields()).isEqualTo(large);
    assertThat(copyOn("long").owed()).isNull();
    assertThat(copyOn("long").version()).isGreaterThanOrEqualTo(leftOut.owed());
  }

  @Test
  void copyThatWasLeftOutComesThoughASplitHasMovedItsParent() {
    cluster.world.runFor(Duration.ofSeconds(30));
    Fields large = Fields.of("a".repeat(6000));
    List<String> names = IntStream.range(0, 12).mapToObj(n -> "c" + n).toList();
    for (String name : names) {
      write(List.of(put(name, CREATOR, 1, large)));
      write(List.of(put("of-" + name, CATALOG, 1, Fields.of(name, "t".repeat(6000)))));
    }
    assertThat(names).allMatch(name -> copyOn("of-" + name).version() == null);
    cluster.requestShards(6);
    cluster.eventually(() -> {
      grant(10_000);
      return cluster.isSplitInto(6);
    });

    write(names.stream().map(name -> put("of-" + name, CATALOG, 2, Fields.of(name, "t"))).toList());
    cluster.world.runFor(Duration.ofSeconds(2));

    assertThat(names).allMatch(name -> large.equals(copyOn("of-" + name).fields()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void copyThatWasLeftOutComesThoughOneReadCannotHoldAllTheParents(int shrunk) {
    cluster.world.runFor(Duration.ofSeconds(30));
    String text = "a".repeat(1_900_000);
    List<String> items = inFirstShard("i", ItemId::of);
    List<String> parents = inFirstShard("c", name -> Parents.id(CREATOR, ItemId.of(name).utf8()));
    for (int n = 0; n < items.size(); n++) {
      write(3 << 20, List.of(put(parents.get(n), CREATOR, 1, Fields.of(text))));
      write(3 << 20, List.of(put(items.get(n), CATALOG, 1, Fields.of(parents.get(n), text))));
    }
    // A new limit makes one lap weigh them all.
    grant(3_200_000);
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(items).allMatch(item -> copyOn(item).version() == null);

    Fields small = Fields.of(parents.get(shrunk), "t");
    write(3_200_000, List.of(put(items.get(shrunk), CATALOG, 2, small)));
    cluster.world.runFor(Duration.ofSeconds(2));

    assertThat(copyOn(items.get(shrunk)).owed()).isNull();
  }

  private List<String> inFirstShard(String prefix, Function<String, ItemId> idOf) {
    return IntStream.range(0, 1000)
        .mapToObj(n -> prefix + n)
        .filter(name -> cluster.map().shardOf(idOf.apply(name)) == 0)
        .limit(4)
        .toList();
  }

  private void write(List<Change> changes) {
    write(10_000, changes);
  }

  private void write(long itemBytes, List<Change> changes) {
    grant(itemBytes);
    cluster.settle(cluster.write(changes));
  }

  private void grant(long itemBytes) {
    cluster
        .service(1)
        .room()
        .report(RoomReport.newBuilder().setSlots(1 << 30).setItemBytes(itemBytes).build());
    cluster.world.runFor(Duration.ofMillis(100));
  }

  private Cell copyOn(String id) {
    return cluster.world.await(cluster.staging().read(ItemId.of(id))).cell(CREATOR);
  }

  private static Change put(String id, int group, long version, Fields fields) {
    return new Change.Put(ItemId.of(id), group, Version.of(version), fields);
  }
}
