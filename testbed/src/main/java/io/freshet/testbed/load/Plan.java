package io.freshet.testbed.load;

import io.freshet.model.InvalidInputException;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Content;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * What stays the same for a whole run. Several load machines each take one part: together they send
 * exactly what a single one would, and each checks the items that it writes.
 *
 * @param part from 0 to {@code parts - 1}
 * @param connections how many batches of live changes may be unanswered
 * @param viewers how many queries may be unanswered for each node, when they are sent flat out
 */
public record Plan(
    long seed, int items, int part, int parts, int connections, int viewers, Content content) {
  public static final int VIEWERS = 8;

  /** The most changes in one request. */
  public static final int BATCH = 2000;

  /** The least time between two requests that are not full, on average over all load machines. */
  public static final Duration BATCH_GAP = Duration.ofMillis(5);

  public Plan {
    if (items < 1 || connections < 1 || viewers < 1) {
      throw new InvalidInputException("a run needs at least one item, one connection and one viewer");
    }
    if (part < 0 || part >= parts) {
      throw new InvalidInputException(
          "of " + parts + " parts, numbered from 0, none is part " + part);
    }
  }

  public Plan(long seed, int items, int part, int parts, int connections) {
    this(seed, items, part, parts, connections, VIEWERS, Content.PLAIN);
  }

  public Catalogue catalogue() {
    return new Catalogue(seed, content);
  }

  boolean owns(int item) {
    return item >= 0 && item % parts == part;
  }

  /** This part's items from {@code first} up to {@code end}. */
  IntStream owned(int first, int end) {
    return IntStream.iterate(
        first + Math.floorMod(part - first, parts), item -> item < end, item -> item + parts);
  }
}
