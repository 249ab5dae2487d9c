package io.freshet.assembly.orders;

import static io.freshet.assembly.orders.Way.CATALOG;
import static io.freshet.assembly.orders.Way.FIRST_HOP;
import static io.freshet.assembly.orders.Way.NOTE;
import static io.freshet.assembly.orders.Way.SUBJECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.assembly.orders.Line.Kind;
import io.freshet.assembly.orders.Line.Value;
import org.junit.jupiter.api.Test;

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
