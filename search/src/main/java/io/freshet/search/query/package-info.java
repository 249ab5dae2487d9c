/**
 * The read path: a {@link io.freshet.search.query.QueryCoordinator} on each gateway, and a {@link
 * io.freshet.search.query.QueryServer} on each search node.
 *
 * <p>A query reads the cut after it arrives, and every shard answers from its view at exactly that
 * cut. So no query shows anything older than an earlier one did, whichever replica answers, and
 * calls may be repeated or hedged freely. An answer covers every shard unless the caller asked for
 * a partial one.
 *
 * <p>Requests are parsed on the caller's thread, coordinated on the loop, and run on the query
 * workers. Only the {@link io.freshet.runtime.Environment} is used, so the simulator drives this
 * code too.
 */
package io.freshet.search.query;
