/**
 * Runs a checked query over the views that one node holds.
 *
 * <p>Words and filters become sets of docs, which the matcher intersects. All of a node's shards
 * share one ranking and one pruning threshold. Pruning is exact: the codes in the postings only
 * bound scores, and a hit's score is worked out from its positions and the statistics that came
 * with the search. Each object serves one query on one worker thread.
 *
 * <p>Begin with {@code NodeSearch}. Each part uses only those before it: {@code segments}, {@code
 * spelling}, {@code words}, {@code filters}, {@code fetch}, {@code rank}, {@code count}.
 */
package io.freshet.search.query.execute;
