package io.freshet.search.query.opensearch;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.NamedField;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.DoubleNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Translates OpenSearch's aggregations into Freshet's own, for one collection. */
final class Aggregations {
  static final List<String> FIGURES = List.of("min", "max", "sum", "avg", "stats", "value_count");
  static final List<String> ONE_BUCKET = List.of("filter", "global", "missing");

  private static final List<String> KINDS =
      Stream.of(
              FIGURES,
              ONE_BUCKET,
              List.of("terms", "range", "date_range", "histogram", "date_histogram", "filters"))
          .flatMap(List::stream)
          .toList();
  private static final ImmutableMap<String, String> UNITS =
      ImmutableMap.of(
          "1s", "second", "1m", "minute", "1h", "hour", "1d", "day", "1w", "week", "1M", "month",
          "1q", "quarter", "1y", "year");

  /** The most that a text may have which the reply repeats in every bucket above it. */
  static final int MOST_REPEATED_CHARS = 128;

  private static final int MOST = 128;
  private static final int MOST_LEVELS = 5;
  private static final int MOST_VALUES = 10_000;
  private static final String FIELD = "field";
  private static final String MISSING = "missing";
  private static final String FORMAT = "format";
  private static final String KEYED = "keyed";
  private static final String MIN_COUNT = "min_doc_count";

  private final Mapping mapping;
  private final Queries queries;

  Aggregations(Mapping mapping, Queries queries) {
    this.mapping = mapping;
    this.queries = queries;
  }

  /**
   * Adds those of a search or of a bucket to Freshet's own. One whose field this collection lacks
   * is left out, which is as if it found nothing.
   */
  List<Shape> translate(Input outer, ObjectNode into, int level) {
    if (outer.json().has("aggs") && outer.json().has("aggregations")) {
      throw outer.refuse("give 'aggs' or 'aggregations', not both");
    }
    Input given = outer.optional("aggs").or(() -> outer.optional("aggregations")).orElse(null);
    List<Shape> shapes = new ArrayList<>();
    if (given != null) {
      if (level > MOST_LEVELS) {
        throw given.refuse("aggregations may be nested at most " + MOST_LEVELS + " deep");
      }
      given.members(MOST).forEach((name, one) -> shapes.add(one(name, one, into, level)));
    }
    return shapes;
  }

  private Shape one(String name, Input given, ObjectNode into, int level) {
    Map.Entry<String, Input> clause =
        Literals.only(given, "kind of aggregation", "aggs", "aggregations", "meta");
    String kind = clause.getKey();
    if (!KINDS.contains(kind)) {
      throw Literals.unsupported(given, "aggregation", kind, KINDS);
    }
    Input settings = clause.getValue();
    if (level > 1 && given.json().path("meta").toString().length() > MOST_REPEATED_CHARS) {
      throw given.refuse(
          "within buckets, meta may have at most " + MOST_REPEATED_CHARS + " characters");
    }
    ObjectNode own = Nodes.object();
    List<Shape> inner = translate(given, own, level + 1);
    if (FIGURES.contains(kind) && !inner.isEmpty()) {
      throw given.refuse(kind + " has no buckets, and so takes no aggregations within");
    }
    boolean countsItems =
        kind.equals("value_count") && settings.json().path(FIELD).asString("").equals("_id");
    boolean hasField = !countsItems && !List.of("filter", "filters", "global").contains(kind);
    requireKeys(kind, settings);
    NamedField field = hasField ? mapping.ofOneType(settings.required(FIELD)) : null;
    Dates dates =
        hasField ? new Dates(settings, mapping.nowMillis()) : Dates.usual(mapping.nowMillis());
    boolean isKeyed =
        kind.equals("filters")
            ? settings.required("filters").json().isObject()
            : hasField && Literals.flag(settings, KEYED, false);
    Shape shape =
        new Shape(
            name,
            kind,
            settings,
            field == null ? null : field.spec().type(),
            dates,
            new ArrayList<>(),
            isKeyed,
            inner,
            given.optional("meta"));
    boolean isHere = field == null || mapping.field(field.name(), settings).isPresent();
    if (field == null || kind.equals(MISSING)) {
      filters(shape, field, isHere, own);
    } else {
      ofField(shape, field, own);
    }
    if (isHere || kind.equals(MISSING)) {
      into.withObjectProperty("aggregations").set(name, own);
    }
    return shape;
  }

  private static void requireKeys(String kind, Input settings) {
    switch (kind) {
      case "filter" -> {}
      case "global" -> Literals.withKeys(settings);
      case MISSING -> Literals.withKeys(settings, FIELD);
      case "filters" -> Literals.withKeys(settings, "filters", "other_bucket", "other_bucket_key");
      case "terms" ->
          Literals.withKeys(
              settings,
              FIELD,
              "size",
              "shard_size",
              "order",
              "include",
              "exclude",
              MIN_COUNT,
              "shard_min_doc_count",
              MISSING,
              FORMAT,
              "show_term_doc_count_error",
              "collect_mode",
              "execution_hint");
      case "range", "date_range" ->
          Literals.withKeys(settings, FIELD, "ranges", KEYED, MISSING, FORMAT, "time_zone");
      case "histogram" ->
          Literals.withKeys(
              settings,
              FIELD,
              "interval",
              "offset",
              MIN_COUNT,
              "extended_bounds",
              "order",
              KEYED,
              MISSING);
      case "date_histogram" ->
          Literals.withKeys(
              settings,
              FIELD,
              "calendar_interval",
              "fixed_interval",
              "interval",
              "time_zone",
              "offset",
              FORMAT,
              MIN_COUNT,
              "extended_bounds",
              "order",
              KEYED,
              MISSING);
      default -> Literals.withKeys(settings, FIELD, MISSING, FORMAT);
    }
  }

