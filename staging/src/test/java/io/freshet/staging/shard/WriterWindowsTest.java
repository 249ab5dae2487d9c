package io.freshet.staging.shard;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.CONFLICT;
import static io.freshet.model.Outcome.DUPLICATE;
import static io.freshet.model.Outcome.INVALID;
import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.once;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.HashRange;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.WriterWindow;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriterWindowsTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        counts: {versions: staging, fields: {views: long}}
      """;
  private static final int COUNTS = 1;
  private static final int NOW = ShardFormat.VERSION;
  private static final int RELEASE_03 = 3;
  private static final int BUDGET = 1 << 20;
  private static final ItemId B = ItemId.of("b");

  private final LoneShard lone = new LoneShard(BUDGET);

  @Test
  void windowsCountTowardsTheNextWriteBack() {
    configure(NOW, "long");
    // The adds all meet a tombstone, so no row changes.
    apply(NOW, new Change.Delete(A, 0, Version.of(1)));

    lone.apply(NOW, IntStream.range(0, 20_000).mapToObj(n -> add(A, "app-" + n, 1)).toList());
    lone.apply(NOW, IntStream.range(0, 20_000).mapToObj(n -> add(A, "app-" + n, 2)).toList());

    assertThat(lone.shard.isFull()).isTrue();
    lone.world.await(lone.shard.writeBack());
    assertThat(lone.shard.isFull()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {RELEASE_03, NOW})
  void newSeqOfALongWindowHoldsLittleHeap(int format) {
    configure(format, "long");
    ByteWriter stored = new ByteWriter(1 << 18).raw(new byte[] {(byte) 0x80, 0}, 0, 2).varint(0);
    for (int seq = 1; seq <= 40_000; seq++) {
      stored.varint(1).varint(0);
    }
    List<String> writers = IntStream.range(0, 20).mapToObj(n -> "app-" + n).toList();
    lone.reopen(() ->
        lone.store.write(
            writers.stream()
                .map(name ->
                    new KeyValueStore.Write(("w" + name).getBytes(UTF_8), stored.toByteArray()))
                .toList()));

    assertThat(lone.apply(format, writers.stream().map(name -> add(A, name, 40_001)).toList()))
        .allMatch(result -> result.outcome() == APPLIED);

    lone.shard.writers.save();
    assertThat(lone.shard.sideKeys.keys(new byte[] {'w'}, new byte[] {'x'}, Integer.MAX_VALUE))
        .allMatch(key -> lone.shard.sideKeys.get(key).length < 2000);
    assertThat(lone.shard.sideKeys.changedBytes()).isLessThan(writers.size() * 4000L);
    lone.reopen();
    assertThat(apply(format, add(A, "app-7", 1), add(A, "app-7", 40_001), add(A, "app-7", 0)))
        .containsExactly(DUPLICATE, DUPLICATE, APPLIED);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 2000, 100_000})
  void seqsInAnyOrderAreKnownAsInOneSortedList(int disorder) {
    configure(NOW, "long");
    Random random = new Random(disorder);
    TreeSet<Long> applied = new TreeSet<>();
    long floor = 0;
    for (int first = 0; first < 200_000; first += 5000) {
      List<Change> adds = new ArrayList<>();
      List<Outcome> expected = new ArrayList<>();
      for (int step = first; step < first + 5000; step++) {
        long seq = step + random.nextLong(disorder);
        adds.add(add(A, "w", seq));
        expected.add(seq < floor ? INVALID : applied.add(seq) ? APPLIED : DUPLICATE);
        if (applied.size() == 2 * WriterWindows.REMEMBERED) {
          while (applied.size() > WriterWindows.REMEMBERED) {
            floor = applied.removeFirst() + 1;
          }
        }
      }
      assertThat(apply(NOW, adds.toArray(Change[]::new))).isEqualTo(expected);
      if (random.nextBoolean()) {
        lone.reopen();
      }
    }

    assertThat(floor).isPositive();
    assertThat(exported().stream().flatMap(piece -> piece.getSeqsList().stream()).toList())
        .isEqualTo(List.copyOf(applied));
  }

  @Test
  void restoredFloorBindsOnlyTheItemsOfItsOldShard() {
    configure(NOW, "long");
    WriterWindow early = restored(A, 0, 1);
    WriterWindow late = restored(B, 50, 60);
    lone.apply(
        NOW,
        LogEntry.newBuilder().addBatches(Batch.newBuilder().addWriters(early).addWriters(late)));
    lone.reopen();

    assertThat(exported()).containsExactlyInAnyOrder(early, late);
    assertThat(
            apply(
                NOW,
                add(A, "w", 1),
                add(A, "w", 2),
                add(A, "w", 2),
                add(B, "w", 3),
                add(B, "w", 60),
                add(B, "w", 61)))
        .containsExactly(DUPLICATE, APPLIED, DUPLICATE, INVALID, DUPLICATE, APPLIED);

    lone.apply(
        NOW,
        LongStream.range(100, 100 + 2 * WriterWindows.REMEMBERED)
            .mapToObj(seq -> add(A, "w", seq))
            .toList());
    assertThat(exported()).isNotEmpty().noneMatch(WriterWindow::hasRange);
    assertThat(apply(NOW, add(B, "w", 60))).containsExactly(INVALID);
  }

  @Test
  void copyOfABatchDoesNotPutItsDeletedLineOnTheNewItem() {
    lone.configure(NOW, Configuration.parse(YAML.replace("versions: staging, ", "")));
    Change line = new Change.Put(A, COUNTS, Version.of(2), Fields.of(7L));
    Change creation = new Change.Create(A, 0, Version.of(3), Fields.EMPTY);
    apply(NOW, new Change.Delete(A, 0, Version.of(2)));

    assertThat(apply(NOW, line, creation)).containsExactly(Outcome.DELETED, APPLIED);
    lone.reopen();
    assertThat(apply(NOW, line, creation)).containsExactly(Outcome.INVALID, DUPLICATE);
    assertThat(apply(NOW, creation, line)).containsExactly(DUPLICATE, Outcome.INVALID);
  }

  static Stream<Arguments> readings() {
    Instant time = Instant.parse("2026-03-01T09:30:00Z");
    return Stream.of(RELEASE_03, NOW)
        .flatMap(format ->
            Stream.of(
                Arguments.of(format, "long", 5L, "double", 5.0),
                Arguments.of(format, "double", 5.0, "long", 5L),
                Arguments.of(format, "long", time.toEpochMilli(), "timestamp", time),
                Arguments.of(format, "keyword", "2026-03-01T09:30:00Z", "timestamp", time)));
  }

  @ParameterizedTest
  @MethodSource("readings")
  void resendIsKnownAfterAChangeOfType(
      int format, String was, Object read, String is, Object reread) {
    configure(format, was);
    assertThat(apply(format, patch(read), expect(read))).containsExactly(APPLIED, CONFLICT);

    Configuration next = lone.shard.configuration().next(YAML.replace("long", is)).next();
    lone.configure(NOW, next);
    lone.configure(NOW, Transition.switchOver(next));
    apply(NOW, new Change.Patch(A, COUNTS, Fields.of(reread), once(3)));

    assertThat(apply(NOW, patch(reread), expect(reread), patch(Fields.Marker.CLEAR)))
        .containsExactly(DUPLICATE, CONFLICT, INVALID);
  }

  private static Change patch(Object value) {
    return new Change.Patch(A, COUNTS, Fields.of(value), once(1));
  }

  private static Change expect(Object value) {
    return new Change.Expect(A, COUNTS, Version.of(2), Fields.of(value), once(2));
  }

  private static Change add(ItemId id, String writer, long seq) {
    return new Change.Add(id, COUNTS, Fields.of(1L), new Change.WriterSeq(writer, seq));
  }

  private static WriterWindow restored(ItemId only, long floor, long seq) {
    long hash = Integer.toUnsignedLong(only.hash());
    return WriterWindow.newBuilder()
        .setWriter("w")
        .setFloor(floor)
        .addSeqs(seq)
        .addFingerprints(0)
        .setRange(HashRange.newBuilder().setFirst(hash).setLast(hash))
        .build();
  }

  private void configure(int format, String type) {
    lone.configure(format, Configuration.parse(YAML.replace("long", type)));
  }

  private List<Outcome> apply(int format, Change... changes) {
    return lone.apply(format, List.of(changes)).stream().map(WriteResult::outcome).toList();
  }

  private List<WriterWindow> exported() {
    lone.world.await(lone.shard.writeBack());
    List<WriterWindow> pieces = new ArrayList<>();
    try (KeyValueStore.Snapshot store = lone.store.snapshot()) {
      for (ByteString from = ByteString.EMPTY; from != null; ) {
        from = WriterWindows.export(store, from, pieces::add);
      }
    }
    return pieces;
  }
}
