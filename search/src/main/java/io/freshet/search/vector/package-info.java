/**
 * The vector index: quantized vectors, in a log on the heap and in a file sorted by cluster.
 *
 * <p>A write appends to the log and sets the item's location in a column, which takes microseconds,
 * builds no graph, and makes every view exact. In the background, the log is merged into the file.
 *
 * <p>A search narrows in four steps: it leaves out the clusters that are too far away, reads one
 * bit a dimension of the other vectors, reads one byte a dimension of those that could be near, and
 * leaves the last few to its caller, who has the exact values. Each step keeps whatever its own
 * error is likely to have misplaced. So data without clusters, or a narrow filter, makes a search
 * read more, and does not make it find less.
 *
 * <p>One thread writes. Any thread may scan a view.
 */
package io.freshet.search.vector;
