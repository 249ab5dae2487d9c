package io.freshet.assembly.orders;

import static io.freshet.assembly.orders.Way.CATALOG;
import static io.freshet.assembly.orders.Way.FIRST_HOP;
import static io.freshet.assembly.orders.Way.NOTE;
import static io.freshet.assembly.orders.Way.SUBJECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.assembly.orders.Line.Kind;
import io.freshet.assembly.orders.Line.Value;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Orders that release 0.6.0 got wrong. Each {@link Run} also checks the notices, and has the {@link
 * Oracle} judge every step.
 */
class LateLinesTest {
  private static final String HIDDEN = "HIDDEN";

  @Test
  void expiryBindsThoughItsLifesValueAndDeleteCameBeforeTheOwner() {
    assertThat(
            recordOf(
                Way.SERVE,
                owner(1),
                Line.put(SUBJECT, 2, 1, Value.NOTHING),
                delete(2),
                owner(2),
                Line.put(SUBJECT, 2, 2, Value.DOWN),
                owner(3)))
        .isEqualTo(HIDDEN);
  }

  @Test
  void liftedExpiryDoesNotBindThoughItCameBeforeTheOwner() {
    assertThat(
            recordOf(
                Way.SERVE,
                Line.put(SUBJECT, 1, 1, Value.DOWN),
                delete(1),
                Line.put(SUBJECT, 1, 2, Value.NOTHING),
                owner(2)))
        .isEqualTo(onlyTheOwner(2));
  }

  @Test
  void expiryBindsThoughADeleteAndA404HaveOvertakenIt() {
    assertThat(
            recordOf(
                Way.SERVE,
                owner(1),
                delete(1),
                Line.of(Kind.NOT_FOUND, SUBJECT, 1, 2),
                owner(2),
                Line.put(SUBJECT, 1, 1, Value.DOWN)))
        .isEqualTo(HIDDEN);
  }

  @Test
  void soItDoesIfNoLineNamesItsLife() {
    Run run = new Run(Way.SERVE, Way.SERVE.configuration(true), true);
    run.omitLives();
    run.send(owner(1), true);
    run.send(delete(1), true);
    run.send(Line.of(Kind.NOT_FOUND, SUBJECT, 1, 2), true);
    run.send(owner(2).as(Kind.CREATE), true);
    run.send(Line.put(SUBJECT, 1, 1, Value.DOWN), true);

    assertThat(run.finish()).isEqualTo(HIDDEN);
  }

  @Test
  void takedownBindsThoughTheNextLifes404HasOvertakenIt() {
    assertThat(
            recordOf(
                Way.HIDE_WHEN,
                Line.of(Kind.NOT_FOUND, SUBJECT, 2, 4),
                Line.put(SUBJECT, 1, 1, Value.DOWN),
                owner(2)))
        .isEqualTo(HIDDEN);
  }

  @Test
  void lateChildsBanBindsBesideAnotherChild() {
    assertThat(
            recordOf(
                Way.CHILDS_LINK,
                new Line(Kind.REMOVE, SUBJECT, 1, 3, "y", null),
                owner(2),
                new Line(Kind.PUT, SUBJECT, 1, 1, "x", Value.DOWN)))
        .isEqualTo(HIDDEN);
  }

  @Test
  void olderLineOfAChildDoesNotReplaceItsNewerOne() {
    assertThat(
            recordOf(
                Way.CHILDS_LINK,
                owner(2),
                new Line(Kind.PUT, SUBJECT, 1, 3, "x", Value.FINE),
                new Line(Kind.PUT, SUBJECT, 1, 1, "x", Value.DOWN)))
        .isEqualTo(onlyTheOwner(2));
  }

  @Test
  void earlyLineOnATombstoneGivesTheOwnerNoNoticeAtItsVersion() {
    assertThat(
            recordOf(
                Way.HIDE_WHEN, owner(1), delete(1), Line.put(NOTE, 2, 99, Value.FINE), owner(2)))
        .contains("note=[ok, 2.99]");
  }

  @Test
  void harmlessLineOfAnEndedLifeMakesNoNoticeThatALaterOneUndercuts() {
    assertThat(
            recordOf(
                Way.HIDE_WHEN,
                owner(1),
                Line.put(SUBJECT, 1, 14, Value.FINE),
                owner(2),
                owner(3),
                Line.put(SUBJECT, 2, 15, Value.FINE),
                owner(4)))
        .isEqualTo(onlyTheOwner(4));
  }

