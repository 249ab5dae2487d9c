/**
 * Backups and restores.
 *
 * <p>{@code folder} has the files, {@code take} and {@code restore} the two procedures, and {@code
 * job} what lets them outlast a crash. The {@code freshet} command runs the same code wherever only
 * it can reach the files.
 */
package io.freshet.server.backup;
