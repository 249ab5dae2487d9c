package io.freshet.testbed.load;

import java.time.Duration;

/**
 * Asks about the whole cluster, through one node for as long as that answers. Such a question goes
 * to every shard, and a node that is asked for the first time must first connect to them all. For
 * one thread.
 */
final class Observer {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  private final Http http;
  private int node;

  Observer(Http http) {
    this.http = http;
    node = http.pick();
  }

  Http.Reply status() {
    return call("GET", "/v1/status");
  }

  Http.Reply post(String path) {
    return call("POST", path);
  }

  /** A fleet gets fewer looks. */
  void pause() {
    Tasks.sleep(BETWEEN_LOOKS.plusMillis(5L * http.nodes()));
  }

  private Http.Reply call(String method, String path) {
    Http.Reply reply = http.call(node, method, path, new byte[0]);
    node = reply.isPassingFailure() ? http.pick() : node;
    return reply;
  }
}
