package io.freshet.search.query;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.freshet.model.GeoPoint;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Seeded items, and requests in OpenSearch's language whose answers do not depend on scores. */
final class RandomOpenSearches {
  private static final List<String> WORDS =
      List.of(
          "the bread how to bake rye cake music live city night train bred beard break breads baker lake car card bath tub bathtub go"
              .split(" "));
  private static final List<String> TEXTS =
      List.of("catalog.title", "catalog.body", "tags.caption");
  private static final List<String> KEYWORDS = List.of("catalog.category", "tags.tags");
  private static final List<String> VALUES =
      List.of(
          "catalog.category",
          "tags.tags",
          "counts.views",
          "counts.quality",
          "counts.live",
          "catalog.at");
  private static final List<String> ZONES =
      List.of("UTC", "Europe/Berlin", "Australia/Lord_Howe", "America/Santiago", "+05:30");

  /** At these hours the clocks of those zones change, or a month ends. */
  private static final List<String> HOURS =
      List.of("2025-03-30T01", "2025-10-26T01", "2025-04-05T15", "2025-09-07T04", "2025-03-01T00");

  private final Random random;

  RandomOpenSearches(long seed) {
    random = new Random(Hashing.murmur3_128().hashLong(seed).asLong());
  }

  /** Its {@code counts.rank} is its number. */
  Map<String, Object> item(long number) {
    Map<String, Object> values = new TreeMap<>();
    TEXTS.forEach(field -> values.put(field, words(1 + random.nextInt(8))));
    VALUES.forEach(field -> values.put(field, value(field)));
    values.put("tags.tags", Stream.generate(() -> pick(WORDS)).limit(random.nextInt(4)).toList());
    values.put(
        "counts.place",
        new GeoPoint(random.nextInt(-80, 80) + 0.5, random.nextInt(-180, 180) + 0.5).toJson());
    values.keySet().removeIf(_ -> random.nextInt(8) == 0);
    values.put("counts.rank", number);
    return values;
  }

  private Object value(String field) {
    return switch (field) {
      case "counts.views" -> (Object) random.nextLong(-20, 60);
      case "counts.quality" -> (Object) (random.nextInt(-20, 50) / 8.0);
      case "counts.live" -> random.nextBoolean();
      case "catalog.at" ->
          Instant.parse(pick(HOURS) + ":00:00Z")
              .plusMillis(random.nextInt(-100, 100) * 900_000L + random.nextInt(-1, 2));
      default -> random.nextInt(8) == 0 ? Ascii.toUpperCase(pick(WORDS)) : pick(WORDS);
    };
  }

