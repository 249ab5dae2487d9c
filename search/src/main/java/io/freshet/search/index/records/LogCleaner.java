package io.freshet.search.index.records;

import static java.util.Objects.requireNonNull;

import io.freshet.search.index.upkeep.Job;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Empties the files of a log that have become too sparse, by having their live entries copied to
 * its end.
 *
 * <p>The denser the files are kept, the more is copied. So time pays for cleaning at a slow, steady
 * pace, which keeps a log tight under ordinary traffic. Each put pays for more, but only of files
 * that are mostly garbage, which bounds the log under any traffic.
 */
final class LogCleaner {
  /**
   * A file is emptied at the steady pace once less of it than {@code tight} is live and up to date,
   * and in any case once less than {@code loose} is live.
   */
  record Policy(double tight, double loose, int bytesScannedPerSecond, Mover mover) {}

  /** Takes entries out of the file that is being emptied. */
  interface Mover {
    /** Moves the items' entries that are named by the first pairs of a slot and an ordinal. */
    void move(RecordLog log, int[] slots, int[] ordinals, int count) throws IOException;
  }

  static final Mover AS_THEY_ARE =
      (log, slots, ordinals, count) -> {
        for (int i = 0; i < count; i++) {
          log.move(slots[i], ordinals[i]);
        }
      };

  /** Time that is not used is saved up to this much, so that no turn is long. */
  private static final int MOST_TIME_CREDIT = 512 << 10;

  private static final int BYTES_SCANNED_PER_BYTE_PUT = 4;
  private static final int BATCH_BYTES = 16 << 10;
  private static final int BATCH = BATCH_BYTES / LogFile.HEADER_BYTES;

  private final RecordLog log;
  private final Policy policy;
  private final Executor background;
  private final int[] offsets = new int[BATCH + 1];
  private final int[] slots = new int[BATCH];
  private final int[] ordinals = new int[BATCH];

  /** The file that is being emptied. It is brought into memory in the background first. */
  private @Nullable LogFile emptying;

  private @Nullable Job<LogFile> loading;
  private int emptiedUpTo;
  private long putCredit;
  private long timeCredit;
  private @Nullable Long lastNanos;

  LogCleaner(RecordLog log, Policy policy, Executor background) {
    this.log = log;
    this.policy = policy;
    this.background = background;
  }

  void creditPut(int bytes) {
    putCredit += (long) BYTES_SCANNED_PER_BYTE_PUT * bytes;
  }

  /**
   * Does the cleaning that has been paid for.
   *
   * @param isFlooded whether records change faster than the steady pace could keep a log tight.
   *     Time then pays for nothing
   */
  void run(long nowNanos, boolean isFlooded) throws IOException {
    double seconds = lastNanos == null || isFlooded ? 0 : (nowNanos - lastNanos) / 1e9;
    lastNanos = nowNanos;
    timeCredit =
        (long) Math.min(MOST_TIME_CREDIT, timeCredit + seconds * policy.bytesScannedPerSecond);
    while (putCredit > 0 || timeCredit > 0) {
      LogFile file = emptying != null ? emptying : choose();
      if (file == null) {
        putCredit = 0;
        return;
      }
      if (file.liveBytes == 0) {
        log.retire(file);
        emptying = null;
      } else if (requireNonNull(loading).isDone() || putCredit > 4L * file.size) {
        loading.await();
        boolean putsPay = file.liveBytes < policy.loose * file.size;
        putCredit = putsPay ? putCredit : 0;
        if (putCredit > 0) {
          putCredit -= moveSome(file);
        } else if (timeCredit > 0) {
          timeCredit -= moveSome(file);
        }
      } else {
        return;
      }
    }
  }

  private @Nullable LogFile choose() {
    LogFile file = log.sparsestFile(policy.loose, each -> each.liveBytes);
    if (file == null) {
      file = log.sparsestFile(policy.tight, each -> each.liveBytes - each.outdatedBytes);
    }
    if (file == null || (file.liveBytes > 0 && !log.hasRoomToClean())) {
      return null;
    }
    emptying = file;
    emptiedUpTo = 0;
    loading = file.liveBytes == 0 ? null : Job.start(background, file::load);
    return file;
  }

  /** Returns the bytes scanned. */
  private int moveSome(LogFile from) throws IOException {
    if (emptiedUpTo >= from.size) {
      throw from.damaged(emptiedUpTo);
    }
    from.prefetch(emptiedUpTo, BATCH_BYTES);
    int end = Math.min(from.size, emptiedUpTo + BATCH_BYTES);
    int count = 0;
    for (offsets[0] = emptiedUpTo; offsets[count] < end; count++) {
      slots[count] = from.slot(offsets[count]);
      ordinals[count] = from.ordinal(offsets[count]);
      offsets[count + 1] = offsets[count] + from.length(offsets[count]);
    }
    log.touchAddresses(slots, ordinals, count);
    int live = 0;
    for (int i = 0; i < count; i++) {
      if (log.addressOf(slots[i], ordinals[i])
          == RecordLog.address(from, offsets[i], offsets[i + 1] - offsets[i])) {
        slots[live] = slots[i];
        ordinals[live++] = ordinals[i];
      }
    }
    log.touchItems(ordinals, live);
    policy.mover.move(log, slots, ordinals, live);
    emptiedUpTo = offsets[count];
    return offsets[count] - offsets[0];
  }
}
