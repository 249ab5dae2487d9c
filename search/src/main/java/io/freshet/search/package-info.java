/**
 * What the parts of a search node know of each other. {@code replica} feeds generations to a {@link
 * io.freshet.search.ShardIndex}, which {@code index} and {@code vector} implement, and {@code
 * query} reads the {@link io.freshet.search.Views} that result.
 *
 * <p>An {@link io.freshet.search.IndexView} shows its shard at exactly one sequence, and never
 * changes. So replicas that hold the same sequence hold the same records.
 *
 * <p>One worker at a time writes an index. Any thread may read a view while it holds a reference.
 */
package io.freshet.search;
