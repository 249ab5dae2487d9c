package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** One field of an overlay, as it was when the overlay had some number of documents. */
final class OverlayTerms extends Terms {
  /**
   * How far the field had come.
   *
   * @param lexiconSize every term of these docs has an id below this
   * @param norms by doc; it ends early if the last docs lack the field
   */
  record Extent(
      int maxDoc,
      int lexiconSize,
      int termCount,
      byte[] norms,
      int[] repeats,
      int docCount,
      long postingCount,
      long occurrenceCount) {}

  /** A walk that has gone this many terms will probably go as many more. */
  private static final int READ_AHEAD = 64;

  final TermField field;
  final Extent extent;
  private final Lexicon lexicon;
  private final PostingPool pool;

  OverlayTerms(TermField field, Lexicon lexicon, PostingPool pool, Extent extent) {
    this.field = field;
    this.lexicon = lexicon;
    this.pool = pool;
    this.extent = extent;
  }

  @Override
  public TermsEnum iterator() {
    return new Cursor();
  }

  @Override
  public long size() {
    return extent.termCount();
  }

  @Override
  public long getSumTotalTermFreq() {
    return extent.occurrenceCount();
  }

  @Override
  public long getSumDocFreq() {
    return extent.postingCount();
  }

  @Override
  public int getDocCount() {
    return extent.docCount();
  }

  @Override
  public boolean hasFreqs() {
    return field.hasFrequencies();
  }

  @Override
  public boolean hasOffsets() {
    return false;
  }

  @Override
  public boolean hasPositions() {
    return field.hasPositions();
  }

  @Override
  public boolean hasPayloads() {
    return false;
  }

  private final class Cursor extends BaseTermsEnum {
    private final BytesRefBuilder term = new BytesRefBuilder();
    private @Nullable PostingList postings;

    /** Null until the terms are walked in order, which an exact seek does not need. */
    private int @Nullable [] sorted;

    private int next;
    private int stepsSinceSeek;

    /** Keeps the compiler from dropping reads that are made only to fill the cache. */
    @SuppressWarnings("unused")
    private long touched;

    @Override
    public boolean seekExact(BytesRef text) {
      sorted = null;
      return moveTo(lexicon.find(text));
    }

    @Override
    public SeekStatus seekCeil(BytesRef text) {
      BytesRef target = BytesRef.deepCopyOf(text);
      next = indexOf(target);
      stepsSinceSeek = 0;
      if (next() == null) {
        return SeekStatus.END;
      }
      return target.bytesEquals(term()) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
    }

    @Override
    public @Nullable BytesRef next() {
      if (sorted == null && postings != null) {
        next = indexOf(term()) + 1;
      }
      for (int[] ids = sorted(); next < ids.length; ) {
        if (++stepsSinceSeek % READ_AHEAD == 0) {
          int end = Math.min(ids.length, next + READ_AHEAD);
          touched = pool.prefetch(ids, next, end) + lexicon.prefetch(ids, next, end);
        }
        if (moveTo(ids[next++])) {
          return term();
        }
      }
      return null;
    }

    private int[] sorted() {
      if (sorted == null) {
        sorted = lexicon.order.covering(extent.lexiconSize());
      }
      return sorted;
    }

    private int indexOf(BytesRef text) {
      return lexicon.order.firstAtOrAfter(sorted(), text);
    }

    /** False for a term that only other fields or other documents have. */
    private boolean moveTo(int id) {
      postings = pool.find(id, extent.maxDoc());
      if (postings != null) {
        lexicon.read(id, term);
      }
      return postings != null;
    }

    @Override
    public BytesRef term() {
      return term.get();
    }

    @Override
    public int docFreq() {
      return requireNonNull(postings).count();
    }

    @Override
    public long totalTermFreq() {
      PostingList list = requireNonNull(postings);
      long total = 0;
      for (int index = 0; index < list.count(); index++) {
        total += list.frequency(index);
      }
      return hasFreqs() ? total : list.count();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      return new OverlayPostings(requireNonNull(postings), field, extent.repeats());
    }

    @Override
    public ImpactsEnum impacts(int flags) {
      return new SlowImpactsEnum(postings(null, flags));
    }

    @Override
    public void seekExact(long ord) {
      throw new UnsupportedOperationException("an overlay does not number its terms");
    }

    @Override
    public long ord() {
      throw new UnsupportedOperationException("an overlay does not number its terms");
    }
  }
}
