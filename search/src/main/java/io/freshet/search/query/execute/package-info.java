/**
 * Runs a checked query over the views that one node holds.
 *
 * <p>Lucene matches and scores. This package adds what it lacks: one ranking and one pruning
 * threshold for all of a node's shards, an order that is the same on every replica, bounded boosts,
 * and a deadline. Each object serves one query on one worker thread.
 */
package io.freshet.search.query.execute;
