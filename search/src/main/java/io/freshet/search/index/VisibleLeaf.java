package io.freshet.search.index;

import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A segment whose live docs leave out hidden and deleted items. */
final class VisibleLeaf extends FilterLeafReader {
  private final FixedBitSet visible;
  private final int count;

  VisibleLeaf(LeafReader segment) throws IOException {
    super(segment);
    visible = new FixedBitSet(segment.maxDoc());
    PostingsEnum docs =
        segment.postings(
            new Term(RecordDocument.VISIBLE, RecordDocument.VISIBLE), PostingsEnum.NONE);
    if (docs != null) {
      visible.or(docs);
    }
    Bits live = segment.getLiveDocs();
    if (live != null) {
      live.applyMask(visible, 0);
    }
    count = visible.cardinality();
  }

  @Override
  public Bits getLiveDocs() {
    return visible;
  }

  @Override
  public int numDocs() {
    return count;
  }

  @Override
  public CacheHelper getCoreCacheHelper() {
    return in.getCoreCacheHelper();
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }
}
