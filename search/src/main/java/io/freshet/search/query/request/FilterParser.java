package io.freshet.search.query.request;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Filters;
import io.freshet.search.query.wire.IdSet;
import io.freshet.search.query.wire.KeywordBound;
import io.freshet.search.query.wire.KeywordRange;
import io.freshet.search.query.wire.KeywordSet;
import io.freshet.search.query.wire.NumberRange;
import io.freshet.search.query.wire.SomeChild;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one search's filter, counting its size as it goes. */
final class FilterParser {
  private static final List<String> OPERATORS =
      List.of("gt", "gte", "lt", "lte", "in", "all", "not", "exists");

  private final Configuration configuration;
  private final Times times;
  private int conditions;
  private int values;
  private int nesting;

  /** Those that the conditions under a {@code some} have named; null outside one. */
  private @Nullable Set<GroupSpec> groupsInSome;

  FilterParser(Configuration configuration, Times times) {
    this.times = times;
    this.configuration = configuration;
  }

  /** An object asks for all of its members, and an array for all of its elements. */
  Filter parse(Input filter) {
    return nested(
        filter,
        () -> {
          List<Filter> parts = new ArrayList<>();
          if (filter.json().isArray()) {
            filter.elements(Limits.FILTER_CONDITIONS).forEach(element -> parts.add(parse(element)));
          } else {
            filter
                .members(Limits.FILTER_CONDITIONS)
                .forEach((key, value) -> parts.add(member(key, value, filter)));
          }
          return all(parts, filter);
        });
  }

  private Filter member(String key, Input value, Input parent) {
    return switch (key) {
      case "any" ->
          any(value.elements(Limits.FILTER_CONDITIONS).stream().map(this::parse).toList(), value);
      case "not" -> not(parse(value), value);
      case "some" -> someChild(value);
      case "id" -> ids(value);
      default -> condition(field(key, parent), value);
    };
  }

  private NamedField field(String name, Input at) {
    NamedField field = NamedField.indexed(configuration, name, NamedField.COMPARABLE, at);
    if (groupsInSome != null) {
      groupsInSome.add(field.group());
    }
    return field;
  }

  private Filter someChild(Input given) {
    if (groupsInSome != null) {
      throw given.refuse("a child has no children, so 'some' cannot stand in 'some'");
    }
    Set<GroupSpec> groups = new HashSet<>();
    groupsInSome = groups;
    Filter inner = parse(given);
    groupsInSome = null;
    GroupSpec group = groups.size() == 1 ? groups.iterator().next() : null;
    if (group == null || !group.many()) {
      throw given.refuse("'some' needs conditions on the fields of one group that holds children");
    }
    SomeChild.Builder some = SomeChild.newBuilder().setGroup(group.id()).setFilter(inner);
    return counted(Filter.newBuilder().setSomeChild(some), given);
  }

  private Filter ids(Input given) {
    if (groupsInSome != null) {
      throw given.refuse("an id is the item's, so it stands outside 'some'");
    }
    IdSet.Builder ids = IdSet.newBuilder();
    values(given).forEach(id -> ids.addIds(id.id()));
    return counted(Filter.newBuilder().setIds(ids), given);
  }

  private Filter condition(NamedField field, Input condition) {
    if (condition.json().isNull()) {
      throw condition.refuse("null is no value; use {\"exists\": false} to ask for none");
    }
    return condition.json().isObject()
        ? nested(condition, () -> operators(field, condition.withKeys(OPERATORS)))
        : oneOf(field, condition);
  }

  private Filter operators(NamedField field, Input condition) {
    List<Filter> parts = new ArrayList<>();
    if (Stream.of("gt", "gte", "lt", "lte").anyMatch(key -> condition.optional(key).isPresent())) {
      parts.add(
          range(field, bound(condition, "gt", "gte"), bound(condition, "lt", "lte"), condition));
    }
    condition.optional("in").ifPresent(set -> parts.add(oneOf(field, set)));
    condition
        .optional("all")
        .ifPresent(set ->
            parts.add(all(values(set).stream().map(value -> oneOf(field, value)).toList(), set)));
    condition.optional("not").ifPresent(inner -> parts.add(not(condition(field, inner), inner)));
    condition
        .optional("exists")
        .ifPresent(exists -> {
          Filter present = range(field, null, null, exists);
          parts.add(exists.flag() ? present : not(present, exists));
        });
    if (parts.isEmpty()) {
      throw condition.refuse("expected a value for one of " + String.join(", ", OPERATORS));
    }
    return all(parts, condition);
  }

