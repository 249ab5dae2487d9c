package io.freshet.search.query.aggregate;

import io.freshet.search.index.IndexFields;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.Figures;
import io.freshet.search.query.wire.Tally;
import io.freshet.search.query.wire.TallyBucket;
import io.freshet.search.query.wire.ValueType;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** Writes a {@link Summary} as {@code docs/reference/aggregations.md} shows it. */
public final class SummaryJson {
  private SummaryJson() {}

  /** Writes the property {@code aggregations}, unless there are none. */
  public static void write(JsonGenerator out, List<Aggregation> aggregations, TallyBucket bucket) {
    if (aggregations.isEmpty()) {
      return;
    }
    out.writeObjectPropertyStart("aggregations");
    for (Aggregation aggregation : aggregations) {
      out.writeObjectPropertyStart(aggregation.getName());
      Tally tally = Tallies.named(bucket, aggregation.getName());
      if (aggregation.hasFigures()) {
        writeFigures(out, aggregation.getSource().getType(), tally.getFigures());
      } else {
        writeBuckets(out, aggregation, tally);
      }
      out.writeEndObject();
    }
    out.writeEndObject();
  }

  private static void writeFigures(JsonGenerator out, ValueType type, Figures figures) {
    out.writeNumberProperty("count", figures.getCount());
    if (type == ValueType.KEYWORD) {
      return;
    }
    Sum sum = Sum.of(figures);
    if (figures.getCount() > 0) {
      writeValue(out.writeName("min"), type, figures.getMin());
      writeValue(out.writeName("max"), type, figures.getMax());
      if (type == ValueType.TIMESTAMP) {
        writeValue(out.writeName("avg"), type, Math.round(sum.dividedBy(figures.getCount())));
      } else {
        out.writeNumberProperty("avg", sum.dividedBy(figures.getCount()));
      }
    }
    if (type == ValueType.DOUBLE && Double.isFinite(sum.rounded())) {
      out.writeNumberProperty("sum", sum.rounded());
    } else if (type != ValueType.TIMESTAMP) {
      out.writeName("sum").writeNumber(sum.exactly().toBigInteger());
    }
  }

  private static void writeBuckets(JsonGenerator out, Aggregation aggregation, Tally tally) {
    out.writeArrayPropertyStart("buckets");
    for (TallyBucket bucket : tally.getBucketsList()) {
      writeKey(out.writeStartObject().writeName("key"), aggregation, bucket);
      out.writeNumberProperty("count", bucket.getCount());
      write(out, aggregation.getInnerList(), bucket);
      out.writeEndObject();
    }
    out.writeEndArray();
    if (aggregation.hasByValue()) {
      out.writeNumberProperty("others", tally.getOthers());
      out.writeBooleanProperty("exact", !tally.getIsInexact());
    }
  }

  private static void writeKey(JsonGenerator out, Aggregation aggregation, TallyBucket bucket) {
    long key = bucket.getNumber();
    ValueType type = aggregation.getSource().getType();
    switch (aggregation.getKindCase()) {
      case BY_RANGE -> out.writeString(aggregation.getByRange().getNames((int) key));
      case BY_FILTER -> out.writeString(aggregation.getByFilter().getNames((int) key));
      case BY_INTERVAL -> out.writeNumber(Intervals.startOf(aggregation.getByInterval(), key));
      case BY_TIME ->
          out.writeString(
              DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                  Instant.ofEpochMilli(key).atZone(ZoneId.of(aggregation.getByTime().getZone()))));
      default -> {
        if (type == ValueType.KEYWORD) {
          out.writeString(bucket.getKeyword());
        } else {
          writeValue(out, type, key);
        }
      }
    }
  }

  private static void writeValue(JsonGenerator out, ValueType type, long encoded) {
    switch (type) {
      case DOUBLE -> out.writeNumber(IndexFields.toDouble(encoded));
      case BOOLEAN -> out.writeBoolean(encoded != 0);
      case TIMESTAMP -> out.writeString(Instant.ofEpochMilli(encoded).toString());
      default -> out.writeNumber(encoded);
    }
  }
}
