package io.freshet.staging.rules;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.CONFLICT;
import static io.freshet.model.Outcome.DUPLICATE;
import static io.freshet.model.Outcome.SUPERSEDED;
import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.ENGAGEMENT;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.TOKENS;
import static io.freshet.staging.Fixtures.once;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import org.junit.jupiter.api.Test;

/** A lookup's reply, which may be ahead of its stream. */
class FetchesTest {
  private final Item item = new Item();

  private Outcome fetched(int group, long announced, long version, String value) {
    return item.live(
        new Change.Fetched(A, group, Version.of(version), Fields.of(value), Version.of(announced)));
  }

  private Outcome delete(long version) {
    return item.live(new Change.Delete(A, CATALOG, Version.of(version)));
  }

  private Outcome create(long version) {
    return item.live(new Change.Create(A, CATALOG, Version.of(version), Fields.of("new")));
  }

  @Test
  void deleteThatALookupOvertookStillEndsItsItem() {
    item.live(put(CATALOG, 4, "old"));
    item.live(put(MODERATION, 1, "taken_down"));
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1000L), once(1)));
    fetched(CATALOG, 5, 7, "new");
    assertThat(delete(6)).isEqualTo(APPLIED);
    assertThat(create(7)).isEqualTo(DUPLICATE);
    assertThat(item.cell(CATALOG).fields()).isEqualTo(Fields.of("new"));
    assertThat(item.cell(ENGAGEMENT).version()).isNull();
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("taken_down"));
    assertThat(item.cell(TOKENS).owed()).isNotNull();

    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(2)));
    assertThat(delete(6)).isEqualTo(SUPERSEDED);
    assertThat(item.cell(ENGAGEMENT).fields()).isEqualTo(Fields.of(1L));
  }

  @Test
  void deleteThatItsStreamHasPassedEndsNothing() {
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1)));
    item.live(put(CATALOG, 4, "old"));
    fetched(CATALOG, 5, 9, "new");
    fetched(CATALOG, 7, 9, "new");
    assertThat(delete(6)).isEqualTo(SUPERSEDED);
    assertThat(item.cell(ENGAGEMENT).fields()).isEqualTo(Fields.of(1L));
  }

  @Test
  void floorIsWhatTheStreamHadReached() {
    item.configuration =
        Configuration.parse("{owner: a, groups: {a: {fields: {f: text}}, b: {fields: {f: text}}}}");
    fetched(1, 3, 4, "of the next item");
    delete(1);
    create(2);
    assertThat(item.live(put(1, 3, "of the deleted item"))).isEqualTo(SUPERSEDED);
    assertThat(item.bulk(put(1, 4, "of an export"))).isEqualTo(SUPERSEDED);
    assertThat(item.live(new Change.Announce(A, 1, Version.of(3)))).isEqualTo(SUPERSEDED);
    assertThat(item.live(new Change.Announce(A, 1, Version.of(4)))).isEqualTo(APPLIED);
    assertThat(fetched(1, 4, 4, "of the next item")).isEqualTo(APPLIED);
    assertThat(item.cell(1).version()).isEqualTo(Version.of(4, 1));
  }

  @Test
  void replyLiftsNoImportedTakedownAtItsVersion() {
    item.bulk(put(MODERATION, 7, "taken_down"));
    assertThat(fetched(MODERATION, 7, 7, "ok")).isEqualTo(CONFLICT);
    assertThat(fetched(MODERATION, 7, 8, "ok")).isEqualTo(APPLIED);
  }

  @Test
  void oldDeleteErasesNothingThatMayBeTheLivingItems() {
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1)));
    fetched(CATALOG, 1, 3, "a first value");
    assertThat(delete(2)).isEqualTo(SUPERSEDED);
    assertThat(item.cell(ENGAGEMENT).fields()).isEqualTo(Fields.of(1L));
  }

  @Test
  void oldDeleteErasesNothingOfAnItemThatWasFirstImported() {
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1)));
    item.bulk(put(CATALOG, 8, "imported"));
    fetched(CATALOG, 3, 20, "ahead");
    assertThat(delete(4)).isEqualTo(SUPERSEDED);
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(2)));
    assertThat(delete(10)).isEqualTo(APPLIED);
    assertThat(item.cell(ENGAGEMENT).fields()).isEqualTo(Fields.of(2L));
  }
}
