package io.freshet.search.query.opensearch;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ObjectArrays;
import io.freshet.model.config.FieldType;
import io.freshet.search.query.request.Input;
import io.freshet.search.query.request.LeafParser;
import io.freshet.search.query.request.Operator;
import io.freshet.search.query.tree.Patterns;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Translates {@code query_string} and {@code simple_query_string}. Lucene's own parsers read the
 * operators, as they do in OpenSearch, and ask here for each leaf.
 */
final class QueryStrings {
  /** The parsers call themselves for each bracket. */
  private static final int MOST_BRACKETS = 100;

  /** Stands for the edits of a word whose tilde has no number. */
  private static final float BARE_TILDE = 1000;

  private static final String LEAST = "minimum_should_match";
  private static final Pattern COMPARISON = Pattern.compile("([<>])(=?)(.+)", Pattern.DOTALL);
  private static final ImmutableMap<String, Integer> FLAGS =
      ImmutableMap.<String, Integer>builder()
          .put("all", -1)
          .put("none", 0)
          .put("and", SimpleQueryParser.AND_OPERATOR)
          .put("or", SimpleQueryParser.OR_OPERATOR)
          .put("not", SimpleQueryParser.NOT_OPERATOR)
          .put("prefix", SimpleQueryParser.PREFIX_OPERATOR)
          .put("phrase", SimpleQueryParser.PHRASE_OPERATOR)
          .put("precedence", SimpleQueryParser.PRECEDENCE_OPERATORS)
          .put("escape", SimpleQueryParser.ESCAPE_OPERATOR)
          .put("whitespace", SimpleQueryParser.WHITESPACE_OPERATOR)
          .put("fuzzy", SimpleQueryParser.FUZZY_OPERATOR)
          .put("near", SimpleQueryParser.NEAR_OPERATOR)
          .put("slop", SimpleQueryParser.NEAR_OPERATOR)
          .buildOrThrow();

  private final Mapping mapping;
  private final Input settings;
  private final String text;
  private final Dates dates;
  private final Texts texts;
  private final List<String> usualNames;

  QueryStrings(Mapping mapping, Input settings) {
    this.mapping = mapping;
    this.settings = settings;
    text = Queries.textOf(settings);
    if (CharMatcher.is('(').countIn(text) > MOST_BRACKETS) {
      throw settings.refuse("a query string may have at most " + MOST_BRACKETS + " brackets");
    }
    dates = new Dates(settings, mapping.nowMillis());
    usualNames =
        settings
            .optional("fields")
            .or(() -> settings.optional("default_field"))
            .map(Mapping::names)
            .filter(names -> !names.isEmpty())
            .orElse(List.of("*"));
    texts = new Texts(dates, settings);
    texts.needsEveryWord =
        Literals.setting(settings, "default_operator", "or", "and").equals("and");
    texts.isLenient = Literals.flag(settings, "lenient", usualNames.contains("*"));
    Literals.setting(settings, "auto_generate_synonyms_phrase_query", "true");
    Literals.setting(settings, "analyze_wildcard", "false", "true");
    Texts.requireUsualExpansions(settings, "fuzzy_max_expansions");
  }

  private void requireKeys(String... own) {
    String[] shared = {
      "query",
      "fields",
      "default_operator",
      LEAST,
      "lenient",
      "analyze_wildcard",
      "fuzzy_prefix_length",
      "fuzzy_max_expansions",
      "fuzzy_transpositions",
      "auto_generate_synonyms_phrase_query",
      "boost"
    };
    Literals.withKeys(settings, ObjectArrays.concat(shared, own, String.class));
  }

