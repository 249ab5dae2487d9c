/**
 * Aggregations: figures of a search's matches, and buckets of them, within one another.
 *
 * <p>A node's {@link io.freshet.search.query.aggregate.Aggregator} reads the matches' columns in
 * order, and makes a tally. {@link io.freshet.search.query.aggregate.Tallies} merges those of
 * several nodes, in any order and grouping, to the same bits: sums are exact. {@link
 * io.freshet.search.query.aggregate.Summary} then picks the buckets to show.
 *
 * <p>Only buckets by value can be too many to send. A tally says how much a node has left out, so a
 * summary knows whether it is exact.
 */
package io.freshet.search.query.aggregate;
