/**
 * What every search runs on: a node's shards as segments, the matcher that intersects conditions in
 * them, the best hits so far, and the bounds on time and memory.
 */
package io.freshet.search.query.execute.segments;
