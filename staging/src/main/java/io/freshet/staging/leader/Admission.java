package io.freshet.staging.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.consensus.Replica;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes that wait for a shard's log. Takedowns and deletes go first, then the fan-outs of
 * bans, then live writes, taking turns between sources, then other fan-outs, then bulk rows. A
 * write that finds no room, or waits too long, is throttled: its sender keeps it, so nothing is
 * lost.
 *
 * <p>Past its {@link Floors floor}, a queue of takedowns takes its turns with the live writes.
 * Within its floor, a source's live writes pass while all others must wait.
 *
 * <p>An entry takes only what the {@link Window}s have room for, if need be the start of a write.
 */
final class Admission {
  /** A request and its reply. */
  record Write(
      WriteRequest request,
      IndexWork work,
      CompletableFuture<WriteReply> reply,
      long arrivedNanos,
      long deadlineNanos,
      long takesBefore) {
    Batch batch() {
      return request.getBatch();
    }

    int bytes() {
      return batch().getSerializedSize() + BYTES_AROUND_A_BATCH;
    }
  }

  /** Short, so that the sender soon sends the batch's urgent changes on their own. */
  private static final Duration PARTLY_URGENT_WAIT = Duration.ofMillis(100);

  /** An entry takes no further write once it has so many bytes. */
  private static final int FULL_ENTRY_BYTES = 1 << 20;

  /** What an entry has room for beside its stamp, and the tags and lengths of its parts. */
  static final int MOST_BYTES = Replica.MAX_ENTRY_BYTES - (1 << 10);

  private static final int BYTES_AROUND_A_BATCH = 5;

  /** Takedowns that bring text go in pieces of this size, so that their share bounds them. */
  private static final int URGENT_PIECE = 1024;

  /**
   * What the shard can take now.
   *
   * @param live whether a live write may go in its turn
   * @param early whether one that cannot may go all the same, if it is a ban's or within its share
   * @param paced whether a fan-out or a bulk job may use the paced room
   * @param fanOutRoom and {@code bulkRoom} say how many rows of those may go. The last request may
   *     overshoot that
   */
  record Gates(
      Predicate<WriteRequest> live,
      Predicate<WriteRequest> early,
      Predicate<WriteRequest> paced,
      long fanOutRoom,
      long bulkRoom) {}

  /** One queue, bounded in bytes. An empty one takes any write. */
  private static final class Lane {
    final Deque<Write> writes = new ArrayDeque<>();
    long bytes;

    boolean mayGo(Predicate<Write> gate, long freeBytes) {
      return !writes.isEmpty()
          && writes.element().bytes() <= freeBytes
          && gate.test(writes.element());
    }

    long rowsUpTo(long limit) {
      long rows = 0;
      for (Iterator<Write> each = writes.iterator(); rows < limit && each.hasNext(); ) {
        rows += each.next().batch().getCount();
      }
      return Math.min(rows, limit);
    }

    Write take() {
      Write write = writes.remove();
      bytes -= write.bytes();
      return write;
    }
  }

  private final LongSupplier laneBytes;
  private final Backlog backlog;
  private final Lane fanOut = new Lane();
  private final Lane bulk = new Lane();

  /** In the order of their turns. None is empty. */
  private final LinkedHashMap<Sender, Lane> live = new LinkedHashMap<>();

  private long takes;
  private long takenAtNanos;

  Admission(LongSupplier laneBytes, Backlog backlog) {
    this.backlog = backlog;
    this.laneBytes = laneBytes;
  }

