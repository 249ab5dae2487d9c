package io.freshet.testbed.faults.check;

import static io.freshet.testbed.faults.history.Reader.MODERATOR;
import static io.freshet.testbed.faults.history.Reader.PARTNER;
import static io.freshet.testbed.faults.history.Reader.STUDIO;
import static io.freshet.testbed.faults.history.Reader.VIEWER;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Angle;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Reader;
import io.freshet.testbed.faults.history.Reel;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Plants a violation of each promise of the workload {@code sight} in a history that was good. */
class SightCheckTest {
  private static final String ID = Reel.IDS.getFirst();

  private final MadeUp history = new MadeUp();
  private long steps;

  @ParameterizedTest
  @ValueSource(ints = {4, 7, 9, 10})
  void findsAViewerWhoSeesWhatIsBannedScheduledTakenDownOrExpired(int step) {
    takeUpTo(step);
    gets(MODERATOR, record(MODERATOR, step));
    history.breaks(Promise.SIGHT, () -> gets(VIEWER, record(VIEWER, step)));
  }

  @Test
  void findsAHiddenItemThatIsNotMarked() {
    takeUpTo(9);
    history.breaks(Promise.SIGHT, () -> gets(MODERATOR, record(MODERATOR, 9).without("hidden")));
  }

  @Test
  void findsAFieldOutsideTheKeysList() {
    takeUpTo(2);
    ObjectNode record = record(PARTNER, 2);
    gets(PARTNER, record);
    record.withObject("/groups/reel/fields").put("studio", "ours");
    history.breaks(Promise.SIGHT, () -> gets(PARTNER, record));
  }

  @Test
  void findsAnItemOutsideTheKeysFilterInTheFeed() {
    takeUpTo(2);
    look(STUDIO, Angle.FEED, 200, "{'entries': [" + record(STUDIO, 2) + "]}");
    takeUpTo(3);
    history.breaks(
        Promise.SIGHT,
        () -> look(STUDIO, Angle.FEED, 200, "{'entries': [" + record(STUDIO, 3) + "]}"));
  }

