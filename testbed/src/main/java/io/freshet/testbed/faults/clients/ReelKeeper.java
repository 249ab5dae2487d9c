package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.faults.history.Angle;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Reader;
import io.freshet.testbed.faults.history.Reel;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Takes the {@link Reel}s through their steps, while each reader looks from each angle. */
final class ReelKeeper implements Client {
  private static final Duration SPAN_OF_FEED = Duration.ofMillis(100);

  private final Map<Reader, String> keys = new EnumMap<>(Reader.class);
  private final ScriptedIds requests;
  private final Recorder recorder;
  private final Operator operator;
  private final Http http;
  private final List<Angle> angles;
  private int keysAskedFor;

  ReelKeeper(ScriptedIds requests, boolean withTrees) {
    angles = Stream.of(Angle.values()).filter(one -> withTrees || !one.needsTrees()).toList();
    this.requests = requests;
    recorder = requests.recorder();
    operator = requests.operator();
    http = requests.http();
  }

  @Override
  public void create() {
    for (Reader reader : Reader.values()) {
      operator.await("a key for the " + reader, () -> makeKey(reader));
      for (int node : operator.liveNodes()) {
        operator.await(
            "node " + node + " to know the key",
            () -> http.callWith(keys.get(reader), node, "GET", "/v1/cut", new byte[0]).isOk());
      }
    }
    Reel.IDS.forEach(id -> requests.writeAndAwait(new Reel(id, 0).lines()));
  }

  private boolean makeKey(Reader reader) {
    Http.Reply reply = http.post(http.pick(), "/v1/keys", reader.grant(keysAskedFor++));
    if (reply.isOk()) {
      keys.put(reader, reply.json().path("key").asString());
    }
    return reply.isOk();
  }

  @Override
  public void start(Pacer pacer) {
    for (String id : Reel.IDS) {
      AtomicLong steps = new AtomicLong();
      pacer.writeSingly(
          Duration.ofMillis(60 + 40L * Reel.IDS.indexOf(id)),
          _ -> () -> take(new Reel(id, steps.incrementAndGet()), pacer));
    }
    pacer.read(Duration.ofMillis(3), this::anyLook);
  }

  private void take(Reel reel, Pacer pacer) {
    long start = recorder.now();
    ScriptedIds.Written written = requests.writeAtomically(reel.lines(), pacer::isReading);
    boolean searchable = reel.isAwaited() && requests.await(written, pacer::isReading);
    recorder.add(new Event.ReelStep(start, recorder.now(), reel, written.outcomes(), searchable));
  }

  private Runnable anyLook(Random random) {
    Reader reader = any(List.of(Reader.values()), random);
    Angle angle = random.nextInt(5) == 0 ? Angle.GET : any(angles, random);
    Event.Look.Request request =
        new Event.Look.Request(
            reader,
            angle,
            any(Reel.IDS, random),
            random.nextInt(10) < (reader.maySeeHidden() ? 7 : 1) && angle != Angle.OPENSEARCH);
    return () -> look(recorder.nextNode(), request, false);
  }

  private static <T> T any(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Override
  public void finish() {
    for (int node : operator.liveNodes()) {
      for (Reader reader : Reader.values()) {
        Event.Look.Request request =
            new Event.Look.Request(reader, Angle.FILTER, "", reader.maySeeHidden());
        operator.await("node " + node + " to answer", () -> look(node, request, true));
      }
    }
  }

  private boolean look(int node, Event.Look.Request request, boolean last) {
    ObjectNode search = request.angle().search(request.id(), request.withHidden());
    String path =
        switch (request.angle()) {
          case GET -> "/v1/items/" + request.id() + "?include_hidden=" + request.withHidden();
          case FEED -> "/v1/feed/records" + recentCursor(node);
          case SEVERAL -> "/v1/searches";
          case OPENSEARCH -> "/es/default/_search";
          default -> "/v1/search";
        };
    String body =
        switch (request.angle()) {
          case GET, FEED -> "";
          case SEVERAL -> "{\"searches\":[" + search + "," + search + "]}";
          default -> search.toString();
        };
    String key = keys.get(request.reader());
    long start = recorder.now();
    Http.Reply reply =
        http.callWith(key, node, body.isEmpty() ? "GET" : "POST", path, body.getBytes(UTF_8));
    String answer = new String(reply.body(), UTF_8);
    recorder.add(
        new Event.Look(node, start, recorder.now(), request, reply.status(), answer, last));
    return reply.isOk();
  }

  /** Without a fence, the feed is read from its start. */
  private String recentCursor(int node) {
    Http.Reply fence = http.get(node, "/v1/fence");
    Tasks.sleep(SPAN_OF_FEED);
    return fence.isOk()
        ? "?cursor=" + URLEncoder.encode(fence.json().path("fence").asString(), UTF_8)
        : "";
  }
}
