/**
 * How a backup or a restore lives as a job of the cluster.
 *
 * <p>Its order is stored in the control group, whose leader runs it. A new leader runs it again
 * from what it has noted there, so each step must be harmless to repeat. Other nodes move its
 * files, as errands that end when nobody waits for them. No credential is stored or sent: each node
 * has its own. The methods block.
 */
package io.freshet.server.backup.job;
