package io.freshet.search.query.execute;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.query.wire.SortKey;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.apache.lucene.util.BytesRef;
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
    boolean advance(int doc);

    /** The start of the value, as an unsigned long that rises with the rank. */
    long lead();

    default byte[] key() {
      return Longs.toByteArray(lead());
    }

    /** For each item, its lead or a lower one. By those of the first key, most lose in bulk. */
    void leads(int[] ordinals, int count, long[] into);
  }

  private final Segment segment;
  private final TopHits top;
  private final Column[] columns;
  private final ByteArrayOutputStream key = new ByteArrayOutputStream();
  private final IntToDoubleFunction scores;
  private final Batch batch;
  private int scoredDoc = -1;
  private float score;

  /**
   * @param scores by doc
   */
  SortCollector(
      ShardSet shards,
      Segment segment,
      TopHits top,
      List<SortKey> sort,
      IntToDoubleFunction scores,
      Batch batch) {
    this.batch = batch;
    this.scores = scores;
    this.segment = segment;
    this.top = top;
    this.columns = new Column[sort.size()];
    for (int i = 0; i < columns.length; i++) {
      SortKey by = sort.get(i);
      long flip = flip(by);
      columns[i] =
          switch (by.getKind()) {
            case SCORE -> new Scores(flip);
            case NUMBER -> new Values(segment.view().numbers(Segment.ref(by.getField())), flip);
            case KEYWORD -> keywords(shards, by);
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("a sort key of a newer release");
          };
    }
  }

  private Column keywords(ShardSet shards, SortKey by) {
    FieldRef field = Segment.ref(by.getField());
    int flip = by.getDescending() ? -1 : 0;
    return shards.mayUseTable(segment.view(), field)
        ? new Keywords(segment.view().keywords(field), flip)
        : new KeywordsOfRecords(
            requireNonNull(segment.view().storedKeywords(field)), flip, shards.deadline());
  }

  /** UTF-8 never uses the highest byte, so adding one frees zero to end the keyword. */
  private static byte[] encode(BytesRef utf8, int flip) {
    byte[] encoded = new byte[utf8.length + 1];
    for (int i = 0; i < utf8.length; i++) {
      encoded[i] = (byte) ((utf8.bytes[utf8.offset + i] + 1) ^ flip);
    }
    encoded[utf8.length] = (byte) flip;
    return encoded;
  }

  /** The lead of an item that has this number. */
  static long leadOf(long number, SortKey by) {
    return number ^ flip(by);
  }

  /** The lead of a hit that has this key, or a worse one. */
  static long leadOfKey(byte[] key, SortKey by) {
    return key[0] == ABSENT || by.getKind() == SortKey.Kind.KEYWORD
        ? LAST_LEAD
        : Longs.fromByteArray(Arrays.copyOfRange(key, 1, key.length));
  }

  /** The lead of a hit that has this key, or a better one. The key may be any bytes. */
  static long leastLeadOfKey(byte[] key, SortKey by) {
    boolean isWhole =
        key.length > Long.BYTES
            ? key[0] == PRESENT || key[0] == ABSENT
            : key.length > 0 && key[0] == ABSENT;
    return isWhole && by.getKind() != SortKey.Kind.KEYWORD ? leadOfKey(key, by) : 0;
  }

  /** The keyword with which a hit's key starts; null if the item has none. */
  static @Nullable String firstKeyword(byte[] key, SortKey by) {
    if (key[0] == ABSENT) {
      return null;
    }
    int flip = by.getDescending() ? -1 : 0;
    ByteArrayOutputStream keyword = new ByteArrayOutputStream();
    for (int at = 1; key[at] != flip; at++) {
      keyword.write((key[at] ^ flip) - 1);
    }
    return keyword.toString(UTF_8);
  }

  /** Null unless the key is a number. */
  static Browsing.@Nullable Leads leads(SortKey by) {
    if (by.getKind() != SortKey.Kind.NUMBER) {
      return null;
    }
    return (view, ordinals, count, leads) ->
        readLeads(view.numbers(Segment.ref(by.getField())), flip(by), ordinals, count, leads);
  }

  private static void readLeads(
      Numbers values, long flip, int[] ordinals, int count, long[] leads) {
    values.get(ordinals, count, leads);
    for (int i = 0; i < count; i++) {
      leads[i] = values.isValue(ordinals[i], leads[i]) ? leads[i] ^ flip : LAST_LEAD;
    }
  }

  /** Turns a signed long into an unsigned one that rises with the rank. */
  private static long flip(SortKey by) {
    return by.getDescending() ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  @Override
  public void collect(int[] docs, int count) {
    long[] leads = batch.numbers();
    segment.ordinals(docs, count, batch.ordinals());
    columns[0].leads(batch.ordinals(), count, leads);
    for (int i = 0; i < count; i++) {
      if (columns[0] instanceof Values ? top.admitsExactly(leads[i]) : top.admits(leads[i])) {
        consider(docs[i]);
      }
    }
  }

  private void consider(int doc) {
    boolean present = columns[0].advance(doc);
    long lead = present ? columns[0].lead() : LAST_LEAD;
    if (top.admitsExactly(lead)) {
      offer(doc, lead, present);
    }
  }

  private void offer(int doc, long lead, boolean firstPresent) {
    key.reset();
    for (int i = 0; i < columns.length; i++) {
      if (i == 0 ? firstPresent : columns[i].advance(doc)) {
        key.write(PRESENT);
        key.writeBytes(columns[i].key());
      } else {
        key.write(ABSENT);
      }
    }
    key.writeBytes(Ints.toByteArray((int) segment.view().hashes().get(segment.ordinal(doc))));
    top.offer(
        new TopHits.Candidate(
            lead, key.toByteArray(), score, segment.shard(), segment.view(), segment.ordinal(doc)));
  }

  private final class Values implements Column {
    private final Numbers values;
    private final long flip;
    private long value;

    Values(Numbers values, long flip) {
      this.values = values;
      this.flip = flip;
    }

    @Override
    public void leads(int[] ordinals, int count, long[] into) {
      readLeads(values, flip, ordinals, count, into);
    }

    @Override
    public boolean advance(int doc) {
      value = values.get(segment.ordinal(doc));
      return values.isValue(segment.ordinal(doc), value);
    }

    @Override
    public long lead() {
      return value ^ flip;
    }
  }

  private final class Scores implements Column {
    private final long flip;

    Scores(long flip) {
      this.flip = flip;
    }

    @Override
    public void leads(int[] ordinals, int count, long[] into) {
      Arrays.fill(into, 0, count, 0);
    }

    @Override
    public boolean advance(int doc) {
      if (doc != scoredDoc) {
        scoredDoc = doc;
        score = (float) scores.applyAsDouble(doc);
      }
      return true;
    }

    @Override
    public long lead() {
      return NumericUtils.floatToSortableInt(score) ^ flip;
    }
  }

  /** A list sorts by its lowest keyword when rising, and by its highest when falling. */
  private final class Keywords implements Column {
    private final @Nullable KeywordReader values;
    private final int flip;

    private long lead;
    private byte[] first = {};

    Keywords(@Nullable KeywordReader values, int flip) {
      this.values = values;
      this.flip = flip;
    }

    @Override
    public void leads(int[] ordinals, int count, long[] into) {
      Arrays.fill(into, 0, count, LAST_LEAD);
      if (values != null) {
        values.read(ordinals, count);
        for (int i = 0, index = 0; i < count; i++) {
          for (; index < values.end(i); index++) {
            long own = values.lead(values.number(index)) ^ flip;
            into[i] = Long.compareUnsigned(own, into[i]) < 0 ? own : into[i];
          }
        }
      }
    }

    @Override
    public boolean advance(int doc) {
      if (values == null) {
        return false;
      }
      values.read(new int[] {segment.ordinal(doc)}, 1);
      for (int index = 0; index < values.end(0); index++) {
        byte[] encoded = encode(values.value(values.number(index)), flip);
        if (index == 0 || Arrays.compareUnsigned(encoded, first) < 0) {
          first = encoded;
          lead = values.lead(values.number(index)) ^ flip;
        }
      }
      return values.end(0) > 0;
    }

    @Override
    public long lead() {
      return lead;
    }

    @Override
    public byte[] key() {
      return first;
    }
  }

  /** As {@link Keywords}, where their table has no room. It reads the record of every match. */
  private final class KeywordsOfRecords implements Column {
    private final StoredKeywords values;
    private final int flip;
    private final Deadline deadline;
    private BytesRef first = new BytesRef();

    KeywordsOfRecords(StoredKeywords values, int flip, Deadline deadline) {
      this.values = values;
      this.flip = flip;
      this.deadline = deadline;
    }

    @Override
    public void leads(int[] ordinals, int count, long[] into) {
      Arrays.fill(into, 0, count, 0);
    }

    @Override
    public boolean advance(int doc) {
      deadline.check();
      List<BytesRef> all =
          values.valuesOf(segment.ordinal(doc)).stream().map(BytesRef::new).toList();
      if (!all.isEmpty()) {
        first = flip == 0 ? Collections.min(all) : Collections.max(all);
      }
      return !all.isEmpty();
    }

    @Override
    public long lead() {
      return StoredKeywords.leadOf(first) ^ flip;
    }

    @Override
    public byte[] key() {
      return encode(first, flip);
    }
  }
}
