package io.freshet.server.erasure;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes must erase. It only grows.
 *
 * @param round rises with each addition
 * @param through by shard, the sequence up to which nothing replaced or deleted may be left
 * @param pass the last one over all rows
 * @param passesAsked how many of those operators have asked for
 */
record Order(long round, SortedMap<Integer, Long> through, Pass pass, long passesAsked) {
  static final StoredRecord<Order> STORED = new StoredRecord<>("erasure/order", Order.class);

  /**
   * @param through the rows that had changed by this fence were looked at
   * @param answered how many had been asked for when it began
   * @param tidyUnder the version of its configuration, unless it left children that are {@link
   *     Orphans}
   */
  record Pass(
      long beganMillis,
      SortedMap<Integer, Long> through,
      long answered,
      @Nullable Long tidyUnder) {}

  static Order first(long nowMillis) {
    return new Order(0, new TreeMap<>(), new Pass(nowMillis, new TreeMap<>(), 0, null), 0);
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
