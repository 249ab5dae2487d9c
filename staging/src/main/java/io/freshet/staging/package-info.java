/**
 * The versioned store that sources write to: a Raft group for each shard.
 *
 * <p>A write goes from {@link io.freshet.staging.StagingClient} to the shard's leader, waits its
 * turn in {@code Admission}, and enters the log with others as one entry. Each replica's {@code
 * Shard} then applies {@link io.freshet.staging.WriteRules} and makes a notice. The write is
 * acknowledged only after that, so a majority has it on disk. The leader passes the notices to an
 * assembler, which fetches the changed rows from any replica that has reached them.
 *
 * <p>In a split, {@code ChildWork} pulls from {@code ParentWork}, {@code SplitApplier} applies each
 * step, and {@code Leftovers} drops what the parent handed over. An item has one shard that takes
 * its writes at any time: a sealed parent refuses every batch that was routed by the old map.
 *
 * <p>Everything runs on the node's loop, except writing rows back to the store and scanning it.
 */
package io.freshet.staging;
