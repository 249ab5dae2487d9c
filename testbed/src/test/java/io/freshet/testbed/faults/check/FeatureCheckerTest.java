package io.freshet.testbed.faults.check;

import static io.freshet.testbed.faults.check.MadeUp.record;
import static io.freshet.testbed.faults.check.MadeUp.with;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Event.Fed.Part;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Item.Pool;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.faults.history.Question.Kind;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** As {@link CheckerTest}, for the promises of each {@link Feature}. */
class FeatureCheckerTest {
  private static final Item A = new Item("r", Pool.STITCHED, 0);
  private static final Item B = new Item("r", Pool.STITCHED, 1);
  private static final Question GET = new Question(Kind.GET, List.of(A), 0);

  private final MadeUp history = new MadeUp().applied(Change.put(A, 1));

  @Test
  void findsNodesThatRankDifferentlyAtOneCut() {
    ranks("0.1", "a 2", "b 1");
    ranks("0.2", "b 2", "a 1");
    ranks("0.2", "b 2", "a 1");
    history.breaks(Promise.SAME_HITS, () -> ranks("0.1", "b 2", "a 1"));
  }

  private void ranks(String cut, String... hits) {
    history.add(
        (start, end) -> new Event.Ranking(0, start, end, "rye", cut, List.of(hits), false, false));
  }

  @Test
  void provisionalScoresExcuseAnOrderAndNoLostHit() {
    ranksProvisionally(false, "b 3", "a 2");
    ranks("0.1", "a 2", "b 1");
    history.breaks(Promise.SAME_HITS, () -> ranksProvisionally(false, "a 2"));
  }

  @Test
  void findsProvisionalScoresInASettledCluster() {
    history.breaks(Promise.SAME_HITS, () -> ranksProvisionally(true, "a 2"));
  }

  private void ranksProvisionally(boolean last, String... hits) {
    history.add(
        (start, end) -> new Event.Ranking(1, start, end, "rye", "0.1", List.of(hits), true, last));
  }

  @Test
  void findsOldTokensBesideANewStory() {
    twoStories().shows(GET, told(1, 1));
    history.breaks(Promise.DERIVED, () -> history.shows(GET, told(2, 1)));
  }

  @Test
  void findsAnOldEmbeddingUnderTheNewVersion() {
    ObjectNode stale =
        with(told(2, 2), Group.EMBEDDING, List.of(2, 0), Group.EMBEDDING.fields(A, 1, false));
    twoStories().breaks(Promise.DERIVED, () -> history.shows(GET, stale));
  }

  @Test
  void findsATokenFilterThatMissesWhatWasShown() {
    Question byToken = new Question(Kind.TOKEN, List.of(A), 2);
    twoStories().finds(byToken, 0).shows(GET, told(2, 2));
    history.breaks(Promise.MONOTONIC, () -> history.finds(byToken, 0));
  }

  @Test
  void findsAScoreThatComesFromAnotherVector() {
    Question nearFirst = new Question(Kind.NEAR, List.of(A), 1);
    twoStories().finds(nearFirst, 1, told(1, 1).put("score", 1.0));
    history.breaks(
        Promise.NEIGHBOURS, () -> history.finds(nearFirst, 1, told(2, 2).put("score", 1.0)));
  }

  @Test
  void findsARowOfTheDatabaseThatGoesBackUnderAHigherVersion() {
    commit(Group.TABLE, 1).shows(GET, row(List.of(1, 500, 1), 1));
    commit(Group.TABLE, 2).shows(GET, row(List.of(1, 600, 1), 2));
    history.breaks(Promise.MONOTONIC, () -> history.shows(GET, row(List.of(2, 0, 0), 1)));
  }

  @Test
  void findsAnEventThatAConnectorNeverBrings() {
    history.shows(GET, record(A, 1));
    commit(Group.TOPIC, 1).shows(new Question(Kind.STAGED, List.of(A), 0), record(A, 1));
    history.breaks(
        Promise.FRESH, () -> history.pass(Duration.ofSeconds(5)).shows(GET, record(A, 1)));
  }

  @Test
  void findsABadEventThatIsDropped() {
    List<String> sent = List.of("<1>", "<2>");
    history.add((from, to) -> new Event.Letters(from, to, sent, List.of("'<2>'", "'<1>'")));
    history.breaks(
        Promise.DEAD_LETTERS,
        () -> history.add((from, to) -> new Event.Letters(from, to, sent, List.of("'<1>'"))));
  }

  @Test
  void findsAnItemThatPagesRepeatOrSkip() {
    walk(A, B);
    history.breaks(Promise.PAGING, () -> walk(A, B, A));
    assertThat(
            new MadeUp()
                .add((from, to) -> new Event.Walk(from, to, "", List.of(A), List.of()))
                .broken())
        .containsExactly(Promise.PAGING);
  }

  @Test
  void findsARecordOfTheFeedThatLacksAnAcknowledgedWrite() {
    fed(Part.PAGE, record(A, 1)).applied(Change.put(A, 2));
    history.breaks(Promise.FEED, () -> fed(Part.PAGE, record(A, 1)));
  }

  @Test
  void findsAFeedThatSkipsAnItem() {
    ObjectNode visible = record(A, 1).put("visibility", "visible");
    history.applied(Change.put(B, 1));
    fed(Part.LAST_RECORDS, visible, record(B, 1).put("visibility", "visible"));
    history.breaks(Promise.FEED, () -> fed(Part.LAST_RECORDS, visible));
  }