  @Test
  void findsAFeedThatLacksAnAcknowledgedBan() {
    String page = "{'entries': [" + record(PARTNER, 3) + "]}";
    takeUpTo(3);
    look(PARTNER, Angle.FEED, 200, page);
    takeUpTo(4);
    history.breaks(Promise.MONOTONIC, () -> look(PARTNER, Angle.FEED, 200, page));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "VIEWER | FACET | {'facets': {'reel.mark': {'buckets': [{'value': 'reel-0@9', 'count': 1}]}}}",
        "VIEWER | OPENSEARCH | {'aggregations': {'all': {'marks': {'buckets': [{'key': 'reel-0@9', 'doc_count': 1}]}}}}",
        "VIEWER | WORDS | {'hits': [], 'total': 1}",
        "VIEWER | FEED | {'entries': []}",
        "PARTNER | WORDS_OF_DEAL | {'hits': [], 'total': 1}",
        "PARTNER | SORT_BY_DEAL | {'hits': []}"
      })
  void findsALeakInAReplyWithoutRecords(Reader reader, Angle angle, String reply) {
    takeUpTo(9);
    history.breaks(Promise.SIGHT, () -> look(reader, angle, 200, reply));
  }

  @Test
  void findsASuggestionOfAWordThatAModeratorSawTakenDown() {
    String reply = "{'suggestion': '" + Reel.word(ID) + "'}";
    takeUpTo(9);
    look(VIEWER, Angle.SUGGESTION, 200, reply);
    gets(MODERATOR, record(MODERATOR, 9));
    history.breaks(Promise.MONOTONIC, () -> look(VIEWER, Angle.SUGGESTION, 200, reply));
  }

  @Test
  void findsAModeratorWhoSeesAnItemAfterItsDelete() {
    takeUpTo(12);
    gets(MODERATOR, record(MODERATOR, 11));
    look(MODERATOR, Angle.GET, 404, "{}");
    history.breaks(Promise.MONOTONIC, () -> gets(MODERATOR, record(MODERATOR, 11)));
  }

  @Test
  void findsAModeratorWhoMissesAHiddenItem() {
    takeUpTo(9);
    gets(VIEWER, record(VIEWER, 8));
    look(VIEWER, Angle.WORDS, 200, "{'hits': []}");
    history.breaks(Promise.MONOTONIC, () -> look(MODERATOR, Angle.WORDS, 200, "{'hits': []}"));
  }

  @ParameterizedTest
  @CsvSource({"deal, TOGETHER", "digest, DERIVED", "network, LINKS"})
  void findsAGroupOfAnEarlierStep(String group, Promise promise) {
    takeUpTo(8);
    ObjectNode record = record(VIEWER, 8);
    gets(VIEWER, record);
    record.withObjectProperty("groups").set(group, record(VIEWER, 3).at("/groups/" + group));
    history.breaks(promise, () -> gets(VIEWER, record));
  }

  @Test
  void findsATakedownThatIsOverdueWithNoMark() {
    takeUpTo(9);
    history.pass(Duration.ofSeconds(6));
    gets(VIEWER, record(VIEWER, 8).put("lagging", true));
    history.breaks(Promise.NOT_SILENTLY_STALE, () -> gets(VIEWER, record(VIEWER, 8)));
  }

  @ParameterizedTest
  @CsvSource({"36, 39", "41, 44", "36, 40"})
  void findsATimeThatGoesBackRunsAheadOrKeepsAnExpiredItem(int first, int last) {
    history.pass(Duration.ofSeconds(10));
    isOn(37, 40, false);
    history.breaks(Promise.TIMES, () -> isOn(first, last, false));
  }

  @Test
  void findsATimeThatReturnsWithTheClocks() {
    history.add((start, end) -> new Event.Act(start, end, Event.Act.MOST_CLOCKS_AHEAD, List.of()));
    isOn(77, 80, false);
    history.pass(Duration.ofSeconds(10)).breaks(Promise.TIMES, () -> isOn(37, 40, false));
  }

  @Test
  void findsATimeThatStandsStillWithNoMark() {
    history.pass(Duration.ofSeconds(16));
    isOn(37, 40, true);
    history.breaks(Promise.NOT_SILENTLY_STALE, () -> isOn(37, 40, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsAnErasureThatLeftBytesOrLiftedTheDelete(boolean bytes) {
    List<String> ids = List.of("a");
    List<String> files = bytes ? List.of("raft/log") : List.of();
    List<String> served = bytes ? List.of() : ids;
    history.add((start, end) -> new Event.Erased(start, end, ids, List.of(), List.of()));
    history.breaks(
        Promise.ERASED,
        () -> history.add((start, end) -> new Event.Erased(start, end, ids, files, served)));
  }

  private void takeUpTo(long last) {
    while (steps < last) {
      Reel reel = new Reel(ID, ++steps);
      history.add((start, end) -> new Event.ReelStep(start, end, reel, List.of("applied"), false));
    }
  }

  private static ObjectNode record(Reader reader, long step) {
    Reel reel = new Reel(ID, step);
    ObjectNode record = JsonMapper.shared().createObjectNode().put("id", ID);
    reader
        .partOf(reel)
        .forEachEntry(
            (group, fields) -> record.withObject("/groups/" + group).set("fields", fields));
    return record.put("hidden", reel.isHidden());
  }

  private void gets(Reader reader, ObjectNode record) {
    look(reader, Angle.GET, 200, record.toString());
  }

  private void look(Reader reader, Angle angle, int status, String reply) {
    Event.Look.Request request = new Event.Look.Request(reader, angle, ID, reader.maySeeHidden());
    String body = reply.replace('\'', '"');
    history.add((start, end) -> new Event.Look(0, start, end, request, status, body, false));
  }

  private void isOn(long first, long last, boolean lagging) {
    List<Long> open = LongStream.rangeClosed(first, last).boxed().toList();
    history.add((start, end) ->
        new Event.WhatIsOn(0, start, end, Duration.ofNanos(end), null, open, lagging));
  }
}
