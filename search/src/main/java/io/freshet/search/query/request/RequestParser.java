package io.freshet.search.query.request;

import com.google.common.primitives.Floats;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.runtime.level.Release;
import io.freshet.search.query.request.SearchRequest.FacetRequest;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.FieldChoice;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.NearVector;
import io.freshet.search.query.wire.PageCursor;
import io.freshet.search.query.wire.Query;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.Words;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the body of a search. {@code docs/reference/search.md} describes it. */
public final class RequestParser {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
  public static final Duration DEFAULT_WAITING_TIMEOUT = Duration.ofSeconds(10);

  private static final int DEFAULT_LIMIT = 10;

  private static final List<String> KEYS =
      List.of(
          "query",
          "post_filter",
          "aggregations",
          "sort_values",
          "q",
          "match",
          "min_match",
          "suggest",
          "explain",
          "search_in",
          "without",
          "prefix",
          "typos",
          "filter",
          "include_hidden",
          "boost",
          "boost_when",
          "pin",
          "collapse",
          "rerank",
          "profile",
          "sort",
          "limit",
          "offset",
          "after",
          "count",
          "facets",
          "highlight",
          "fields",
          "vector",
          "wait_for",
          "timeout_ms",
          "max_lag_ms",
          "partial");

  /** The keys that speak of the words of {@code q}. */
  private static final List<String> OF_Q =
      List.of(
          "q",
          "match",
          "min_match",
          "search_in",
          "without",
          "prefix",
          "typos",
          "suggest",
          "explain",
          "vector");

  private final Configuration configuration;
  private final Input body;
  private final long nowMillis;
  private final PageCursor cursor;

  /** A client can forge the time of the first page, so no filter goes by it. */
  private final Times orderTimes;

  private final TreeParser trees;

  private RequestParser(Configuration configuration, Input body, long nowMillis) {
    this.nowMillis = nowMillis;
    this.configuration = configuration;
    this.body = body;
    cursor =
        body.optional("after")
            .filter(at -> !at.json().isArray())
            .map(Cursors::decode)
            .orElse(PageCursor.getDefaultInstance());
    orderTimes = new Times(cursor.getNowMillis() == 0 ? nowMillis : cursor.getNowMillis());
    trees = new TreeParser(configuration, new Times(nowMillis), orderTimes);
  }

  /**
   * @param body a JSON object; a missing node counts as an empty one
   * @param nowMillis what "now" means in it
   * @throws InvalidInputException naming the cause and the place
   */
  public static SearchRequest parse(JsonNode body, Configuration configuration, long nowMillis) {
    JsonNode object = body.isMissingNode() ? Json.MAPPER.createObjectNode() : body;
    return new RequestParser(configuration, new Input(object, "").withKeys(KEYS), nowMillis)
        .parse();
  }

  /** For a search in which the time plays no part. */
  public static SearchRequest parse(JsonNode body, Configuration configuration) {
    return parse(body, configuration, 0);
  }

  private SearchRequest parse() {
    Search.Builder search = Search.newBuilder();
    Words words = new WordsParser(configuration).parse(body);
    search.setWords(words);
    body.optional("filter")
        .map(new FilterParser(configuration, new Times(nowMillis), trees)::parse)
        .ifPresent(search::setFilter);

    Optional<Query> tree = addTrees(search);
    addOrder(search);
    body.optional("vector").map(this::vector).ifPresent(search::setVector);
    addPaging(search);
    refuseWhatVectorsCannotDo(search);

    int mostHits = search.getShowsKeys() ? Limits.PAGE_DEPTH : Limits.HITS;
    int limit = body.optional("limit").map(at -> at.integer(0, mostHits)).orElse(DEFAULT_LIMIT);
    int offset = body.optional("offset").map(at -> offset(at, limit)).orElse(0);
    boolean hybrid = search.hasVector() && words.getWantedCount() > 0;
    int ranked =
        Math.clamp((long) cursor.getPassed() + offset + limit, offset + limit, Limits.PAGE_DEPTH);
    int reranked = search.getRerank().getTop();
    int least =
        Math.max(
            search.hasRerank() ? search.getPinsCount() + reranked : 0,
            hybrid ? SearchRequest.FUSION_DEPTH : 0);
    search.setDepth(limit == 0 ? 0 : Math.max(ranked, least));

    search.setExplain(body.flag("explain")).setProfile(body.flag("profile"));
    if (search.getExplain() && Math.max(ranked, reranked) > Limits.EXPLAINED_HITS) {
      throw body.required("explain")
          .refuse(
              "offset plus limit may then be at most %d, counting the earlier pages of a 'collapse' or a 'rerank', and so may its 'top'"
                  .formatted(Limits.EXPLAINED_HITS));
    }
    if (body.flag("suggest")) {
      body.optional("q")
          .ifPresent(
              q -> search.setProofread(WordsParser.proofread(q, body.flag("prefix"), words)));
    }

    search.setCount(body.flag("count")).setIncludeHidden(body.flag("include_hidden"));
    List<FacetRequest> facets =
        body.optional("facets").map(new FacetParser(configuration)::parse).orElse(List.of());
    facets.forEach(facet -> FacetParser.add(facet, search));
    body.optional("vector").flatMap(at -> at.optional("id")).ifPresent(id -> leaveOut(id, search));

    Optional<Fence> waitFor = body.optional("wait_for").map(this::fence);
    Duration timeout =
        body.optional("timeout_ms")
            .map(at -> Duration.ofMillis(at.integer(1, Limits.TIMEOUT_MILLIS)))
            .orElse(waitFor.isPresent() ? DEFAULT_WAITING_TIMEOUT : DEFAULT_TIMEOUT);
    if (!search.hasVector()) {
      search.setOrderHash(Cursors.orderHash(search.build()));
    }
    Fetch fetch = fetch(words, tree);
    search.setLevel(trees.hasSeenNew() ? Release.LEVEL_07 : 0);
    return new SearchRequest(
        configuration,
        search.build(),
        fetch,
        offset,
        limit,
        facets,
        waitFor.orElse(Fence.NONE),
        timeout,
        body.flag("partial"));
  }

