package io.freshet.testbed.faults.history;

import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The ways in which a {@link Reader} can learn something of the {@link Reel}s. */
public enum Angle {
  GET(""),
  FEED(""),
  BY_ID("'filter': {'id': ['ID']}"),
  FILTER("'filter': {'reel.rank': {'gte': 0}}, 'count': true"),
  WORDS("'q': 'footage', 'highlight': ['reel.line'], 'explain': true, 'count': true"),
  LOOSE_WORDS("'q': 'fotage foot', 'typos': true, 'prefix': true"),
  SORT("'q': 'footage', 'sort': ['reel.rank:desc']"),
  SHAPE("'q': 'footage', 'collapse': {'field': 'reel.mark'}, 'rerank': {'score': 'reel.rank'}"),
  PIN("'q': 'unheard', 'pin': ['ID']"),
  /** The facet drops the search's filter, and must keep the key's. */
  FACET(
      "'filter': {'reel.mark': 'none'},"
          + " 'facets': {'reel.mark': {'size': 100, 'ignore_own_filter': true}}"),
  SUGGESTION("'q': 'WORDz', 'suggest': true"),
  NEIGHBOURS("'vector': {'field': 'reel.look', 'values': [1, 1]}"),
  NEIGHBOURS_OF_ITEM("'vector': {'field': 'reel.look', 'id': 'ID'}"),
  /** It is sent twice in one request. */
  SEVERAL("'q': 'footage', 'count': true"),
  TREE(
      "'query': {'any': [{'pattern': 'foot*'}], 'none': [{'filter': {'reel.rank': {'lt': 0}}}]}, 'count': true"),
  /** The buckets drop the search's query, and must keep the key's filter. */
  BUCKETS(
      "'query': {'words': 'unheard'}, 'aggregations': {'all': {'filters': {'0': {}}, 'ignore_query': true,"
          + " 'aggregations': {'marks': {'values': 'reel.mark', 'size': 100}}}}"),
  /** The same through {@code /es}, which never shows hidden items. */
  OPENSEARCH(
      "'query': {'match_none': {}}, 'aggs': {'all': {'global': {},"
          + " 'aggs': {'marks': {'terms': {'field': 'reel.mark', 'size': 100}}}}}"),
  WORDS_OF_DEAL("'q': 'confidential', 'count': true"),
  SEARCH_IN_DEAL("'q': 'confidential', 'search_in': ['deal.terms']"),
  FILTER_BY_DEAL("'filter': {'deal.rank': {'gte': 0}}"),
  SORT_BY_DEAL("'q': 'footage', 'sort': ['deal.rank']"),
  BOOST_BY_DEAL("'q': 'footage', 'boost': {'deal.rank': {'half': 9}}"),
  RERANK_BY_DEAL("'q': 'footage', 'rerank': {'score': 'deal.rank'}"),
  FACET_OF_DEAL("'q': 'footage', 'facets': ['deal.tier']"),
  BUCKETS_OF_DEAL("'q': 'footage', 'aggregations': {'ranks': {'stats': 'deal.rank'}}"),
  HIGHLIGHT_OF_DEAL("'q': 'footage', 'highlight': ['deal.terms']");

  private final String members;

  Angle(String members) {
    this.members = members;
  }

  public boolean needsTrees() {
    return members.contains("'query'") || members.contains("'aggregations'");
  }

  public boolean namesDeal() {
    return members.contains("deal.");
  }

  public ObjectNode search(String id, boolean withHidden) {
    String text = members.replace('\'', '"').replace("ID", id).replace("WORD", Reel.word(id));
    ObjectNode search = JsonMapper.shared().readTree("{" + text + "}").asObject();
    return this == OPENSEARCH
        ? search
        : search.put("limit", 2 * Reel.IDS.size()).put("include_hidden", withHidden);
  }
}
