/**
 * Every record of a shard, in append-only files. A column holds each item's latest address, so a
 * snapshot of the columns is a snapshot of the records too. A record is packed whole when its item
 * is new. A change writes only a small amendment and the large values that differ, and reads no
 * file to do so. Cleaning packs those into the record again.
 *
 * <p>The index's one writer appends, and any thread may read at a snapshot.
 */
package io.freshet.search.index.records;
