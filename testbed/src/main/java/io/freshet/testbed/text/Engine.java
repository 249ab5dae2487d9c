package io.freshet.testbed.text;

import io.freshet.testbed.load.Http;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** How one search engine is loaded with a {@link Corpus}, and asked. Calls block. */
public interface Engine {
  void load(Http http, List<Corpus.Item> items);

  /** Returns when all that was loaded is searchable. */
  void finishLoading(Http http, int items);

  /** Sets one number of each item, which no search reads, and returns when that is durable. */
  Http.Reply update(Http http, List<Integer> items, long version);

  /** Asks for the ids of one page. */
  Http.Reply search(Http http, Corpus.Question question);

  /** The reply's array of hits, each of which has an {@code id}. */
  JsonNode hits(JsonNode reply);
}
