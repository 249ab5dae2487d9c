package io.freshet.staging.leader;

import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.Spread;

/**
 * Bounds how much of a shard's backlog may go ahead of its turn, or pass while the shard is shut.
 *
 * @param <Q> names a queue
 */
final class BacklogShares<Q> {
  /** A change counts as at least so much. */
  private static final long CHANGE_BYTES = 512;

  /**
   * All queues of takedowns and deletes share this. Drafts and purges look like takedowns, and a
   * flood of them would otherwise shut out every other write.
   */
  private static final long URGENT_BYTES = 4096 * CHANGE_BYTES;

  /** A later takedown waits behind these copies, so there is a bound even on bans. */
  private static final long BAN_BYTES = 16_384 * CHANGE_BYTES;

  /**
   * Far below the smallest backlog that shuts a shard, so that light sources cannot keep it shut.
   */
  private static final long LEAST_PASSING_BYTES = 256 * CHANGE_BYTES;

  /** A backlog of debts, as after a service's outage, must not shut out new writes. */
  private static final long PAYMENT_BYTES = 1024 * CHANGE_BYTES;

  private final Charges<Q> payments = new Charges<>();
  private final Charges<Q> urgent = new Charges<>();
  private final Charges<Q> bans = new Charges<>();
  private final Charges<Q> ordinary = new Charges<>();

  /** Those of the ordinary writes that went while others had to wait. */
  private final Charges<Q> passed = new Charges<>();

  /** A queue with nothing in the backlog always has room. */
  boolean hasUrgentRoom(Q queue) {
    return urgent.of(queue) <= URGENT_BYTES / urgent.sendersWith(queue);
  }

  boolean hasRoomForPayments(Q queue) {
    return payments.of(queue) <= PAYMENT_BYTES / payments.sendersWith(queue);
  }

  boolean hasRoomForBans() {
    return bans.total() < BAN_BYTES;
  }

  /**
   * Whether an ordinary write may pass a shut shard. Such writes may add half as much again as went
   * in turn, and that is divided equally between the sources. A flood has had more than its part.
   *
   * @param isShown whether the index has shown that it can serve so much more of such work
   */
  boolean isWithinShare(Q queue, Batch batch, boolean isShown) {
    long room =
        Math.max(LEAST_PASSING_BYTES, isShown ? (ordinary.total() - passed.total()) / 2 : 0);
    long bytes = bytesOf(batch);
    return passed.total() + bytes <= room
        && ordinary.of(queue) + bytes <= room / ordinary.sendersWith(queue);
  }

  void tookUrgent(Q queue, Batch batch) {
    urgent.add(queue, bytesOf(batch));
  }

  void tookPayments(Q queue, Batch batch) {
    payments.add(queue, bytesOf(batch));
    tookOrdinary(queue, batch);
  }

  void tookBans(Q queue, Batch batch) {
    bans.add(queue, bytesOf(batch));
  }

  void tookOrdinary(Q queue, Batch batch) {
    ordinary.add(queue, bytesOf(batch));
  }

  /** An ordinary write that was taken went only because it was within its share. */
  void letPass(Q queue, Batch batch) {
    passed.add(queue, bytesOf(batch));
  }

  /** Call it while no entry is in flight. */
  void backlogIs(long cut, long head) {
    urgent.backlogIs(cut, head);
    payments.backlogIs(cut, head);
    bans.backlogIs(cut, head);
    ordinary.backlogIs(cut, head);
    passed.backlogIs(cut, head);
  }

  private static long bytesOf(Batch batch) {
    LinkBatch links = batch.getLinks();
    long copies = links.getInheritancesCount();
    for (Spread spread : links.getSpreadsList()) {
      copies += spread.getLimit();
    }
    return Math.max(batch.getSerializedSize(), Math.max(batch.getCount(), copies) * CHANGE_BYTES);
  }
}
