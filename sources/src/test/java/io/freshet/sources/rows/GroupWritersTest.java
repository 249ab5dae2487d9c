package io.freshet.sources.rows;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.config.Configuration;
import org.junit.jupiter.api.Test;

class GroupWritersTest {
  private static final String QUALITY = ", quality: {fields: {score: double}}";

  @Test
  void groupThatAnOwnerWithoutLivesExposesIsRefusedWhenItIsAdded() {
    Configuration alone = with("", table("videos", ""));

    refused(alone, with(QUALITY, table("videos", "")), "reuses_ids: false");
    taken(alone, with(QUALITY, table("videos", ", reuses_ids: false")));
    taken(alone, with(QUALITY, table("videos", ", paths: {life: after.born}")));
    taken(
        alone,
        with(", verdict: {fields: {a: boolean}, hide_when: {a: true}}", table("videos", "")));
  }

  @Test
  void faultThatIsInForceRefusesNoUnrelatedChange() {
    Configuration exposed = with(QUALITY, table("videos", ""));

    taken(exposed, with(QUALITY, table("videos", ", unchecked: true, readers: 2")));
    taken(exposed, with(QUALITY.replace("double", "double, n: long"), table("videos", "")));
    refused(
        exposed, with(QUALITY + QUALITY.replace("quality", "rank"), table("videos", "")), "rank");
  }

  @Test
  void severalTablesOfOneGroupMustSayWhetherTheyShareIds() {
    Configuration two = with("", table("videos", "") + table("playlists", ""));
    String distinct = ", shared_ids: false";

    refused(null, two, "shared_ids");
    refused(null, with("", table("videos", distinct) + table("playlists", "")), "playlists");
    refused(null, with("", table("videos", ", tables: [eu.videos, us.videos]")), "shared_ids");
    refused(
        null, with("", table("videos", "").replace("topic: videos", "topic: [a, b]")), "shared");
    taken(null, with("", table("videos", distinct) + table("playlists", distinct)));
    taken(
        two,
        with(
            ", rank: {many: true, fields: {n: long}}",
            table("videos", "") + table("playlists", "")));
    refused(two, with("", table("videos", "") + table("playlists", "") + table("c", "")), "shared");
    assertThatCode(() -> GroupWriters.requireNoNewFault(null, two, false))
        .doesNotThrowAnyException();
  }

  @Test
  void secondWriterNeedsAVersionInCommon() {
    String plain = "  edits: {type: kafka, brokers: b, topic: edits, group: catalog}\n";
    String shared = ", shared_ids: true";
    String version = ", paths: {version: after.revision}";

    refused(null, with("", table("videos", "") + plain), "paths.version");
    taken(null, with("", table("videos", version) + plain));
    refused(null, with("", table("old", shared) + table("new", shared)), "paths.version");
    taken(null, with("", table("old", shared + version) + table("new", shared + version)));
  }

  private static void taken(Configuration present, Configuration next) {
    assertThatCode(() -> GroupWriters.requireNoNewFault(present, next, true))
        .doesNotThrowAnyException();
  }

  private static void refused(Configuration present, Configuration next, String words) {
    assertThatThrownBy(() -> GroupWriters.requireNoNewFault(present, next, true))
        .hasMessageContaining(words);
  }

  private static Configuration with(String groups, String sources) {
    return Configuration.parse(
        "owner: catalog\ngroups: {catalog: {fields: {title: text}}%s}\nsources:\n%s"
            .formatted(groups, sources));
  }

  private static String table(String name, String settings) {
    return "  %s: {type: kafka, brokers: b, topic: %1$s, group: catalog, format: debezium%s}\n"
        .formatted(name, settings);
  }
}
