package io.freshet.staging.shard;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteReader;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.staging.leader.LeaderReads;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader that reads just the groups that the notices name must end with what the row holds. */
class NoticesTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            moderation: {fields: {state: keyword}, hide_when: {state: [down]}}
            counts: {fields: {views: long}}
          """);
  private static final int COUNTS = 2;

  private final LoneShard lone = new LoneShard(1 << 20);

  @BeforeEach
  void configure() {
    lone.configure(ShardFormat.VERSION, CONFIGURATION);
    apply(put(CATALOG, 1, "old"), put(MODERATION, 2, "ok"), put(COUNTS, 7, 9L));
  }

  @Test
  void aCreationNamesTheTakedownThatItInherits() {
    apply(new Change.Delete(A, CATALOG, Version.of(3)), put(MODERATION, 4, "down"));
    long before = lone.shard.sequence();
    Fields title = Fields.of("new ".repeat(1000));
    apply(new Change.Create(A, CATALOG, Version.of(5), title));

    assertThat(noticesAfter(before, 1)).containsExactly("moderation 4", "catalog 5");
    assertThat(noticesAfter(before - 1, 2)).containsExactly("catalog 3");
    assertThat(lone.shard.wholeRow(A).cell(CATALOG).fields()).isEqualTo(title);
  }

  @Test
  void aDeleteThatAnImportOvertookNamesTheValuesThatItEnds() {
    lone.apply(
        ShardFormat.VERSION,
        LogEntry.newBuilder()
            .addBatches(LoneShard.batchOf(List.of(put(CATALOG, 5, "new"))).setBulk(true)));
    long before = lone.shard.sequence();
    apply(new Change.Delete(A, CATALOG, Version.of(3)));

    assertThat(lone.shard.wholeRow(A).cell(COUNTS).version()).isNull();
    assertThat(noticesAfter(before, 10)).containsExactly("counts 7", "catalog 5");
  }

  private void apply(Change... changes) {
    for (Change change : changes) {
      lone.apply(ShardFormat.VERSION, List.of(change));
    }
  }

  private List<String> noticesAfter(long sequence, int limit) {
    ReadRequest request = ReadRequest.newBuilder().setAfter(sequence).setLimit(limit).build();
    ByteReader in = new ByteReader(LeaderReads.notices(lone.shard, request).getPayload());
    List<String> notices = new ArrayList<>();
    while (in.hasMore()) {
      in.varint();
      in.sized();
      notices.add(
          CONFIGURATION.groups().get(in.varint32()).name() + " " + Version.readFrom(in).part(0));
    }
    return notices;
  }
}
