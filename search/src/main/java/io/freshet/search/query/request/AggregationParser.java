package io.freshet.search.query.request;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.aggregate.Intervals;
import io.freshet.search.query.aggregate.Periods;
import io.freshet.search.query.aggregate.Tallies;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.BucketOrder;
import io.freshet.search.query.wire.BucketOrderOrBuilder;
import io.freshet.search.query.wire.ByFilter;
import io.freshet.search.query.wire.ByRange;
import io.freshet.search.query.wire.ByTime;
import io.freshet.search.query.wire.ByValue;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.ValueChoice;
import io.freshet.search.query.wire.ValueSource;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import tools.jackson.databind.node.ObjectNode;

/** Reads the aggregations of one search. {@code docs/reference/aggregations.md} describes them. */
final class AggregationParser {
  static final String KEY = "aggregations";

  private static final int DEFAULT_SIZE = 10;

  /** A node sends at least so many values that have nothing within them, since those are cheap. */
  private static final int LEAST_DEPTH = 100;

  private static final List<String> KINDS =
      List.of("stats", "values", "histogram", "ranges", "filters");
  private static final String MISSING = "missing";
  private static final String ORDER = "order";
  private static final String MIN_COUNT = "min_count";

  private final Configuration configuration;
  private final Times times;
  private final TreeParser trees;
  private int count;

  AggregationParser(Configuration configuration, Times times, TreeParser trees) {
    this.configuration = configuration;
    this.times = times;
    this.trees = trees;
  }

  List<Aggregation> parse(Input aggregations) {
    trees.noteNew();
    return parse(aggregations, 1);
  }

  private List<Aggregation> parse(Input aggregations, int level) {
    List<Aggregation> parsed = new ArrayList<>();
    aggregations
        .members(Limits.AGGREGATIONS)
        .forEach((name, settings) -> parsed.add(one(name, settings, level)));
    return parsed;
  }

  private Aggregation one(String name, Input settings, int level) {
    if (++count > Limits.AGGREGATIONS || name.length() > Limits.NAME_CHARS) {
      throw settings.refuse(
          "a search may have at most %d aggregations, with names of up to %d characters"
              .formatted(Limits.AGGREGATIONS, Limits.NAME_CHARS));
    }
    String kind =
        KINDS.stream()
            .filter(settings.members()::containsKey)
            .findFirst()
            .orElseThrow(
                () -> settings.refuse("expected one of the keys " + String.join(", ", KINDS)));
    if (level > Limits.BUCKET_LEVELS && !kind.equals("stats")) {
      throw settings.refuse("buckets may be nested at most " + Limits.BUCKET_LEVELS + " deep");
    }
    Aggregation.Builder aggregation = Aggregation.newBuilder().setName(name);
    settings.optional(KEY).ifPresent(inner -> aggregation.addAllInner(parse(inner, level + 1)));
    switch (kind) {
      case "stats" -> {
        source(aggregation, settings.withKeys(List.of(kind, MISSING)), kind, NamedField.COMPARABLE);
        aggregation.setFigures(true);
      }
      case "values" -> values(aggregation, settings);
      case "histogram" -> histogram(aggregation, settings);
      case "ranges" -> ranges(aggregation, settings);
      default -> filters(aggregation, settings, level);
    }
    return aggregation.build();
  }

  private NamedField source(
      Aggregation.Builder aggregation, Input settings, String kind, Set<FieldType> types) {
    Input name = settings.required(kind);
    NamedField field =
        NamedField.indexed(configuration, name.text(), NamedField.COMPARABLE, name)
            .requireType(types, name);
    ValueSource.Builder source =
        aggregation
            .getSourceBuilder()
            .setField(field.id())
            .setType(field.valueType())
            .setMany(field.group().many());
    settings
        .optional(MISSING)
        .ifPresent(value -> {
          ObjectNode lacks = Json.MAPPER.createObjectNode();
          lacks.putObject(field.name()).put("exists", false);
          source.setLacksValue(trees.filter(new Input(lacks, value.place())));
          if (field.spec().type() == FieldType.KEYWORD) {
            source.setMissingKeyword(value.text(Limits.NAME_CHARS));
          } else {
            source.setMissingNumber(number(value, field));
          }
        });
    return field;
  }

