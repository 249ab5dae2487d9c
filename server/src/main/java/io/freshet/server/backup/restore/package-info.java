/**
 * Restoring a backup.
 *
 * <p>The cluster is closed from before the first row until its sources have caught up. The job
 * keeps no step of its own: the configuration says whether the cluster is loading or catching up,
 * which is also what closes it, and the job does whatever is left from there. The methods block.
 */
package io.freshet.server.backup.restore;