  private void filters(Shape shape, @Nullable NamedField lacking, boolean isHere, ObjectNode own) {
    Input settings = shape.settings();
    List<JsonNode> filters = new ArrayList<>();
    if (lacking != null) {
      filters.add(
          isHere
              ? Nodes.object().set("not", Nodes.asFilter(Values.exists(lacking)))
              : Nodes.object());
    } else if (shape.kind().equals("filters")) {
      Input given = settings.required("filters");
      if (given.json().isEmpty()) {
        throw given.refuse("give at least one filter");
      }
      Map<String, Input> named = shape.isKeyed() ? new TreeMap<>(given.members(MOST)) : Map.of();
      (shape.isKeyed() ? named.values() : given.elements(MOST))
          .forEach(query -> filters.add(queries.filter(query)));
      named
          .keySet()
          .forEach(key ->
              shape
                  .labels()
                  .add(
                      Nodes.object()
                          .put("key", Literals.textAt(key, given).text(MOST_REPEATED_CHARS))));
      Optional<String> otherKey =
          settings.optional("other_bucket_key").map(at -> at.text(MOST_REPEATED_CHARS));
      if (Literals.flag(settings, "other_bucket", otherKey.isPresent())) {
        ObjectNode others = Nodes.object();
        others
            .putObject("not")
            .putArray("any")
            .addAll(Lists.transform(filters, JsonNode::deepCopy));
        filters.add(others);
        shape.labels().add(Nodes.object().put("key", otherKey.orElse("_other_")));
      }
    } else if (shape.countsItems()) {
      filters.add(Nodes.object());
    } else {
      own.put("ignore_query", shape.kind().equals("global"));
      filters.add(shape.kind().equals("global") ? Nodes.object() : queries.filter(settings));
    }
    ObjectNode byNumber = own.putObject("filters");
    filters.forEach(filter -> byNumber.set(Integer.toString(byNumber.size()), filter));
  }

  private void ofField(Shape shape, NamedField field, ObjectNode own) {
    Input settings = shape.settings();
    boolean isTime = shape.type() == FieldType.TIMESTAMP;
    if (!isTime && (settings.optional(FORMAT).isPresent() || shape.kind().startsWith("date_"))) {
      throw settings.refuse(
          "Freshet supports a format, date_range and date_histogram only for timestamps, which %s is not"
              .formatted(field.name()));
    }
    if (settings.optional(MISSING).isPresent()) {
      mapping.shared(settings.required(FIELD));
      own.set(MISSING, value(settings.required(MISSING), field, shape.dates()));
    }
    switch (shape.kind()) {
      case "terms" -> terms(shape, field, own.put("values", field.name()));
      case "range", "date_range" -> Ranges.translate(shape, field, own.put("ranges", field.name()));
      case "histogram", "date_histogram" -> histogram(shape, own.put("histogram", field.name()));
      default -> {
        if (shape.type() == FieldType.KEYWORD && !shape.kind().equals("value_count")) {
          throw settings.refuse(
              shape.kind() + " needs numbers, but " + field.name() + " is of type keyword");
        }
        own.put("stats", field.name());
      }
    }
  }

  private static JsonNode value(Input given, NamedField field, Dates dates) {
    if (field.spec().type() == FieldType.LONG && !Literals.isWhole(given)) {
      throw given.refuse("expected a whole number, since " + field.name() + " is of type long");
    }
    return Literals.value(given, field, dates);
  }

  private void terms(Shape shape, NamedField field, ObjectNode own) {
    Input settings = shape.settings();
    if (Literals.count(settings, MIN_COUNT, 1) == 0) {
      throw settings.refuse(
          "Freshet does not support a min_doc_count of 0 for terms, which would show the values of other items");
    }
    own.put("size", Literals.count(settings, "size", 10))
        .put("min_count", Literals.count(settings, MIN_COUNT, 1));
    // The counts of several collections are added up only once, so each sends all that it may.
    own.put(
        "depth",
        mapping.all().size() > 1
            ? MOST_VALUES
            : Math.clamp(Literals.count(settings, "shard_size", 1), 1, MOST_VALUES));
    for (String key : List.of("include", "exclude")) {
      // OpenSearch takes an empty list of numbers for no list.
      settings
          .optional(key)
          .filter(given ->
              shape.type() == FieldType.KEYWORD
                  || !given.json().isArray()
                  || !given.json().isEmpty())
          .ifPresent(given -> own.set(key, choice(given, field, shape.dates())));
    }
    addOrder(shape, own);
  }

