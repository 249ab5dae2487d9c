package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Makes keys that may only search, revokes every other one, and tries them on each node. */
final class KeyHolder implements Client {
  private static final Duration PROMISED = Duration.ofSeconds(2);
  private static final byte[] SEARCH = "{\"limit\":0}".getBytes(UTF_8);
  private static final List<String> BEYOND_SEARCH =
      List.of("/v1/feed/records", "/v1/fence", "/v1/backup", "/v1/keys", "/v1/status");

  private record Key(String name, String secret, boolean doomed) {}

  private final List<Key> keys = new CopyOnWriteArrayList<>();
  private final List<Key> valid = new CopyOnWriteArrayList<>();
  private final Recorder recorder;
  private final Http http;
  private final Operator operator;
  private final String run;
  private int made;

  KeyHolder(Recorder recorder, Http http, Operator operator, String run) {
    this.recorder = recorder;
    this.http = http;
    this.operator = operator;
    this.run = run;
  }

  @Override
  public void start(Pacer pacer) {
    pacer.writeSingly(Duration.ofMillis(100), _ -> () -> makeAndRevoke(pacer));
    pacer.read(Duration.ofMillis(30), this::tryKey);
  }

  @Override
  public void finish() {
    for (int node : operator.liveNodes()) {
      for (Key key : keys) {
        operator.await(
            "node " + node + " to know the fate of key " + key.name(),
            () -> use(node, key, null) == (key.doomed() ? 401 : 200));
      }
    }
  }

  /**
   * Nobody shows the nodes an unknown or a revoked key during the wait, since that would make them
   * read the keys anew and hide a cache that lasts too long.
   */
  private void makeAndRevoke(Pacer pacer) {
    Key kept = make(false);
    Key doomed = make(true);
    if (kept != null) {
      useEverywhere(kept);
      valid.add(kept);
    }
    if (doomed != null) {
      useEverywhere(doomed);
      revoke(doomed.name(), pacer);
      Tasks.sleep(PROMISED);
      useEverywhere(doomed);
    }
  }

  /** A key whose answer was lost is of no use, so each attempt has a new name. */
  private @Nullable Key make(boolean doomed) {
    String name = run + "-" + made++;
    long start = recorder.now();
    JsonNode grant =
        JsonMapper.shared().valueToTree(Map.of("name", name, "roles", List.of("search")));
    Http.Reply reply = http.post(http.pick(), "/v1/keys", grant);
    if (!reply.isOk()) {
      if (!Event.asksForRetry(reply.status())) {
        recorder.failed("making a key got " + reply);
      }
      return null;
    }
    recorder.add(new Event.KeyChange(start, recorder.now(), name, false));
    keys.add(new Key(name, reply.json().path("key").asString(), doomed));
    return keys.getLast();
  }

  private void useEverywhere(Key key) {
    try (Tasks uses = new Tasks()) {
      IntStream.range(0, http.nodes()).forEach(node -> uses.start(() -> use(node, key, null)));
    }
  }

  private void revoke(String name, Pacer pacer) {
    long start = recorder.now();
    while (pacer.isReading()) {
      int status = http.call(http.pick(), "DELETE", "/v1/keys/" + name, new byte[0]).status();
      if (status == 200 || status == 404) {
        recorder.add(new Event.KeyChange(start, recorder.now(), name, true));
        return;
      }
      Tasks.sleep(Duration.ofMillis(100));
    }
  }

  private Runnable tryKey(Random random) {
    if (valid.isEmpty()) {
      return () -> {};
    }
    Key key = valid.get(random.nextInt(valid.size()));
    String beyond =
        random.nextInt(4) == 0 ? BEYOND_SEARCH.get(random.nextInt(BEYOND_SEARCH.size())) : null;
    return () -> use(recorder.nextNode(), key, beyond);
  }

  /**
   * @param beyond a path that the key's role does not allow, or null to search
   */
  private int use(int node, Key key, @Nullable String beyond) {
    long start = recorder.now();
    Http.Reply reply =
        beyond == null
            ? http.callWith(key.secret(), node, "POST", "/v1/search", SEARCH)
            : http.callWith(key.secret(), node, "GET", beyond, new byte[0]);
    recorder.add(new Event.KeyUse(node, start, recorder.now(), key.name(), beyond, reply.status()));
    return reply.status();
  }
}
