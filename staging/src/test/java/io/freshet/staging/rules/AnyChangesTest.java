package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.TOKENS;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Sends changes of every kind at random, and resends any of them at any time. */
class AnyChangesTest {
  private static final Fields TAKEN_DOWN = Fields.of("taken_down");

  record Write(Change change, boolean bulk) {}

  @Property(tries = 6000, seed = "1")
  void noReadGoesBackAndNothingHiddenOrDeletedReturnsUnasked(@ForAll long seed) {
    Random random = new Random(seed);
    Item item = new Item();
    List<Write> sent = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      Write write =
          !sent.isEmpty() && random.nextInt(4) == 0
              ? sent.get(random.nextInt(sent.size()))
              : next(random, item, step);
      sent.add(write);
      Row before = item.row;
      item.decide(write.change(), write.bulk());
      Row after = item.row;
      String story = sent + "\n" + before + "\n" + after;
      for (int group : List.of(CATALOG, MODERATION, TOKENS)) {
        checkVersions(before.cell(group), after.cell(group), story);
      }
      checkReturns(before, after, write, story);
      item.decide(write.change(), write.bulk());
      assertThat(item.row).as("a resend after %s", story).isEqualTo(after);
    }
  }

  static void checkVersions(Cell was, Cell is, String story) {
    Version shown = was.highestShown();
    if (shown != null) {
      assertThat(is.highestShown()).as(story).isGreaterThanOrEqualTo(shown);
    }
    if (is.version() == null) {
      return;
    }
    if (is.owed() == null && shown != null && !is.isWithdrawn()) {
      assertThat(is.version()).as(story).isGreaterThanOrEqualTo(shown);
    }
    if (was.version() != null && !Objects.equals(was.fields(), is.fields())) {
      assertThat(is.version()).as(story).isGreaterThan(was.version());
    }
  }

  private static void checkReturns(Row before, Row after, Write write, String story) {
    Change change =
        write.change() instanceof Change.Replay replay ? replay.change() : write.change();
    if (before.isDeleted() && !after.isDeleted()) {
      assertThat(change)
          .as(story)
          .isInstanceOfAny(Change.Create.class, Change.AnnounceCreation.class);
    }
    if (TAKEN_DOWN.equals(before.cell(MODERATION).fields())
        && !TAKEN_DOWN.equals(after.cell(MODERATION).fields())) {
      assertThat(change).as(story).isInstanceOf(Change.Valued.class);
      assertThat(change.group()).as(story).isEqualTo(MODERATION);
    }
    Cell owner = before.cell(CATALOG);
    if (owner.isWithdrawn() && !after.isDeleted() && !after.cell(CATALOG).isWithdrawn()) {
      assertThat(
              change instanceof Change.Found
                  || (change instanceof Change.Correct && !write.bulk())
                  || ((Change.Valued) change).version().isAfter(owner.sourceVersion()))
          .as(story)
          .isTrue();
    }
  }

  static Write next(Random random, Item item, int step) {
    int group = random.nextInt(2);
    Version version = Version.of(1 + step / 4 + random.nextInt(3));
    Version other = Version.of(1 + step / 4 + random.nextInt(3));
    Fields value = random.nextBoolean() ? TAKEN_DOWN : Fields.of("value " + random.nextInt(2));
    Change.Put put = new Change.Put(A, group, version, value);
    Cell cell = item.cell(group);
    long stamp = random.nextBoolean() ? Holds.stampOf(cell) : step;
    Change change =
        switch (random.nextInt(19)) {
          case 0 -> new Change.Delete(A, CATALOG, version);
          case 1 -> new Change.DeleteLatest(A, CATALOG, new Change.Place(0, step));
          case 2, 3 ->
              new Change.Create(
                  A, CATALOG, version, value, random.nextBoolean() ? null : item.row.deletedAt());
          case 4 -> new Change.AnnounceCreation(A, CATALOG, version, null);
          case 5 -> new Change.Announce(A, group, version);
          case 6 ->
              new Change.Withdraw(A, group, cell.version(), random.nextBoolean() ? null : other);
          case 7 -> new Change.Withdraw(A, group, cell.latest(), null);
          case 8 -> new Change.Found(A, group, version, value, item.sequence);
          case 9 ->
              new Change.Correct(
                  A, group, version, value, item.sequence, random.nextBoolean() ? null : other);
          case 10 -> new Change.Withhold(A, group, version, step + 1);
          case 11 -> new Change.Replay(put, stamp);
          case 12 -> new Change.Release(A, group, stamp);
          case 13 -> new Change.Remove(A, MODERATION, version);
          case 14, 15 -> new Change.Fetched(A, group, Version.max(version, other), value, version);
          default -> put;
        };
    boolean mayBeBulk = change instanceof Change.Put || change instanceof Change.Correct;
    return new Write(change, mayBeBulk && random.nextBoolean());
  }

  @Property(tries = 4000, seed = "1")
  void noBulkRowOrCorrectionIsServedBelowAVersionThatTheStreamSent(@ForAll long seed) {
    Random random = new Random(seed);
    Item item = new Item();
    Version streamed = Version.of(0);
    for (int step = 0; step < 12; step++) {
      Version version = Version.of(random.nextInt(1, 9));
      Fields value = Fields.of("value " + step);
      int kind = random.nextInt(-1, 6);
      switch (kind) {
        case -1 -> item.live(new Change.Delete(A, CATALOG, version));
        case 0 -> item.live(new Change.Put(A, CATALOG, version, value));
        case 1 -> item.live(new Change.Announce(A, CATALOG, version));
        case 2, 3 -> item.bulk(new Change.Put(A, CATALOG, version, value));
        default ->
            item.bulk(
                new Change.Correct(
                    A, CATALOG, version, value, random.nextLong(item.sequence + 1), null));
      }
      streamed = kind < 2 && version.isAfter(streamed) ? version : streamed;
      if (item.row.isDeleted()) {
        return;
      }
      assertThat(item.cell(CATALOG).latest()).isGreaterThanOrEqualTo(streamed);
    }
  }
}
