package io.freshet.search.query.opensearch;

import com.google.common.collect.ImmutableMap;
import io.freshet.model.config.FieldType;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.LeafParser;
import io.freshet.search.query.request.NamedField;
import io.freshet.search.query.tree.Patterns;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Translates OpenSearch's queries into the nodes of Freshet's own trees, for one collection. */
final class Queries {
  private static final int MOST_CLAUSES = 1024;
  private static final int MOST_DEPTH = 30;
  private static final int MOST_VALUES = 65_536;
  private static final int MOST_CHARS = 2048;
  private static final String BOOST = "boost";
  private static final String QUERY = "query";
  private static final String LEAST = "minimum_should_match";

  private final Mapping mapping;
  private final Dates dates;
  private final ImmutableMap<String, Function<Input, ObjectNode>> clauses;
  private int count;
  private int depth;

  Queries(Mapping mapping) {
    this.mapping = mapping;
    dates = Dates.usual(mapping.nowMillis());
    clauses =
        ImmutableMap.<String, Function<Input, ObjectNode>>builder()
            .put("bool", boosted(this::bool))
            .put("constant_score", boosted(this::constantScore))
            .put("dis_max", boosted(this::disMax))
            .put("function_score", boosted(at -> new Functions(mapping, this).translate(at)))
            .put("match_all", boosted(at -> withKeys(at, Nodes.all())))
            .put("match_none", boosted(at -> withKeys(at, Nodes.none())))
            .put("term", ofAField("value", this::term))
            .put("terms", boosted(this::terms))
            .put("ids", boosted(this::ids))
            .put("range", ofAField("gte", this::range))
            .put("exists", boosted(this::exists))
            .put("prefix", ofAField("value", this::prefix))
            .put("wildcard", ofAField("value", this::wildcard))
            .put("geo_distance", boosted(at -> Geography.distance(at, mapping)))
            .put("geo_bounding_box", boosted(at -> Geography.box(at, mapping)))
            .put("match", ofAField(QUERY, (name, at) -> match(name, at, Texts.Kind.WORDS)))
            .put(
                "match_bool_prefix",
                ofAField(QUERY, (name, at) -> match(name, at, Texts.Kind.WORDS_AND_PREFIX)))
            .put("match_phrase", ofAField(QUERY, (name, at) -> match(name, at, Texts.Kind.PHRASE)))
            .put(
                "match_phrase_prefix",
                ofAField(QUERY, (name, at) -> match(name, at, Texts.Kind.PHRASE_AND_PREFIX)))
            .put("multi_match", boosted(this::multiMatch))
            .put("query_string", boosted(at -> new QueryStrings(mapping, at).classic()))
            .put("simple_query_string", boosted(at -> new QueryStrings(mapping, at).simple()))
            .buildOrThrow();
  }

  ObjectNode translate(Input query) {
    Map.Entry<String, Input> clause = Literals.only(query, "clause");
    Function<Input, ObjectNode> translator = clauses.get(clause.getKey());
    if (translator == null) {
      throw Literals.unsupported(query, "clause", clause.getKey(), clauses.keySet().asList());
    }
    if (++count > MOST_CLAUSES || ++depth > MOST_DEPTH) {
      throw query.refuse(
          "a search may have at most %d clauses, nested %d deep"
              .formatted(MOST_CLAUSES, MOST_DEPTH));
    }
    ObjectNode node = translator.apply(clause.getValue());
    depth--;
    return node;
  }

  JsonNode filter(Input query) {
    return Nodes.asFilter(translate(query));
  }

  private static Function<Input, ObjectNode> boosted(Function<Input, ObjectNode> clause) {
    return settings -> {
      double boost = Literals.number(settings, BOOST, 1);
      if (boost < 0) {
        throw settings.refuse("a boost cannot be negative");
      }
      return Nodes.weighted(clause.apply(settings), boost);
    };
  }

  /** For a clause that names a field, and gives it settings or just the value of one. */
  private static Function<Input, ObjectNode> ofAField(
      String mainKey, BiFunction<String, Input, ObjectNode> clause) {
    return object -> {
      Map.Entry<String, Input> field = Literals.only(object, "field");
      Input given = field.getValue();
      Input settings =
          given.json().isObject()
              ? given
              : new Input(Nodes.object().set(mainKey, given.json()), given.place());
      return boosted(at -> clause.apply(field.getKey(), at)).apply(settings);
    };
  }

  private static ObjectNode withKeys(Input settings, ObjectNode node) {
    Literals.withKeys(settings, BOOST);
    return node;
  }

  private List<ObjectNode> each(Input settings, String key) {
    return settings.optional(key).stream()
        .flatMap(at -> at.elements(MOST_CLAUSES).stream())
        .map(this::translate)
        .toList();
  }

