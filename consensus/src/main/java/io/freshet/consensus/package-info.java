/**
 * Raft groups, on MicroRaft, that share one log, one fsync and one stream to each peer.
 *
 * <p>{@link io.freshet.consensus.Consensus} is a node's entry point, and opens a {@link
 * io.freshet.consensus.Replica} for each group. An entry is applied only once a majority has
 * fsynced it, and a replica whose disk is empty, old or damaged takes no part until it has joined
 * anew.
 *
 * <p>The classes fall into four layers:
 *
 * <ul>
 *   <li>Disk: {@code SegmentFiles}, {@code SharedLog}, {@code StoredGroup} and {@code Stores}.
 *   <li>Between nodes: {@code Links}, {@code DiskCheck}, {@code CopySource} and {@code CopyTarget}.
 *   <li>The library: the {@code Raft*} classes and {@code HeapLog}. Only they know its internals.
 *   <li>A replica's life: {@code GroupReplica}, {@code Enrolment}, {@code RunningReplica} and
 *       {@code Reconciler}.
 * </ul>
 *
 * <p>Everything runs on the loop, except for one worker that writes the log and one that opens,
 * syncs and copies stores.
 */
package io.freshet.consensus;
