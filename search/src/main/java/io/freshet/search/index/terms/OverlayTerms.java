package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** An overlay as it was when it had some number of documents. */
final class OverlayTerms implements Dictionary {
  /** A walk that has gone this many terms will probably go as many more. */
  private static final int READ_AHEAD = 64;

  private final Lexicon lexicon;
  private final PostingPool pool;
  private final TermOrder order;
  private final PostingPool.Extent extent;
  private final NumberLists layouts;
  private final Yardstick yardstick;

  /** Every term of these docs has an id below this. */
  private final int lexiconSize;

  OverlayTerms(
      Lexicon lexicon,
      PostingPool pool,
      TermOrder order,
      int maxDoc,
      NumberLists layouts,
      Yardstick yardstick) {
    this.lexicon = lexicon;
    this.pool = pool;
    this.order = order;
    this.extent = pool.extent(maxDoc);
    this.layouts = layouts;
    this.yardstick = yardstick;
    this.lexiconSize = lexicon.size();
  }

  @Override
  public @Nullable Postings find(Term term) {
    return pool.find(lexicon.find(term.key), extent);
  }

  @Override
  public TermCursor terms() {
    return new Cursor(order.covering(extent.termIds(), extent.termCount(), lexiconSize));
  }

  @Override
  public TermCursor commonTerms(int fewestDocs) {
    return new Cursor(
        Arrays.stream(extent.termIds(), 0, extent.termCount())
            .filter(id -> pool.docsSoFar(id) >= fewestDocs)
            .map(lexicon::entryOf)
            .toArray());
  }

  @Override
  public IntStream sampleDocCounts(int stride) {
    return IntStream.range(0, extent.termCount() / stride)
        .map(i -> requireNonNull(pool.find(extent.termIds()[i * stride], extent)).count);
  }

  @Override
  public long termCount() {
    return extent.termCount();
  }

  @Override
  public TermList termList() {
    return new LexiconList(lexicon, lexiconSize);
  }

  private record LexiconList(Lexicon lexicon, int size) implements TermList {
    @Override
    public Object identity() {
      return lexicon.identity;
    }

    @Override
    public int end() {
      return size;
    }

    @Override
    public int read(int mark, BytesRefBuilder into) {
      lexicon.read(lexicon.entryOf(mark), into);
      return mark + 1;
    }
  }

  @Override
  public NumberLists layouts() {
    return layouts;
  }

  @Override
  public Yardstick yardstick() {
    return yardstick;
  }

  @Override
  public @Nullable Object identity() {
    return null;
  }

  private final class Cursor extends TermCursor {
    private final int[] sorted;
    private final BytesRefBuilder term = new BytesRefBuilder();
    private int id;

    /** Null until it is asked for, since a walk passes over most terms. */
    private @Nullable Postings postings;

    private int next;
    private int stepsSinceSeek;

    /** Keeps the compiler from dropping reads that are made only to fill the cache. */
    @SuppressWarnings("unused")
    private int touched;

    Cursor(int[] entries) {
      this.sorted = entries;
    }

    @Override
    void moveBefore(long[] key) {
      next = order.firstAtOrAfter(sorted, key);
      stepsSinceSeek = 0;
    }

    @Override
    public @Nullable BytesRef next() {
      while (next < sorted.length) {
        if (++stepsSinceSeek % READ_AHEAD == 0) {
          int[] ids = new int[Math.min(READ_AHEAD, sorted.length - next)];
          for (int i = 0; i < ids.length; i++) {
            ids[i] = lexicon.idAt(sorted[next + i]);
          }
          touched = pool.prefetch(ids);
        }
        int entry = sorted[next++];
        id = lexicon.idAt(entry);
        // A longer order also has terms that only later documents hold.
        postings = sorted.length == extent.termCount() ? null : pool.find(id, extent);
        if (postings != null || sorted.length == extent.termCount()) {
          lexicon.read(entry, term);
          return term();
        }
      }
      return null;
    }

    @Override
    public Postings postings() {
      if (postings == null) {
        postings = requireNonNull(pool.find(id, extent));
      }
      return postings;
    }

    @Override
    public BytesRef term() {
      return term.get();
    }

    @Override
    public int docFreq() {
      return postings().count;
    }
  }
}
