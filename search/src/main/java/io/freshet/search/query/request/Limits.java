package io.freshet.search.query.request;

/** How large a search may be. */
final class Limits {
  static final int QUERY_CHARS = 2048;
  static final int TERMS = 128;
  static final int LOOSE_WORDS = 16;
  static final int SYNONYMS = 256;
  static final int EXPLAINED_HITS = 100;
  static final int HITS = 1000;
  static final int PAGE_DEPTH = 10_000;
  static final int FILTER_CONDITIONS = 256;
  static final int FILTER_NESTING = 8;
  static final int FILTER_VALUES = 10_000;
  static final int SORT_KEYS = 8;
  static final int BOOSTS = 8;
  static final int BOOST_WEIGHT = 10;
  static final int BOOST_FACTOR = 1000;
  static final int RERANKED_HITS = 1000;
  static final int EXPRESSION_CHARS = 2048;
  static final int EXPRESSION_NESTING = 32;
  static final int EXPRESSION_FIELDS = 32;
  static final int SEARCHES_AT_ONE_CUT = 32;
  static final int PINS = 100;
  static final int HITS_OF_A_VALUE = 100;
  static final int FIELD_WEIGHT = 1000;
  static final int FACETS = 16;
  static final int FACET_VALUES = 1000;
  static final int FACET_EDGES = 100;
  static final int NAMED_FIELDS = 1024;
  static final int CURSOR_CHARS = 256 << 10;
  static final int TIMEOUT_MILLIS = 60_000;

  /** Words times languages. Fields do not count, since they all share a word's postings. */
  static final int STEMMED_WORDS = 640;

  /** Words times languages again. Each way to cut such a word is stemmed. */
  static final int RESPACED_WORDS = 48;

  // All the trees and aggregations of one search share these.
  static final int CLAUSES = 1024;
  static final int TREE_NESTING = 32;
  static final int TREE_WORDS = 1024;
  static final int TREE_VALUES = 65_536;
  static final int EXPANSIONS = 64;
  static final int AGGREGATIONS = 64;

  static final int TREE_WEIGHT = 1_000_000;
  static final int PATTERN_CHARS = 1000;
  static final int LETTERS_WITH_TYPOS = 64;
  static final int SLOP = 1000;
  static final int BUCKET_LEVELS = 4;
  static final int BUCKETS_BY_VALUE = 10_000;
  static final int RANGES = 128;
  static final int NAME_CHARS = 256;
  static final long SPAN_MILLIS = 1000L * 366 * 24 * 3600 * 1000;
  static final int MARKED_FIELDS = 32;
  static final int FRAGMENTS = 100;

  private Limits() {}
}
