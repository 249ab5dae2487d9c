package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.control.Sharding;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.level.Release;
import io.freshet.sources.NewDefaults;
import io.freshet.sources.support.SourceGaps;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SourceGapsTest {
  private final SourceGaps gaps = new SourceGaps(new MemoryMetadata());

  @Test
  void reloadEndsOnlyTheGapsThatWereOpenWhenItBegan() throws InterruptedException {
    gaps.open(Doubt.LOSS, "events", 0, "before", "lost");
    List<Gap> seen = gaps.ofGroup(0);
    gaps.accept(gaps.all());
    gaps.open(Doubt.LOSS, "events", 0, "during", "lost");

    gaps.end(Proof.RELOAD, 0, seen);

    assertThat(gaps.all())
        .singleElement()
        .matches(gap -> gap.cause().equals("during") && !gap.accepted());
  }

  @Test
  void acceptedGapStaysSoWhenItsCauseIsMetAgain() throws InterruptedException {
    gaps.open(Doubt.LOSS, "events", 0, "cause", "lost");
    gaps.accept(gaps.all());
    gaps.open(Doubt.LOSS, "events", 0, "cause", "lost");

    assertThat(gaps.all()).singleElement().matches(Gap::accepted);
  }

  @Test
  void manyGapsTakeBoundedRoomAndNoneIsAcceptedByThat() throws InterruptedException {
    for (int loss = 0; loss < 100; loss++) {
      gaps.add(new Gap("events", 0, "cause " + loss, "lost", loss, loss != 50));
    }

    assertThat(gaps.all()).hasSize(4).anyMatch(gap -> !gap.accepted());
  }

  /** Every proof that a line leaves out must leave that kind open, as must any of another group. */
  @ParameterizedTest
  @EnumSource(Doubt.class)
  void eachKindEndsOnlyWithItsOwnProofsAboutItsOwnGroup(Doubt kind) throws InterruptedException {
    List<Proof> endings =
        switch (kind) {
          case LOSS, UNFILLED, UNKNOWN_IDS, LATER_ITEMS -> List.of(Proof.RELOAD);
          case UNDECIDED, LIFELESS_VALUES, STARTED_OVER ->
              List.of(Proof.RELOAD, Proof.OPERATORS_WORD);
          case PADDED_IDS, PADDED_TAKEDOWN -> List.of(Proof.CLEAN_SCAN, Proof.OPERATORS_WORD);
          case OVERDUE, CONTRADICTED -> List.of(Proof.CLEAN_SCAN);
          case FAILOVER, UNCOMPARED ->
              List.of(Proof.WHOLE_READ, Proof.RELOAD, Proof.OPERATORS_WORD);
          case LOSSY_SETTINGS -> List.of(Proof.CLEAN_SCAN, Proof.OPERATORS_WORD);
          case LOST_BY_SETTINGS, RECOVERED -> List.of(Proof.RELOAD, Proof.OPERATORS_WORD);
          case OTHER_SPELLINGS -> List.of(Proof.CLEAN_SCAN);
          case SECOND_ROWS -> List.of(Proof.OPERATORS_WORD);
          case REUSED_IDS, QUESTION -> List.of(Proof.OPERATORS_WORD);
          case FIRST_READ, FIRST_READ_OF_BLOCKS, CATCHING_UP ->
              List.of(Proof.WHOLE_READ, Proof.NEVER_IN_FORCE);
        };
    for (Proof proof : Proof.values()) {
      gaps.open(kind, "events", 0, "detail", "why");
      gaps.end(proof, 1, gaps.all());
      gaps.accept(gaps.all());
      for (int loss = 0; loss < 10 && kind != Doubt.LOSS; loss++) {
        gaps.open(Doubt.LOSS, "events", 0, "loss " + loss, "lost");
      }
      assertThat(gaps.of("events", kind)).hasSize(1);

      gaps.end(proof, 0, gaps.all());
      assertThat(gaps.of("events", kind))
          .as("after %s", proof)
          .hasSize(proof == Proof.GIVEN_UP || endings.contains(proof) ? 0 : 1);
    }
  }

  /** Release 0.5.0 serves viewers unless a gap's last byte is 0, and stores only 0 and 1. */
  @ParameterizedTest
  @EnumSource(Doubt.class)
  void earlierReleasesDefaultIsNotTakenForAnOperatorsConsent(Doubt kind) {
    Gap gap = Gap.of(kind, "events", 0, "detail", "why");
    ByteString stored = Gap.encode(List.of(gap));
    boolean closedThen =
        List.of(Doubt.LOSS, Doubt.PADDED_TAKEDOWN, Doubt.FIRST_READ_OF_BLOCKS).contains(kind);
    assertThat((int) stored.byteAt(stored.size() - 1)).isEqualTo(closedThen ? 0 : 1);
    assertThat(Gap.decode(stored)).containsExactly(gap);
    List<Gap> accepted = List.of(gap.withAccepted(true));
    assertThat(Gap.decode(Gap.encode(accepted))).isEqualTo(accepted);
  }

  @ParameterizedTest
  @EnumSource(Doubt.class)
  void whatOnlyTheFinishedUpgradeClosesIsAnObstacleToIt(Doubt kind) {
    Configuration configuration =
        Configuration.parse(
            "{owner: a, groups: {a: {fields: {down: boolean}, hide_when: {down: true}}}}");
    List<Gap> open = List.of(Gap.of(kind, "events", configuration.owner(), "", "why"));
    IntPredicate isClosedAt =
        level ->
            new ClusterMap(
                        1,
                        "",
                        new TreeMap<>(),
                        new Sharding(List.of()),
                        configuration,
                        new TreeMap<>(),
                        open,
                        level)
                    .closingGap()
                != null;

    assertThat(isClosedAt.test(Release.FIRST_LEVEL)).isEqualTo(kind.closedBefore06());
    assertThat(NewDefaults.obstaclesAmong(open, configuration))
        .hasSize(isClosedAt.test(Release.LEVEL_06) == isClosedAt.test(Release.FIRST_LEVEL) ? 0 : 1);
    assertThat(
            NewDefaults.obstaclesAmong(List.of(open.getFirst().withAccepted(true)), configuration))
        .isEmpty();
  }
}
