package io.freshet.search.query.request;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.tree.Earth;
import io.freshet.search.query.tree.Patterns;
import io.freshet.search.query.wire.Area;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Filters;
import io.freshet.search.query.wire.IdSet;
import io.freshet.search.query.wire.KeywordBound;
import io.freshet.search.query.wire.KeywordPattern;
import io.freshet.search.query.wire.KeywordRange;
import io.freshet.search.query.wire.KeywordSet;
import io.freshet.search.query.wire.NumberRange;
import io.freshet.search.query.wire.NumberSet;
import io.freshet.search.query.wire.Point;
import io.freshet.search.query.wire.Query;
import io.freshet.search.query.wire.SomeChild;
import io.freshet.search.query.wire.TextPattern;
import java.util.ArrayList;
import java.util.EnumSet;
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
      List.of(
          "gt",
          "gte",
          "lt",
          "lte",
          "in",
          "all",
          "not",
          "exists",
          "prefix",
          "pattern",
          "regex",
          "ignore_case",
          "like",
          "typos",
          "within",
          "box");
  private static final Set<FieldType> TYPES =
      EnumSet.complementOf(EnumSet.of(FieldType.VECTOR, FieldType.JSON));

  /** In a tree, a larger set of numbers is one condition. */
  private static final int MOST_NUMBERS_APART = 8;

  private final Configuration configuration;
  private final Times times;
  private int conditions;
  private int values;
  private int nesting;

  /** Those that the conditions under a {@code some} have named; null outside one. */
  private @Nullable Set<GroupSpec> groupsInSome;

  /** Null for a key's filter, which must also be put to single records. */
  private final @Nullable TreeParser trees;

  /** Whether the limits are those of the search's trees. */
  private boolean isInTrees;

  static FilterParser inTrees(Configuration configuration, Times times, TreeParser trees) {
    FilterParser parser = new FilterParser(configuration, times, trees);
    parser.isInTrees = true;
    return parser;
  }

  FilterParser(Configuration configuration, Times times, @Nullable TreeParser trees) {
    this.trees = trees;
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
      case "query" -> {
        TreeParser search = forSearchesOnly(value);
        Query tree = search.nested(value, isInTrees ? 0 : 2 * nesting, () -> search.parse(value));
        yield counted(Filter.newBuilder().setQuery(tree), value);
      }
      default -> condition(field(key, value, parent), value);
    };
  }

  /** For the conditions that only an index can test, and no single record. */
  private TreeParser forSearchesOnly(Input at) {
    if (trees == null || groupsInSome != null) {
      throw at.refuse("words, patterns and places cannot stand in 'some', nor in a key's filter");
    }
    trees.noteNew();
    return trees;
  }

  private NamedField field(String name, Input condition, Input at) {
    boolean takesAnyType =
        condition.json().findValue("exists") != null
            || condition.json().findValue("within") != null
            || condition.json().findValue("box") != null;
    NamedField field =
        NamedField.indexed(configuration, name, takesAnyType ? TYPES : NamedField.COMPARABLE, at);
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

  private static boolean hasAny(Input condition, String... keys) {
    for (String key : keys) {
      if (condition.optional(key).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private static boolean moves(@Nullable Bound end) {
    return end != null && Times.isRelative(end.value());
  }

  private Filter operators(NamedField field, Input condition) {
    List<Filter> parts = new ArrayList<>();
    if (hasAny(condition, "gt", "gte", "lt", "lte")) {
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
          Filter present = present(field, exists);
          parts.add(exists.flag() ? present : not(present, exists));
        });
    if (hasAny(condition, "prefix", "pattern", "regex", "like")) {
      field.requireType(EnumSet.of(FieldType.KEYWORD), condition);
      KeywordPattern.Builder pattern =
          KeywordPattern.newBuilder()
              .setField(field.id())
              .setPattern(pattern(condition, forSearchesOnly(condition)));
      parts.add(counted(Filter.newBuilder().setKeywordPattern(pattern), condition));
    } else if (condition
        .optional("ignore_case")
        .or(() -> condition.optional("typos"))
        .isPresent()) {
      throw condition.refuse(
          "'ignore_case' goes with 'prefix' or 'pattern', and 'typos' with 'like'");
    }
    condition.optional("within").ifPresent(at -> parts.add(area(field, circle(at), at)));
    condition.optional("box").ifPresent(at -> parts.add(area(field, box(at), at)));
    if (parts.isEmpty()) {
      throw condition.refuse("expected a value for one of " + String.join(", ", OPERATORS));
    }
    return all(parts, condition);
  }

  private Filter present(NamedField field, Input at) {
    if (!NamedField.COMPARABLE.contains(field.spec().type())) {
      forSearchesOnly(at);
    }
    return switch (field.spec().type()) {
      case TEXT -> counted(Filter.newBuilder().setHasText(field.id()), at);
      case GEO_POINT ->
          counted(
              Filter.newBuilder()
                  .setNumbers(
                      NumberRange.newBuilder()
                          .setField(field.id())
                          .setMin(Long.MIN_VALUE)
                          .setMax(Long.MAX_VALUE)),
              at);
      default -> range(field, null, null, at);
    };
  }

  /** Reads the one key of an object that gives a set of keywords. */
  static TextPattern pattern(Input given, TreeParser trees) {
    List<String> kinds =
        Stream.of("prefix", "pattern", "regex", "like")
            .filter(key -> given.optional(key).isPresent())
            .toList();
    if (kinds.size() != 1) {
      throw given.refuse("give one of 'prefix', 'pattern' and 'regex'");
    }
    String text = given.required(kinds.getFirst()).text(Limits.PATTERN_CHARS);
    TextPattern.Builder pattern =
        switch (kinds.getFirst()) {
          case "prefix" -> TextPattern.newBuilder().setWildcard(Patterns.escape(text) + "*");
          case "pattern" -> TextPattern.newBuilder().setWildcard(text);
          case "regex" -> TextPattern.newBuilder().setRegex(text);
          default -> LeafParser.near(text, given.required("typos"));
        };
    if (given.flag("ignore_case") && !pattern.hasWildcard()) {
      throw given.refuse("'ignore_case' goes with 'prefix' or 'pattern'");
    }
    return trees.leaves().checked(pattern.setIgnoresCase(given.flag("ignore_case")), given);
  }

  private Filter area(NamedField field, Area.Builder area, Input at) {
    field.requireType(EnumSet.of(FieldType.GEO_POINT), at);
    forSearchesOnly(at);
    return counted(Filter.newBuilder().setArea(area.setField(field.id())), at);
  }

  private static Area.Builder circle(Input given) {
    Input meters = given.withKeys(List.of("meters", "of")).required("meters");
    if (meters.number() < 0) {
      throw meters.refuse("a distance cannot be negative");
    }
    return Earth.circle(given.required("of").point(), meters.number());
  }

  private static Area.Builder box(Input given) {
    given.withKeys(List.of("south_west", "north_east"));
    Point low = given.required("south_west").point();
    Point high = given.required("north_east").point();
    if (low.getLat() > high.getLat()) {
      throw given.refuse("its southern edge lies north of its northern one");
    }
    return Area.newBuilder()
        .setSouth(low.getLat())
        .setNorth(high.getLat())
        .setWest(low.getLon())
        .setEast(high.getLon());
  }

  private Filter oneOf(NamedField field, Input set) {
    field.requireType(NamedField.COMPARABLE, set);
    List<Input> choices = values(set);
    if (field.spec().type() == FieldType.KEYWORD) {
      KeywordSet.Builder keywords = KeywordSet.newBuilder().setField(field.id());
      choices.forEach(choice -> keywords.addValues(choice.text()));
      return counted(Filter.newBuilder().setKeywords(keywords), set);
    }
    int mostApart = isInTrees ? MOST_NUMBERS_APART : Limits.FILTER_CONDITIONS - conditions;
    if (choices.size() > mostApart && trees != null && groupsInSome == null) {
      NumberSet.Builder numbers = NumberSet.newBuilder().setField(field.id());
      choices.stream()
          .map(choice -> new Bound(choice, true).number(field, times))
          .sorted()
          .distinct()
          .forEach(numbers::addValues);
      trees.noteNew();
      return counted(Filter.newBuilder().setNumberSet(numbers), set);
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
    field.requireType(NamedField.COMPARABLE, at);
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
            .setMoves(moves(lower) || moves(upper))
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
    if (isInTrees) {
      requireNonNull(trees).count(at);
    } else if (++conditions > Limits.FILTER_CONDITIONS) {
      throw at.refuse("a filter may have at most " + Limits.FILTER_CONDITIONS + " conditions");
    }
    return filter.build();
  }

  private List<Input> values(Input set) {
    int most = isInTrees ? Limits.TREE_VALUES : Limits.FILTER_VALUES;
    List<Input> elements = set.elements(most);
    values += elements.size();
    if (values > most) {
      throw set.refuse("a filter may name at most " + most + " values");
    }
    return elements;
  }

  private Filter nested(Input at, Supplier<Filter> inner) {
    if (isInTrees) {
      return requireNonNull(trees).nested(at, 2, inner);
    }
    if (++nesting > Limits.FILTER_NESTING) {
      throw at.refuse("a filter may be nested at most " + Limits.FILTER_NESTING + " deep");
    }
    Filter filter = inner.get();
    nesting--;
    return filter;
  }
}
