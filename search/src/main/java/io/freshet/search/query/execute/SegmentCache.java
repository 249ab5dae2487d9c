package io.freshet.search.query.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.freshet.runtime.memory.HeapShare;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.apache.lucene.util.IOFunction;

/**
 * Remembers what was read from term dictionaries and postings, from view to view. Any thread may
 * call.
 *
 * <p>A segment's postings never change, only which of its docs count, so nothing here can be stale.
 * An entry covers one shard, and forgets a segment as soon as it is asked without it.
 */
public final class SegmentCache {
  private static final int BYTES_PER_SEGMENT = 32;
  private static final int BYTES_PER_ENTRY = 256;

  private record Key(int shard, Object question) {}

  private record Entry(List<Object> segments, List<Optional<?>> answers, int bytes) {}

  private final Cache<Key, Entry> entries;
  private final long capacityBytes;

  /** Takes at most a twenty-fifth of this heap. */
  public SegmentCache(long heapBytes) {
    capacityBytes = HeapShare.SEARCH_CACHE.of(heapBytes);
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .<Key, Entry>weigher((_, entry) -> entry.bytes())
            .executor(Runnable::run)
            .build();
  }

  long capacityBytes() {
    return capacityBytes;
  }

  /**
   * Each segment's answer to a question.
   *
   * @param question equal ones have equal answers, of one type
   */
  <A> List<Optional<A>> answers(
      ShardSet shards,
      Object question,
      IOFunction<Segment, Optional<A>> ask,
      ToLongFunction<A> bytes)
      throws IOException {
    List<Optional<A>> answers = new ArrayList<>(shards.segments().size());
    IOFunction<Segment, Optional<A>> inTime =
        segment -> {
          shards.deadline().check();
          return ask.apply(segment);
        };
    for (int shard : shards.views().keySet()) {
      answer(new Key(shard, question), shards.segmentsOf(shard), inTime, bytes, answers);
    }
    return answers;
  }

  @SuppressWarnings("unchecked") // A question's answers are all of one type.
  private <A> void answer(
      Key key,
      List<Segment> segments,
      IOFunction<Segment, Optional<A>> ask,
      ToLongFunction<A> bytes,
      List<Optional<A>> answers)
      throws IOException {
    Entry known = entries.getIfPresent(key);
    List<Object> lasting = new ArrayList<>(segments.size());
    List<Optional<?>> kept = new ArrayList<>(segments.size());
    boolean learnt = false;
    for (Segment segment : segments) {
      Object identity = segment.identity();
      int at = known == null || identity == null ? -1 : known.segments().indexOf(identity);
      Optional<A> answer =
          known != null && at >= 0 ? (Optional<A>) known.answers().get(at) : ask.apply(segment);
      answers.add(answer);
      if (identity != null) {
        lasting.add(identity);
        kept.add(answer);
        learnt |= at < 0;
      }
    }
    if (learnt) {
      long size = BYTES_PER_ENTRY;
      for (Optional<?> answer : kept) {
        size += BYTES_PER_SEGMENT + (answer.isPresent() ? bytes.applyAsLong((A) answer.get()) : 0);
      }
      entries.put(key, new Entry(lasting, kept, Ints.saturatedCast(size)));
    }
  }
}