  private Filter oneOf(NamedField field, Input set) {
    List<Input> choices = values(set);
    if (field.spec().type() == FieldType.KEYWORD) {
      KeywordSet.Builder keywords = KeywordSet.newBuilder().setField(field.id());
      choices.forEach(choice -> keywords.addValues(choice.text()));
      return counted(Filter.newBuilder().setKeywords(keywords), set);
    }
    List<Filter> equals = new ArrayList<>();
    for (Input choice : choices) {
      equals.add(range(field, new Bound(choice, true), new Bound(choice, true), set));
    }
    return any(equals, set);
  }

  private record Bound(Input value, boolean inclusive) {
    KeywordBound keyword() {
      return KeywordBound.newBuilder().setValue(value.text()).setInclusive(inclusive).build();
    }

    long number(NamedField field, Times times) {
      return IndexFields.toLong(times.value(value, field));
    }
  }

  private static @Nullable Bound bound(Input condition, String exclusive, String inclusive) {
    Optional<Bound> open = condition.optional(exclusive).map(at -> new Bound(at, false));
    Optional<Bound> closed = condition.optional(inclusive).map(at -> new Bound(at, true));
    if (open.isPresent() && closed.isPresent()) {
      throw condition.refuse("give '" + exclusive + "' or '" + inclusive + "', not both");
    }
    return open.or(() -> closed).orElse(null);
  }

  private Filter range(NamedField field, @Nullable Bound lower, @Nullable Bound upper, Input at) {
    if (field.spec().type() == FieldType.KEYWORD) {
      KeywordRange.Builder range = KeywordRange.newBuilder().setField(field.id());
      if (lower != null) {
        range.setLower(lower.keyword());
      }
      if (upper != null) {
        range.setUpper(upper.keyword());
      }
      return counted(Filter.newBuilder().setKeywordRange(range), at);
    }
    long min = lower == null ? Long.MIN_VALUE : lower.number(field, times);
    long max = upper == null ? Long.MAX_VALUE : upper.number(field, times);
    boolean above = lower != null && !lower.inclusive();
    boolean below = upper != null && !upper.inclusive();
    if ((above && min == Long.MAX_VALUE) || (below && max == Long.MIN_VALUE)) {
      return any(List.of(), at);
    }
    NumberRange.Builder range =
        NumberRange.newBuilder()
            .setField(field.id())
            .setMoves(
                Stream.of(lower, upper)
                    .anyMatch(end -> end != null && Times.isRelative(end.value())))
            .setMin(above ? min + 1 : min)
            .setMax(below ? max - 1 : max);
    return counted(Filter.newBuilder().setNumbers(range), at);
  }

  private Filter all(List<Filter> parts, Input at) {
    return parts.size() == 1
        ? parts.getFirst()
        : counted(Filter.newBuilder().setAll(Filters.newBuilder().addAllFilters(parts)), at);
  }

  private Filter any(List<Filter> parts, Input at) {
    return parts.size() == 1
        ? parts.getFirst()
        : counted(Filter.newBuilder().setAny(Filters.newBuilder().addAllFilters(parts)), at);
  }

  private Filter not(Filter inner, Input at) {
    return counted(Filter.newBuilder().setNot(inner), at);
  }

  private Filter counted(Filter.Builder filter, Input at) {
    if (++conditions > Limits.FILTER_CONDITIONS) {
      throw at.refuse("a filter may have at most " + Limits.FILTER_CONDITIONS + " conditions");
    }
    return filter.build();
  }

  private List<Input> values(Input set) {
    List<Input> elements = set.elements(Limits.FILTER_VALUES);
    values += elements.size();
    if (values > Limits.FILTER_VALUES) {
      throw set.refuse("a filter may name at most " + Limits.FILTER_VALUES + " values");
    }
    return elements;
  }

  private Filter nested(Input at, Supplier<Filter> inner) {
    if (++nesting > Limits.FILTER_NESTING) {
      throw at.refuse("a filter may be nested at most " + Limits.FILTER_NESTING + " deep");
    }
    Filter filter = inner.get();
    nesting--;
    return filter;
  }
}
