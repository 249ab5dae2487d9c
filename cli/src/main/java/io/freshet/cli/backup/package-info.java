/**
 * The {@code backup} and {@code restore} commands.
 *
 * <p>They hand a job to the cluster and follow it. For a folder that the nodes cannot reach, they
 * carry its bytes, with the code that a node would use.
 */
package io.freshet.cli.backup;
