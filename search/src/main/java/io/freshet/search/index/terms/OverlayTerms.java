package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One field of an overlay, as it was when the overlay had {@code maxDoc} documents. */
final class OverlayTerms extends Terms {
  record Totals(int docs, long postings, long occurrences) {}

  final TermField field;

  /** By doc. It ends early if the last docs lack the field. */
  final byte[] norms;

  private final TermTable table;
  private final TermTable.Listing listing;
  private final int maxDoc;
  private final Totals totals;

  OverlayTerms(TermField field, TermTable table, int maxDoc, byte[] norms, Totals totals) {
    this.field = field;
    this.table = table;
    this.listing = table.listing();
    this.maxDoc = maxDoc;
    this.norms = norms;
    this.totals = totals;
  }

  @Override
  public TermsEnum iterator() {
    return new Cursor();
  }

  @Override
  public long size() {
    return listing.count();
  }

  @Override
  public long getSumTotalTermFreq() {
    return totals.occurrences();
  }

  @Override
  public long getSumDocFreq() {
    return totals.postings();
  }

  @Override
  public int getDocCount() {
    return totals.docs();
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
    private final BytesRef term = new BytesRef();
    private TermPostings.@Nullable Slice postings;

    /** Null until the terms are walked in order, which an exact seek does not need. */
    private TermPostings @Nullable [] sorted;

    private int next;

    @Override
    public boolean seekExact(BytesRef text) {
      sorted = null;
      TermPostings found = table.find(text.bytes, text.offset, text.offset + text.length);
      return found != null && moveTo(found);
    }

    @Override
    public SeekStatus seekCeil(BytesRef text) {
      BytesRef target = BytesRef.deepCopyOf(text);
      int index = indexOf(target.bytes);
      next = index < 0 ? ~index : index;
      if (next() == null) {
        return SeekStatus.END;
      }
      return term.bytesEquals(target) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
    }

    @Override
    public @Nullable BytesRef next() {
      if (sorted == null && postings != null) {
        next = indexOf(term.bytes) + 1;
      }
      for (TermPostings[] terms = sorted(); next < terms.length; ) {
        if (moveTo(terms[next++])) {
          return term;
        }
      }
      return null;
    }

    private TermPostings[] sorted() {
      if (sorted == null) {
        sorted = table.sorted(listing);
      }
      return sorted;
    }

    private int indexOf(byte[] text) {
      return Arrays.binarySearch(
          sorted(), new TermPostings(text, TermPostings.prefix(text, 0, text.length)));
    }

    /** False for a term that only later documents have. */
    private boolean moveTo(TermPostings found) {
      postings = found.below(maxDoc);
      term.bytes = found.term;
      term.length = found.term.length;
      return postings != null;
    }

    @Override
    public BytesRef term() {
      return term;
    }

    @Override
    public int docFreq() {
      return requireNonNull(postings).count();
    }

    @Override
    public long totalTermFreq() {
      return hasFreqs() ? requireNonNull(postings).occurrencesBefore(docFreq()) : docFreq();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      return new OverlayPostings(requireNonNull(postings), field);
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