  private ObjectNode bool(Input settings) {
    Literals.withKeys(
        settings, "must", "filter", "should", "must_not", LEAST, "adjust_pure_negative", BOOST);
    Literals.setting(settings, "adjust_pure_negative", "true");
    Nodes.Bool bool = new Nodes.Bool();
    bool.must.addAll(each(settings, "must"));
    Values.withRangesJoined(each(settings, "filter"), mapping.own())
        .forEach(node -> bool.must.add(Nodes.weighted(node, 0)));
    bool.should.addAll(each(settings, "should"));
    bool.mustNot.addAll(each(settings, "must_not"));
    return bool.build(settings.optional(LEAST));
  }

  private ObjectNode constantScore(Input settings) {
    return Nodes.filter(filter(Literals.withKeys(settings, "filter", BOOST).required("filter")));
  }

  private ObjectNode disMax(Input settings) {
    Literals.withKeys(settings, "queries", "tie_breaker", BOOST).required("queries");
    return Nodes.best(each(settings, "queries"), Literals.number(settings, "tie_breaker", 0));
  }

  private ObjectNode in(String name, Input at, Function<NamedField, ObjectNode> node) {
    return mapping.field(name, at).map(node).orElseGet(Nodes::none);
  }

  private ObjectNode term(String name, Input settings) {
    Input value = Literals.withKeys(settings, "value", "case_insensitive", BOOST).required("value");
    if (!Literals.flag(settings, "case_insensitive", false)) {
      return oneOf(name, List.of(value), settings);
    }
    return in(
        name,
        settings,
        field -> Values.wildcard(field, Patterns.escape(Literals.text(value)), true, settings));
  }

  private ObjectNode terms(Input settings) {
    Map.Entry<String, Input> field = Literals.only(settings, "field", BOOST);
    if (!field.getValue().json().isArray()) {
      throw field
          .getValue()
          .refuse(
              "expected a list of values. Freshet does not support a terms lookup by index, id and path");
    }
    return oneOf(field.getKey(), field.getValue().elements(MOST_VALUES), settings);
  }

  private ObjectNode oneOf(String name, List<Input> values, Input at) {
    return switch (name) {
      case "_id" -> Values.ids(values);
      case "_index" ->
          values.stream().anyMatch(one -> Mapping.fits(Literals.text(one), mapping.collection()))
              ? Nodes.all()
              : Nodes.none();
      default -> in(name, at, field -> Values.oneOf(field, values, dates));
    };
  }

  private ObjectNode ids(Input settings) {
    return Values.ids(
        Literals.withKeys(settings, "values", BOOST)
            .optional("values")
            .map(at -> at.elements(MOST_VALUES))
            .orElse(List.of()));
  }

  /** Of two settings for one end, the later counts. */
  private ObjectNode range(String name, Input settings) {
    Literals.withKeys(
        settings,
        "gt",
        "gte",
        "lt",
        "lte",
        "from",
        "to",
        "include_lower",
        "include_upper",
        "format",
        "time_zone",
        "relation",
        BOOST);
    // It speaks only of fields that hold ranges.
    Literals.setting(settings, "relation", "intersects", "contains", "within");
    Dates own = new Dates(settings, mapping.nowMillis());
    Values.End lower = end(settings, "gt", "from", "include_lower");
    Values.End upper = end(settings, "lt", "to", "include_upper");
    return in(name, settings, field -> Values.range(field, lower, upper, own));
  }

  private static Values.@Nullable End end(
      Input settings, String open, String plain, String includes) {
    Input value = null;
    boolean inclusive = true;
    for (Map.Entry<String, Input> member : settings.members().entrySet()) {
      String key = member.getKey();
      if (key.equals(includes)) {
        inclusive = Literals.flag(member.getValue());
      } else if (key.startsWith(open) || key.equals(plain)) {
        value = member.getValue();
        inclusive = key.equals(plain) ? inclusive : !key.equals(open);
      }
    }
    return value == null || value.json().isNull() ? null : new Values.End(value, inclusive);
  }

  private ObjectNode exists(Input settings) {
    Input name = Literals.withKeys(settings, "field", BOOST).required("field");
    return exists(mapping, name.text(), name);
  }

  static ObjectNode exists(Mapping mapping, String name, Input at) {
    return name.equals("_id")
        ? Nodes.all()
        : Nodes.anyOf(mapping.matching(name, at).stream().map(Values::exists).toList());
  }

  private ObjectNode prefix(String name, Input settings) {
    Input value =
        Literals.withKeys(settings, "value", "case_insensitive", "rewrite", BOOST)
            .required("value");
    return pattern(name, Patterns.escape(Literals.text(value)) + "*", settings);
  }