  ObjectNode classic() {
    requireKeys(
        "default_field",
        "type",
        "tie_breaker",
        "phrase_slop",
        "fuzziness",
        "time_zone",
        "allow_leading_wildcard");
    if (settings.optional("fields").isPresent() && settings.optional("default_field").isPresent()) {
      throw settings.refuse("give 'fields' or 'default_field', not both");
    }
    texts.readType(settings);
    try {
      return text.isBlank()
          ? Nodes.none()
          : Translated.toNode(new Classic().parse(text), settings.optional(LEAST));
    } catch (ParseException | IllegalArgumentException e) {
      throw settings.refuse(String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  ObjectNode simple() {
    requireKeys("flags");
    texts.shareOfOtherFields = 1;
    int flags = 0;
    for (String flag :
        Splitter.on('|').split(settings.optional("flags").map(Literals::text).orElse("all"))) {
      String name =
          flag.equals("-1")
              ? "all"
              : Literals.choice(
                  Literals.textAt(flag, settings), FLAGS.keySet().toArray(String[]::new));
      flags |= requireNonNull(FLAGS.get(name));
    }
    return Translated.toNode(new Simple(flags).parse(text), settings.optional(LEAST));
  }

  private List<Mapping.Weighted> fields(@Nullable String named) {
    return mapping.searched(named == null ? usualNames : List.of(named), settings);
  }

  private @Nullable Query words(@Nullable String named, String words) {
    List<Mapping.Weighted> fields = fields(named);
    List<String> apart = LeafParser.wordsOf(words);
    boolean isOneText =
        fields.size() == 1 && fields.getFirst().field().spec().type() == FieldType.TEXT;
    if (!isOneText
        || apart.size() < 2
        || settings.optional(LEAST).isEmpty()
        || texts.kind != Texts.Kind.WORDS) {
      return texts.in(fields, words).map(Translated::new).orElse(null);
    }
    // Each word is then a clause of its own for the count.
    BooleanQuery.Builder each = new BooleanQuery.Builder();
    BooleanClause.Occur occur =
        texts.needsEveryWord ? BooleanClause.Occur.MUST : BooleanClause.Occur.SHOULD;
    apart.forEach(
        word -> texts.in(fields, word).ifPresent(node -> each.add(new Translated(node), occur)));
    return each.build();
  }

  private @Nullable Query phrase(@Nullable String named, String words, int slop) {
    Texts phrase = new Texts(dates, settings);
    phrase.kind = Texts.Kind.PHRASE;
    phrase.slop = slop;
    phrase.isLenient = texts.isLenient;
    phrase.shareOfOtherFields = texts.shareOfOtherFields;
    return phrase.in(fields(named), words).map(Translated::new).orElse(null);
  }

  private Query wildcard(@Nullable String named, String pattern) {
    return new Translated(
        texts.inEach(fields(named), field -> Values.wildcard(field, pattern, false, settings)));
  }

  private Query near(@Nullable String named, String word, Input fuzziness) {
    ObjectNode typos =
        Texts.typos(
            fuzziness,
            Literals.count(settings, "fuzzy_prefix_length", 0),
            Literals.flag(settings, "fuzzy_transpositions", true));
    return new Translated(
        texts.inEach(fields(named), field -> Values.near(field, word, typos, settings)));
  }

  private Query range(
      @Nullable String named, Values.@Nullable End lower, Values.@Nullable End upper) {
    List<Mapping.Weighted> fields = fields(named);
    if (fields.stream().anyMatch(one -> one.field().spec().type() == FieldType.TEXT)
        && (lower != null || upper != null)) {
      throw settings.refuse("Freshet does not support a range on a text field");
    }
    return new Translated(texts.inEach(fields, field -> Values.range(field, lower, upper, dates)));
  }

  private Values.@Nullable End end(@Nullable String value, boolean inclusive) {
    return value == null ? null : new Values.End(Literals.textAt(value, settings), inclusive);
  }

  private final class Classic extends QueryParser {
    Classic() {
      super(
          usualNames.size() == 1 && !settings.json().has("fields") ? usualNames.getFirst() : null,
          null);
      setSplitOnWhitespace(false);
      setDefaultOperator(texts.needsEveryWord ? Operator.AND : Operator.OR);
      setPhraseSlop(Literals.count(settings, "phrase_slop", 0));
    }

    @Override
    protected @Nullable Query getFieldQuery(@Nullable String field, String words, boolean quoted) {
      if (quoted) {
        return phrase(field, words, getPhraseSlop());
      }
      if ("_exists_".equals(field)) {
        return new Translated(Queries.exists(mapping, words, settings));
      }
      if ("_id".equals(field)) {
        return new Translated(Values.ids(List.of(Literals.textAt(words, settings))));
      }
      Matcher comparison = COMPARISON.matcher(words);
      if (field == null || !comparison.matches()) {
        return words(field, words);
      }
      Values.End end = end(comparison.group(3), !comparison.group(2).isEmpty());
      return comparison.group(1).equals(">") ? range(field, end, null) : range(field, null, end);
    }

    @Override
    protected @Nullable Query getFieldQuery(@Nullable String field, String words, int slop) {
      return "_exists_".equals(field) || "_id".equals(field)
          ? getFieldQuery(field, words, false)
          : phrase(field, words, slop);
    }

    @Override
    protected Query getRangeQuery(
        @Nullable String field,
        @Nullable String from,
        @Nullable String to,
        boolean hasFrom,
        boolean hasTo) {
      return range(field, end(from, hasFrom), end(to, hasTo));
    }

    @Override
    protected float getFuzzyDistance(Token tilde, String word) {
      return tilde.image.length() == 1
          ? BARE_TILDE
          : (int) Literals.number(Literals.textAt(tilde.image.substring(1), settings));
    }

    @Override
    protected Query getFuzzyQuery(@Nullable String field, String word, float edits) {
      Input usual = settings.optional("fuzziness").orElse(Literals.textAt("AUTO", settings));
      return near(
          field,
          word,
          edits == BARE_TILDE ? usual : Literals.textAt(Float.toString(edits), settings));
    }

    @Override
    protected Query getPrefixQuery(@Nullable String field, String start) {
      return wildcard(field, Patterns.escape(start) + "*");
    }

    @Override
    protected Query getWildcardQuery(@Nullable String field, String pattern) {
      if (pattern.equals("*")) {
        List<String> names = field == null ? usualNames : List.of(field);
        return new Translated(
            names.equals(List.of("*")) ? Nodes.all() : texts.inEach(fields(field), Values::exists));
      }
      if (!Literals.flag(settings, "allow_leading_wildcard", true)
          && (pattern.startsWith("*") || pattern.startsWith("?"))) {
        throw settings.refuse(
            "a wildcard cannot start with * or ?, since allow_leading_wildcard is false");
      }
      return wildcard(field, pattern);
    }

    @Override
    protected Query getRegexpQuery(@Nullable String field, String pattern) {
      throw settings.refuse("Freshet does not support a regexp in a query string");
    }
  }

  private final class Simple extends SimpleQueryParser {
    Simple(int flags) {
      super(null, Map.of(), flags);
      setDefaultOperator(
          texts.needsEveryWord ? BooleanClause.Occur.MUST : BooleanClause.Occur.SHOULD);
    }

    @Override
    protected @Nullable Query newDefaultQuery(String words) {
      return words(null, words);
    }

    @Override
    protected @Nullable Query newPhraseQuery(String words, int slop) {
      return phrase(null, words, slop);
    }

    @Override
    protected Query newFuzzyQuery(String word, int edits) {
      return near(null, word, Literals.textAt(Integer.toString(edits), settings));
    }

    @Override
    protected Query newPrefixQuery(String start) {
      return wildcard(null, Patterns.escape(start) + "*");
    }
  }
}
