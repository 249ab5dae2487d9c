package io.freshet.search.query.request;

import com.google.protobuf.ByteString;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.wire.Boost;
import io.freshet.search.query.wire.Collapse;
import io.freshet.search.query.wire.FilterBoost;
import io.freshet.search.query.wire.Rerank;
import io.freshet.search.query.wire.SortKey;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;

/** Reads what orders the hits: boosts, sort keys, pins, collapsing and the second stage. */
final class RankingParser {
  private static final String SCORE = "score";
  private static final int DEFAULT_RERANKED = 100;

  private final Configuration configuration;
  private final Times times;

  private final TreeParser trees;

  RankingParser(Configuration configuration, Times times, TreeParser trees) {
    this.trees = trees;
    this.times = times;
    this.configuration = configuration;
  }

  List<Boost> boosts(Input boosts) {
    List<Boost> parsed = new ArrayList<>();
    boosts
        .members(Limits.BOOSTS)
        .forEach((name, settings) ->
            parsed.add(
                boost(
                    NamedField.indexed(configuration, name, NamedField.NUMBERS, boosts),
                    settings)));
    return parsed;
  }

  private Boost boost(NamedField field, Input settings) {
    return (settings.optional("half_life").isPresent()
            ? decaying(field, settings)
            : rising(field, settings))
        .setField(field.id())
        .setIsDouble(field.spec().type() == FieldType.DOUBLE)
        .setWeight(
            settings.optional("weight").map(at -> at.weight(Limits.BOOST_WEIGHT)).orElse(1.0))
        .build();
  }

  private Boost.Builder decaying(NamedField field, Input settings) {
    settings.withKeys(List.of("weight", "half_life", "origin"));
    field.requireType(EnumSet.of(FieldType.TIMESTAMP), settings);
    return Boost.newBuilder()
        .setDecays(true)
        .setMin(
            settings
                .optional("origin")
                .map(at -> point(field, at))
                .orElseGet(() -> (double) IndexFields.toLong(times.endOfThisMinute())))
        .setSpan(1000.0 * Times.span(settings.required("half_life")).toMillis());
  }

  private Boost.Builder rising(NamedField field, Input settings) {
    settings.withKeys(List.of("weight", "min", "max", "half"));
    double min = settings.optional("min").map(at -> point(field, at)).orElse(0.0);
    if (field.spec().type() == FieldType.LONG && min < Long.MIN_VALUE) {
      throw settings.required("min").refuse("expected a value that fits in 64 bits");
    }
    boolean saturates = settings.optional("half").isPresent();
    if (saturates == settings.optional("max").isPresent()) {
      throw settings.refuse(
          "give either 'max', the value that earns the whole weight, or 'half', which earns half");
    }
    Input end = settings.required(saturates ? "half" : "max");
    double top = point(field, end);
    if (!(top - min >= Double.MIN_NORMAL && top - min <= Double.MAX_VALUE)) {
      throw end.refuse("expected a value above 'min', which is 0 by default");
    }
    return Boost.newBuilder().setMin(min).setSaturates(saturates).setSpan(top - min);
  }

  private double point(NamedField field, Input at) {
    return field.spec().type() == FieldType.TIMESTAMP
        ? (double) IndexFields.toLong(times.value(at, field))
        : at.number();
  }

  /** Their filters share the limits of one. */
  List<FilterBoost> filterBoosts(Input boosts) {
    FilterParser filters = new FilterParser(configuration, times, trees);
    List<FilterBoost> parsed = new ArrayList<>();
    for (Input boost : boosts.elements(Limits.BOOSTS)) {
      Input factor = boost.withKeys(List.of("filter", "factor")).required("factor");
      if (factor.number() < 0 || factor.number() > Limits.BOOST_FACTOR) {
        throw factor.refuse("expected a factor from 0 to " + Limits.BOOST_FACTOR);
      }
      parsed.add(
          FilterBoost.newBuilder()
              .setFilter(filters.parse(boost.required("filter")))
              .setFactor((float) factor.number())
              .build());
    }
    return parsed;
  }

  static List<ByteString> pins(Input ids) {
    return ids.elements(Limits.PINS).stream().map(Input::id).distinct().toList();
  }