  CompletableFuture<WriteReply> offer(WriteRequest request, IndexWork work, long nowNanos) {
    Batch batch = request.getBatch();
    if (batch.getSerializedSize() + BYTES_AROUND_A_BATCH > MOST_BYTES) {
      return completedFuture(
          throttled("no log entry can hold " + batch.getSerializedSize() + " bytes"));
    }
    boolean allUrgent = isAllUrgent(request);
    Lane lane =
        batch.getBulk() && !spreadsBans(request)
            ? (batch.hasLinks() ? fanOut : bulk)
            : live.computeIfAbsent(Sender.of(request), _ -> new Lane());
    long share =
        batch.getBulk()
            ? laneBytes.getAsLong()
            : laneBytes.getAsLong()
                / live.keySet().stream().filter(sender -> sender.isUrgent() == allUrgent).count();
    if (!lane.writes.isEmpty() && lane.bytes + batch.getSerializedSize() > share) {
      return completedFuture(throttled("its queue is full"));
    }
    Duration wait =
        batch.getBulk()
            ? StagingMethods.BULK_WAIT
            : allUrgent || request.getUrgent() == 0 ? StagingMethods.LIVE_WAIT : PARTLY_URGENT_WAIT;
    Write write =
        new Write(
            request, work, new CompletableFuture<>(), nowNanos, nowNanos + wait.toNanos(), takes);
    lane.writes.add(write);
    lane.bytes += write.bytes();
    return write.reply();
  }

  /**
   * The writes for the next entry. One that must wait holds up those behind it in its queue.
   *
   * @param mostBytes what they may come to
   */
  List<Write> take(Gates gates, long mostBytes, long nowNanos) {
    takes++;
    takenAtNanos = nowNanos;
    List<Write> taken = new ArrayList<>();
    long bytes = takeInTurns(taken, 0, mostBytes, write -> goesFirst(write.request(), gates));
    bytes = takeInTurns(taken, bytes, mostBytes, write -> goesInTurn(write, gates));
    for (Write light;
        bytes < FULL_ENTRY_BYTES && (light = takeLight(gates, mostBytes - bytes)) != null; ) {
      taken.add(light);
      bytes += light.bytes();
    }
    // One paced request may go even into a full entry, so that bulk keeps a small share.
    Predicate<Write> paced = write -> gates.paced().test(write.request()) && hasRoom(write);
    for (Lane lane : List.of(fanOut, bulk)) {
      long room = lane.equals(bulk) ? gates.bulkRoom() : gates.fanOutRoom();
      while (room > 0 && lane.mayGo(paced, mostBytes - bytes)) {
        taken.add(lane.take());
        backlog.take(taken.getLast().request(), taken.getLast().work(), false, nowNanos);
        bytes += taken.getLast().bytes();
        room = bytes < FULL_ENTRY_BYTES ? room - taken.getLast().batch().getCount() : 0;
      }
    }
    return taken;
  }

  private boolean goesFirst(WriteRequest request, Gates gates) {
    Sender sender = Sender.of(request);
    boolean isTakedown = sender.isUrgent() && sender.kind() != Sender.Kind.BANS;
    return backlog.floors().goesFirst(sender) && (isTakedown || gates.early().test(request));
  }

  private boolean goesInTurn(Write write, Gates gates) {
    return !spreadsBans(write.request())
        && gates.live().test(write.request())
        && (hasRoom(write) || (onlyHides(write) && !backlog.isLate(takenAtNanos)));
  }

  private boolean hasRoom(Write write) {
    return backlog.windowOf(write.batch()).admits(write.work());
  }

  /** The index does little for such takedowns and deletes, whatever their items hold. */
  private static boolean onlyHides(Write write) {
    return isAllUrgent(write.request()) && write.work().dearKinds().isEmpty();
  }

  /** Gives the entry's bytes afterwards. */
  private long takeInTurns(
      List<Write> taken, long bytesBefore, long mostBytes, Predicate<Write> gate) {
    long bytes = bytesBefore;
    Deque<Sender> turns = new ArrayDeque<>(live.keySet());
    while (!turns.isEmpty() && bytes < FULL_ENTRY_BYTES) {
      Sender sender = turns.remove();
      if (requireNonNull(live.get(sender)).mayGo(gate, mostBytes - bytes)) {
        taken.add(serve(sender, this::startThatFits, false));
        bytes += taken.getLast().bytes();
        if (live.containsKey(sender)) {
          turns.add(sender);
        }
      }
    }
    return bytes;
  }

