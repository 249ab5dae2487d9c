package io.freshet.search.query.execute;

import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A word that so many items hold that its postings are worth digesting, once for each segment.
 *
 * <p>A few such words are in most queries and cost most of the time. A digest says which docs hold
 * the word in any searched field, and bounds each one's score in a byte. Nearly all of them then
 * lose on that bound, and no postings are read for them.
 */
final class CommonWord {
  /** A word is common if it has a posting for every so many docs. */
  private static final double DOCS_PER_POSTING = 16;

  /** On a large node only the commonest words count, so that their digests fit in the cache. */
  private static final double CACHE_BYTES_PER_DOC = 4;

  /** A longer average raises scores, so digests round it up, to a power of this, and stay valid. */
  private static final double LENGTH_STEP = 1.06;

  private static final int LEVELS = 254;

  private record Question(String term, List<TextField> fields, List<Float> averageLengths) {}

  /**
   * @param before for each word of {@code docs}, how many bits are set in the earlier ones
   * @param levels for each doc in {@code docs}, in order, a bound in 254ths of the word's ceiling
   */
  record Digest(FixedBitSet docs, int[] before, byte[] levels) {
    /** Adds each doc's bound, given the word's ceiling. */
    void addBounds(int[] batch, int count, float ceiling, float[] bounds) {
      long[] words = docs.getBits();
      float perLevel = ceiling / LEVELS;
      for (int i = 0; i < count; i++) {
        int doc = batch[i];
        long word = words[doc / Long.SIZE];
        if ((word >>> doc & 1) != 0) {
          int index = before[doc / Long.SIZE] + Long.bitCount(word & ((1L << doc) - 1));
          bounds[i] += perLevel * Byte.toUnsignedInt(levels[index]);
        }
      }
    }

    private long bytes() {
      return docs.ramBytesUsed() + (long) Integer.BYTES * before.length + levels.length;
    }
  }

  private final List<Optional<Digest>> digests;
  private final float ceiling;

  private CommonWord(List<Optional<Digest>> digests, float ceiling) {
    this.digests = digests;
    this.ceiling = ceiling;
  }

  /**
   * @param ceiling the most that the word can earn in all fields together
   * @return null if the word is not common
   */
  static @Nullable CommonWord of(
      String term, float ceiling, Words words, ShardSet shards, Bm25 scoring) throws IOException {
    long postings = 0;
    for (TextField field : words.getFieldsList()) {
      postings += shards.terms().find(Segment.name(field.getField()), term).docCount();
    }
    double docs = shards.reader().maxDoc();
    double share =
        Math.max(1 / DOCS_PER_POSTING, CACHE_BYTES_PER_DOC * docs / shards.cache().capacityBytes());
    if (postings <= share * docs || ceiling < Float.MIN_NORMAL * LEVELS) {
      return null;
    }
    List<Float> lengths =
        scoring.statistics().getAverageLengthsList().stream().map(CommonWord::roundUp).toList();
    WordStatistics rounded =
        scoring.statistics().toBuilder()
            .clearAverageLengths()
            .addAllAverageLengths(lengths)
            .build();
    List<Optional<Digest>> digests =
        shards
            .cache()
            .answers(
                shards,
                new Question(term, words.getFieldsList(), lengths),
                segment ->
                    segment.identity() == null
                        ? Optional.empty()
                        : Optional.of(
                            digest(scores(term, words, shards, rounded, segment), ceiling)),
                Digest::bytes);
    return new CommonWord(digests, ceiling);
  }

  float ceiling() {
    return ceiling;
  }

  /** Null for a segment that still grows. */
  @Nullable Digest in(Segment segment) {
    return digests.get(segment.number()).orElse(null);
  }

  /** The word's docs in the segments that have a digest. */
  Part digested() {
    return segment -> {
      Digest digest = in(segment);
      return digest == null
          ? null
          : Part.constant(new BitSetIterator(digest.docs(), digest.levels().length), 0);
    };
  }

  /** One field's postings, in the segments that have none. */
  Part undigested(Part postings) {
    return segment -> in(segment) == null ? postings.matches(segment) : null;
  }

  private static float roundUp(float length) {
    return (float) Math.pow(LENGTH_STEP, Math.floor(Math.log(length) / Math.log(LENGTH_STEP)) + 1);
  }

  private record Scores(FixedBitSet docs, float[] byDoc) {}

  private static Scores scores(
      String term, Words words, ShardSet shards, WordStatistics statistics, Segment segment)
      throws IOException {
    int maxDoc = segment.inView().reader().maxDoc();
    Scores scores = new Scores(new FixedBitSet(maxDoc), new float[maxDoc]);
    Bm25 scoring = new Bm25(shards.reader(), words, statistics);
    for (TextField field : words.getFieldsList()) {
      TermLookups.Found found = shards.terms().find(Segment.name(field.getField()), term);
      ScorerSupplier postings = found.part(scoring.formula(field, List.of(term))).matches(segment);
      if (postings != null) {
        Scorer scorer = postings.get(Long.MAX_VALUE);
        DocIdSetIterator docs = scorer.iterator();
        for (int doc = docs.nextDoc(); doc < maxDoc; doc = docs.nextDoc()) {
          scores.docs().set(doc);
          scores.byDoc()[doc] += scorer.score();
        }
      }
    }
    return scores;
  }

  /** Shares of the ceiling do not depend on the word's rarity, which changes with every write. */
  private static Digest digest(Scores scores, float ceiling) {
    long[] words = scores.docs().getBits();
    int[] before = new int[words.length];
    byte[] levels = new byte[scores.docs().cardinality()];
    int count = 0;
    for (int i = 0; i < words.length; i++) {
      before[i] = count;
      for (long word = words[i]; word != 0; word &= word - 1) {
        float score = scores.byDoc()[i * Long.SIZE + Long.numberOfTrailingZeros(word)];
        levels[count++] = (byte) ((int) (score / ceiling * LEVELS) + 1);
      }
    }
    return new Digest(scores.docs(), before, levels);
  }
}
