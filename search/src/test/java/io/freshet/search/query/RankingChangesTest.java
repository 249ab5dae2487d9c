package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.CONFIGURATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A weight is changed, and a group is added before that has been settled. */
class RankingChangesTest {
  private static final Configuration WEIGHTED =
      CONFIGURATION.next(CONFIGURATION.yaml().replace("weight: 3", "weight: 5")).next();
  private static final Configuration LAST =
      WEIGHTED
          .next(WEIGHTED.yaml().replace("synonyms:", "  more: {fields: {x: long}}\nsynonyms:"))
          .next();

  private final CompletableFuture<Void> cutMoved = new CompletableFuture<>();
  private TestCluster cluster;
  private Environment environment;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 1, 1, 1);
    environment = cluster.gateway().process.environment();
    cluster.nodes.getFirst().queries.rankings().settleBy(_ -> cutMoved);
    letTimePass();
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void nodeThatSkippedTheChangeMarksScoresUntilItIsSettled() {
    cluster.configure(LAST);

    assertMarksUntilTheCutHasMoved(cluster.gateway().queries.rankings());
  }

  @Test
  void soDoesOneThatStartsAfterBothChanges() {
    cluster.configure(WEIGHTED);
    letTimePass();
    cluster.configure(LAST);
    RankingChanges started =
        new RankingChanges(environment, cluster, cluster.tables.seenFrom(environment.loop()));

    assertMarksUntilTheCutHasMoved(started);
  }

  private void assertMarksUntilTheCutHasMoved(RankingChanges changes) {
    assertThat(isSettled(changes)).isFalse();
    letTimePass();
    assertThat(isSettled(changes)).isFalse();

    cutMoved.complete(null);
    letTimePass();
    assertThat(isSettled(changes)).isTrue();
  }

  private boolean isSettled(RankingChanges changes) {
    return cluster.world.await(
        Futures.onLoop(
            environment.loop(), () -> CompletableFuture.completedFuture(changes.isSettled(LAST))));
  }

  private void letTimePass() {
    cluster.world.runFor(Duration.ofSeconds(1));
  }
}
