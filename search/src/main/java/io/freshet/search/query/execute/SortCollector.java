package io.freshet.search.query.execute;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.SearchView.KeywordValues;
import io.freshet.search.query.wire.SortKey;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Ranks one segment's matches by sort keys. It writes the keys as bytes that order as the hits
 * should, so a gateway can merge them and a cursor can name one without knowing their types. An
 * item without a value comes last in either direction.
 */
final class SortCollector implements MatchCollector {
  private static final int PRESENT = 0;
  private static final int ABSENT = 1;
  private static final long LAST_LEAD = -1;

  /** One sort key's values in this segment. */
  private interface Column {
    /** Moves to a doc, and says whether it has a value. */
    boolean advance(int doc) throws IOException;

    /** The start of the value, as an unsigned long that rises with the rank. */
    long lead() throws IOException;

    default byte[] key() throws IOException {
      return Longs.toByteArray(lead());
    }
  }

  private final Segment segment;
  private final TopHits top;
  private final Column[] columns;
  private final Boosts.Factors factors;
  private final NumericDocValues hashes;
  private final ByteArrayOutputStream key = new ByteArrayOutputStream();

  private final WordScores words;

  private final Batch batch;

  /** A second reader of the first key, if it is a number, by which most docs lose in bulk. */
  private final @Nullable NumericDocValues firstNumbers;

  private final long firstFlip;
  private int scoredDoc = -1;
  private float score;

  SortCollector(
      Segment segment,
      TopHits top,
      List<SortKey> sort,
      WordScores words,
      Boosts boosts,
      Batch batch)
      throws IOException {
    this.batch = batch;
    SortKey first = sort.getFirst();
    this.firstFlip = flip(first);
    this.firstNumbers =
        first.getKind() == SortKey.Kind.NUMBER
            ? segment.numbers(Segment.name(first.getField()))
            : null;
    this.words = words;
    this.segment = segment;
    this.top = top;
    this.factors = boosts.in(segment);
    this.hashes = segment.numbers(IndexFields.ID_HASH);
    this.columns = new Column[sort.size()];
    for (int i = 0; i < columns.length; i++) {
      SortKey by = sort.get(i);
      long flip = flip(by);
      columns[i] =
          switch (by.getKind()) {
            case SCORE -> new Scores(flip);
            case NUMBER -> new Numbers(segment.numbers(Segment.name(by.getField())), flip);
            case KEYWORD -> new Keywords(segment.keywords(by.getField()), by.getDescending());
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("a sort key of a newer release");
          };
    }
  }

  /** Turns a signed long into an unsigned one that rises with the rank. */
  private static long flip(SortKey by) {
    return by.getDescending() ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  @Override
  public void collect(int[] docs, int count) throws IOException {
    long[] values = batch.numbers();
    if (firstNumbers != null) {
      firstNumbers.longValues(count, docs, values, LAST_LEAD ^ firstFlip);
    }
    for (int i = 0; i < count; i++) {
      if (firstNumbers == null || top.admits(values[i] ^ firstFlip)) {
        consider(docs[i]);
      }
    }
  }

  private void consider(int doc) throws IOException {
    boolean present = columns[0].advance(doc);
    long lead = present ? columns[0].lead() : LAST_LEAD;
    if (top.admits(lead)) {
      offer(doc, lead, present);
    }
  }

  private void offer(int doc, long lead, boolean firstPresent) throws IOException {
    key.reset();
    for (int i = 0; i < columns.length; i++) {
      if (i == 0 ? firstPresent : columns[i].advance(doc)) {
        key.write(PRESENT);
        key.writeBytes(columns[i].key());
      } else {
        key.write(ABSENT);
      }
    }
    verify(hashes.advanceExact(doc));
    key.writeBytes(Ints.toByteArray((int) hashes.longValue()));
    top.offer(
        new TopHits.Candidate(
            lead, key.toByteArray(), score, segment.shard(), segment.view(), segment.ordinal(doc)));
  }

  private record Numbers(NumericDocValues values, long flip) implements Column {
    @Override
    public boolean advance(int doc) throws IOException {
      return values.advanceExact(doc);
    }

    @Override
    public long lead() throws IOException {
      return values.longValue() ^ flip;
    }
  }

  private final class Scores implements Column {
    private final long flip;

    Scores(long flip) {
      this.flip = flip;
    }

    @Override
    public boolean advance(int doc) throws IOException {
      if (doc != scoredDoc) {
        scoredDoc = doc;
        factors.read(new int[] {doc}, 1, batch.scores());
        score = words.of(doc, 0) * batch.scores()[0];
      }
      return true;
    }

    @Override
    public long lead() {
      return NumericUtils.floatToSortableInt(score) ^ flip;
    }
  }

  /** A list sorts by its lowest keyword when rising, and by its highest when falling. */
  private static final class Keywords implements Column {
    private final KeywordValues values;
    private final boolean descending;
    private byte[] first = {};

    Keywords(KeywordValues values, boolean descending) {
      this.values = values;
      this.descending = descending;
    }

    @Override
    public boolean advance(int doc) throws IOException {
      boolean present = false;
      for (String keyword : values.of(doc)) {
        byte[] encoded = encode(keyword.getBytes(UTF_8));
        if (!present || Arrays.compareUnsigned(encoded, first) < 0) {
          first = encoded;
        }
        present = true;
      }
      return present;
    }

    /** UTF-8 never uses the highest byte, so adding one frees zero to end the keyword. */
    private byte[] encode(byte[] utf8) {
      byte[] encoded = new byte[utf8.length + 1];
      int flip = descending ? -1 : 0;
      for (int i = 0; i < utf8.length; i++) {
        encoded[i] = (byte) ((utf8[i] + 1) ^ flip);
      }
      encoded[utf8.length] = (byte) flip;
      return encoded;
    }

    @Override
    public long lead() {
      return Longs.fromByteArray(Arrays.copyOf(first, Long.BYTES));
    }

    @Override
    public byte[] key() {
      return first;
    }
  }
}
