package io.freshet.staging.leader;

import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.Spread;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * How much of the backlog each kind of {@link Sender} may have even while its window is full. The
 * senders of a kind share its floor equally. Floors count bytes, and a change as 512 at least.
 */
final class Floors {
  private static final long CHANGE_BYTES = 512;

  /** Drafts and purges look like takedowns, and a flood of them must not shut out all else. */
  private static final long URGENT_BYTES = 4096 * CHANGE_BYTES;

  /** A later takedown waits behind these copies, so there is a bound even on bans. */
  private static final long BAN_BYTES = 16_384 * CHANGE_BYTES;

  /** A backlog of debts, as after a service's outage, must not shut out new writes. */
  private static final long PAYMENT_BYTES = 1024 * CHANGE_BYTES;

  /** Far below a trial, so that light sources cannot keep a shard shut. */
  private static final long ORDINARY_BYTES = 256 * CHANGE_BYTES;

  private final Map<Sender.Kind, Map<Sender, Long>> held = new EnumMap<>(Sender.Kind.class);

  /** Of ordinary writes, those that went in their turn and those that passed a full window. */
  private long inTurn;

  private long passed;

  /**
   * @param bytes negative once they are in the cut
   */
  void add(Sender sender, long bytes, boolean hasPassed) {
    ofKind(sender).merge(sender, bytes, (was, more) -> was + more == 0 ? null : was + more);
    passed += hasPassed ? bytes : 0;
    inTurn += hasPassed || sender.isUrgent() || sender.kind() == Sender.Kind.PACED ? 0 : bytes;
  }

  /**
   * Whether the sender's next write goes ahead of its turn. One with nothing waiting always does.
   */
  boolean goesFirst(Sender sender) {
    return switch (sender.kind()) {
      case ORDINARY, PACED -> false;
      case PAYMENTS -> heldBy(sender) <= partOf(PAYMENT_BYTES, sender);
      case FEW_URGENT, MANY_URGENT -> heldBy(sender) <= partOf(URGENT_BYTES, sender);
      case BANS -> heldBy(sender) < partOf(BAN_BYTES, sender);
    };
  }

  /**
   * Whether an ordinary write may pass a full window. Such writes may add half as much again as
   * went in turn. A flood has had more than its part of that.
   *
   * @param isShown whether the index has shown that it can serve so much more of such work
   */
  boolean mayPass(Sender sender, Batch batch, boolean isShown) {
    long floor = Math.max(ORDINARY_BYTES, isShown ? inTurn / 2 : 0);
    long bytes = bytesOf(batch);
    return passed + bytes <= floor && heldBy(sender) + bytes <= partOf(floor, sender);
  }

  static long bytesOf(Batch batch) {
    LinkBatch links = batch.getLinks();
    long copies = links.getInheritancesCount();
    for (Spread spread : links.getSpreadsList()) {
      copies += spread.getLimit();
    }
    long changes = Math.max(1, Math.max(batch.getCount(), copies));
    return Math.max(batch.getSerializedSize(), changes * CHANGE_BYTES);
  }

  private long heldBy(Sender sender) {
    return ofKind(sender).getOrDefault(sender, 0L);
  }

  private long partOf(long floor, Sender sender) {
    Map<Sender, Long> senders = ofKind(sender);
    return floor / (senders.size() + (senders.containsKey(sender) ? 0 : 1));
  }

  /** A source's two queues of takedowns share one floor. */
  private Map<Sender, Long> ofKind(Sender sender) {
    Sender.Kind kind =
        sender.kind() == Sender.Kind.FEW_URGENT ? Sender.Kind.MANY_URGENT : sender.kind();
    return held.computeIfAbsent(kind, _ -> new HashMap<>());
  }
}
