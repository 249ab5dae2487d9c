package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.faults.outside.Services;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.ServedVersion;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends the clients' requests, and keeps each one with its answer and its times. */
public final class Recorder {
  /**
   * A line's last answer.
   *
   * @param token empty if it has none
   */
  record Receipt(Change change, Event.Answer answer, String token) {}

  private static final Duration RESEND_PAUSE = Duration.ofMillis(100);

  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final long began;
  private final AtomicInteger turn = new AtomicInteger();
  private final Http http;
  private final Services services;
  private volatile boolean givenUp;
  private volatile boolean shortPages;

  public Recorder(Http http, Services services) {
    this(http, services, System.nanoTime());
  }

  private Recorder(Http http, Services services, long began) {
    this.http = http;
    this.services = services;
    this.began = began;
  }

  /** A history of its own for another cluster, on the same clock. */
  Recorder forAnother(Http cluster) {
    return new Recorder(cluster, services, began);
  }

  public long now() {
    return System.nanoTime() - began;
  }

  /** Each node in turn, struck or not. */
  int nextNode() {
    return Math.floorMod(turn.getAndIncrement(), http.nodes());
  }

  /**
   * From now on a search asks for just as many hits as it could get, as most real ones ask for few.
   */
  public void askForShortPages() {
    shortPages = true;
  }

  /** Ends all resending, or allows it again. */
  void setGivenUp(boolean givenUp) {
    this.givenUp = givenUp;
  }

  /** Sends changes, and resends each one until its answer is final. */
  List<Receipt> deliver(String query, List<Change> changes) {
    List<Receipt> receipts = new ArrayList<>();
    List<Change> open = changes;
    for (int node = nextNode(); !givenUp && !open.isEmpty(); node = http.pick()) {
      List<Receipt> tried = write(node, query, open);
      tried.stream().filter(receipt -> !receipt.answer().needsResend()).forEach(receipts::add);
      open = tried.stream().filter(it -> it.answer().needsResend()).map(Receipt::change).toList();
      if (open.isEmpty()) {
        break;
      }
      Tasks.sleep(RESEND_PAUSE);
    }
    return receipts;
  }

  private List<Receipt> write(int node, String query, List<Change> changes) {
    String body =
        changes.stream().map(change -> change.toJson() + "\n").collect(Collectors.joining());
    long start = now();
    changes.stream().filter(it -> it.kind() == Change.Kind.ANNOUNCE).forEach(services::commit);
    Http.Reply reply = http.call(node, "POST", "/v1/changes" + query, body.getBytes(UTF_8));
    long end = now();
    List<JsonNode> lines =
        reply.status() == 0
            ? List.of()
            : new String(reply.body(), UTF_8).lines().map(JsonMapper.shared()::readTree).toList();
    List<Receipt> receipts = new ArrayList<>();
    String trouble = "";
    if (lines.size() == changes.size() && lines.getFirst().has("outcome")) {
      for (int i = 0; i < lines.size(); i++) {
        JsonNode line = lines.get(i);
        receipts.add(new Receipt(changes.get(i), answer(line), line.path("token").asString("")));
        trouble = trouble.isEmpty() ? line.path("reason").asString("") : trouble;
      }
    } else {
      Event.Answer answer =
          Event.asksForRetry(reply.status())
              ? Event.Answer.NONE
              : new Event.Answer("invalid", 0, 0);
      changes.forEach(change -> receipts.add(new Receipt(change, answer, "")));
      trouble = reply.toString();
    }
    List<Event.Answer> answers = receipts.stream().map(Receipt::answer).toList();
    events.add(new Event.Write(node, start, end, changes, answers, trouble));
    return receipts;
  }

  private static Event.Answer answer(JsonNode line) {
    return new Event.Answer(
        line.path("outcome").asString().intern(),
        ServedVersion.number(line.path("version")),
        line.path("fields").path("value").asLong(0),
        line.path("token").asString("").replaceFirst("\\..*", "").intern());
  }

  Event.Read ask(int node, Question question) {
    long start = now();
    Http.Reply reply =
        question.isSearch()
            ? http.post(
                node,
                question.path(),
                question.toSearch(shortPages ? question.items().size() : Question.MAX_HITS))
            : http.get(node, question.path());
    Event.Read read =
        new Event.Read(
            node, start, now(), question, reply.status(), new String(reply.body(), UTF_8));
    events.add(read);
    return read;
  }

  /** The answer to a search that the caller records itself. A refusal must ask for a retry. */
  Optional<JsonNode> search(int node, JsonNode search) {
    Http.Reply reply = http.post(node, "/v1/search", search);
    if (!reply.isOk() && !Event.asksForRetry(reply.status())) {
      failed(search + " got " + reply);
    }
    return reply.isOk() ? Optional.of(reply.json()) : Optional.empty();
  }

  public Event.Act note(String what, List<Integer> nodes) {
    Event.Act act = new Event.Act(now(), now(), what, nodes);
    events.add(act);
    return act;
  }

  public void add(Event event) {
    events.add(event);
  }

  /** Notes changes that went another way than plain HTTP, and have just got one answer. */
  void wrote(long start, List<Change> changes, Event.Answer answer) {
    List<Event.Answer> answers = Collections.nCopies(changes.size(), answer);
    add(new Event.Write(Event.Write.ANY_NODE, start, now(), changes, answers, ""));
  }

  void failed(String what) {
    add(new Event.Failure(now(), now(), what));
  }

  /** In the order of their starts. */
  public List<Event.Write> writes() {
    return Event.only(Event.Write.class, history()).stream()
        .sorted(Comparator.comparingLong(Event::start))
        .toList();
  }

  public List<Event> history() {
    return List.copyOf(events);
  }

  /** Writes the history as gzipped JSON Lines, in the order of the answers. */
  public void save(Path file) throws IOException {
    try (Writer out =
        new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8)) {
      for (Event event : events) {
        out.write(JsonMapper.shared().writeValueAsString(event) + "\n");
      }
    }
  }
}