  /** As aggregations encode it. */
  private long number(Input given, NamedField field) {
    Object value = times.value(given, field);
    return value instanceof Instant time ? time.toEpochMilli() : IndexFields.toLong(value);
  }

  private void values(Aggregation.Builder aggregation, Input settings) {
    settings.withKeys(
        List.of("values", "size", "depth", "include", "exclude", ORDER, MIN_COUNT, MISSING, KEY));
    NamedField field = source(aggregation, settings, "values", NamedField.COMPARABLE);
    aggregation.setLeastCount(
        settings.optional(MIN_COUNT).map(at -> at.integer(1, Integer.MAX_VALUE)).orElse(1));
    addOrder(aggregation, settings);
    if (aggregation.getOrderCount() == 0) {
      aggregation.addOrderBuilder().setDescending(true);
    }
    int size =
        settings
            .optional("size")
            .map(at -> at.integer(1, Limits.BUCKETS_BY_VALUE))
            .orElse(DEFAULT_SIZE);
    // Whether a value reaches a least count is known only once all its counts are there.
    int usual =
        aggregation.getLeastCount() > 1
            ? Limits.BUCKETS_BY_VALUE
            : Math.max(size + size / 2 + 10, aggregation.getInnerCount() == 0 ? LEAST_DEPTH : 0);
    int depth =
        settings.optional("depth").map(at -> at.integer(1, Limits.BUCKETS_BY_VALUE)).orElse(0);
    ByValue.Builder by =
        aggregation.getByValueBuilder().setSize(size).setDepth(Math.max(usual, depth));
    settings.optional("include").ifPresent(at -> by.setInclude(choice(at, field)));
    settings.optional("exclude").ifPresent(at -> by.setExclude(choice(at, field)));
  }

  private ValueChoice.Builder choice(Input given, NamedField field) {
    ValueChoice.Builder choice = ValueChoice.newBuilder();
    if (given.json().isObject()) {
      field.requireType(EnumSet.of(FieldType.KEYWORD), given);
      given.withKeys(List.of("prefix", "pattern", "regex", "ignore_case"));
      return choice.setPattern(FilterParser.pattern(given, trees));
    }
    for (Input value : given.elements(Limits.FILTER_VALUES)) {
      if (field.spec().type() == FieldType.KEYWORD) {
        choice.addKeywords(value.text());
      } else {
        choice.addNumbers(number(value, field));
      }
    }
    return choice;
  }

  private void histogram(Aggregation.Builder aggregation, Input settings) {
    settings.withKeys(
        List.of(
            "histogram",
            "interval",
            "offset",
            "time_zone",
            "from",
            "to",
            ORDER,
            MIN_COUNT,
            MISSING,
            KEY));
    NamedField field = source(aggregation, settings, "histogram", NamedField.NUMBERS);
    aggregation.setLeastCount(
        settings.optional(MIN_COUNT).map(at -> at.integer(0, Integer.MAX_VALUE)).orElse(0));
    addOrder(aggregation, settings);
    Input interval = settings.required("interval");
    ToLongFunction<Input> keyOf;
    if (field.spec().type() == FieldType.TIMESTAMP) {
      Periods periods =
          new Periods(aggregation.setByTime(byTime(interval, settings, field)).getByTime());
      keyOf = at -> periods.startOf(number(at, field));
    } else {
      if (interval.number() <= 0 || settings.optional("time_zone").isPresent()) {
        throw settings.refuse(
            "a histogram of numbers has an 'interval' above 0, and no 'time_zone'");
      }
      aggregation
          .getByIntervalBuilder()
          .setInterval(interval.number())
          .setOffset(settings.optional("offset").map(Input::number).orElse(0.0));
      keyOf = at -> Intervals.keyOf(aggregation.getByInterval(), at.number());
    }
    settings.optional("from").ifPresent(at -> aggregation.setFirstKey(keyOf.applyAsLong(at)));
    settings.optional("to").ifPresent(at -> aggregation.setLastKey(keyOf.applyAsLong(at)));
  }

