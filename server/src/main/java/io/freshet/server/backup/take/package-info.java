/**
 * Taking a backup.
 *
 * <p>A point holds every write that was acknowledged before its run began. Each shard's rows and
 * writers' windows are of one moment. The methods block, but for those that give a future.
 */
package io.freshet.server.backup.take;
