/**
 * Turns a shard's notices into generations of complete records, publishes them to the shard's
 * search replicas, and releases into the cut the highest view that two of them hold. It gives the
 * others a short time to open that view too, so that all of them can take searches.
 *
 * <p>An assembler keeps nothing that matters: it learns where each replica stands by asking, and
 * all that it publishes is true of the shard whoever built it. So it needs no lease, and two at
 * once do no harm. Everything here runs on the node's loop.
 */
package io.freshet.assembly;
