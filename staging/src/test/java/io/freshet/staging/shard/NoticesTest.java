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
import io.freshet.staging.wire.NoticesQuestion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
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
            credits: {fields: {creator_id: keyword}}
            creator: {link: credits.creator_id, fields: {name: text}}
          """);
  private static final int COUNTS = 2;
  private static final int CREDITS = 3;

  private final LoneShard lone = new LoneShard(1 << 20);

  @BeforeEach
  void configure() {
    lone.configure(ShardFormat.VERSION, CONFIGURATION);
    apply(put(CATALOG, 1, "old"), put(MODERATION, 2, "ok"), put(COUNTS, 7, 9L));
  }

  @Test
  void aCreationNamesTheTakedownThatItInheritsAndTheValuesThatEnded() {
    apply(new Change.Delete(A, CATALOG, Version.of(3)), put(MODERATION, 4, "down"));
    long before = lone.shard.sequence();
    Fields title = Fields.of("new ".repeat(1000));
    apply(new Change.Create(A, CATALOG, Version.of(5), title));

    assertThat(noticesAfter(before, 1)).containsExactly("moderation 4", "counts 7", "catalog 5");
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

  @Test
  void aChangeNamesTheLinkedGroupThatItDatesUnlessItsAnswerIsToFollow() {
    long before = lone.shard.sequence();
    apply(put(CREDITS, 1, "ada"));
    assertThat(noticesAfter(before, 10)).containsExactly("credits 1");

    apply(new Change.Put(A, CREDITS, Version.of(2), Fields.EMPTY));
    assertThat(noticesAfter(before + 1, 10)).containsExactly("creator 2", "credits 2");

    apply(new Change.Announce(A, CREDITS, Version.of(3)));
    assertThat(noticesAfter(before + 2, 10)).containsExactly("creator 2", "credits 3");
  }

  @Test
  void aWriteThatLosesToACorrectionIsNoticedAtTheServedVersion() {
    long before = lone.shard.sequence();
    Change correction =
        new Change.Correct(
            A, CATALOG, Version.of(3), Fields.of("right"), before + 1, Version.of(9));
    for (Change row : List.of(put(CATALOG, 9, "wrong"), correction)) {
      lone.apply(
          ShardFormat.VERSION,
          LogEntry.newBuilder().addBatches(LoneShard.batchOf(List.of(row)).setBulk(true)));
    }
    apply(put(CATALOG, 2, "late"));

    assertThat(noticesAfter(before, 10)).containsExactly("catalog 9", "catalog 9", "catalog 9");
  }

  @Test
  void soAreAnAnnouncementAndADeleteThatFollowACorrection() {
    apply(put(CATALOG, 4, "wrong"));
    long before = lone.shard.sequence();
    apply(
        new Change.Correct(A, CATALOG, Version.of(2), Fields.of("right"), before, null),
        new Change.Announce(A, CATALOG, Version.of(3)),
        new Change.Delete(A, CATALOG, Version.of(4)));

    List<Version> versions =
        LongStream.rangeClosed(before, lone.shard.sequence())
            .mapToObj(sequence -> lone.shard.changes().entry(sequence).version())
            .toList();
    assertThat(versions).hasSize(4).isSorted();
  }

  private void apply(Change... changes) {
    for (Change change : changes) {
      lone.apply(ShardFormat.VERSION, List.of(change));
    }
  }

  private List<String> noticesAfter(long sequence, int limit) {
    NoticesQuestion request =
        NoticesQuestion.newBuilder().setAfter(sequence).setLimit(limit).build();
    ByteReader in = new ByteReader(LeaderReads.notices(lone.shard, request).getNotices());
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