  private ObjectNode wildcard(String name, Input settings) {
    Literals.withKeys(settings, "value", "wildcard", "case_insensitive", "rewrite", BOOST);
    return pattern(
        name,
        Literals.text(settings.optional("wildcard").orElseGet(() -> settings.required("value"))),
        settings);
  }

  private ObjectNode pattern(String name, String pattern, Input settings) {
    Literals.setting(settings, "rewrite", "constant_score", "constant_score_boolean");
    boolean ignoresCase = Literals.flag(settings, "case_insensitive", false);
    return in(
        name,
        settings,
        field ->
            field.spec().type() == FieldType.TEXT && !ignoresCase && !Values.isLowerCase(pattern)
                ? Nodes.none()
                : Values.wildcard(field, pattern, ignoresCase, settings));
  }

  private ObjectNode match(String name, Input settings, Texts.Kind kind) {
    List<String> keys =
        new ArrayList<>(List.of(QUERY, BOOST, "zero_terms_query", "max_expansions"));
    keys.addAll(
        kind == Texts.Kind.PHRASE || kind == Texts.Kind.PHRASE_AND_PREFIX
            ? List.of("slop")
            : List.of(
                "operator",
                LEAST,
                "fuzziness",
                "prefix_length",
                "fuzzy_transpositions",
                "lenient",
                "auto_generate_synonyms_phrase_query"));
    Literals.withKeys(settings, keys.toArray(String[]::new));
    if (name.equals("_id")) {
      return Values.ids(List.of(settings.required(QUERY)));
    }
    Texts texts = new Texts(dates, settings);
    texts.kind = kind;
    return search(
        texts,
        mapping.field(name, settings).map(field -> new Mapping.Weighted(field, 1)).stream()
            .toList(),
        settings);
  }

  private ObjectNode multiMatch(Input settings) {
    Literals.withKeys(
        settings,
        QUERY,
        "fields",
        "type",
        "tie_breaker",
        "operator",
        LEAST,
        "slop",
        "fuzziness",
        "prefix_length",
        "fuzzy_transpositions",
        "max_expansions",
        "lenient",
        "zero_terms_query",
        "auto_generate_synonyms_phrase_query",
        BOOST);
    Texts texts = new Texts(dates, settings);
    texts.readType(settings);
    boolean isPhrase =
        texts.kind == Texts.Kind.PHRASE || texts.kind == Texts.Kind.PHRASE_AND_PREFIX;
    if ((isPhrase || texts.crossesFields) && settings.optional("fuzziness").isPresent()) {
      throw settings.refuse("this type takes no fuzziness");
    }
    if (texts.kind == Texts.Kind.WORDS_AND_PREFIX && Literals.count(settings, "slop", 0) > 0) {
      throw settings.refuse("this type takes no slop");
    }
    List<String> names =
        settings
            .optional("fields")
            .map(Mapping::names)
            .filter(given -> !given.isEmpty())
            .orElse(List.of("*"));
    texts.isLenient = names.contains("*");
    return search(texts, mapping.searched(names, settings), settings);
  }

  private static ObjectNode search(Texts texts, List<Mapping.Weighted> fields, Input settings) {
    Literals.setting(settings, "auto_generate_synonyms_phrase_query", "true");
    Texts.requireUsualExpansions(settings, "max_expansions");
    texts.needsEveryWord = Literals.setting(settings, "operator", "or", "and").equals("and");
    texts.minimumShouldMatch = settings.optional(LEAST);
    texts.slop = Literals.count(settings, "slop", 0);
    texts.isLenient = Literals.flag(settings, "lenient", texts.isLenient);
    int fixed = Literals.count(settings, "prefix_length", 0);
    boolean swaps = Literals.flag(settings, "fuzzy_transpositions", true);
    texts.typos =
        settings.optional("fuzziness").map(at -> Texts.typos(at, fixed, swaps)).orElse(null);
    boolean isAllWithoutWords =
        Literals.setting(settings, "zero_terms_query", "none", "all").equals("all");
    ObjectNode withoutWords = isAllWithoutWords ? Nodes.all() : Nodes.none();
    String text = textOf(settings);
    boolean searchesText =
        fields.stream().anyMatch(one -> one.field().spec().type() == FieldType.TEXT);
    ObjectNode found = texts.in(fields, text).orElse(withoutWords);
    return isAllWithoutWords && searchesText && LeafParser.wordsIn(text) == 0
        ? withoutWords
        : found;
  }

  static String textOf(Input settings) {
    Input given = settings.required(QUERY);
    return Literals.textAt(Literals.text(given), given).text(MOST_CHARS);
  }
}
