package io.freshet.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.Gathered;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.FetchQuestion;
import io.freshet.search.query.wire.FetchedItem;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.ShardItem;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the records of one page. A small page takes one round of calls. Of a larger one the
 * replicas say how much is left; that is reserved first, and fetched in short messages. On the
 * loop.
 */
final class PageFetch {
  static final long MAX_PAGE_BYTES = 32 << 20;
  private static final long MESSAGE_BYTES = 1 << 20;

  /** Keeps the views from one round to the next. */
  private static final int HOLD_MILLIS = 1000;

  private final ReplicaChooser replicas;
  private final @Nullable SearchBatches batches;
  private final Attempt attempt;
  private final Reservation memory;
  private final IntSupplier lease;
  private final Map<ByteString, FetchedItem> fetched = new HashMap<>();
  private long heldBytes;
  private long recordBytes;

  /** The size of the next round's replies; 0 if no replica has left anything out. */
  private long messageBytes;

  /**
   * @param batches null if it fetches alone
   * @param lease keeps the views while a round is slow, and gives what a call should ask for
   */
  PageFetch(
      ReplicaChooser replicas,
      @Nullable SearchBatches batches,
      Attempt attempt,
      Reservation memory,
      IntSupplier lease) {
    this.lease = lease;
    this.batches = batches;
    this.replicas = replicas;
    this.attempt = attempt;
    this.memory = memory;
  }

  static ShardItem itemOf(RankedItem hit) {
    return ShardItem.newBuilder().setShard(hit.getShard()).setId(hit.getId()).build();
  }

  /** Null if the item is not served. */
  @Nullable FetchedItem get(ByteString id) {
    return fetched.get(id);
  }

  /** Counts what the replies hold, keeps their records, and reserves room for those left out. */
  void take(Gathered gathered) {
    long unsent = 0;
    int cutShort = 0;
    messageBytes = 0;
    for (QueryReply reply : gathered.replies()) {
      heldBytes += reply.getSerializedSize();
      for (FetchedItem item : reply.getItemsList()) {
        fetched.put(item.getId(), item);
        recordBytes += item.getSerializedSize();
      }
      if (reply.getNextItemBytes() > 0) {
        cutShort++;
        unsent += reply.getUnsentBytes();
        long wanted = Math.min(MESSAGE_BYTES, 2 * reply.getUnsentBytes());
        messageBytes = Math.max(messageBytes, Math.max(wanted, reply.getNextItemBytes()));
      }
    }
    if (recordBytes > MAX_PAGE_BYTES || messageBytes > MAX_PAGE_BYTES) {
      throw tooLarge();
    }
    memory.holdForReply(
        heldBytes + Math.min(MAX_PAGE_BYTES, Math.max(unsent, cutShort * messageBytes)));
  }

  /** Completes once each of these items is fetched, or known not to be served. */
  CompletableFuture<PageFetch> fetch(Fetch fetch, List<ShardItem> items) {
    List<ShardItem> lacking = items.stream().filter(item -> get(item.getId()) == null).toList();
    if (lacking.isEmpty()) {
      return completedFuture(this);
    }
    BitSet shards = new BitSet();
    lacking.forEach(item -> shards.set(item.getShard()));
    Fetch sized = fetch.toBuilder().setMaxBytes((int) messageBytes).build();
    int holdMillis = messageBytes > 0 ? HOLD_MILLIS : 0;
    Function<BitSet, QueryRequest.Builder> question =
        some -> {
          FetchQuestion.Builder part = FetchQuestion.newBuilder().setFetch(sized);
          for (ShardItem item : lacking) {
            if (some.get(item.getShard())) {
              part.addItems(item);
            }
          }
          return QueryRequest.newBuilder().setFetch(part);
        };
    Function<BitSet, QueryRequest.Builder> alone =
        some -> question.apply(some).setHoldMillis(Math.max(holdMillis, lease.getAsInt()));
    return (batches != null && messageBytes == 0
            ? batches.fetch(attempt, shards, question, alone)
            : new Scatter(replicas, attempt, alone).ask(shards))
        .thenCompose(gathered -> {
          take(gathered.whole());
          return messageBytes == 0 ? completedFuture(this) : fetch(fetch, lacking);
        });
  }

  static InvalidInputException tooLarge() {
    return new InvalidInputException(
        "the hits are too large for one reply, which holds "
            + (MAX_PAGE_BYTES >> 20)
            + " MiB; lower 'limit', or choose fewer 'fields'");
  }
}
