package io.freshet.server.erasure;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.sources.support.Task;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes must erase. It only grows.
 *
 * @param round rises with each addition
 * @param through by shard, the sequence up to which nothing replaced or deleted may be left
 * @param pass the last one over all rows
 * @param passesAsked how many of those operators have asked for
 * @param firstBehindPass the first round that is not done before the pass that was asked for
 */
record Order(
    long round,
    SortedMap<Integer, Long> through,
    Pass pass,
    long passesAsked,
    @Nullable Long firstBehindPass) {
  private static final String KEY = "erasure/order";

  /**
   * @param through the rows that had changed by this fence were looked at
   * @param answered how many had been asked for when it began
   * @param tidyUnder the version of its configuration, unless it left children that are {@link
   *     Orphans}
   * @param completing the round of the last pass that earlier rounds have waited for
   */
  record Pass(
      long beganMillis,
      SortedMap<Integer, Long> through,
      long answered,
      @Nullable Long tidyUnder,
      @Nullable Long completing) {}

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
                      new Order(
                          0,
                          new TreeMap<>(),
                          new Pass(nowMillis, new TreeMap<>(), 0, null, null),
                          0,
                          null),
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

  /**
   * Whether no earlier configuration can have left a value where the present one would not look.
   */
  boolean isTidyUnder(Configuration configuration) {
    return configuration.version() == requireNonNullElse(pass.tidyUnder, 1L);
  }

  /**
   * The round after which one is done, where 0 is the latest. It is empty until a pass has ended.
   */
  OptionalLong completing(long asked) {
    if (asked == 0) {
      return awaitsPass() ? OptionalLong.empty() : OptionalLong.of(round);
    }
    return firstBehindPass != null && asked >= firstBehindPass
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(asked, requireNonNullElse(pass.completing, 0L)));
  }

  Order plus(Fence more) {
    return new Order(
        round + 1, fence().merge(more).sequences(), pass, passesAsked, firstBehindPass);
  }

  /** Notes the pass that has made this round, and that began under an earlier order. */
  Order after(Order began, long beganMillis, Fence lookedAt, @Nullable Long tidyUnder) {
    Long completing = firstBehindPass == null ? pass.completing : Long.valueOf(round);
    Pass ended =
        new Pass(beganMillis, lookedAt.sequences(), began.passesAsked, tidyUnder, completing);
    Long stillBehind =
        firstBehindPass == null || passesAsked == began.passesAsked
            ? null
            : Long.valueOf(Math.max(firstBehindPass, began.round + 1));
    return new Order(round, through, ended, passesAsked, stillBehind);
  }

  Order askingForPass() {
    return new Order(round, through, pass, passesAsked + 1, firstBehindPass);
  }

  /** Makes this round wait for a pass. */
  Order behindPass() {
    return new Order(
        round, through, pass, passesAsked + 1, requireNonNullElse(firstBehindPass, round));
  }
}
