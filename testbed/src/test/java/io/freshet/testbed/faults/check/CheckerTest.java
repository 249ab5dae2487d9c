package io.freshet.testbed.faults.check;

import static io.freshet.testbed.faults.check.MadeUp.record;
import static io.freshet.testbed.faults.check.MadeUp.with;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Item.Pool;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.faults.history.Question.Kind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Each history is good until its last step, which breaks exactly one promise. */
class CheckerTest {
  private static final Item A = new Item("r", Pool.PLAIN, 0);
  private static final Item B = new Item("r", Pool.PLAIN, 1);
  private static final Item DOOMED = new Item("r", Pool.DOOMED, 0);
  private static final Item MODERATED = new Item("r", Pool.MODERATED, 0);
  private static final Item FOLLOWER = new Item("r", Pool.FOLLOWING, 0);
  private static final Item CREATOR = new Item("r", Pool.CREATOR, 0);

  private final MadeUp history = new MadeUp();

  @Test
  void findsALostWrite() {
    twoVersions().shows(staged(A), record(A, 2));
    history.breaks(Promise.DURABLE, () -> history.shows(staged(A), record(A, 1)));
  }

  @Test
  void allowsAnUnansweredWriteToLandOrNotUntilItIsSeen() {
    history.applied(Change.put(A, 1)).answered(Change.put(A, 2), Event.Answer.NONE);
    history.shows(staged(A), record(A, 1)).shows(get(A), record(A, 2));
    history.breaks(Promise.DURABLE, () -> history.shows(staged(A), record(A, 1)));
  }

  @Test
  void findsABulkRowThatWinsATieWithTheStream() {
    Change row = Change.versioned(Change.Kind.BULK, A, Group.CATALOG, 2);
    twoVersions().answered(row, "superseded", 2);
    history.breaks(Promise.BULK_LOSES, () -> history.applied(row));
  }

  @Test
  void findsAnAsOfRowOverALiveWriteAfterItsFence() {
    history.answered(Change.expect(A, 0, 1), "applied", 1);
    history.answered(Change.asOf(A, 2, "0.1", history.now(), history.now()), "applied", 2);
    Change late = Change.asOf(A, 3, "0.2", history.now() - 1, history.now() - 1);
    history.answered(Change.expect(A, 2, 4), "applied", 3);
    history.breaks(Promise.BULK_LOSES, () -> history.answered(late, "applied", 4));
  }

  @Test
  void findsAConflictOfAsOfRowsWhoseFencesDifferOnTheirShard() {
    long start = history.now();
    Event.Answer conflict = new Event.Answer("conflict", 1, 1, "1");
    history.answered(Change.asOf(A, 1, "0.4_1.7", start, start), "applied", 1);
    history.answered(Change.asOf(A, 2, "0.5_1.7", start, start), conflict);
    Change later = Change.asOf(A, 3, "0.4_1.8", start, start);
    history.breaks(Promise.TRUE_ANSWERS, () -> history.answered(later, conflict));
  }

  @Test
  void findsTheVersionOfATieThatThereWasNot() {
    history.applied(Change.versioned(Change.Kind.BULK, A, Group.CATALOG, 1));
    history.applied(Change.put(A, 1)).shows(get(A), afterTie(1)).applied(Change.put(A, 2));
    history.breaks(Promise.TRUE_ANSWERS, () -> history.shows(get(A), afterTie(2)));
  }

  @Test
  void findsAnOlderVersionOnlyAfterTheNewerReadHasEnded() {
    twoVersions().shows(get(A), record(A, 2));
    history.pass(Duration.ofMillis(-50)).shows(get(A), record(A, 1));
    history.breaks(Promise.MONOTONIC, () -> history.shows(get(A), record(A, 1)));
  }

  @Test
  void findsAFilterThatMissesWhatWasShown() {
    Question atLeastTwo = new Question(Kind.AT_LEAST, List.of(A), 2);
    twoVersions().finds(atLeastTwo, 0).shows(get(A), record(A, 2));
    history.breaks(Promise.MONOTONIC, () -> history.finds(atLeastTwo, 0));
  }

  @Test
  void findsAVersionThatAnEarlierFilterHadRuledOut() {
    twoVersions().shows(get(A), record(A, 1)).finds(new Question(Kind.BELOW, List.of(A), 2), 0);
    history.breaks(Promise.MONOTONIC, () -> history.shows(get(A), record(A, 1)));
  }

  @Test
  void findsACountThatFalls() {
    Question count = new Question(Kind.COUNT, List.of(A), 2);
    twoVersions().finds(count, 0).finds(count, 1);
    history.breaks(Promise.MONOTONIC, () -> history.finds(count, 0));
  }

  @Test
  void findsTwoVersionsAtOneCut() {
    Question search = new Question(Kind.BY_IDS, List.of(A), 0);
    String answer = "{\"hits\":[%s],\"total\":1,\"cut\":\"0.7\"}";
    twoVersions().read(search, 200, answer.formatted(record(A, 1)));
    history.breaks(
        Promise.EXACT_CUT, () -> history.read(search, 200, answer.formatted(record(A, 2))));
  }

