package io.freshet.server.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Parents;
import io.freshet.testbed.sources.MemoryStaging;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrphansTest {
  private static final String KEPT =
      """
      owner: a
      groups:
        a: {fields: {by: keyword, at: keyword}}
        unwritten: {link: a.by, fields: {n: long}}
      """;
  private static final String REMOVED = "  creator: {link: a.by, fields: {name: text}}\n";
  private static final ItemId ADA = ItemId.of("ada");

  @ParameterizedTest
  @CsvSource({
    "by, name, true, true",
    "by, badge, false, true",
    "at, name, false, true",
    "at, badge, false, false"
  })
  void aParentEndsWithItsNamesakeInALaterGroup(
      String link, String field, boolean inAPass, boolean ifNamed) throws InterruptedException {
    String later = "  later: {link: a.%s, fields: {%s: text}}\n".formatted(link, field);
    Configuration first = Configuration.parse(KEPT + REMOVED + later);
    Staging staging = new MemoryStaging(() -> first);
    List<Change> writes =
        List.of(
            new Change.Put(ADA, 2, Version.of(1), Fields.of("Ada")),
            new Change.Put(ADA, 3, Version.of(1), Fields.EMPTY));
    staging
        .write(first, Origin.live("test"), writes.stream().map(Parents::address).toList())
        .join();
    ItemId id = Parents.id(2, ADA.utf8());
    List<Staging.Item> creator = List.of(new Staging.Item(id, staging.read(id).join()));

    Orphans orphans =
        new Orphans(
            staging, Transition.retire(Transition.switchOver(first.next(KEPT + later).next())));

    assertThat(orphans.among(creator)).isEqualTo(creator);
    assertThat(orphans.ended(creator, /* isNamed= */ false)).hasSize(inAPass ? 1 : 0);
    assertThat(orphans.ended(creator, /* isNamed= */ true)).hasSize(ifNamed ? 1 : 0);
  }
}
