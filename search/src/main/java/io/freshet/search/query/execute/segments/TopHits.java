package io.freshet.search.query.execute.segments;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.PageCursor;
import io.freshet.search.query.wire.RankedItem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * The best hits of all of a node's shards so far, in the order of their keys and then their ids.
 *
 * <p>A hit also has a <em>lead</em>: an unsigned long that orders as the start of its key does.
 * Most matches lose on their lead, before a key is made for them.
 */
public final class TopHits {
  private static final Comparator<Candidate> ORDER =
      (one, other) -> {
        if (one.lead != other.lead) {
          return Long.compareUnsigned(one.lead, other.lead);
        }
        int byKey = Arrays.compareUnsigned(one.key, other.key);
        return byKey != 0 ? byKey : Arrays.compareUnsigned(one.id(), other.id());
      };

  /** The key ends with the id's hash, so the id itself is hardly ever needed to break a tie. */
  public record Candidate(
      long lead,
      byte[] key,
      float score,
      int shard,
      SearchView view,
      int ordinal,
      @Nullable ByteString collapseValue) {
    public Candidate(long lead, byte[] key, float score, int shard, SearchView view, int ordinal) {
      this(lead, key, score, shard, view, ordinal, null);
    }

    Candidate collapsedBy(@Nullable ByteString value) {
      return new Candidate(lead, key, score, shard, view, ordinal, value);
    }

    byte[] id() {
      return view.id(ordinal).utf8();
    }

    public RankedItem.Builder toWire() {
      return RankedItem.newBuilder()
          .setShard(shard)
          .setId(UnsafeByteOperations.unsafeWrap(id()))
          .setKey(UnsafeByteOperations.unsafeWrap(key))
          .setScore(score);
    }
  }

  private final int depth;
  private final byte[] afterKey;
  private final byte[] afterId;
  private final PriorityQueue<Candidate> worstFirst =
      new PriorityQueue<>((one, other) -> ORDER.compare(other, one));
  private final SearchMemory.Claim memory;
  private final Map<ByteString, List<Candidate>> byValue = new HashMap<>();
  private @Nullable Quotas quotas;
  private long keyBytes;
  private long worstLead = -1;

  // Those of the cursor, or better ones.
  private long bestLead;
  private float bestScore = Float.POSITIVE_INFINITY;

  private float worstScore = Float.NEGATIVE_INFINITY;

  /**
   * @param after only hits past it count; the default instance lies before every hit
   */
  public TopHits(int depth, PageCursor after, SearchMemory.Claim memory) {
    this.memory = memory;
    this.depth = depth;
    this.afterKey = after.getKey().toByteArray();
    this.afterId = after.getId().toByteArray();
  }

  public boolean admits(long lead) {
    return Long.compareUnsigned(lead, worstLead) <= 0;
  }

  /** As {@link #admits}, for a lead that is not a mere bound, and so may lie before the cursor. */
  public boolean admitsExactly(long lead) {
    return admits(lead) && Long.compareUnsigned(lead, bestLead) >= 0;
  }

  /** A hit with a higher score was on an earlier page. */
  float bestScore() {
    return bestScore;
  }

  /** The score of the last hit, once there are enough. */
  public float worstScore() {
    return worstScore;
  }

  /** How many more hits it takes before one must go. */
  int room() {
    return depth - worstFirst.size();
  }

  /** The last hit, once there are enough. */
  public @Nullable Candidate last() {
    return worstFirst.size() == depth ? worstFirst.element() : null;
  }

  public void offer(Candidate hit) {
    if (hasAPlace(hit)) {
      add(quotas == null ? hit : quotas.withValues(List.of(hit)).getFirst());
    }
  }

  /** Unless it is collapsed. */
  private boolean hasAPlace(Candidate hit) {
    if (!admits(hit.lead())
        || (worstFirst.size() == depth && ORDER.compare(hit, worstFirst.element()) > 0)) {
      return false;
    }
    int againstCursor = Arrays.compareUnsigned(hit.key(), afterKey);
    return againstCursor > 0
        || (againstCursor == 0 && Arrays.compareUnsigned(hit.id(), afterId) > 0);
  }

  /** The last hit can only get better by this, so pruning holds. */
  private void add(Candidate hit) {
    worstFirst.add(hit);
    keyBytes += hit.key().length;
    ByteString value = hit.collapseValue();
    if (value != null) {
      keyBytes += value.size();
      List<Candidate> alike = byValue.computeIfAbsent(value, _ -> new ArrayList<>(1));
      alike.add(hit);
      if (alike.size() > requireNonNull(quotas).left(value)) {
        remove(Collections.max(alike, ORDER));
      }
    }
    if (worstFirst.size() > depth) {
      remove(worstFirst.element());
    }
    memory.rankingHolds(keyBytes);
    if (worstFirst.size() == depth) {
      worstLead = worstFirst.element().lead();
      worstScore = worstFirst.element().score();
    }
  }

  private void remove(Candidate hit) {
    worstFirst.remove(hit);
    keyBytes -= hit.key().length;
    ByteString value = hit.collapseValue();
    if (value != null) {
      keyBytes -= value.size();
      byValue.computeIfPresent(
          value, (_, alike) -> alike.remove(hit) && alike.isEmpty() ? null : alike);
    }
  }

  /** From the start, it keeps no more hits of a value than these allow. */
  public TopHits within(@Nullable Quotas limits) {
    quotas = limits;
    return this;
  }

  /** Tells it the lead of its cursor, so that earlier hits lose before a key is made for them. */
  public TopHits noBetterThan(long lead, boolean isByScore) {
    bestLead = lead;
    if (isByScore) {
      bestScore = scoreOf(lead);
    }
    return this;
  }

  private static float scoreOf(long lead) {
    return NumericUtils.sortableIntToFloat((int) (lead >>> Integer.SIZE) ^ Integer.MAX_VALUE);
  }

  /** Offers a hit of a ranking by score. */
  public void offerScored(float score, int idHash, int shard, SearchView view, int ordinal) {
    offer(scored(leadOf(score, idHash), score, shard, view, ordinal));
  }

  static Candidate scored(long lead, float score, int shard, SearchView view, int ordinal) {
    return new Candidate(lead, Longs.toByteArray(lead), score, shard, view, ordinal);
  }

  /** As {@link #offer} for each, but what collapses them is read for all at once. */
  void offerAll(List<Candidate> hits) {
    for (Candidate hit : quotas == null ? hits : quotas.withValues(hits)) {
      if (hasAPlace(hit)) {
        add(hit);
      }
    }
  }

  /** Higher scores first, then lower hashes. */
  public static long leadOf(float score, int idHash) {
    int falling = NumericUtils.floatToSortableInt(score) ^ Integer.MAX_VALUE;
    return (long) falling << Integer.SIZE | Integer.toUnsignedLong(idHash);
  }

  public List<Candidate> bestFirst() {
    List<Candidate> hits = new ArrayList<>(worstFirst);
    hits.sort(ORDER);
    return hits;
  }
}
