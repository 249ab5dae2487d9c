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
   * @param termIds the first {@code termCount} are these docs' terms
   * @param norms by doc; it ends early if the last docs lack the field
   */
  record Extent(
      int maxDoc,
      int lexiconSize,
      int[] termIds,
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
  private final TermOrder order;

  OverlayTerms(TermField field, Lexicon lexicon, PostingPool pool, TermOrder order, Extent extent) {
    this.field = field;
    this.lexicon = lexicon;
    this.pool = pool;
    this.order = order;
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
    private int id = KeyTable.ABSENT;

    /** Null until it is asked for, since a walk passes over most terms. */
    private @Nullable PostingList postings;

    /** Null until the terms are walked in order, which an exact seek does not need. */
    private int @Nullable [] sorted;

    private int next;
    private int stepsSinceSeek;

    /** Keeps the compiler from dropping reads that are made only to fill the cache. */
    @SuppressWarnings("unused")
    private int touched;

    @Override
    public boolean seekExact(BytesRef text) {
      sorted = null;
      term.copyBytes(text);
      id = lexicon.find(text);
      postings = pool.find(id, extent.maxDoc());
      return postings != null;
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
      if (sorted == null && id != KeyTable.ABSENT) {
        next = indexOf(term()) + 1;
      }
      for (int[] entries = sorted(); next < entries.length; ) {
        if (++stepsSinceSeek % READ_AHEAD == 0) {
          int[] ids = new int[Math.min(READ_AHEAD, entries.length - next)];
          for (int i = 0; i < ids.length; i++) {
            ids[i] = lexicon.idAt(entries[next + i]);
          }
          touched = pool.prefetch(ids);
        }
        int entry = entries[next++];
        id = lexicon.idAt(entry);
        // A longer order also has terms that only later documents hold.
        postings = entries.length == extent.termCount() ? null : pool.find(id, extent.maxDoc());
        if (postings != null || entries.length == extent.termCount()) {
          lexicon.read(entry, term);
          return term();
        }
      }
      return null;
    }

    private int[] sorted() {
      if (sorted == null) {
        sorted = order.covering(extent.termIds(), extent.termCount(), extent.lexiconSize());
      }
      return sorted;
    }

    private int indexOf(BytesRef text) {
      return order.firstAtOrAfter(sorted(), text);
    }

    private PostingList list() {
      if (postings == null) {
        postings = requireNonNull(pool.find(id, extent.maxDoc()));
      }
      return postings;
    }

    @Override
    public BytesRef term() {
      return term.get();
    }

    @Override
    public int docFreq() {
      return list().count();
    }

    @Override
    public long totalTermFreq() {
      PostingList list = list();
      long total = 0;
      for (int index = 0; index < list.count(); index++) {
        total += list.frequency(index);
      }
      return hasFreqs() ? total : list.count();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      return new OverlayPostings(list(), field, extent.repeats());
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
