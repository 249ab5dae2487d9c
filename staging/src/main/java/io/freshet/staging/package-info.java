/**
 * The versioned store that sources write to: a Raft group for each shard. {@link
 * io.freshet.staging.Staging} is what other modules call, and {@link
 * io.freshet.staging.StagingService} puts a node's part together.
 *
 * <p>A write goes from {@code client} to the shard's {@code leader}, waits its turn there, and
 * enters the log with others as one entry. Each replica's {@code shard} then applies the {@code
 * rules} and makes a notice. The write is acknowledged only after that, so a majority has it on
 * disk. The leader passes the notices to an assembler, which fetches the changed rows from any
 * replica that has reached them. A leader also drives the work in {@code links} and {@code split}.
 *
 * <p>Everything runs on the node's loop, except writing rows back to the store and scanning it.
 */
package io.freshet.staging;
