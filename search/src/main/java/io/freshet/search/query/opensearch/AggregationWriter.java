package io.freshet.search.query.opensearch;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.freshet.model.config.FieldType;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.aggregate.Intervals;
import io.freshet.search.query.aggregate.Summary;
import io.freshet.search.query.aggregate.Tallies;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.BucketOrder;
import io.freshet.search.query.wire.Figures;
import io.freshet.search.query.wire.Tally;
import io.freshet.search.query.wire.TallyBucket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Writes a {@link Summary} as OpenSearch would. */
record AggregationWriter(JsonGenerator out, boolean typesKeys) {
  private static final String COUNT = "doc_count";

  /** The aggregations that any of several collections was asked for. */
  static List<Aggregation> union(List<List<Aggregation>> ofEach) {
    Map<String, List<Aggregation>> byName = new LinkedHashMap<>();
    ofEach.stream()
        .flatMap(List::stream)
        .forEach(one -> byName.computeIfAbsent(one.getName(), _ -> new ArrayList<>()).add(one));
    // A collection that lacks the field of a figure was not asked to order by it.
    Comparator<Aggregation> bySteps =
        Comparator.comparingInt(
            one -> one.getOrderList().stream().mapToInt(BucketOrder::getPathCount).sum());
    return byName.values().stream()
        .map(same ->
            Collections.max(same, bySteps).toBuilder()
                .clearInner()
                .addAllInner(union(Lists.transform(same, Aggregation::getInnerList)))
                .build())
        .toList();
  }

  /** Writes a property for each shape. */
  void write(List<Shape> shapes, List<Aggregation> aggregations, TallyBucket bucket) {
    for (Shape shape : shapes) {
      out.writeObjectPropertyStart(typesKeys ? shape.typedName() : shape.name());
      shape.meta().ifPresent(meta -> out.writePOJOProperty("meta", meta.json()));
      Aggregation aggregation = Tallies.named(aggregations, shape.name());
      Tally tally = Tallies.named(bucket, shape.name());
      if (shape.countsItems()) {
        out.writeNumberProperty(
            "value", tally.getBucketsCount() == 0 ? 0 : tally.getBuckets(0).getCount());
      } else if (Aggregations.FIGURES.contains(shape.kind())) {
        writeFigures(shape, aggregation, tally.getFigures());
      } else if (Aggregations.ONE_BUCKET.contains(shape.kind())) {
        writeContents(
            shape,
            aggregation,
            tally.getBucketsCount() == 0 ? TallyBucket.getDefaultInstance() : tally.getBuckets(0));
      } else {
        writeBuckets(shape, aggregation, tally);
      }
      out.writeEndObject();
    }
  }

  private void writeFigures(Shape shape, Aggregation aggregation, Figures figures) {
    if (shape.kind().equals("value_count")) {
      out.writeNumberProperty("value", figures.getCount());
      return;
    }
    boolean isStats = shape.kind().equals("stats");
    if (isStats) {
      out.writeNumberProperty("count", figures.getCount());
    }
    for (String kind : isStats ? List.of("min", "max", "avg", "sum") : List.of(shape.kind())) {
      String name = isStats ? kind : "value";
      double value =
          Summary.figure(aggregation, figures, BucketOrder.By.valueOf(Ascii.toUpperCase(kind)));
      if (figures.getCount() == 0 && !kind.equals("sum")) {
        out.writeNullProperty(name);
      } else {
        out.writeNumberProperty(name, value);
        if (figures.getCount() > 0 && isStats && shape.type() == FieldType.BOOLEAN) {
          out.writeBooleanProperty(name + "_as_string", value != 0);
        } else if (figures.getCount() > 0 || !isStats) {
          spelled(shape, value)
              .ifPresent(text -> out.writeStringProperty(name + "_as_string", text));
        }
      }
    }
  }

  private static Optional<String> spelled(Shape shape, double value) {
    if (shape.type() == FieldType.BOOLEAN) {
      return Optional.of(Boolean.toString(value != 0));
    }
    return shape.type() == FieldType.TIMESTAMP
        ? Optional.of(shape.dates().write((long) value))
        : Optional.empty();
  }

  private void writeBuckets(Shape shape, Aggregation aggregation, Tally tally) {
    boolean isTerms = shape.kind().equals("terms");
    if (isTerms) {
      out.writeNumberProperty(
          "doc_count_error_upper_bound", tally.getIsInexact() ? tally.getMostLeftOut() : 0);
      out.writeNumberProperty("sum_other_doc_count", tally.getOthers());
    }
    if (shape.isKeyed()) {
      out.writeObjectPropertyStart("buckets");
    } else {
      out.writeArrayPropertyStart("buckets");
    }
    for (TallyBucket bucket : tally.getBucketsList()) {
      ObjectNode label = labelOf(shape, aggregation, bucket);
      if (shape.isKeyed()) {
        out.writeName(label.path(label.has("key_as_string") ? "key_as_string" : "key").asString());
        label = shape.labels().isEmpty() ? label : label.deepCopy().without("key");
      }
      out.writeStartObject();
      label.properties().forEach(one -> out.writePOJOProperty(one.getKey(), one.getValue()));
      if (isTerms && Literals.flag(shape.settings(), "show_term_doc_count_error", false)) {
        out.writeNumberProperty("doc_count_error_upper_bound", Summary.errorOf(tally, bucket));
      }
      writeContents(shape, aggregation, bucket);
      out.writeEndObject();
    }
    if (shape.isKeyed()) {
      out.writeEndObject();
    } else {
      out.writeEndArray();
    }
  }

  private static ObjectNode labelOf(Shape shape, Aggregation aggregation, TallyBucket bucket) {
    ObjectNode label = Nodes.object();
    long key = bucket.getNumber();
    if (aggregation.hasByFilter() || aggregation.hasByRange()) {
      return aggregation.hasByRange() || shape.isKeyed() ? shape.labels().get((int) key) : label;
    }
    if (aggregation.hasByInterval()) {
      return label.put("key", Intervals.startOf(aggregation.getByInterval(), key));
    }
    spelled(shape, (double) key).ifPresent(text -> label.put("key_as_string", text));
    return switch (aggregation.getSource().getType()) {
      case KEYWORD -> label.put("key", bucket.getKeyword());
      case DOUBLE -> label.put("key", IndexFields.toDouble(key));
      default -> label.put("key", key);
    };
  }

  private void writeContents(Shape shape, Aggregation aggregation, TallyBucket bucket) {
    out.writeNumberProperty(COUNT, bucket.getCount());
    write(shape.inner(), aggregation.getInnerList(), bucket);
  }
}
