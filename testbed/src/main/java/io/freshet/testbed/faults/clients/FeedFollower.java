package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Shown;
import io.freshet.testbed.load.Http;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Follows both feeds from their start, through one node after another, as a sink would. It reads
 * notices more slowly than they come, so that its cursor grows old.
 */
final class FeedFollower implements Client {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Recorder recorder;
  private final Http http;
  private final Operator operator;
  private final String run;
  private final Sink records = new Sink("/v1/feed/records?limit=1000", false);
  private final Sink notices = new Sink("/v1/feed/notices?limit=10000", true);

  FeedFollower(Recorder recorder, Http http, Operator operator, String run) {
    this.recorder = recorder;
    this.http = http;
    this.operator = operator;
    this.run = run;
  }

  @Override
  public void start(Pacer pacer) {
    pacer.readSingly(Duration.ofMillis(250), _ -> () -> records.readPage(http.pick()));
    pacer.readSingly(Duration.ofSeconds(2), _ -> () -> notices.readPage(http.pick()));
  }

  @Override
  public void finish() {
    records.finish();
    notices.finish();
  }

  /** Keeps the last entry of each item, or of each group of it. One thread uses it at a time. */
  private final class Sink {
    private final Map<String, JsonNode> latest = new HashMap<>();
    private final String path;
    private final boolean ofNotices;
    private String cursor = "";

    Sink(String path, boolean ofNotices) {
      this.path = path;
      this.ofNotices = ofNotices;
    }

    /** Says whether the feed had nothing more. */
    boolean readPage(int node) {
      long start = recorder.now();
      String from = cursor.isEmpty() ? "" : "&cursor=" + URLEncoder.encode(cursor, UTF_8);
      Http.Reply reply = http.get(node, path + from);
      if (!reply.isOk()) {
        if (!Event.asksForRetry(reply.status())) {
          recorder.failed(path + from + " got " + reply);
        }
        return false;
      }
      long end = recorder.now();
      JsonNode page = reply.json();
      List<JsonNode> entries =
          page.path("entries")
              .valueStream()
              .filter(entry -> entry.path("id").asString().startsWith(run + "-"))
              .toList();
      entries.forEach(entry ->
          latest.put(entry.path("id").asString() + " " + entry.path("group").asString(""), entry));
      if (!ofNotices) {
        List<JsonNode> watched =
            entries.stream().filter(entry -> Shown.of(entry).item().isWatched()).toList();
        recorder.add(new Event.Fed(start, end, Event.Fed.Part.PAGE, watched));
      }
      String before = cursor;
      cursor = page.path("cursor").asString();
      return page.path("entries").isEmpty() && cursor.equals(before);
    }

    /** Each call to a machine that is gone would use up a twentieth of the patience. */
    void finish() {
      List<Integer> live = operator.liveNodes();
      long start = recorder.now();
      for (int turn = 0; !readPage(live.get(turn % live.size())); turn++) {
        if (recorder.now() - start > PATIENCE.toNanos()) {
          throw new CommandException(path + " did not come to an end; its cursor is " + cursor);
        }
      }
      Event.Fed.Part part = ofNotices ? Event.Fed.Part.LAST_NOTICES : Event.Fed.Part.LAST_RECORDS;
      recorder.add(new Event.Fed(start, recorder.now(), part, List.copyOf(latest.values())));
    }
  }
}