  @Test
  void findsHitsOutOfOrder() {
    Question both = new Question(Kind.POOL, List.of(A, B), 0);
    twoVersions().applied(Change.put(B, 1)).finds(both, 2, record(A, 2), record(B, 1));
    history.breaks(Promise.TRUE_ANSWERS, () -> history.finds(both, 2, record(B, 1), record(A, 2)));
  }

  @Test
  void findsAVersionThatNobodyWrote() {
    twoVersions();
    history.breaks(Promise.TRUE_ANSWERS, () -> history.shows(get(A), record(A, 3)));
  }

  @Test
  void findsAStaleLookupUnderANewVersion() {
    history.applied(Change.put(A, 1)).applied(announce(A, Group.LABEL, 7));
    history.shows(get(A), with(record(A, 1), Group.LABEL, 7, Group.LABEL.fields(A, 7, false)));
    ObjectNode stale = with(record(A, 1), Group.LABEL, 7, Group.LABEL.fields(A, 6, false));
    history.breaks(Promise.NOT_OLDER_THAN_ANNOUNCED, () -> history.shows(get(A), stale));
  }

  @Test
  void findsAnItemThatComesBackAfterATakedown() {
    ObjectNode allowed =
        with(
            record(MODERATED, 1),
            Group.MODERATION,
            3,
            Group.MODERATION.fields(MODERATED, 3, false));
    history.applied(Change.put(MODERATED, 1)).applied(announce(MODERATED, Group.MODERATION, 3));
    history.applied(announce(MODERATED, Group.MODERATION, 4));
    history.shows(get(MODERATED), allowed).misses(get(MODERATED));
    history.breaks(Promise.MONOTONIC, () -> history.shows(get(MODERATED), allowed));
  }

  @Test
  void findsADeletedItemThatIsServedAgain() {
    deleted().shows(get(DOOMED), record(DOOMED, 1)).misses(get(DOOMED));
    history.breaks(Promise.STAYS_DELETED, () -> history.shows(get(DOOMED), record(DOOMED, 1)));
  }

  @Test
  void findsAWriteThatRevivesADeletedItem() {
    deleted().answered(Change.put(DOOMED, 10), "deleted", 9);
    history.breaks(Promise.STAYS_DELETED, () -> history.applied(Change.put(DOOMED, 11)));
  }

  @Test
  void findsAnItemOfABannedCreator() {
    history.applied(Change.put(FOLLOWER, 1)).applied(Change.put(CREATOR, 3));
    history.applied(Change.put(CREATOR, 4)).shows(get(FOLLOWER), follower(3));
    history.breaks(Promise.LINKS, () -> history.shows(get(FOLLOWER), follower(4)));
  }

  @Test
  void findsATokenThatDoesNotCoverTheFanOut() {
    history.applied(Change.put(FOLLOWER, 1)).applied(Change.put(CREATOR, 1));
    history.applied(Change.put(CREATOR, 2)).shows(get(FOLLOWER), follower(1));
    Question.Awaited rename =
        new Question.Awaited(new Lane(CREATOR, Group.CREATOR), Lane.settled(2), "t");
    history.breaks(
        Promise.WAIT_FOR, () -> history.shows(get(FOLLOWER).waitingFor(rename), follower(1)));
  }

  @Test
  void findsTwoWinnersOfOneExpect() {
    history.answered(Change.expect(A, 0, 1), "applied", 1).pass(Duration.ofMillis(-50));
    history.breaks(
        Promise.LINEARIZABLE, () -> history.answered(Change.expect(A, 0, 2), "applied", 1));
  }

  @Test
  void findsAConflictWithAnOutdatedVersion() {
    history
        .answered(Change.expect(A, 0, 1), "applied", 1)
        .answered(Change.expect(A, 1, 2), "applied", 2);
    history.answered(Change.expect(A, 0, 3), new Event.Answer("conflict", 2, 2));
    Event.Answer outdated = new Event.Answer("conflict", 1, 1);
    history.breaks(Promise.LINEARIZABLE, () -> history.answered(Change.expect(A, 0, 4), outdated));
  }

  @Test
  void findsARegisterValueOfAWriteThatLost() {
    history.applied(Change.put(A, 1)).answered(Change.expect(A, 0, 1), "applied", 1);
    history.answered(Change.expect(A, 0, 2), new Event.Answer("conflict", 1, 1));
    JsonNode loser = JsonMapper.shared().createObjectNode().put("value", 2);
    history.breaks(
        Promise.LINEARIZABLE,
        () -> history.shows(get(A), with(record(A, 1), Group.REGISTER, 1, loser)));
  }

