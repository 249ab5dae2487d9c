package io.freshet.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.LocalClusterBuilder;
import io.freshet.model.Outcome;
import io.freshet.runtime.Defence;
import io.freshet.testbed.load.FreshetTarget;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Target.Lane;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The bulk flood without a clock: the only search node is frozen, so the index takes nothing, and
 * every acknowledged row is one that a live edit would have to wait behind.
 */
class BulkPacingTest {
  private static final int BATCH = 2000;
  private static final int OFFERED = 40 * BATCH;

  @TempDir Path dir;

  private long rowsAheadOfALiveEdit(LocalClusterBuilder builder) throws IOException {
    String others = "--roles=control,staging,assembler,gateway,source";
    try (LocalCluster cluster =
            builder
                .nodeFlags("--shards=1", "--staging-copies=1", "--search-copies=1")
                .flagsOf(0, others)
                .flagsOf(1, others)
                .flagsOf(2, "--roles=control,search,gateway")
                .start();
        Http http = new Http(cluster.urls(), Duration.ofSeconds(60))) {
      cluster.pause(2);
      FreshetTarget target = new FreshetTarget(http, new Catalogue(1), true);
      long applied = 0;
      for (int first = 0; first < OFFERED; first += BATCH) {
        List<Write> rows =
            IntStream.range(first, first + BATCH)
                .mapToObj(item -> Write.put(item, Group.QUALITY, 1))
                .toList();
        List<Outcome> outcomes = target.write(0, rows, Lane.BULK).outcomes();
        assertThat(outcomes).isSubsetOf(Outcome.APPLIED, Outcome.THROTTLED);
        applied += Collections.frequency(outcomes, Outcome.APPLIED);
        if (outcomes.contains(Outcome.THROTTLED)) {
          break;
        }
      }
      assertThat(target.write(0, List.of(Write.put(0, Group.CATALOG, 2)), Lane.LIVE).outcomes())
          .containsExactly(Outcome.APPLIED);
      return applied;
    }
  }

  @Test
  void aFloodWaitsWithItsSenderWhileLiveEditsGoThrough() throws IOException {
    assertThat(rowsAheadOfALiveEdit(LocalCluster.builder(dir))).isBetween(1L, 2L * BATCH);
  }

  @Test
  void withoutPacingTheWholeFloodGetsAheadOfLiveEdits() throws IOException {
    assertThat(
            rowsAheadOfALiveEdit(
                LocalCluster.builder(dir)
                    .mainClass(UndefendedNode.class, Defence.BULK_PACING.name())))
        .isEqualTo(OFFERED);
  }
}