  Collapse collapse(Input collapse) {
    Input name = collapse.withKeys(List.of("field", "limit", "join_missing")).required("field");
    NamedField field =
        NamedField.indexed(configuration, name.text(), NamedField.COMPARABLE, name)
            .requireOneNumber(name);
    collapse.optional("join_missing").ifPresent(_ -> trees.noteNew());
    return Collapse.newBuilder()
        .setJoinsMissing(collapse.flag("join_missing"))
        .setField(field.id())
        .setIsKeyword(field.spec().type() == FieldType.KEYWORD)
        .setLimit(
            collapse.optional("limit").map(at -> at.integer(1, Limits.HITS_OF_A_VALUE)).orElse(1))
        .build();
  }

  Rerank rerank(Input rerank) {
    rerank.withKeys(List.of("top", SCORE));
    return new ExpressionParser(configuration, times, rerank.required(SCORE))
        .parse()
        .setTop(
            rerank
                .optional("top")
                .map(at -> at.integer(1, Limits.RERANKED_HITS))
                .orElse(DEFAULT_RERANKED))
        .build();
  }

  List<SortKey> sort(Input keys) {
    List<SortKey> parsed = keys.elements(Limits.SORT_KEYS).stream().map(this::sortKey).toList();
    SortKey byScore = SortKey.newBuilder().setDescending(true).build();
    return parsed.equals(List.of(byScore)) ? List.of() : parsed;
  }

  static boolean isDescending(Input direction) {
    return direction.oneOf(List.of("asc", "desc")).equals("desc");
  }

  private SortKey sortKeyWithSettings(Input key) {
    trees.noteNew();
    Input name = key.required("field");
    SortKey.Builder parsed =
        SortKey.newBuilder()
            .setDescending(key.optional("order").map(RankingParser::isDescending).orElse(false));
    if (key.optional("missing")
        .map(at -> at.oneOf(List.of("first", "last")).equals("first"))
        .orElse(false)) {
      parsed.setMissingFirst(true);
    }
    if (key.optional("from").isPresent()) {
      key.withKeys(List.of("field", "order", "from", "unit_meters", "missing"));
      double unit = key.optional("unit_meters").map(Input::number).orElse(1.0);
      if (unit < 1e-6) {
        throw key.refuse("'unit_meters' must be above 0");
      }
      return parsed
          .setKind(SortKey.Kind.DISTANCE)
          .setField(
              NamedField.indexed(configuration, name.text(), EnumSet.of(FieldType.GEO_POINT), name)
                  .id())
          .setIsDouble(true)
          .setOrigin(key.required("from").point())
          .setMetersPerUnit(unit)
          .build();
    }
    key.withKeys(List.of("field", "order", "from", "by", "missing", "missing_as", "whole_millis"));
    NamedField field = NamedField.indexed(configuration, name.text(), NamedField.COMPARABLE, name);
    boolean byHighest =
        key.optional("by")
            .map(at -> at.oneOf(List.of("min", "max")).equals("max"))
            .orElse(parsed.getDescending());
    setField(parsed, field, byHighest);
    boolean isKeyword = parsed.getKind() == SortKey.Kind.KEYWORD;
    parsed
        .setByLast(isKeyword && byHighest != parsed.getDescending())
        .setInMillis(parsed.getIsTimestamp() && key.flag("whole_millis"));

    key.optional("missing_as")
        .ifPresent(value -> {
          if (isKeyword) {
            parsed.setMissingKeyword(value.text(Limits.NAME_CHARS));
          } else {
            parsed.setMissingNumber(IndexFields.toLong(times.value(value, field)));
          }
        });
    return parsed.build();
  }

  private static void setField(SortKey.Builder key, NamedField field, boolean byHighest) {
    key.setIsDouble(field.spec().type() == FieldType.DOUBLE)
        .setIsTimestamp(field.spec().type() == FieldType.TIMESTAMP)
        .setField(field.sortedBy(byHighest))
        .setKind(
            field.spec().type() == FieldType.KEYWORD ? SortKey.Kind.KEYWORD : SortKey.Kind.NUMBER);
  }

  private SortKey sortKey(Input key) {
    if (key.json().isObject()) {
      return sortKeyWithSettings(key);
    }
    String[] parts = key.text().split(":", 2);
    boolean byScore = parts[0].equals(SCORE);
    String direction = parts.length == 2 ? parts[1] : byScore ? "desc" : "asc";
    if (!direction.equals("asc") && !direction.equals("desc")) {
      throw key.refuse(Names.unknown("direction", direction, List.of("asc", "desc")));
    }
    SortKey.Builder parsed = SortKey.newBuilder().setDescending(direction.equals("desc"));
    if (!byScore) {
      NamedField field = NamedField.indexed(configuration, parts[0], NamedField.COMPARABLE, key);
      setField(parsed, field, parsed.getDescending());
    }
    return parsed.build();
  }
}
