package io.freshet.search.query.execute.segments;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.query.wire.FieldId;

/**
 * One leaf of one shard's view.
 *
 * @param number its place among all the segments that are searched together
 * @param leaf its place in its view
 */
public record Segment(int number, int shard, SearchView view, int leaf, SegmentView contents) {
  public static FieldRef ref(FieldId field) {
    return new FieldRef(field.getGroup(), field.getField());
  }

  public int maxDoc() {
    return contents.maxDoc();
  }

  public int ordinal(int doc) {
    return contents.ordinals()[doc];
  }

  public void ordinals(int[] docs, int count, int[] into) {
    int[] ordinals = contents.ordinals();
    for (int i = 0; i < count; i++) {
      into[i] = ordinals[docs[i]];
    }
  }
}
