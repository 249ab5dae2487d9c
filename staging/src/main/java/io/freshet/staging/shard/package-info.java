/**
 * One replica of a shard: the state machine, and all that it stores. Only applying a log entry
 * changes what it holds.
 *
 * <ul>
 *   <li>Applying: {@code Shard}, {@code LinkApplier} and {@code SplitApplier}.
 *   <li>Rows: {@code Rows}, over the {@code RowCache} and the store; recent notices in the {@code
 *       ChangeLog}.
 *   <li>Beside the rows, in {@code SideKeys}: debts, links, writers' windows and dead letters.
 *   <li>To the store: {@code WriteBack} takes all of these as one atomic batch, with the index of
 *       the last entry. Until then the Raft log holds them.
 *   <li>Out, as snapshots: {@code RowFetcher} for assemblers and scans, {@code ShardExports} for
 *       backups, and {@code MovingKeys} for a split.
 * </ul>
 *
 * <p>It runs on the loop. Workers write batches to the store, scan it, and {@code ReadAhead}.
 */
package io.freshet.staging.shard;