  @Test
  void findsAnAddThatCountsTwice() {
    history.applied(Change.put(A, 1)).answered(Change.add(A, 1), Event.Answer.NONE);
    history.answered(Change.add(A, 1), "applied", 1);
    ObjectNode two = with(record(A, 1), Group.COUNTER, 2, Group.COUNTER.fields(A, 2, false));
    history.breaks(Promise.EXACT_COUNTERS, () -> history.shows(get(A), two));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true", "3, true", "4, false"})
  void addThatWasGivenUpMayHaveLandedOnce(long count, boolean isRight) {
    history.applied(Change.put(A, 1)).answered(Change.add(A, 1), "applied", 1);
    history.answered(Change.add(A, 2), "applied", 2);
    history.add((start, end) ->
        new Event.Write(
            Event.Write.ANY_NODE,
            start,
            end,
            List.of(Change.add(A, 3)),
            List.of(Event.Answer.NONE),
            ""));
    ObjectNode end =
        with(record(A, 1), Group.COUNTER, count, Group.COUNTER.fields(A, count, false));
    history.shows(last(Kind.STAGED), end).finds(last(Kind.BY_IDS), 1, end);
    assertThat(history.all().isEmpty()).isEqualTo(isRight);
  }

  @Test
  void findsAChangeThatTakesTooLongAlsoIfQueriesOnlyFail() {
    history.applied(Change.put(A, 1)).shows(get(A), record(A, 1)).applied(Change.put(A, 2));
    history.pass(Duration.ofSeconds(4)).read(get(A), 503, "");
    history.breaks(
        Promise.FRESH, () -> history.pass(Duration.ofSeconds(1)).shows(get(A), record(A, 2)));
  }

  @Test
  void findsAStaleReplyThatIsNotMarked() {
    history.applied(Change.put(A, 1)).applied(Change.put(A, 2)).pass(Duration.ofSeconds(4));
    history.shows(get(A), record(A, 1)).pass(Duration.ofSeconds(1));
    history.shows(get(A), record(A, 1).put("lagging", true));
    assertThat(history.broken()).doesNotContain(Promise.NOT_SILENTLY_STALE);

    assertThat(history.shows(get(A), naming("database")).broken())
        .contains(Promise.NOT_SILENTLY_STALE);
  }

  @Test
  void findsAnOverdueItemThatIsLeftOutWithoutAMark() {
    history.applied(Change.put(A, 1)).pass(Duration.ofSeconds(6)).misses(get(A));
    assertThat(history.broken()).contains(Promise.NOT_SILENTLY_STALE);
  }

  @Test
  void findsAStaleReplyThatNamesOnlyAnotherSource() {
    history.applied(Change.put(A, 1)).answered(Change.put(A, 2), Event.Answer.COMMITTED);
    history.pass(Duration.ofSeconds(11)).shows(get(A), naming("database"));
    assertThat(history.broken()).doesNotContain(Promise.NOT_SILENTLY_STALE);

    assertThat(history.shows(get(A), naming("broker")).broken())
        .contains(Promise.NOT_SILENTLY_STALE);
  }

  private static ObjectNode naming(String staleSource) {
    ObjectNode reply = record(A, 1);
    reply.putArray("stale_sources").add(staleSource);
    return reply;
  }

  @Test
  void findsAnInternalError() {
    history.breaks(Promise.RECOVERS, () -> history.read(get(A), 500, ""));
  }

  @Test
  void acceptsTheFinalStateOnlyOnceAllOfItWasRead() {
    twoVersions().shows(last(Kind.STAGED), record(A, 2));
    assertThat(history.all()).containsExactly(Promise.CONVERGES);
    assertThat(history.finds(last(Kind.BY_IDS), 1, record(A, 2)).all()).isEmpty();
  }

  @Test
  void findsAFinalRecordThatStayedStale() {
    twoVersions().shows(last(Kind.STAGED), record(A, 2)).finds(last(Kind.BY_IDS), 1, record(A, 1));
    assertThat(history.all()).contains(Promise.CONVERGES);
  }

  private MadeUp twoVersions() {
    return history.applied(Change.put(A, 1)).applied(Change.put(A, 2));
  }

  private MadeUp deleted() {
    return history
        .applied(Change.put(DOOMED, 1))
        .applied(Change.versioned(Change.Kind.DELETE, DOOMED, Group.CATALOG, 9));
  }

  private static Change announce(Item item, Group group, long version) {
    return Change.versioned(Change.Kind.ANNOUNCE, item, group, version);
  }

  private static ObjectNode follower(long creatorVersion) {
    JsonNode fields = Group.CREATOR.fields(CREATOR, creatorVersion, false);
    return with(record(FOLLOWER, 1), Group.CREATOR, List.of(1, creatorVersion), fields);
  }

  private static ObjectNode afterTie(long version) {
    return with(
        record(A, version),
        Group.CATALOG,
        List.of(version, 1),
        Group.CATALOG.fields(A, version, false));
  }

  private static Question get(Item item) {
    return new Question(Kind.GET, List.of(item), 0);
  }

  private static Question staged(Item item) {
    return new Question(Kind.STAGED, List.of(item), 0);
  }

  private static Question last(Kind kind) {
    return new Question(kind, List.of(A), 0, null, true);
  }
}
