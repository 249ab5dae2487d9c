package io.freshet.server.erasure;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.model.Fence;
import io.freshet.model.json.Json;
import io.freshet.sources.support.Task;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * What the nodes must erase. It only grows.
 *
 * @param round rises with each addition
 * @param through by shard, the sequence up to which nothing replaced or deleted may be left
 * @param pass the last one over all rows
 * @param passesAsked how many of those operators have asked for
 */
record Order(long round, SortedMap<Integer, Long> through, Pass pass, long passesAsked) {
  private static final String KEY = "erasure/order";

  /**
   * @param through the rows that had changed by this fence were looked at
   * @param answered how many had been asked for when it began
   */
  record Pass(long beganMillis, SortedMap<Integer, Long> through, long answered) {}

  /** An order with its revision in the control group. */
  record Stored(Order order, long revision) {}

  static CompletableFuture<Optional<Stored>> read(Metadata metadata) {
    return metadata
        .get(KEY)
        .thenApply(found ->
            found.map(entry ->
                new Stored(
                    Json.MAPPER.readValue(entry.value().toByteArray(), Order.class),
                    entry.revision())));
  }

  /** Changes the stored order, or else a first one, and gives the result. It blocks. */
  static Order update(Metadata metadata, long nowMillis, UnaryOperator<Order> change)
      throws InterruptedException {
    while (true) {
      Stored stored =
          Task.await(read(metadata))
              .orElse(
                  new Stored(
                      new Order(0, new TreeMap<>(), new Pass(nowMillis, new TreeMap<>(), 0), 0),
                      0));
      Order next = change.apply(stored.order);
      if (Task.await(
          metadata.compareAndSet(
              KEY, stored.revision, ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(next))))) {
        return next;
      }
    }
  }

  Fence fence() {
    return new Fence(through);
  }

  boolean awaitsPass() {
    return passesAsked > pass.answered;
  }

  Order plus(Fence more) {
    return new Order(round + 1, fence().merge(more).sequences(), pass, passesAsked);
  }

  Order after(Pass ended) {
    return new Order(round, through, ended, passesAsked);
  }

  Order askingForPass() {
    return new Order(round, through, pass, passesAsked + 1);
  }
}