  @Test
  void laterBanOfAHarmlessParentWithoutASecondParentSparesTheNewItem() {
    Run run = new Run(Way.TWO_HOPS, Way.TWO_HOPS.configuration(false), true);
    run.send(owner(1), true);
    run.send(owner(2), true);
    run.send(Line.put(SUBJECT, 1, 1, Value.FINE), true);

    run.writeParent(FIRST_HOP, Value.FINE, 2, Value.DOWN);

    assertThat(run.finish()).isEqualTo(onlyTheOwner(2));
  }

  @ParameterizedTest(name = "the next item comes at step {0}")
  @ValueSource(ints = {0, 1, 2})
  void lateLinkBelowA404OfTheLastReleaseHidesTheItem(int nextItemAt) {
    Run run = afterA404OfTheLastRelease();
    List<Runnable> steps =
        new ArrayList<>(
            List.of(
                () -> run.interrupt(Interruption.UPGRADE),
                () -> run.send(Line.put(SUBJECT, 2, 2, Value.DOWN), true)));
    steps.add(nextItemAt, () -> run.send(owner(3), true));

    steps.forEach(Runnable::run);

    assertThat(run.finish()).isEqualTo(HIDDEN);
  }

  @Test
  void copyOfTheLinkThatWasKeptHidesNothingAndANewerValueEndsADoubt() {
    Run run = afterA404OfTheLastRelease();
    run.interrupt(Interruption.UPGRADE);

    run.send(Line.put(SUBJECT, 2, 1, Value.FINE), true);
    assertThat(run.finish()).isNotEqualTo(HIDDEN);
    run.send(Line.put(SUBJECT, 2, 2, Value.DOWN), true);
    assertThat(run.finish()).isEqualTo(HIDDEN);
    run.send(Line.put(SUBJECT, 2, 4, Value.FINE), true);
    assertThat(run.finish()).contains("subject=[FINE, 2.4]");
    run.send(owner(3), true);
    assertThat(run.finish()).isNotEqualTo(HIDDEN);
  }

  @Test
  void operatorEndsADoubtForGood() {
    Run run = afterA404OfTheLastRelease();
    run.interrupt(Interruption.UPGRADE);
    run.send(Line.put(SUBJECT, 2, 2, Value.IN_FINE), true);
    assertThat(run.finish()).isEqualTo(HIDDEN);

    run.release(SUBJECT);
    run.send(Line.put(SUBJECT, 2, 2, Value.IN_FINE), true);

    assertThat(run.finish()).isNotEqualTo(HIDDEN);
  }

  @Test
  void inheritedLinkDoesNotStandInForTheItemsOwnUnreadOne() {
    Run run = new Run(Way.ONE_HOP, Way.ONE_HOP.configuration(true), true);
    run.send(Line.put(SUBJECT, 2, 6, Value.FINE), false);
    run.send(owner(3), false);
    // A restore reads the harmless parent as bulk work, which keeps the link.
    run.interrupt(Interruption.RESTORE);

    run.send(Line.of(Kind.ANNOUNCE, SUBJECT, 3, 7), true);

    assertThat(run.finish()).isEqualTo(HIDDEN);
  }

  /** The kept link leads to an expiry in the future. */
  private static Run afterA404OfTheLastRelease() {
    Run run = new Run(Way.PARENTS_TIME, Way.PARENTS_TIME.configuration(true), false);
    run.allowHiding();
    run.send(owner(2), true);
    run.send(Line.put(SUBJECT, 2, 1, Value.FINE), true);
    run.send(Line.of(Kind.NOT_FOUND, SUBJECT, 2, 3), true);
    return run;
  }

  private static Line owner(int life) {
    return Line.put(CATALOG, life, 10 * life, Value.FINE);
  }

  private static Line delete(int life) {
    return Line.of(Kind.DELETE, CATALOG, life, 10 * life + 1);
  }

  private static String onlyTheOwner(int life) {
    return "{catalog=[ok, %s]}".formatted(owner(life).mark());
  }

  private static String recordOf(Way way, Line... lines) {
    Run run = new Run(way, way.configuration(true), true);
    for (Line line : lines) {
      run.send(line, true);
    }
    return run.finish();
  }
}
