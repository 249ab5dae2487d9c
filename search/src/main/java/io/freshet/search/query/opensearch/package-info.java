/**
 * A read-only subset of OpenSearch's API, as {@code docs/reference/opensearch.md} lists it.
 *
 * <p>A request is translated into Freshet's own JSON, once for each collection that it names, and
 * then passes every check that such a search does. So nothing here decides what a caller may see.
 * Whatever is not translated is refused by its name. No object here is shared between requests.
 */
package io.freshet.search.query.opensearch;
