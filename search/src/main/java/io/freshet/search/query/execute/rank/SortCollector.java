package io.freshet.search.query.execute.rank;

import static io.freshet.search.query.request.SortKeys.ABSENT;
import static io.freshet.search.query.request.SortKeys.PRESENT;
import static io.freshet.search.query.request.SortKeys.flip;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.segments.TopHits;
import io.freshet.search.query.request.SortKeys;
import io.freshet.search.query.tree.Earth;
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
 * item without a value comes last in either direction, unless the key says otherwise.
 */
final class SortCollector implements MatchCollector {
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
            case NUMBER, DISTANCE ->
                new Values(segment.view().numbers(Segment.ref(by.getField())), by);
            case KEYWORD ->
                by.hasMissingFirst() || by.hasMissingKeyword()
                    ? new FilledKeywords(keywords(shards, by), by)
                    : keywords(shards, by);
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("a sort key of a newer release");
          };
    }
  }

  private Column keywords(ShardSet shards, SortKey by) {
    FieldRef field = Segment.ref(by.getField());
    int flip = by.getDescending() ? -1 : 0;
    return shards.mayUseTable(segment.view(), field)
        ? new Keywords(segment.view().keywords(field), flip, by.getByLast())
        : new KeywordsOfRecords(
            requireNonNull(segment.view().storedKeywords(field)),
            flip,
            by.getByLast(),
            shards.deadline());
  }

  /** Whether the few items that lead by it can be found by a filter on its field. */
  static boolean isPlain(SortKey by) {
    return (by.getKind() != SortKey.Kind.DISTANCE || !by.getDescending())
        && by.getMissingCase() == SortKey.MissingCase.MISSING_NOT_SET
        && !by.getByLast();
  }

  /** The lead of an item that has this number. */
  static long leadOf(long number, SortKey by) {
    if (by.getKind() == SortKey.Kind.DISTANCE) {
      return leadOfDistance(Earth.meters(by.getOrigin(), number), by);
    }
    return (by.getInMillis() ? 1000 * Math.floorDiv(number, 1000) : number) ^ flip(by);
  }

  static long leadOfDistance(double meters, SortKey by) {
    return IndexFields.toLong(meters / by.getMetersPerUnit()) ^ flip(by);
  }

  /** The lead of a hit that has this key, or a worse one. */
  private static long leadOfKey(byte[] key, SortKey by) {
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
        readLeads(view.numbers(Segment.ref(by.getField())), by, ordinals, count, leads);
  }

  private static void readLeads(
      Numbers values, SortKey by, int[] ordinals, int count, long[] leads) {
    values.get(ordinals, count, leads);
    long flip = flip(by);
    boolean isAsStored = by.getKind() == SortKey.Kind.NUMBER && !by.getInMillis();
    long missing =
        by.hasMissingNumber() ? by.getMissingNumber() ^ flip : by.hasMissingFirst() ? 0 : LAST_LEAD;
    for (int i = 0; i < count; i++) {
      leads[i] =
          !values.isValue(ordinals[i], leads[i])
              ? missing
              : isAsStored ? leads[i] ^ flip : leadOf(leads[i], by);
    }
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
    private final SortKey by;
    private long lead;

    Values(Numbers values, SortKey by) {
      this.values = values;
      this.by = by;
    }

    @Override
    public void leads(int[] ordinals, int count, long[] into) {
      readLeads(values, by, ordinals, count, into);
    }

    @Override
    public boolean advance(int doc) {
      long value = values.get(segment.ordinal(doc));
      if (values.isValue(segment.ordinal(doc), value)) {
        lead = leadOf(value, by);
        return true;
      }
      lead = by.hasMissingNumber() ? by.getMissingNumber() ^ flip(by) : 0;
      return by.hasMissingNumber() || by.hasMissingFirst();
    }

    @Override
    public long lead() {
      return lead;
    }
  }

  /** Keywords, among which the items without one come first, or count as having a given one. */
  private static final class FilledKeywords implements Column {
    private final Column keywords;
    private final SortKey by;
    private final long missingLead;
    private boolean isThere;

    FilledKeywords(Column keywords, SortKey by) {
      this.keywords = keywords;
      this.by = by;
      missingLead =
          by.hasMissingFirst()
              ? 0
              : StoredKeywords.leadOf(new BytesRef(by.getMissingKeyword()))
                  ^ (by.getDescending() ? -1 : 0);
    }

    @Override
    public void leads(int[] ordinals, int count, long[] into) {
      keywords.leads(ordinals, count, into);
      for (int i = 0; i < count; i++) {
        into[i] = into[i] == LAST_LEAD ? missingLead : into[i];
      }
    }

    @Override
    public boolean advance(int doc) {
      isThere = keywords.advance(doc);
      return true;
    }

    @Override
    public long lead() {
      return isThere ? keywords.lead() : missingLead;
    }

    @Override
    public byte[] key() {
      return SortKeys.filled(by, isThere ? keywords.key() : null);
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

    private final int direction;

    Keywords(@Nullable KeywordReader values, int flip, boolean byLast) {
      direction = byLast ? -1 : 1;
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
        byte[] encoded = SortKeys.encode(values.value(values.number(index)), flip);
        if (index == 0 || direction * Arrays.compareUnsigned(encoded, first) < 0) {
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

    private final boolean byLowest;

    KeywordsOfRecords(StoredKeywords values, int flip, boolean byLast, Deadline deadline) {
      byLowest = (flip == 0) != byLast;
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
        first = byLowest ? Collections.min(all) : Collections.max(all);
      }
      return !all.isEmpty();
    }

    @Override
    public long lead() {
      return StoredKeywords.leadOf(first) ^ flip;
    }

    @Override
    public byte[] key() {
      return SortKeys.encode(first, flip);
    }
  }
}
