package io.freshet.search.query.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.freshet.runtime.memory.HeapShare;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Remembers what was costly to read from a segment, such as a prefix's completions. Any thread may
 * call. A segment's postings never change, only which of its docs count, so nothing here can be
 * stale.
 */
public final class SegmentCache {
  private static final int BYTES_PER_ENTRY = 256;
  private static final int MOST_EDGES = 256;
  private static final Duration LIFE_OF_AN_EDGE = Duration.ofMinutes(5);

  private record Key(Object segment, Object question) {}

  private record Entry(Object answer, int bytes) {}

  private final Cache<Key, Entry> entries;

  private final Cache<Object, Long> edges =
      Caffeine.newBuilder()
          .maximumSize(MOST_EDGES)
          .expireAfterWrite(LIFE_OF_AN_EDGE)
          .executor(Runnable::run)
          .build();

  /** Takes at most a twenty-fifth of this heap. */
  public SegmentCache(long heapBytes) {
    entries =
        Caffeine.newBuilder()
            .maximumWeight(HeapShare.SEARCH_CACHE.of(heapBytes))
            .<Key, Entry>weigher((_, entry) -> entry.bytes())
            .executor(Runnable::run)
            .build();
  }

  /** Whether answers of so many bytes would stay beside the others. */
  boolean hasRoomFor(long bytes) {
    return bytes <= entries.policy().eviction().orElseThrow().getMaximum() / 2;
  }

  /**
   * A number that was sampled lately. It may be stale, so it may only decide what is tried first.
   */
  long edge(Object question, LongSupplier sample) {
    return edges.get(question, _ -> sample.getAsLong());
  }

  /**
   * @param question equal ones have equal answers, of one type, which any thread may use
   */
  @SuppressWarnings("unchecked")
  <A> A answer(Segment segment, Object question, Supplier<A> ask, ToLongFunction<A> bytes) {
    Object identity = segment.contents().dictionary().identity();
    if (identity == null) {
      return ask.get();
    }
    Key key = new Key(identity, question);
    Entry known = entries.getIfPresent(key);
    if (known != null) {
      return (A) known.answer();
    }
    A answer = ask.get();
    entries.put(
        key, new Entry(answer, Ints.saturatedCast(BYTES_PER_ENTRY + bytes.applyAsLong(answer))));
    return answer;
  }
}