  private Optional<Query> addTrees(Search.Builder search) {
    refuseBeside("query", OF_Q);
    refuseBeside("post_filter", List.of("facets"));
    refuseBeside(AggregationParser.KEY, List.of("vector"));
    body.optional("post_filter").map(trees::filter).ifPresent(search::setPostFilter);
    body.optional(AggregationParser.KEY)
        .map(new AggregationParser(configuration, new Times(nowMillis), trees)::parse)
        .ifPresent(search::addAllAggregations);
    Optional<Query> tree = body.optional("query").map(trees::parse);
    // A facet may ignore a part of the filter, but none of the query.
    if (body.optional("facets").isPresent()) {
      tree.ifPresent(query -> Flattening.putWhole(query, search));
    } else {
      tree.ifPresent(query -> Flattening.put(query, search));
    }
    return tree;
  }

  private void refuseBeside(String key, List<String> others) {
    for (String other : body.optional(key).isPresent() ? others : List.<String>of()) {
      if (body.optional(other).isPresent()) {
        throw body.required(other).refuse("it does not go with '" + key + "'");
      }
    }
  }

  private void addPaging(Search.Builder search) {
    Optional<Input> values = body.optional("after").filter(at -> at.json().isArray());
    search.setShowsKeys(body.flag("sort_values"));
    if (search.getShowsKeys() || values.isPresent()) {
      trees.noteNew();
      if (search.getPinsCount() > 0
          || search.getWords().getBest()
          || search.hasRerank()
          || search.hasVector()) {
        throw body.refuse(
            "with 'pin', 'rerank', a vector or 'match: best', hits have no sort values to show or to go on from");
      }
    }
    if (values.isEmpty()) {
      body.optional("after").ifPresent(at -> Cursors.follow(cursor, at, search));
    } else if (search.hasCollapse()) {
      search.setResume(SortKeys.after(search.getSortList(), values.get()));
    } else {
      search.setAfter(SortKeys.after(search.getSortList(), values.get()));
    }
  }

  private void addOrder(Search.Builder search) {
    RankingParser ranking = new RankingParser(configuration, orderTimes, trees);
    body.optional("boost").map(ranking::boosts).ifPresent(search::addAllBoosts);
    body.optional("boost_when").map(ranking::filterBoosts).ifPresent(search::addAllFilterBoosts);
    body.optional("sort").map(ranking::sort).ifPresent(search::addAllSort);
    body.optional("pin").map(RankingParser::pins).ifPresent(search::addAllPins);
    body.optional("collapse").map(ranking::collapse).ifPresent(search::setCollapse);
    body.optional("rerank").map(ranking::rerank).ifPresent(search::setRerank);
    if (orderTimes.wasAsked()) {
      search.setNowMillis(orderTimes.now().toEpochMilli());
    }
  }

  private static int offset(Input at, int limit) {
    int offset = at.integer(0, Integer.MAX_VALUE);
    if (offset > Limits.PAGE_DEPTH - limit) {
      throw at.refuse(
          "offset plus limit may be at most " + Limits.PAGE_DEPTH + "; page deeper with 'after'");
    }
    return offset;
  }

  private Fence fence(Input tokens) {
    SortedMap<Integer, Long> highest = new TreeMap<>();
    for (Input token : tokens.elements(Limits.FILTER_VALUES)) {
      String text = token.text();
      token
          .placed(() -> Fence.parse(text, configuration.epoch()))
          .sequences()
          .forEach((shard, sequence) -> highest.merge(shard, sequence, Math::max));
    }
    return new Fence(highest);
  }