  /** As JSON in which ' stands for ". */
  private String literal(String field) {
    if (!field.equals("catalog.at")) {
      return "'" + value(field) + "'";
    }
    return "'"
        + pick(HOURS).substring(0, of(7, 10, 13))
        + of("", "", "||+1d/d", "||/M", "||-2h/w")
        + "'";
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @SafeVarargs
  private <T> T of(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private String maybe(String... settings) {
    return Stream.of(settings)
        .filter(_ -> random.nextInt(3) == 0)
        .map(","::concat)
        .collect(Collectors.joining());
  }

  private String several(int most, String between, Supplier<String> one) {
    return Stream.generate(one)
        .limit(1 + random.nextInt(most))
        .collect(Collectors.joining(between));
  }

  private String words(int most) {
    return several(most, " ", () -> pick(WORDS));
  }

  private String least() {
    return "'minimum_should_match':'" + of("1", "2", "-1", "50%", "-25%", "2<75%") + "'";
  }

  JsonNode request() {
    String sort =
        random.nextBoolean()
            ? ""
            : "{'%s':{'order':'%s'%s}},"
                .formatted(
                    pick(VALUES),
                    of("asc", "desc"),
                    maybe("'missing':'_first'", "'mode':'" + of("min", "max") + "'"));
    return TestCluster.json(
        "{'size':500,'_source':false,'sort':[%s'counts.rank'],'query':%s%s}"
            .formatted(
                sort,
                query(random.nextInt(3)),
                maybe("'aggs':{'a':" + aggregation(2) + "}", "'post_filter':" + query(0))));
  }

  private String query(int depth) {
    String text = pick(TEXTS);
    String field = pick(VALUES);
    String fields =
        "'fields':['%s^2','%s']"
            .formatted(text, pick(TEXTS.stream().filter(other -> !other.equals(text)).toList()));
    return switch (random.nextInt(depth > 0 ? 18 : 13)) {
      case 0 -> "{'terms':{'%s':[%s]}}".formatted(field, several(12, ",", () -> literal(field)));
      case 1 ->
          "{'range':{'%s':{'%s':%s%s}}}"
              .formatted(
                  field,
                  of("gt", "gte", "lt", "lte"),
                  literal(field),
                  field.equals("catalog.at") ? ",'time_zone':'" + pick(ZONES) + "'" : "");
      case 2 -> "{'exists':{'field':'%s'}}".formatted(of(text, field, "counts.place"));
      case 3 ->
          "{'%s':{'%s':{'value':'%s'%s}}}"
              .formatted(
                  of("prefix", "wildcard", "term"),
                  of(text, pick(KEYWORDS)),
                  of("b", "bread", "*a?e", "B*d"),
                  maybe("'case_insensitive':true"));
      case 4 ->
          "{'geo_distance':{'distance':'%dkm','counts.place':'%d,%d'}}"
              .formatted(
                  random.nextInt(1, 9000), random.nextInt(-90, 90), random.nextInt(-180, 180));
      case 5 ->
          "{'geo_bounding_box':{'counts.place':{'top':%d,'bottom':%d,'left':%d,'right':%d}}}"
              .formatted(
                  random.nextInt(1, 90),
                  -random.nextInt(90),
                  2 * random.nextInt(-90, 90),
                  2 * random.nextInt(-90, 90) + 1);
      case 6, 7 ->
          "{'%s':{'%s':{'query':'%s'%s}}}"
              .formatted(
                  of("match", "match_bool_prefix"),
                  text,
                  words(4),
                  maybe(of("'operator':'and'", least()), "'fuzziness':'" + of("AUTO", "1") + "'"));
      case 8 ->
          "{'%s':{'%s':{'query':'%s'%s}}}"
              .formatted(
                  of("match_phrase", "match_phrase_prefix"),
                  text,
                  words(3),
                  maybe("'slop':" + random.nextInt(5)));
      case 9 ->
          "{'multi_match':{'query':'%s','type':'%s',%s%s}}"
              .formatted(
                  words(3),
                  of(
                      "best_fields",
                      "most_fields",
                      "cross_fields",
                      "phrase",
                      "phrase_prefix",
                      "bool_prefix"),
                  fields,
                  maybe(of("'operator':'and'", least())));
      case 10, 11 ->
          "{'query_string':{'query':'%s',%s%s}}"
              .formatted(
                  several(
                      4,
                      of(" ", " AND ", " OR "),
                      () ->
                          of("", "", "+", "-")
                              + of(
                                  pick(WORDS),
                                  "(" + words(2) + ")",
                                  "`" + words(2) + "`~1",
                                  "br*",
                                  "cake~1",
                                  "counts.views:>7")),
                  fields,
                  maybe("'default_operator':'and'"));
      case 12 ->
          "{'simple_query_string':{'query':'%s',%s%s}}"
              .formatted(
                  several(
                      4,
                      of(" ", " + ", " | "),
                      () ->
                          of("", "", "-")
                              + of(pick(WORDS), "(" + words(2), "`" + words(2) + "`", "ba*")),
                  fields,
                  maybe("'default_operator':'and'"));
      case 13 -> "{'dis_max':{'queries':[%s]}}".formatted(several(2, ",", () -> query(depth - 1)));
      default ->
          "{'bool':{'should':[%s]%s}}"
              .formatted(
                  several(3, ",", () -> query(depth - 1)),
                  maybe(
                      "'must':" + query(depth - 1),
                      "'filter':" + query(0),
                      "'must_not':" + query(0),
                      least()));
    };
  }

  private String aggregation(int depth) {
    if (depth == 0 || random.nextInt(6) == 0) {
      return "{'%s':{'field':'%s'%s}}"
          .formatted(
              of("min", "max", "sum", "avg", "stats", "value_count"),
              of("counts.views", "counts.quality"),
              maybe("'missing':3"));
    }
    String kind =
        switch (random.nextInt(7)) {
          case 0, 1 ->
              "'terms':{'field':'%s','shard_size':1000,'size':4%s}"
                  .formatted(pick(VALUES), maybe("'order':{'" + of("_key", "_count") + "':'asc'}"));
          case 2 ->
              "'histogram':{'field':'counts.quality','interval':%s%s}"
                  .formatted(
                      of(0.3, 2.0), maybe("'offset':0.25", "'min_doc_count':2", "'keyed':true"));
          case 3 ->
              "'date_histogram':{'field':'catalog.at',%s,'time_zone':'%s','min_doc_count':%d}"
                  .formatted(
                      of(
                          "'calendar_interval':'" + of("hour", "day", "week", "month") + "'",
                          "'fixed_interval':'" + of("90m", "1d") + "'"),
                      pick(ZONES),
                      depth == 2 ? random.nextInt(2) : 1);
          case 4 ->
              "'date_range':{'field':'catalog.at','ranges':[{'to':%s},{'from':%s}]%s}"
                  .formatted(literal("catalog.at"), literal("catalog.at"), maybe("'keyed':true"));
          case 5 ->
              "'filters':{'filters':{'one':%s}%s}"
                  .formatted(query(0), maybe("'other_bucket':true"));
          default ->
              of(
                  "'missing':{'field':'" + pick(VALUES) + "'}",
                  "'range':{'field':'counts.views','ranges':[{'to':7.5},{'from':0}]}");
        };
    return "{" + kind + maybe("'aggs':{'b':" + aggregation(depth - 1) + "}") + "}";
  }
}
