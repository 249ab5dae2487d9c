package io.freshet.staging.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The same random changes go to a group that holds a bound, and to one that does not. */
class RemnantsTest {
  private static final ItemId ID = ItemId.of("a");
  private static final int RIGHTS = 1;
  private static final long STAMP = 5000;
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        rights: {fields: {publish_at: timestamp, holder: text}}
      """;
  private static final Configuration PLAIN = Configuration.parse(YAML);
  private static final Configuration TIMED =
      Configuration.parse(YAML + "serve: {from: rights.publish_at}");

  @Property(tries = 4000, seed = "1")
  void remnantCostsNoWriteAndTakesNoReadBack(@ForAll long seed) {
    Random random = new Random(seed);
    Item plain = new Item();
    Item timed = new Item();
    plain.configuration = PLAIN;
    timed.configuration = TIMED;
    boolean namesLives = random.nextBoolean();
    List<Change> sent = new ArrayList<>();
    for (int step = 0; step < 24; step++) {
      Change change = next(random, step, plain.row.isDeleted());
      if (namesLives && random.nextInt(4) != 0) {
        change = new Change.OfLife(change, new Life(Version.of(1 + step / 8 + random.nextInt(2))));
      }
      sent.add(change);
      Cell was = timed.cell(RIGHTS);

      assertThat(timed.live(change)).as("%s", sent).isEqualTo(plain.live(change));
      Cell is = timed.cell(RIGHTS);
      assertThat(is.isRemnant() ? null : is.fields())
          .as("%s", sent)
          .isEqualTo(plain.cell(RIGHTS).fields());
      Version owed = plain.cell(RIGHTS).owed();
      assertThat(owed == null && is.hasLeftDebt() ? null : is.owed())
          .as("%s", sent)
          .isEqualTo(owed);
      // No query sees the hold of a value that waits for its item.
      AnyChangesTest.checkVersions(
          was.waitsForNextLife() ? was.withOwed(null) : was, is, sent.toString());

      Row once = timed.row;
      Row plainOnce = plain.row;
      timed.live(change);
      plain.live(change);
      assertThat(timed.row.equals(once))
          .as("a resend after %s takes %s to %s", sent, once, timed.row)
          .isEqualTo(plain.row.equals(plainOnce));
    }
  }

  /**
   * Only the timed group takes a deleted item's hold, and then shows a version that the other never
   * has.
   */
  private static Change next(Random random, int step, boolean isDeleted) {
    Version version = Version.of(1 + step / 3 + random.nextInt(3));
    Fields rights =
        Fields.of(random.nextInt(3) == 0 ? null : Instant.ofEpochSecond(step), "a studio");
    return switch (random.nextInt(13)) {
      case 0, 1 -> new Change.Delete(ID, 0, version);
      case 2, 3 -> new Change.Create(ID, 0, version, Fields.of("rye"));
      case 4 -> new Change.Announce(ID, RIGHTS, version);
      case 5 -> new Change.Remove(ID, RIGHTS, version);
      case 6 -> new Change.Fetched(ID, RIGHTS, Version.of(version.part(0) + 1), rights, version);
      case 7 ->
          isDeleted
              ? new Change.Announce(ID, RIGHTS, version)
              : new Change.Withhold(ID, RIGHTS, version, STAMP);
      case 8 -> new Change.Release(ID, RIGHTS, STAMP);
      case 9 -> new Change.Replay(new Change.Put(ID, RIGHTS, version, rights), STAMP);
      default -> new Change.Put(ID, RIGHTS, version, rights);
    };
  }
}