  private NearVector vector(Input vector) {
    vector.withKeys(List.of("field", "values", "id"));
    Input name = vector.required("field");
    NamedField field =
        NamedField.indexed(configuration, name.text(), EnumSet.of(FieldType.VECTOR), name);
    if (vector.optional("id").isPresent()) {
      if (vector.optional("values").isPresent()) {
        throw vector.refuse("give either 'values', or the 'id' of the item that has them");
      }
      Search source = searchFor(vector.required("id"));
      return NearVector.newBuilder().setField(field.id()).setSource(source).build();
    }
    Input given = vector.required("values");
    List<Float> values = Floats.asList((float[]) given.value(field.spec()));
    if (values.stream().allMatch(value -> value == 0)) {
      throw given.refuse("a vector of zeros has no direction to compare");
    }
    return NearVector.newBuilder().setField(field.id()).addAllValues(values).build();
  }

  private Search searchFor(Input id) {
    ObjectNode search =
        Json.MAPPER
            .createObjectNode()
            .put("limit", 1)
            .put("include_hidden", body.flag("include_hidden"));
    search.putObject("filter").put("id", id.id().toStringUtf8());
    return new RequestParser(configuration, new Input(search, ""), nowMillis).parse().search();
  }

  /** An item is not its own neighbour. */
  private static void leaveOut(Input id, Search.Builder search) {
    Filter.Builder others = Filter.newBuilder();
    others.getNotBuilder().getIdsBuilder().addIds(id.id());
    SearchRequest.restrict(search, others.build());
  }

  private void refuseWhatVectorsCannotDo(Search.Builder search) {
    if (!search.hasVector()) {
      return;
    }
    if (search.getSortCount() > 0) {
      throw body.required("sort").refuse("a vector search is ordered by nearness");
    }
    if (search.hasCollapse() || search.getPinsCount() > 0) {
      throw body.required(search.hasCollapse() ? "collapse" : "pin")
          .refuse("it does not go with a vector");
    }
    if (search.hasAfter() || search.hasResume()) {
      throw body.required("after").refuse("a vector search is paged with 'offset'");
    }
  }

  private @Nullable Fetch fetch(Words words, Optional<Query> tree) {
    Fetch.Builder fetch = Fetch.newBuilder().setUnserved(body.flag("include_hidden"));
    body.optional("fields")
        .map(this::chosenFields)
        .or(this::returnedFields)
        .ifPresent(fetch::setChosen);
    Optional<Input> marked = body.optional("highlight");
    if (marked.isPresent() && (tree.isPresent() || marked.get().json().isObject())) {
      trees.noteNew();
      Query sought = tree.orElseGet(() -> Query.newBuilder().setWords(words).build());
      fetch.addAllMarkings(Markings.parse(marked.get(), sought, configuration));
    } else {
      marked.map(at -> highlight(at, words)).ifPresent(fetch::setHighlight);
    }
    boolean idsOnly =
        fetch.hasChosen() && fetch.getChosen().getFieldsCount() == 0 && marked.isEmpty();
    return idsOnly && !fetch.getUnserved() ? null : fetch.build();
  }

  /** Empty if all are. */
  private Optional<FieldChoice> returnedFields() {
    List<GroupSpec> groups = configuration.groups();
    if (groups.stream().allMatch(GroupSpec::returnsAll)) {
      return Optional.empty();
    }
    List<FieldId> returned = groups.stream().flatMap(RequestParser::returnedOf).toList();
    return Optional.of(FieldChoice.newBuilder().addAllFields(returned).build());
  }

  private static Stream<FieldId> returnedOf(GroupSpec group) {
    return group.fields().stream()
        .filter(FieldSpec::returned)
        .map(field -> new NamedField(group, field).id());
  }

  private FieldChoice chosenFields(Input names) {
    Set<FieldId> chosen = new LinkedHashSet<>();
    for (Input name : names.elements(Limits.NAMED_FIELDS)) {
      GroupSpec group = configuration.group(name.text());
      if (group != null) {
        returnedOf(group).forEach(chosen::add);
      } else {
        NamedField field = NamedField.find(configuration, name.text(), name);
        if (!field.spec().returned()) {
          throw name.refuse(field.name() + " has 'returned: false' in the configuration");
        }
        chosen.add(field.id());
      }
    }
    return FieldChoice.newBuilder().addAllFields(chosen).build();
  }

  private Words highlight(Input names, Words words) {
    Set<TextField> fields = new LinkedHashSet<>();
    for (Input name : names.elements(Limits.NAMED_FIELDS)) {
      NamedField field =
          NamedField.find(configuration, name.text(), name)
              .requireType(EnumSet.of(FieldType.TEXT), name);
      fields.add(WordsParser.textField(field, 0));
    }
    return Words.newBuilder().addAllWanted(words.getWantedList()).addAllFields(fields).build();
  }
}
