/**
 * Gets one answer for each shard from its replicas, as fast as the fastest healthy ones allow.
 *
 * <p>All replicas give the same answer at the same cut, so the choice here affects only speed.
 * Everything runs on the loop.
 */
package io.freshet.search.query.route;
