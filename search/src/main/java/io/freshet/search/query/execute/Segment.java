package io.freshet.search.query.execute;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.FieldId;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.jspecify.annotations.Nullable;

/**
 * One leaf of one shard's view.
 *
 * @param inView its place in the view's own reader
 * @param inAll its place in the reader over all the shards that are searched together
 */
record Segment(int shard, SearchView view, LeafReaderContext inView, LeafReaderContext inAll) {
  static FieldRef ref(FieldId field) {
    return new FieldRef(field.getGroup(), field.getField());
  }

  static String name(FieldId field) {
    return IndexFields.name(ref(field));
  }

  /** Its place among the segments that are searched together. */
  int number() {
    return inAll.ord;
  }

  /** The same for as long as the segment lasts; null for one that still grows. */
  @Nullable Object identity() {
    IndexReader.CacheHelper core = FilterLeafReader.unwrap(inView.reader()).getCoreCacheHelper();
    return core == null ? null : core.getKey();
  }

  NumericDocValues numbers(String field) throws IOException {
    return DocValues.getNumeric(inView.reader(), field);
  }

  @Nullable KeywordReader keywords(FieldId field) throws IOException {
    return view.keywords(ref(field));
  }

  int[] ordinals(int[] docs, int count) {
    return view.ordinals(inView, docs, count);
  }

  int ordinal(int doc) {
    return view.ordinal(inView.docBase + doc);
  }
}