  @Test
  void findsAFeedThatSkipsTheLastNotice() {
    ObjectNode notice =
        JsonMapper.shared().createObjectNode().put("id", A.toString()).put("group", "catalog");
    history.applied(Change.put(A, 2));
    fed(Part.LAST_NOTICES, notice.deepCopy().put("version", 2));
    history.breaks(Promise.FEED, () -> fed(Part.LAST_NOTICES, notice.put("version", 1)));
  }

  @Test
  void findsAnImportThatReturnsTooSoon() {
    Item filed = new Item("r", Pool.FILED, 0);
    history.answered(
        Change.versioned(Change.Kind.BULK, filed, Group.CATALOG, 1), Event.Answer.IMPORTED);
    history.breaks(
        Promise.IMPORT, () -> history.finds(new Question(Kind.IMPORTED, List.of(filed), 1), 0));
  }

  @Test
  void findsAddsOfOneWriterOutOfOrder() {
    history.answered(Change.add(A, 2), "applied", 1);
    history.breaks(Promise.CLIENT_ORDER, () -> history.answered(Change.add(A, 1), "applied", 2));
  }

  @Test
  void findsARestoreThatLacksAWriteFromBeforeTheLastWholeBackup() {
    backUp(true).applied(Change.put(A, 2));
    backUp(false);
    restore(record(A, 1), 1);
    history.breaks(Promise.BACKUP, () -> backUp(true));
  }

  @Test
  void findsARestoredRowThatIsNotServed() {
    backUp(true).breaks(Promise.BACKUP, () -> restore(record(A, 1), 0));
  }

  @Test
  void findsAnAddThatCountsAgainAfterARestore() {
    Event.Write resend =
        new Event.Write(
            0, 0, 0, List.of(Change.add(A, 1)), List.of(new Event.Answer("applied", 2, 0)), "");
    backUp(true).breaks(Promise.BACKUP, () -> restore(record(A, 1), 1, resend));
  }

  @Test
  void findsAKeyThatOutlivesItsRevocation() {
    history.add((from, to) -> new Event.KeyChange(from, to, "k", true));
    useKey(null, 200).pass(Duration.ofSeconds(2));
    history.breaks(Promise.KEYS, () -> useKey(null, 200));
  }

  @Test
  void excusesARevokedKeyOnlyUntil30SecondsAfterAFault() {
    history.add((from, to) -> new Event.Act(from, to, "isolate", List.of(0)));
    history
        .add((from, to) -> new Event.KeyChange(from, to, "k", true))
        .pass(Duration.ofSeconds(30));
    useKey(null, 200).pass(Duration.ofSeconds(2));
    history.breaks(Promise.KEYS, () -> useKey(null, 200));
  }

  @Test
  void findsAKeyThatIsLost() {
    history.add((from, to) -> new Event.KeyChange(from, to, "k", false));
    useKey(null, 401).pass(Duration.ofSeconds(2));
    history.breaks(Promise.KEYS, () -> useKey(null, 401));
  }

  @Test
  void findsAKeyThatDoesMoreThanItsRole() {
    useKey("/v1/backup", 403).breaks(Promise.KEYS, () -> useKey("/v1/backup", 200));
  }

  private MadeUp twoStories() {
    return history
        .applied(Change.versioned(Change.Kind.PUT, A, Group.STORY, 1))
        .applied(Change.versioned(Change.Kind.PUT, A, Group.STORY, 2));
  }

  private static ObjectNode told(long story, long derived) {
    ObjectNode record = with(record(A, 1), Group.STORY, story, Group.STORY.fields(A, story, false));
    for (Group group : List.of(Group.TOKENS, Group.EMBEDDING)) {
      with(record, group, List.of(derived, 0), group.fields(A, derived, false));
    }
    return record;
  }

  private MadeUp commit(Group group, long version) {
    return history.answered(
        Change.versioned(Change.Kind.PUT, A, group, version), Event.Answer.COMMITTED);
  }

  private static ObjectNode row(List<Integer> version, long rank) {
    return with(record(A, 1), Group.TABLE, version, Group.TABLE.fields(A, rank, false));
  }

  private void walk(Item... seen) {
    history.add((from, to) -> new Event.Walk(from, to, "", List.of(A, B), List.of(seen)));
  }

  private MadeUp fed(Part part, JsonNode... entries) {
    return history.add((from, to) -> new Event.Fed(from, to, part, List.of(entries)));
  }

  private MadeUp backUp(boolean whole) {
    return history.add((from, to) -> new Event.Backup(from, to, whole, ""));
  }

  private void restore(ObjectNode row, int hits, Event.Write... resends) {
    Question staged = new Question(Kind.STAGED, List.of(A), 0);
    Question search = new Question(Kind.BY_IDS, List.of(A), 0);
    String found = "{\"hits\":[%s]}".formatted(hits == 0 ? "" : row);
    history.add((from, to) ->
        new Event.Restored(
            from,
            to,
            List.of(
                new Event.Read(0, from, to, staged, 200, row.toString()),
                new Event.Read(0, from, to, search, 200, found)),
            List.of(resends)));
  }

  private MadeUp useKey(@Nullable String beyondRole, int status) {
    return history.add((from, to) -> new Event.KeyUse(0, from, to, "k", beyondRole, status));
  }
}
