package io.freshet.testbed.workload;

import java.util.Collections;
import java.util.List;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/**
 * The endless live traffic, by change number from 0. Before it, every group of items 0 to {@code
 * items - 1} is loaded at {@link #FIRST_VERSION}.
 *
 * <p>Versions rise with the change number, so no writer needs to remember any. Each 500 changes
 * create one item and delete the oldest, so the number of items stays as it was.
 */
public final class ChangeStream {
  public static final long FIRST_VERSION = 1;

  private static final int TURNOVER = 500;
  private static final int LATE_PERCENT = 2;
  private static final int TWICE_PERCENT = 2;

  /** How many changes may pass one that is late, or the first of two copies. */
  private static final int MAX_DELAY = 10_000;

  /** Of the late changes, those that come after their item's deletion. */
  private static final int AFTER_DELETION_PERCENT = 5;

  /** After so many changes another item becomes the hottest, and the rest move down a rank. */
  private static final int HOT_SET_STEP = 20_000;

  /** A prime above any number of items, which scatters neighbouring ranks. */
  private static final long SCATTER = 2_654_435_761L;

  private static final int PURPOSE = -3;
  private static final List<Group> BY_SHARE =
      Group.ALL.stream()
          .flatMap(group -> Collections.nCopies(group.share, group).stream())
          .toList();

  private final long seed;
  private final int items;
  private final Mix mix;
  private final SharedStateDiscreteSampler zipf;

  public ChangeStream(long seed, int items, Mix mix) {
    this.seed = seed;
    this.items = items;
    this.mix = mix;
    zipf = RejectionInversionZipfSampler.of(new Dice(0), items, 0.99);
  }

  /** The version of a change that is on time. */
  public static long version(long number) {
    return FIRST_VERSION + 1 + number;
  }

  /** The lowest item that no change before this one has deleted. */
  public static int oldestItem(long number) {
    return (int) (number / TURNOVER);
  }

  public Write at(long number) {
    int oldest = oldestItem(number);
    if (number % TURNOVER == 0) {
      return Write.put(oldest + items, Group.CATALOG, version(number));
    }
    if (number % TURNOVER == TURNOVER - 1) {
      return new Write(oldest, Group.CATALOG, version(number), Write.Kind.DELETE);
    }
    Dice dice = new Dice(seed, number, PURPOSE);
    int roll = dice.nextInt(100);
    if (roll < TWICE_PERCENT) {
      return at(earlier(number, dice));
    }
    Group group = mix == Mix.TEXT ? Group.CATALOG : dice.pick(BY_SHARE);
    if (roll >= TWICE_PERCENT + LATE_PERCENT) {
      return Write.put(pickItem(number, dice), group, version(number));
    }
    if (oldest > 0 && dice.percent(AFTER_DELETION_PERCENT)) {
      int deleted = oldest - 1 - dice.nextInt(Math.min(oldest, 100));
      return Write.put(deleted, group, version((long) deleted * TURNOVER));
    }
    return Write.put(pickItem(number, dice), group, version(earlier(number, dice)));
  }

  /** The item of a rank, where 0 is the hottest, at the time of a change. */
  public int hotItem(long number, int rank) {
    long slot = Math.floorMod(rank - number / HOT_SET_STEP, items) * SCATTER;
    int oldest = oldestItem(number);
    return oldest + Math.floorMod(slot - oldest, items);
  }

  private int pickItem(long number, Dice dice) {
    return mix == Mix.QUILLMARKET && dice.nextBoolean()
        ? hotItem(number, zipf.withUniformRandomProvider(dice).sample() - 1)
        : oldestItem(number) + dice.nextInt(items);
  }

  private static long earlier(long number, Dice dice) {
    return number - 1 - dice.nextLong(Math.min(number, MAX_DELAY));
  }
}