  /** A write that could not go in its turn, and is within its source's share; null if none is. */
  private @Nullable Write takeLight(Gates gates, long freeBytes) {
    for (Map.Entry<Sender, Lane> waiting : live.entrySet()) {
      Sender sender = waiting.getKey();
      Write next = waiting.getValue().writes.element();
      if (!sender.isUrgent()
          && waiting.getValue().mayGo(write -> gates.early().test(write.request()), freeBytes)
          && backlog
              .floors()
              .mayPass(
                  sender, next.batch(), backlog.windowOf(next.batch()).nearlyFits(next.work()))) {
        return serve(sender, UnaryOperator.identity(), true);
      }
    }
    return null;
  }

  private Write startThatFits(Write write) {
    Window window = backlog.windowOf(write.batch());
    return window.fitsWhole(write.work()) || onlyHides(write)
        ? write
        : WriteStart.of(
            write, window, isAllUrgent(write.request()) ? URGENT_PIECE : Sender.FEW_CHANGES);
  }

  /** A queue that is served goes to the end of the line. */
  private Write serve(Sender sender, UnaryOperator<Write> part, boolean passes) {
    Lane lane = requireNonNull(live.remove(sender));
    Write write = part.apply(lane.take());
    backlog.take(write.request(), write.work(), passes, takenAtNanos);
    if (!lane.writes.isEmpty()) {
      live.put(sender, lane);
    }
    return write;
  }

  /** How many rows of fan-outs and bulk jobs wait that have room. */
  long pacedRows(Gates gates) {
    return fanOut.rowsUpTo(gates.fanOutRoom()) + bulk.rowsUpTo(gates.bulkRoom());
  }

  /** Whether a ban waits that has more items here than its first round reached. */
  boolean hasLargeBanWaiting() {
    for (Map.Entry<Sender, Lane> waiting : live.entrySet()) {
      if (waiting.getKey().kind() == Sender.Kind.BANS) {
        return waiting.getValue().writes.stream().anyMatch(write -> write.batch().getBulk());
      }
    }
    return false;
  }

  boolean hasFanOutWaiting() {
    return !fanOut.writes.isEmpty();
  }

  /**
   * Throttles the writes that have waited too long. One that no entry has passed over waits only
   * for a slow commit, and a resend would come later still, so it gets more time.
   */
  void expire(long nowNanos) {
    answer(
        write ->
            nowNanos - write.deadlineNanos() > 0
                && (write.takesBefore() < takes
                    || nowNanos - write.arrivedNanos() > StagingMethods.SLOW_COMMIT_WAIT.toNanos()),
        throttled("the index is catching up"));
  }

  void answerAll(WriteReply reply) {
    answer(_ -> true, reply);
  }

  private void answer(Predicate<Write> which, WriteReply reply) {
    List<Write> answered = new ArrayList<>();
    for (Lane lane : Stream.concat(Stream.of(fanOut, bulk), live.values().stream()).toList()) {
      for (Iterator<Write> writes = lane.writes.iterator(); writes.hasNext(); ) {
        Write write = writes.next();
        if (which.test(write)) {
          writes.remove();
          lane.bytes -= write.bytes();
          answered.add(write);
        }
      }
    }
    live.values().removeIf(lane -> lane.writes.isEmpty());
    answered.forEach(write -> write.reply().complete(reply));
  }

  private static boolean spreadsBans(WriteRequest request) {
    return request.getBatch().hasLinks() && request.getUrgent() > 0;
  }

  static boolean isAllUrgent(WriteRequest request) {
    return request.getUrgent() == request.getBatch().getCount();
  }

  static WriteReply throttled(String why) {
    return WriteReply.newBuilder().setThrottled(why).build();
  }
}
