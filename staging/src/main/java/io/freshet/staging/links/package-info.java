/**
 * A leader's work on linked groups: it reads the parent of an item whose link has changed, and
 * carries a parent's change to its items in every shard.
 *
 * <p>What is left to do is durable in the shard, and each step may be applied twice, so a new
 * leader simply goes on. Everything runs on the loop.
 */
package io.freshet.staging.links;
