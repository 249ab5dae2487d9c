/**
 * Decides which writes a shard has room for, before its leader sees them.
 *
 * <p>Each node measures its own memory and disk, and reports every second what it refuses and how
 * many {@link io.freshet.staging.room.ItemSlots} each of its shards may fill meanwhile. Nothing
 * here is durable, and no write rule depends on it. All of it runs on the loop.
 */
package io.freshet.staging.room;
