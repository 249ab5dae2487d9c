package io.freshet.staging.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasuresTest {
  private static final String OWNER =
      """
      owner: catalog
      groups:
        catalog: {fields: {creator: keyword}}
      """;
  private static final String ALL =
      OWNER
          + """
            blocks: {fields: {scope: keyword, country: keyword}, hide_when: {scope: [world]}}
            tags: {fields: {tag: keyword}}
            review: {fields: {state: keyword, note: text}, hide_when: {state: [down]}}
            rights: {fields: {state: keyword, ends: timestamp, note: text}, hide_when: {state: [down]}}
            author: {link: catalog.creator, fields: {name: text}}
          serve: {until: rights.ends}
          sources:
            blocks: {type: kafka, group: blocks, many: true}
            tags: {type: kafka, group: tags, many: true}
            review: {type: kafka, group: review}
          """;
  private static final ItemId A = ItemId.of("a");
  private static final int BLOCKS = 1;
  private static final int TAGS = 2;
  private static final int REVIEW = 3;
  private static final int RIGHTS = 4;
  private static final int AUTHOR = 5;

  private final Item item = new Item();

  @BeforeEach
  void configure() {
    item.configuration = Configuration.parse(ALL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childrenWhoseRowsExistReachTheNextItemWhole(boolean wholly) {
    Child block = Child.live("1", Version.of(1), Fields.of(null, "country", "DE"));
    Child tag = Child.live("1", Version.of(1), Fields.of(null, "baking"));
    deleteWith(children(BLOCKS, block), children(TAGS, tag));

    erase(A, wholly);
    createAgain();

    assertThat(ChildList.read(item.cell(BLOCKS).fields())).containsExactly(block);
    assertThat(ChildList.read(item.cell(TAGS).fields())).containsExactly(tag);
  }

  @Test
  void anExpiryStays() {
    Instant past = Instant.ofEpochSecond(1000);
    deleteWith(put(A, RIGHTS, 1, "ok", past, "secret"));

    erase(A, false);

    assertThat(item.cell(RIGHTS).fields()).isEqualTo(Fields.of("ok", past));
  }

  @Test
  void theNextItemOwesARowThatWasCutUntilItsSourceSendsItAgain() {
    deleteWith(put(A, REVIEW, 5, "ok", "adults"));

    erase(A, false);
    assertThat(item.cell(REVIEW).fields()).isEqualTo(Fields.of("ok"));
    createAgain();

    assertThat(item.cell(REVIEW).owed()).isEqualTo(Version.of(5));
    assertThat(item.live(put(A, REVIEW, 4, "ok", "older"))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(put(A, REVIEW, 5, "ok", "adults"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(REVIEW).owed()).isNull();
    assertThat(item.cell(REVIEW).fields()).isEqualTo(Fields.of("ok", "adults"));
  }

  @Test
  void aPassLeavesTheNextItemsRowThatCameBeforeTheDelete() {
    item.live(Item.event(put(A, 0, 1, "c"), at(10)));
    item.live(Item.event(put(A, REVIEW, 5, "ok", "of the next"), at(30)));
    item.live(Item.event(new Change.Delete(A, 0, Version.of(2)), at(20)));

    erase(A, false);

    assertThat(item.cell(REVIEW).fields()).isEqualTo(Fields.of("ok", "of the next"));
  }

  @Test
  void aRemovedGroupsParentGoesOnlyWhenItIsSaidToBeDeleted() {
    ItemId author = Parents.id(AUTHOR, "c".getBytes(UTF_8));
    item.live(put(author, AUTHOR, 1, "secret"));
    Row alive = item.row;

    erase(author, true);
    removeAllButTheOwner();
    erase(author, false);
    assertThat(item.row).isEqualTo(alive);

    erase(author, true);
    assertThat(item.cell(AUTHOR).fields()).isEqualTo(Fields.EMPTY);
    assertThat(item.cell(AUTHOR).hasRow()).isFalse();
  }

  @Test
  void aLivingItemKeepsARemovedGroupJustWhileARollbackCanBringItBack() {
    item.live(put(A, 0, 1, "c"));
    item.live(put(A, REVIEW, 1, "ok", "note"));
    removeAllButTheOwner();

    erase(A, false);
    assertThat(item.cell(REVIEW).fields()).isEqualTo(Fields.of("ok", "note"));

    item.configuration = item.configuration.next(OWNER + "  more: {fields: {n: long}}\n").next();
    erase(A, false);
    assertThat(item.cell(REVIEW).fields()).isEqualTo(Fields.EMPTY);
    assertThat(item.cell(0).fields()).isEqualTo(Fields.of("c"));
  }

  @Test
  void theBlocksOfARemovedGroupKeepTheirKeys() {
    deleteWith(children(BLOCKS, Child.live("1", Version.of(1), Fields.of(null, "world", "DE"))));
    removeAllButTheOwner();

    erase(A, false);

    assertThat(ChildList.read(item.cell(BLOCKS).fields()))
        .containsExactly(Child.live("1", Version.of(1), Fields.of(null, "world")));
  }

  private static Change.Place at(long position) {
    return new Change.Place(1, position, position, position);
  }

  private static Change put(ItemId id, int group, long version, Object... values) {
    return new Change.Put(id, group, Version.of(version), Fields.of(values));
  }

  private static Change children(int group, Child child) {
    return ChildRulesTest.some(group, child);
  }

  private void deleteWith(Change... others) {
    item.live(put(A, 0, 1, "c"));
    List.of(others).forEach(item::live);
    item.live(new Change.Delete(A, 0, Version.of(2)));
  }

  private void createAgain() {
    item.live(new Change.Create(A, 0, Version.of(3), Fields.of("c")));
  }

  private void removeAllButTheOwner() {
    item.configuration =
        Transition.retire(Transition.switchOver(item.configuration.next(OWNER).next()));
  }

  /** A second erasure must find nothing, or every pass would write the row. */
  private void erase(ItemId id, boolean wholly) {
    item.row = erased(id, wholly);
    item.sequence = item.row.sequence();
    assertThat(erased(id, wholly)).isEqualTo(item.row);
  }

  private Row erased(ItemId id, boolean wholly) {
    return new Erasures(
            item.configuration,
            item.row,
            _ -> Fields.EMPTY,
            item.sequence + 1,
            item.edition,
            wholly)
        .erased(id);
  }
}
