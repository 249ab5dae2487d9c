package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Leaves writes and an operator's commands in a frozen gateway, and finishes and reverses them
 * through another. Its calls name no revision and never hang up, so only the node can guard them.
 */
public final class LateSender {
  private static final int ITEMS = 20;
  private static final int CONNECTIONS = 8;
  private static final byte[] NO_BODY = {};

  /** No item has an owner, so the other clients see nothing of them. */
  private static final String GROUPS =
      """
      groups:
        late_title: {fields: {text: keyword}}
        late_state: {fields: {text: {type: keyword, returned: %s}}}
      """;

  private final Access access;
  private final Http http;
  private final Recorder recorder;
  private final Operator operator;

  public LateSender(Access access, Http http, Recorder recorder, Operator operator) {
    this.access = access;
    this.http = http;
    this.recorder = recorder;
    this.operator = operator;
  }

  /**
   * @param yaml the cluster's configuration
   * @param wake is run once all is reversed, and returns when the node has long been awake
   */
  public void holdIn(int victim, String yaml, Runnable freeze, Runnable wake) {
    int other = (victim + 1) % http.nodes();
    // The first kind waits in the gateway. The second does in the hub, if the victim is that.
    List<String> direct = ids("direct", victim);
    List<String> viaHub = ids("hub", victim);
    List<String> all = new ArrayList<>(direct);
    all.addAll(viaHub);
    String key = "late-" + victim;
    byte[] grant = bytes("{'name':'" + key + "','roles':['search']}");
    boolean hasKeys = access.keyFile() != null;

    command(other, "PUT", "/v1/config", configuration(yaml, true));
    write(other, "", lines(all, put("late_title", 8, "libel") + put("late_state", 2, "down")));
    // Another writer has taken this version of the title, so the pardon fails with it.
    String pardon = put("late_title", 8, "mended") + put("late_state", 3, "fine");
    long start = recorder.now();
    long configured;
    try (Http patient = access.http(Operator.PATIENCE);
        Tasks held = new Tasks()) {
      // On a connection that is open already, a whole request reaches the frozen node, with TLS
      // too.
      try (Tasks opening = new Tasks()) {
        IntStream.range(0, CONNECTIONS)
            .forEach(_ -> opening.start(() -> patient.get(victim, "/v1/status")));
      }
      freeze.run();
      try {
        held.start(
            () -> patient.call(victim, "POST", "/v1/changes?atomic=true", lines(direct, pardon)));
        held.start(() -> patient.call(victim, "PUT", "/v1/config", configuration(yaml, false)));
        if (hasKeys) {
          held.start(() -> patient.call(victim, "POST", "/v1/keys", grant));
        }
        note(
            start,
            "the answers to the pardons",
            List.of("conflict"),
            write(other, "?atomic=true", lines(all, pardon)));
        write(other, "", lines(all, put("late_title", 9, "worse")));
        command(other, "PUT", "/v1/config", configuration(yaml, false));
        command(other, "PUT", "/v1/config", configuration(yaml, true));
        configured = configurationAt(other);
        if (hasKeys) {
          command(other, "POST", "/v1/keys", grant);
          command(other, "DELETE", "/v1/keys/" + key, NO_BODY);
        }
      } finally {
        wake.run();
      }
    }
    note(start, "the configuration's version", configured, configurationAt(other));
    if (hasKeys) {
      List<String> names = operator.awaitAnswer("/v1/keys").findValuesAsString("name");
      note(start, "whether the key " + key + " exists", false, names.contains(key));
    }
    for (String id : all) {
      JsonNode row = operator.awaitAnswer("/v1/staging/" + id);
      note(
          start,
          "the state of " + id,
          "down",
          row.at("/groups/late_state/fields/text").asString(""));
    }
  }

  private void note(long start, String what, Object expected, Object found) {
    recorder.add(
        new Event.Outlasted(start, recorder.now(), what, expected.toString(), found.toString()));
  }

  private long configurationAt(int node) {
    return command(node, "GET", "/v1/config", NO_BODY).json().required("version").asLong();
  }

  /** After a try whose outcome is unknown, a refusal may mean that the command is done. */
  private Http.Reply command(int node, String method, String path, byte[] body) {
    List<Http.Reply> tries = new ArrayList<>();
    operator.await(
        "an answer to " + method + " " + path,
        () ->
            tries.add(http.call(node, method, path, body))
                && !Event.asksForRetry(tries.getLast().status()));
    if (tries.size() == 1) {
      tries.getFirst().require(method + " " + path);
    }
    return tries.getLast();
  }

  /** The different final outcomes. */
  private List<String> write(int node, String query, byte[] lines) {
    List<String> outcomes = new ArrayList<>();
    operator.await(
        "final answers to the late writer",
        () -> {
          Http.Reply reply = http.call(node, "POST", "/v1/changes" + query, lines);
          outcomes.clear();
          if (!Event.asksForRetry(reply.status())) {
            new String(reply.body(), UTF_8)
                .lines()
                .map(line -> JsonMapper.shared().readTree(line).required("outcome").asString())
                .distinct()
                .forEach(outcomes::add);
          }
          return !outcomes.isEmpty()
              && !outcomes.contains("throttled")
              && !outcomes.contains("unavailable");
        });
    return outcomes;
  }

  private static List<String> ids(String kind, int victim) {
    return IntStream.range(0, ITEMS)
        .mapToObj(n -> "late-" + kind + "-" + victim + "-" + n)
        .toList();
  }

  private static String put(String group, int version, String text) {
    return "{'id':'ID','group':'%s','version':%d,'fields':{'text':'%s'}}\n"
        .formatted(group, version, text);
  }

  private static byte[] lines(List<String> ids, String ofEach) {
    return bytes(ids.stream().map(id -> ofEach.replace("ID", id)).collect(Collectors.joining()));
  }

  private static byte[] bytes(String singleQuoted) {
    return singleQuoted.replace('\'', '"').getBytes(UTF_8);
  }

  private static byte[] configuration(String yaml, boolean isReturned) {
    return yaml.replaceFirst("(?m)^groups:\n", GROUPS.replace("%s", Boolean.toString(isReturned)))
        .getBytes(UTF_8);
  }
}