  private static ByTime.Builder byTime(Input interval, Input settings, NamedField field) {
    ByTime.Builder by = ByTime.newBuilder();
    if (interval.json().isString() && interval.text().chars().allMatch(Character::isLetter)) {
      by.setUnit(interval.choice(ByTime.Unit.class));
    }
    if (by.getUnit() == ByTime.Unit.FIXED) {
      by.setFixedMillis(millis(interval));
      if (by.getFixedMillis() <= 0) {
        throw interval.refuse("expected a unit such as day, or a span such as 90m");
      }
    }
    ZoneId usual = requireNonNullElse(field.spec().localTimes().zone(), ZoneOffset.UTC);
    return by.setOffsetMillis(settings.optional("offset").map(AggregationParser::millis).orElse(0L))
        .setZone(settings.optional("time_zone").map(Input::zone).orElse(usual).getId());
  }

  private static long millis(Input span) {
    long millis =
        span.json().isString() ? Times.span(span).toMillis() : (Long) span.value(FieldType.LONG);
    if (millis > Limits.SPAN_MILLIS || millis < -Limits.SPAN_MILLIS) {
      throw span.refuse("a span may be at most 1,000 years");
    }
    return millis;
  }

  private void ranges(Aggregation.Builder aggregation, Input settings) {
    settings.withKeys(List.of("ranges", "between", MISSING, KEY));
    NamedField field = source(aggregation, settings, "ranges", NamedField.NUMBERS);
    ByRange.Builder by = aggregation.getByRangeBuilder();
    settings
        .required("between")
        .members(Limits.RANGES)
        .forEach((name, range) -> {
          range.withKeys(List.of("from", "to"));
          long from = range.optional("from").map(at -> number(at, field)).orElse(Long.MIN_VALUE);
          Long to = range.optional("to").map(at -> number(at, field)).orElse(null);
          boolean isEmpty = to != null && to <= from;
          by.addNames(bucketName(name, range))
              .addMins(isEmpty ? 1 : from)
              .addMaxes(isEmpty ? 0 : to == null ? Long.MAX_VALUE : to - 1);
        });
  }

  private void filters(Aggregation.Builder aggregation, Input settings, int level) {
    settings.withKeys(List.of("filters", "ignore_query", KEY));
    ByFilter.Builder by =
        aggregation.getByFilterBuilder().setIgnoresQuery(settings.flag("ignore_query"));
    if (by.getIgnoresQuery() && level > 1) {
      throw settings.refuse("only an aggregation at the top can ignore the query");
    }
    settings
        .required("filters")
        .members(Limits.RANGES)
        .forEach((name, filter) ->
            by.addNames(bucketName(name, filter))
                .addFilters(
                    filter.json().isObject() && filter.json().isEmpty()
                        ? Filter.getDefaultInstance()
                        : trees.filter(filter)));
  }

  private static String bucketName(String name, Input at) {
    if (name.length() > Limits.NAME_CHARS) {
      throw at.refuse("a name may have at most " + Limits.NAME_CHARS + " characters");
    }
    return name;
  }

  private static void addOrder(Aggregation.Builder aggregation, Input settings) {
    for (Input key :
        settings.optional(ORDER).map(at -> at.elements(Limits.SORT_KEYS)).orElse(List.of())) {
      key.withKeys(List.of("by", "of", ORDER));
      BucketOrder.Builder order =
          aggregation.addOrderBuilder().setBy(key.required("by").choice(BucketOrder.By.class));
      order.setDescending(key.optional(ORDER).map(RankingParser::isDescending).orElse(false));
      key.optional("of")
          .ifPresent(path ->
              path.elements(Limits.BUCKET_LEVELS).forEach(name -> order.addPath(name.text())));
      requireFigure(aggregation.getInnerList(), order, key);
    }
  }

  /** The path must lead through single filters, to what has the figure. */
  private static void requireFigure(
      List<Aggregation> inner, BucketOrderOrBuilder order, Input key) {
    List<Aggregation> within = inner;
    boolean isAtFigures = false;
    for (String name : order.getPathList()) {
      Aggregation next = Tallies.named(within, name);
      isAtFigures = next.hasFigures();
      if (!isAtFigures && next.getByFilter().getFiltersCount() != 1) {
        throw key.refuse(
            "there are no stats and no single filter named " + Names.quote(name) + " within");
      }
      within = next.getInnerList();
    }
    boolean fits =
        switch (order.getBy()) {
          case KEY -> order.getPathCount() == 0;
          case COUNT -> !isAtFigures;
          default -> isAtFigures;
        };
    if (!fits) {
      throw key.refuse(
          "a key is the bucket's own, a count is of a bucket, and other figures are 'of' stats");
    }
  }
}