  private static JsonNode choice(Input given, NamedField field, Dates dates) {
    if (given.json().isObject()) {
      Literals.withKeys(given);
    }
    if (!given.json().isArray()) {
      return Nodes.object().put("regex", given.text());
    }
    return Json.MAPPER
        .createArrayNode()
        .addAll(Lists.transform(given.elements(MOST_VALUES), one -> value(one, field, dates)));
  }

  private static void histogram(Shape shape, ObjectNode own) {
    Input settings = shape.settings();
    boolean isTime = shape.kind().equals("date_histogram");
    if (isTime) {
      own.set("interval", interval(settings)).put("time_zone", shape.dates().zone().getId());
      own.put(
          "offset",
          settings
              .optional("offset")
              .map(at -> at.json().isNumber() ? Literals.decimal(at).longValue() : Dates.span(at))
              .orElse(0L));
    } else if (shape.type() == FieldType.TIMESTAMP) {
      throw settings.refuse(
          "Freshet does not support a histogram of timestamps; use date_histogram");
    } else {
      own.put("interval", Literals.number(settings.required("interval")))
          .put("offset", Literals.number(settings, "offset", 0));
    }
    own.put("min_count", Literals.count(settings, MIN_COUNT, 0));
    settings
        .optional("extended_bounds")
        .ifPresent(bounds -> {
          // OpenSearch finds the bucket of a time before it adds the offset.
          Function<Input, JsonNode> read =
              at ->
                  isTime
                      ? Dates.toJson(
                          shape.dates().millisOrNumber(at) + own.get("offset").longValue(), 0)
                      : DoubleNode.valueOf(Literals.number(at));
          Literals.withKeys(bounds, "min", "max")
              .optional("min")
              .ifPresent(at -> own.set("from", read.apply(at)));
          bounds.optional("max").ifPresent(at -> own.set("to", read.apply(at)));
        });
    addOrder(shape, own);
  }

  private static JsonNode interval(Input settings) {
    List<String> keys =
        Stream.of("calendar_interval", "fixed_interval", "interval")
            .filter(settings.json()::has)
            .toList();
    if (keys.size() != 1) {
      throw settings.refuse("give one of calendar_interval and fixed_interval");
    }
    Input given = settings.required(keys.getFirst());
    String unit = UNITS.getOrDefault(Literals.text(given), Literals.text(given));
    if (keys.contains("calendar_interval")
        || (keys.contains("interval") && UNITS.containsValue(unit))) {
      return StringNode.valueOf(Literals.textAt(unit, given).oneOf(UNITS.values().asList()));
    }
    return LongNode.valueOf(Dates.span(given));
  }

  private static void addOrder(Shape shape, ObjectNode own) {
    ArrayNode order = own.putArray("order");
    for (Input entry :
        shape.settings().optional("order").map(at -> at.elements(MOST)).orElse(List.of())) {
      Map.Entry<String, Input> by = Literals.only(entry, "key");
      ObjectNode key = Nodes.object().put("order", Literals.choice(by.getValue(), "asc", "desc"));
      if (by.getKey().equals("_count") || by.getKey().equals("_key")) {
        order.add(key.put("by", by.getKey().substring(1)));
      } else if (addPath(by.getKey(), shape, own, key, entry)) {
        order.add(key);
      }
    }
  }

  /** Reads a path such as {@code paid>price.avg}, and says whether this collection has its end. */
  private static boolean addPath(String path, Shape outer, JsonNode own, ObjectNode key, Input at) {
    List<String> steps = new ArrayList<>(Splitter.on('>').splitToList(path));
    List<String> last =
        Splitter.on(CharMatcher.anyOf(".[]")).omitEmptyStrings().splitToList(steps.removeLast());
    steps.add(Iterables.getFirst(last, ""));
    Shape shape = outer;
    JsonNode within = own;
    for (String step : steps) {
      shape =
          shape.inner().stream()
              .filter(one ->
                  one.name().equals(step)
                      && (FIGURES.contains(one.kind()) || ONE_BUCKET.contains(one.kind())))
              .findFirst()
              .orElseThrow(() ->
                  at.refuse(
                      "there is no figure and no single bucket named "
                          + Names.quote(step)
                          + " within"));
      within = within.path("aggregations").path(step);
      key.withArrayProperty("of").add(step);
    }
    boolean isStats = shape.kind().equals("stats");
    boolean isBucket = ONE_BUCKET.contains(shape.kind());
    Input figure =
        Literals.textAt(
            last.size() > 1 ? last.get(1) : isStats ? "" : isBucket ? "doc_count" : "value", at);
    String name =
        figure.oneOf(
            isStats
                ? List.of("count", "min", "max", "sum", "avg")
                : List.of(isBucket ? "doc_count" : "value"));
    key.put(
        "by",
        isBucket || shape.countsItems()
            ? "count"
            : !isStats ? shape.kind() : name.equals("count") ? "value_count" : name);
    return !within.isMissingNode();
  }
}
