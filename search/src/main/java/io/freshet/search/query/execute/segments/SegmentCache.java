package io.freshet.search.query.execute.segments;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.AtomicDouble;
import io.freshet.runtime.memory.HeapShare;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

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

  private record Spent(AtomicDouble share) {}

  private final Cache<Key, Entry> entries;

  private final Cache<Object, Long> edges =
      Caffeine.newBuilder()
          .maximumSize(MOST_EDGES)
          .expireAfterWrite(LIFE_OF_AN_EDGE)
          .executor(Runnable::run)
          .build();

  private final Cache<Object, Long> lastEdges =
      Caffeine.newBuilder().maximumSize(MOST_EDGES).executor(Runnable::run).build();

  /** Takes at most its share of this heap. */
  public SegmentCache(long heapBytes) {
    entries =
        Caffeine.newBuilder()
            .maximumWeight(HeapShare.SEARCH_CACHE.of(heapBytes))
            .<Key, Entry>weigher((_, entry) -> entry.bytes())
            .executor(Runnable::run)
            .build();
  }

  /** Whether answers of so many bytes would stay beside the others. */
  public boolean hasRoomFor(long bytes) {
    return bytes <= entries.policy().eviction().orElseThrow().getMaximum() / 2;
  }

  /**
   * A number that was sampled lately. It may be stale, so it may only decide what is tried first.
   *
   * @param sample is given the last answer, if there was one
   */
  public long edge(Object question, ToLongFunction<@Nullable Long> sample) {
    return edges.get(
        question, _ -> lastEdges.asMap().compute(question, (_, last) -> sample.applyAsLong(last)));
  }

  /**
   * @param question equal ones have equal answers, of one type, which any thread may use
   */
  public <A> A answer(Segment segment, Object question, Supplier<A> ask, ToLongFunction<A> bytes) {
    Object identity = segment.contents().dictionary().identity();
    return identity == null ? ask.get() : remembered(new Key(identity, question), ask, bytes);
  }

  /** The same for a question that is about no segment. */
  public <A> A answer(Object question, Supplier<A> ask, ToLongFunction<A> bytes) {
    return remembered(new Key(this, question), ask, bytes);
  }

  @SuppressWarnings("unchecked")
  private <A> A remembered(Key key, Supplier<A> ask, ToLongFunction<A> bytes) {
    Entry known = entries.getIfPresent(key);
    if (known != null) {
      return (A) known.answer();
    }
    A answer = ask.get();
    put(key, answer, bytes.applyAsLong(answer));
    return answer;
  }

  /**
   * An answer that a search can do without. It is worked out once doing without has cost as much as
   * that does, so even one that never stays at most doubles the cost.
   *
   * @param subject stands for something that never changes
   * @param share of the answer's cost, what doing without it costs this search
   */
  @SuppressWarnings("unchecked")
  public <A> @Nullable A onceItPays(
      Object subject, Object question, double share, Supplier<A> ask, ToLongFunction<A> bytes) {
    Key key = new Key(subject, question);
    Object known =
        entries.get(key, _ -> new Entry(new Spent(new AtomicDouble()), BYTES_PER_ENTRY)).answer();
    if (!(known instanceof Spent spent)) {
      return (A) known;
    }
    if (spent.share.addAndGet(share) < 1) {
      return null;
    }
    spent.share.set(0);
    A answer = ask.get();
    put(key, answer, bytes.applyAsLong(answer));
    return answer;
  }

  /** Adds a cost that was not known when {@link #onceItPays} was asked. */
  public void didWithout(Object subject, Object question, double share) {
    if (entries.getIfPresent(new Key(subject, question)) instanceof Entry(Spent spent, _)) {
      spent.share.addAndGet(share);
    }
  }

  private void put(Key key, Object answer, long bytes) {
    entries.put(key, new Entry(answer, Ints.saturatedCast(BYTES_PER_ENTRY + bytes)));
  }
}
