package io.freshet.server.routes.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.model.Cell;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Marks;
import io.freshet.model.Notice;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One item, in a shard whose notices up to sequence 10 are forgotten. */
class FeedOrderTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          "{owner: core, groups: {core: {fields: {title: text}}, ban: {fields: {on: boolean}}}}");
  private static final ItemId ITEM = ItemId.of("item");
  private static final Placement PARENT = new Placement(0, 0, List.of(), List.of(), List.of());

  /** A reader whose scan began at sequence 10, and has not reached the item. */
  private static final String SCANNING = "0.0~0.10.61";

  private final List<Notice> notices = new ArrayList<>();
  private List<Placement> shards = List.of(PARENT);
  private Fence heads = Fence.of(0, 10);
  private Row row = Row.EMPTY;
  private int home;

  @Test
  void whatChangesDuringAScanComesOnceAndInOrder() {
    LongStream.of(2, 3, 4).forEach(this::edit);
    assertThat(versionsRead()).containsExactly(2L, 3L, 4L);
  }

  @Test
  void aChildIsReadOnlyOnceItsParentHasBeenReadUpToTheSplit() {
    LongStream.of(2, 3, 4).forEach(this::edit);
    Split split =
        Split.newBuilder()
            .setStage(Split.Stage.STAGE_SERVING)
            .setSealedAt(13)
            .setOpenedAt(20)
            .build();
    shards = List.of(PARENT, new Placement(1, 7, List.of(), List.of(), List.of(), split));
    home = 1;
    heads = Fence.parse("0.13_1.21");
    row = Row.tombstone(21, Version.of(5));
    assertThat(versionsRead()).containsExactly(2L, 3L, 4L, 5L);
  }

  @Test
  void aDeleteIsGivenThoughItsTombstoneChangesDuringTheScan() {
    row = Row.tombstone(7, Version.of(5)).with(Cell.absent(0).at(7)).with(Cell.absent(1).at(11));
    heads = Fence.of(0, 11);
    assertThat(versionsRead()).containsExactly(5L);
  }

  @Test
  void aScanThatMissesADeleteNamesTheValuesThatEndedWithIt() {
    Cell ended = Cell.absent(1).withMarks(Marks.NONE.withVersions(Version.of(2), Version.of(2)));
    row =
        row.with(new Cell(0, 9, Version.of(5), null, false, 0, Fields.of("new"))).with(ended.at(9));
    assertThat(versionsRead("0.4~0.10.61")).containsExactly(5L, 2L);
    assertThat(versionsRead()).as("a reader that began with nothing").containsExactly(5L);
  }

  private void edit(long version) {
    long sequence = heads.sequence(0) + 1;
    heads = Fence.of(0, sequence);
    notices.add(new Notice(sequence, ITEM, 0, Version.of(version)));
    row = row.with(new Cell(0, sequence, Version.of(version), null, false, 0, Fields.of("title")));
  }

  private List<Long> versionsRead() {
    return versionsRead(SCANNING);
  }

  private List<Long> versionsRead(String from) {
    Feed feed =
        new Feed(
            staging(),
            staging()::scan,
            () -> new ClusterMap(1, "", new TreeMap<>(), shards, CONFIGURATION, new TreeMap<>()));
    List<Long> versions = new ArrayList<>();
    FeedCursor cursor = FeedCursor.parse(from, 0);
    for (int pages = 0; pages < 10; pages++) {
      Feed.Page page = feed.read(cursor, 1, null).join();
      feed.noticesOf(page, CONFIGURATION).forEach(notice -> versions.add(notice.version().part(0)));
      cursor = page.next();
    }
    return versions;
  }

  private Staging staging() {
    return Reflection.newProxy(
        Staging.class,
        (_, method, arguments) ->
            completedFuture(
                switch (method.getName()) {
                  case "fence" -> heads;
                  case "scan" ->
                      new Staging.Page(
                          arguments[0].equals(home)
                              ? List.of(new Staging.Item(ITEM, row))
                              : List.of(),
                          heads.sequence((int) arguments[0]),
                          null);
                  case "notices" ->
                      arguments[0].equals(1) || (long) arguments[1] < 10
                          ? Optional.empty()
                          : Optional.of(
                              notices.stream()
                                  .filter(notice -> notice.sequence() > (long) arguments[1])
                                  .limit((int) arguments[2])
                                  .toList());
                  default -> throw new AssertionError(method);
                }));
  }
}
