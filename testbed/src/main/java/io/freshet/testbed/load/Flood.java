package io.freshet.testbed.load;

import io.freshet.testbed.workload.QueryStream;
import io.freshet.testbed.workload.Search;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends far more searches than a cluster can answer. They are made beforehand, take no thread each,
 * and go to the nodes in turn, once. One that finds every connection in use counts as unsent.
 */
record Flood(Plan plan, Phase phase, Window window, Http http) {
  private static final int DIFFERENT_SEARCHES = 50_000;
  private static final int THREADS = 2;

  // A node takes 10,000, and a machine has few more ports than this.
  private static final int CONNECTIONS_TO_A_NODE = 8000;
  private static final int CONNECTIONS_IN_ALL = 16_000;

  /** Returns once the window has closed, and every search has ended. */
  void run(double rate) {
    List<byte[]> bodies = IntStream.range(0, DIFFERENT_SEARCHES).mapToObj(this::body).toList();
    int toEach = Math.min(CONNECTIONS_TO_A_NODE, CONNECTIONS_IN_ALL / http.nodes()) / THREADS;
    List<Http> clients = Stream.generate(() -> http.another(toEach)).limit(THREADS).toList();
    List<Semaphore> pools =
        Stream.generate(() -> new Semaphore(toEach)).limit((long) THREADS * http.nodes()).toList();
    long began = System.nanoTime();
    try {
      for (long count = 0; !window.isClosed(); Tasks.sleep(Duration.ofMillis(1))) {
        for (double due = (System.nanoTime() - began) * rate / 1e9; count < due; count++) {
          int pool = (int) (count % pools.size());
          send(
              clients.get(pool % THREADS),
              pool / THREADS,
              pools.get(pool),
              bodies.get((int) (count % bodies.size())));
        }
      }
      pools.forEach(pool -> pool.acquireUninterruptibly(toEach));
    } finally {
      clients.forEach(Http::close);
    }
  }

  private byte[] body(int number) {
    Search search =
        new QueryStream(plan.seed(), phase.vectors())
            .at(-1 - (long) number * plan.parts() - plan.part());
    return JsonMapper.shared().writeValueAsBytes(FreshetTarget.bodyOf(phase.shape(search, number)));
  }

  private void send(Http client, int node, Semaphore connections, byte[] body) {
    if (!connections.tryAcquire()) {
      window.count("unsent_queries", 1);
      return;
    }
    var _ =
        client
            .postSoon(node, FreshetTarget.SEARCH, body)
            .thenAccept(reply -> {
              connections.release();
              window.count(reply.isOk() ? Measurement.QUERIES : Measurement.FAILED_QUERIES, 1);
            });
  }
}
