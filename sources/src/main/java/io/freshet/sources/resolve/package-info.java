/**
 * Works off debts: groups whose version staging knows, but not their value.
 *
 * <p>A {@link io.freshet.sources.resolve.Resolver} reads one shard's debts for one group and hands
 * each to a payer: a lookup, a derivation, or a connector that reads a row again. Debts are durable
 * in staging, so nothing here is: a resolver may die or run twice. No debt waits for another.
 *
 * <p>Everything runs on virtual threads.
 */
package io.freshet.sources.resolve;
