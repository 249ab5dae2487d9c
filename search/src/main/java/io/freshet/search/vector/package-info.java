/**
 * The vector index: an append-only log of quantized vectors, scanned in three ever finer steps.
 *
 * <p>A write appends a slot and stamps the one it replaces, which takes microseconds and builds no
 * graph. A view is a length of the log and a stamp, so it is exact and nearly free. A search reads
 * one bit a dimension of every vector, one byte a dimension of those that could be near, and leaves
 * the last few to its caller, who has the exact values. Each step keeps whatever its own error
 * could have misplaced, so recall does not depend on the data, on churn or on a filter.
 *
 * <p>One thread writes. Any thread may scan a view.
 */
package io.freshet.search.vector;
