/**
 * Founds the control group anew after its majority is lost, from what the other nodes hold.
 *
 * <p>Recoveries are numbered. The node that runs one goes through these steps:
 *
 * <ol>
 *   <li>It surveys every node, and goes on only if the group is lost and no shard is.
 *   <li>It has the nodes promise the next number to this attempt. A node fsyncs its promise and
 *       gives it once, so at most one attempt gets a majority of every shard.
 *   <li>It surveys them again, now for the newest layout, time and metadata, and for each shard's
 *       head, configuration and splits.
 *   <li>It founds a Raft group of its own with all that. The planner then moves the group to the
 *       nodes that should hold it.
 * </ol>
 *
 * <p>Every message between nodes carries the highest number that its sender knows. A node that
 * knows a number no longer leads an earlier group, keeps its cut, takes its layouts or answers a
 * query by them. An earlier group cannot read a shard's head, change a shard or learn of a later
 * change without a message from a node that has promised. So it is shut out before it can act.
 *
 * <p>An attempt that stops half-way leaves the earlier group shut out and its stores untouched. The
 * next attempt takes the next number. Everything runs on the loop.
 */
package io.freshet.control.recovery;
