package io.freshet.search.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.terms.SegmentView;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Hides the items that a shard has handed to a child. They stay in its index until they are
 * dropped, and in a replica that missed the drop for good. Any thread may call.
 */
final class ForeignDocs {
  /** A doc's item never changes, so this holds in every view, and only grows with its segment. */
  private record Found(int lastHash, FixedBitSet docs, boolean any) {}

  /** By a segment's array of ordinals, for as long as a view has that. */
  private final Cache<int[], Found> found =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** The segment without the items whose hash is above the last. */
  SegmentView without(SegmentView segment, int lastHash, Column.Reader hashes) {
    Found known = found.getIfPresent(segment.ordinals());
    if (known == null || known.lastHash() != lastHash || known.docs().length() < segment.maxDoc()) {
      known =
          extend(
              known != null && known.lastHash() == lastHash ? known : null,
              segment,
              lastHash,
              hashes);
      found.put(segment.ordinals(), known);
    }
    if (!known.any()) {
      return segment;
    }
    DocBits.Builder own = segment.docs().toBuilder();
    long[] foreign = known.docs().getBits();
    for (int doc = 0; doc < segment.maxDoc(); doc += Long.SIZE) {
      own.setWord(doc, segment.docs().word(doc) & ~foreign[doc / Long.SIZE]);
    }
    return segment.withDocs(own.freeze());
  }

  private static Found extend(
      @Nullable Found known, SegmentView segment, int lastHash, Column.Reader hashes) {
    FixedBitSet docs = new FixedBitSet(segment.maxDoc());
    if (known != null) {
      docs.or(known.docs());
    }
    for (int doc = known == null ? 0 : known.docs().length(); doc < segment.maxDoc(); doc++) {
      if (hashes.get(segment.ordinals()[doc]) > Integer.toUnsignedLong(lastHash)) {
        docs.set(doc);
      }
    }
    return new Found(lastHash, docs, !docs.scanIsEmpty());
  }
}
