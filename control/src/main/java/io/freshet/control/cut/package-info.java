/**
 * The cut, in leaderless quorum registers.
 *
 * <p>The shards are divided into ranges. Each range has an <em>epoch</em> in the layout: a few
 * keepers, each one run of one node's process, and a floor. Keepers hold the highest sequences that
 * they have been told, in memory only. A release reaches a majority. A read asks a majority, and
 * returns nothing that a majority does not hold, writing it back first if need be. Any two
 * majorities meet, so no read returns less than an earlier read or release.
 *
 * <p>Keepers change only by a new epoch. The control leader first seals the old one at a majority,
 * so that nothing more can complete in it, and takes the highest sequences as the new floor. A
 * keeper that has restarted counts as sealed, but knows nothing. If that leaves fewer than a
 * majority that know, the floor is staging's heads, read after the sealing: only committed changes
 * are ever released, so no cut was past them. A shard without a leader has no cut until it has one.
 * No keeper reads a disk, so an empty or an old disk cannot take the cut back.
 *
 * <p>The first range also holds the cut's time, whose head is a value in the control group.
 *
 * <p>Everything runs on the loop.
 */
package io.freshet.control.cut;
