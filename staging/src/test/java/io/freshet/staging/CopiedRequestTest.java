package io.freshet.staging;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.DELETED;
import static io.freshet.model.Outcome.INVALID;
import static io.freshet.staging.Fixtures.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request that has a line for a deleted id and then that id's creation, and arrives twice. */
class CopiedRequestTest {
  private static final Origin CLIENT = Origin.live("client");
  private static final Change LINE = new Change.Put(A, 1, Version.of(2), Fields.of("late"));
  private static final Change CREATION = new Change.Create(A, 0, Version.of(3), Fields.of("new"));

  private final StagingCluster cluster =
      new StagingCluster(
          1,
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            quality: {fields: {about: text}}
            moderation: {fields: {state: keyword}, hide_when: {state: [taken_down]}}
          """);

  @BeforeEach
  void deleteTheOldItem() {
    cluster.write(List.of(new Change.Delete(A, 0, Version.of(2))));
  }

  private List<Outcome> send(Origin origin, Change... changes) {
    return cluster
        .world
        .await(cluster.staging().write(cluster.configuration(), origin, List.of(changes)))
        .stream()
        .map(WriteResult::outcome)
        .toList();
  }

  @Test
  void lineStaysOffTheNewItemThoughItsCreationGoesInALaterBatch() {
    Change large = new Change.Put(A, 0, Version.of(1), Fields.of("x".repeat(600_000)));
    assertThat(send(CLIENT, LINE, large, CREATION)).containsExactly(DELETED, DELETED, APPLIED);
    assertThat(send(CLIENT, LINE, large, CREATION)).startsWith(INVALID);
  }

  @Test
  void lineStaysOffTheNewItemThoughItsCreationGoesInALaterRequest() {
    assertThat(send(CLIENT, LINE)).containsExactly(DELETED);
    assertThat(send(CLIENT, CREATION)).containsExactly(APPLIED);
    assertThat(send(CLIENT, LINE)).containsExactly(INVALID);
  }

  @Test
  void takedownBindsTheNewItemThoughItsVersionWasJustAnnounced() {
    Change announcement = new Change.Announce(A, 2, Version.of(5));
    Change takedown = new Change.Put(A, 2, Version.of(5), Fields.of("taken_down"));
    for (int copy = 0; copy < 2; copy++) {
      send(CLIENT, announcement, takedown, CREATION);
      assertThat(cluster.world.await(cluster.staging().read(A)).cell(2).fields())
          .isEqualTo(Fields.of("taken_down"));
    }
  }

  @Test
  void lineThatIsRepeatedAfterTheCreationIsTheNewItemsIfItNamesALife() {
    assertThat(send(CLIENT, LINE, CREATION, LINE.in(new Life(Version.of(3)))))
        .containsExactly(DELETED, APPLIED, APPLIED);
  }
}
