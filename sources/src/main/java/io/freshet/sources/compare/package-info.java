/**
 * The comparison of a Debezium source with its database. It finds the changes that never reached
 * the topics, whatever kept them out.
 *
 * <p>A {@link io.freshet.sources.compare.Pass} reads the tables, spells each row as Debezium would,
 * and has the source's own reader turn it into a value. A value that differs from staging's may be
 * a change on its way, so it counts only once the stream and the server have passed each other. It
 * is then repaired by a write that loses to any later event. {@link
 * io.freshet.sources.compare.Comparer} runs the passes beside the connector, and ends its gaps.
 */
package io.freshet.sources.compare;
