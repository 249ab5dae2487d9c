package io.freshet.staging;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.staging.shard.StorePurge;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ShardBackupsTest {
  private final StagingCluster cluster =
      new StagingCluster(
          1,
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            engagement: {versions: staging, fields: {views: long}}
          """);
  private final ShardBackups backups = cluster.service(0).backups();
  private final int group = requireNonNull(cluster.configuration().group("engagement")).id();

  @Test
  void windowsNameExactlyTheAddsThatTheRowsHoldThoughWritesGoOn() {
    cluster.write(List.of(add(1), add(2)));
    ShardBackups.Page rows = export(null).orElseThrow();
    cluster.write(List.of(add(3)));
    // Puts the later add in the store, under a snapshot of its own.
    assertThat(export(null).orElseThrow().sequence()).isGreaterThan(rows.sequence());

    ShardBackups.Page windows = export(rows.next()).orElseThrow();
    assertThat(rows.items().getFirst().row().cell(group).version()).isEqualTo(Version.of(2));
    List<Integer> fingerprints = windows.windows().getFirst().fingerprints();
    assertThat(fingerprints).hasSize(2).doesNotContain(0);
    assertThat(windows.windows())
        .containsExactly(new ShardBackups.Window("w", 0, List.of(1L, 2L), fingerprints));
    assertThat(windows.next()).isNull();
  }

  @Test
  void aLongExportOutlastsAPurgeWhichEndsAfterIt() {
    Fields title = Fields.of("a loaf of rye and spelt, ".repeat(8));
    for (int from = 0; from < 21_000; from += 1000) {
      cluster.write(
          IntStream.range(from, from + 1000)
              .mapToObj(n -> new Change.Put(ItemId.of("i" + n), 0, Version.of(1), title))
              .toList());
    }
    // The leaders take their places meanwhile. A snapshot does not move with them.
    cluster.world.runFor(Duration.ofMinutes(1));
    String next = export(null).orElseThrow().next();
    StorePurge purge = cluster.machine(shard()).purge();
    cluster
        .node(cluster.leaderOf(shard()))
        .environment()
        .loop()
        .execute(() -> purge.beginOnceAt(1, () -> true));

    for (int tries = 0; tries < 12; tries++) {
      cluster.world.runFor(Duration.ofSeconds(30));
      assertThat(export(next).orElseThrow().items())
          .isNotEmpty()
          .allMatch(item -> title.equals(item.row().cell(0).fields()));
    }
    assertThat(purge.through()).isZero();
    cluster.world.runFor(Duration.ofSeconds(90));
    assertThat(purge.through()).isPositive();
  }

  @Test
  void abandonedExportLosesItsSnapshot() {
    cluster.write(List.of(add(1)));
    String next = export(null).orElseThrow().next();
    cluster.world.runFor(Duration.ofSeconds(90));
    assertThat(export(next)).isEmpty();
  }

  @Test
  void windowsOfSeveralOldShardsMergeUnderTheHighestFloor() {
    cluster.write(List.of(add(9)));
    cluster.world.await(
        backups.restore(
            shard(),
            List.of(
                new ShardBackups.Window("w", 4, List.of(4L, 7L), List.of()),
                new ShardBackups.Window("w", 0, List.of(1L, 5L), List.of()))));
    assertThat(
            cluster.world.await(
                cluster
                    .staging()
                    .write(
                        cluster.configuration(),
                        Origin.live("test"),
                        List.of(add(1), add(4), add(5), add(6), add(9)))))
        .extracting(WriteResult::outcome)
        .containsExactly(
            Outcome.INVALID,
            Outcome.DUPLICATE,
            Outcome.DUPLICATE,
            Outcome.APPLIED,
            Outcome.DUPLICATE);
  }

  private Optional<ShardBackups.Page> export(@Nullable String from) {
    return cluster.world.await(backups.export(shard(), 0, null, from));
  }

  private int shard() {
    return cluster.map().shardOf(add(0).id());
  }

  private Change add(long seq) {
    return new Change.Add(ItemId.of("a"), group, Fields.of(1L), new Change.WriterSeq("w", seq));
  }
}
