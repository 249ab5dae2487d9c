package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LinkRulesTest {
  private static final GroupSpec CREATOR =
      requireNonNull(
          Configuration.parse(
                  """
                  owner: catalog
                  groups:
                    catalog: {fields: {creator_id: keyword}}
                    creator: {link: catalog.creator_id, serve_stale: true, fields: {state: keyword}}
                  """)
              .group("creator"));

  private final LinkRules rules = new LinkRules(Edition.CURRENT);
  private Row item = Row.EMPTY;
  private long sequence;

  private Fields largeValue(int group) {
    throw new AssertionError("group " + group + " has none");
  }

  private Row parent(long version, String state, @Nullable Version owed) {
    return Row.EMPTY.with(
        new Cell(CREATOR.id(), ++sequence, Version.of(version), owed, false, 0, Fields.of(state)));
  }

  private Cell take(@Nullable Cell cell) {
    item = item.with(requireNonNull(cell));
    return cell;
  }

  private void setLinksVersion(Version version) {
    take(new Cell(0, ++sequence, version, null, false, 0, Fields.of("some creator")));
  }

  private Cell relink(long version) {
    setLinksVersion(Version.of(version));
    return take(rules.relinked(item, CREATOR, true, false, ++sequence));
  }

  private Cell read(Row parent) {
    Version owed = requireNonNull(item.cell(CREATOR.id()).owed());
    return take(rules.answered(item, this::largeValue, CREATOR, owed, parent, ++sequence));
  }

  private Cell spread(Row parent) {
    return take(rules.spread(item, this::largeValue, CREATOR, parent, ++sequence));
  }

  @Test
  void aBanThatIsFollowedByAnAnnouncementSpreadsWithIt() {
    relink(7);
    read(parent(1, "ok", null));

    Cell cell = spread(parent(2, "banned", Version.of(3)));

    assertThat(cell.fields()).isEqualTo(Fields.of("banned"));
    assertThat(cell.version()).isEqualTo(Version.of(7, 2));
    assertThat(cell.owed()).isEqualTo(Version.of(7, 3));
    assertThat(spread(parent(3, "ok", null)).version()).isEqualTo(Version.of(7, 3));
  }

  @Test
  void theSpreadOfAnAnnouncedValuePaysTheItemsThatWaitedForIt() {
    relink(7);
    read(parent(1, "ok", null));
    spread(parent(1, "ok", Version.of(2)));

    assertThat(spread(parent(2, "new", null)).owed()).isNull();
  }

  @Test
  void anItemThatMovesKeepsNothingOfItsFormerParentAndTakesTheStoredValueOfAnOwedOne() {
    relink(7);
    read(parent(9, "ok", null));

    assertThat(relink(8).fields()).isNull();
    Cell cell = read(parent(1, "banned", Version.of(2)));

    assertThat(cell.fields()).isEqualTo(Fields.of("banned"));
    assertThat(cell.owed()).isEqualTo(Version.of(8, 2));
  }

  @Test
  void aSpreadThatMayBeOlderThanTheLinkDoesNotStandForItsRead() {
    Row older = parent(1, "ok", null);
    Row newer = parent(2, "banned", null);
    Version owed = requireNonNull(relink(7).owed());

    assertThat(spread(newer).owed()).isEqualTo(owed);
    assertThat(rules.answered(item, this::largeValue, CREATOR, owed, older, ++sequence)).isNull();
  }

  @Test
  void aVersionRisesAndEndsInTheParentsWithoutGrowing() {
    relink(7);
    Version shown = read(parent(4, "ok", null)).version();
    setLinksVersion(Version.of(7, 1));

    for (long version = 5; version < 50; version++) {
      Version next = requireNonNull(spread(parent(version, "ok", null)).version());
      assertThat(next).isGreaterThan(shown);
      assertThat(next.lastPart()).isEqualTo(version);
      assertThat(next.size()).isEqualTo(4);
      shown = next;
    }
  }

  @Test
  void aVersionThatHasGrownBecomesShortAgain() {
    Version grown = Version.of(7, 4);
    for (int part = 0; part < 300; part++) {
      grown = grown.append(Version.of(1));
    }

    assertThat(new JoinedVersions(Version.of(7, 1), Version.of(305)).above(grown))
        .isEqualTo(Version.of(7, 4, 1, 305));
    assertThat(new JoinedVersions(Version.of(7, 1), Version.of(0)).above(grown))
        .isEqualTo(Version.of(7, 4, 2, 0));
  }
}
