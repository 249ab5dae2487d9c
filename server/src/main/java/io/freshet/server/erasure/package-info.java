/**
 * Takes what was deleted out of every node's files.
 *
 * <p>Stores keep replaced bytes in too many places to chase one item through them. So a replica is
 * written anew from what it holds now, and notes in its own files the sequence at which it began.
 * The control group holds one {@link io.freshet.server.erasure.Order}, which says how far each
 * shard's replicas must have come. Each node works towards it alone, so a node that was away, or a
 * replica that was copied from an unclean one, catches up without anybody's help.
 *
 * <p>A node's own work runs on the loop. Orders are prepared on threads of their own.
 */
@NullMarked
package io.freshet.server.erasure;

import org.jspecify.annotations.NullMarked;
