package io.freshet.search.query.opensearch;

import io.freshet.model.config.FieldType;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DoubleNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.ObjectNode;

/** Translates {@code range} and {@code date_range}, whose ends OpenSearch compares as doubles. */
final class Ranges {
  private static final int MOST = 128;

  private record Range(Optional<String> key, double from, double to) {}

  private Ranges() {}

  static void translate(Shape shape, NamedField field, ObjectNode own) {
    Input given = shape.settings().required("ranges");
    List<Range> ranges = new ArrayList<>();
    for (Input one : given.elements(MOST)) {
      Literals.withKeys(one, "key", "from", "to");
      ranges.add(
          new Range(
              one.optional("key").map(at -> at.text(Aggregations.MOST_REPEATED_CHARS)),
              one.optional("from").map(at -> end(at, shape)).orElse(Double.NEGATIVE_INFINITY),
              one.optional("to").map(at -> end(at, shape)).orElse(Double.POSITIVE_INFINITY)));
    }
    if (ranges.isEmpty()) {
      throw given.refuse("give at least one range");
    }
    ranges.sort(Comparator.comparingDouble(Range::from).thenComparingDouble(Range::to));
    ObjectNode between = own.putObject("between");
    for (Range range : ranges) {
      addEnds(range, field, between.putObject(Integer.toString(between.size())));
      shape.labels().add(label(range, shape));
    }
  }

  private static double end(Input given, Shape shape) {
    boolean isWritten = !given.json().isNumber() || shape.settings().optional("format").isPresent();
    return shape.type() == FieldType.TIMESTAMP && isWritten
        ? (double) shape.dates().millis(given, false)
        : Literals.number(given);
  }

  private static void addEnds(Range range, NamedField field, ObjectNode ends) {
    boolean isLong = field.spec().type() == FieldType.LONG;
    if (isLong && range.from > Long.MAX_VALUE) {
      ends.put("from", 0).put("to", 0);
      return;
    }
    if (Double.isFinite(range.from)) {
      ends.set("from", valueFrom(range.from, field));
    }
    if (Double.isFinite(range.to) && !(isLong && range.to > Long.MAX_VALUE)) {
      ends.set("to", valueFrom(range.to, field));
    }
  }

  /** The field's lowest value that is not below an end. */
  private static JsonNode valueFrom(double end, NamedField field) {
    if (field.spec().type() == FieldType.DOUBLE) {
      return DoubleNode.valueOf(end);
    }
    long lowest = (long) Math.ceil(end);
    // Several large longs round to one double.
    while (lowest > Long.MIN_VALUE && (double) (lowest - 1) >= end) {
      lowest--;
    }
    return field.spec().type() == FieldType.TIMESTAMP
        ? Dates.toJson(lowest, 0)
        : LongNode.valueOf(lowest);
  }

  private static ObjectNode label(Range range, Shape shape) {
    boolean isTime = shape.type() == FieldType.TIMESTAMP;
    DoubleFunction<String> text =
        end ->
            !Double.isFinite(end)
                ? "*"
                : isTime ? shape.dates().write((long) end) : Double.toString(end);
    ObjectNode label =
        Nodes.object()
            .put("key", range.key.orElse(text.apply(range.from) + "-" + text.apply(range.to)));
    for (String side : List.of("from", "to")) {
      double end = side.equals("from") ? range.from : range.to;
      if (Double.isFinite(end)) {
        label.put(side, end);
        if (isTime) {
          label.put(side + "_as_string", text.apply(end));
        }
      }
    }
    return label;
  }
}
