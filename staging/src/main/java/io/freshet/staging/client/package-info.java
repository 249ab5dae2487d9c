/**
 * Reaches every shard's leader from one node, through elections, cut links and splits.
 *
 * <p>{@code ShardWrite} decides what a write sends and in which order. {@code HubRoutes} takes a
 * thin write to its {@code WriteHub}s, {@code WriteMerger} joins other small requests, and {@code
 * WriteSender} sends them.
 *
 * <p>{@code LeaderRouter} retries a call only if that is safe. A read of a shard's range completes
 * only once this node's map has every split that it reflects.
 *
 * <p>Any thread may call. Changes are encoded on the caller's thread, and futures complete on the
 * loop.
 */
package io.freshet.staging.client;
