/**
 * Every record of a shard, in append-only files. A column holds each item's latest address, so a
 * snapshot of the columns is a snapshot of the records too. A row's head and its large values are
 * kept apart, and a change writes only the head and the values that differ. What the writer must
 * know of a head is noted on the heap, so a change of numbers reads no file.
 *
 * <p>The index's one writer appends, and any thread may read at a snapshot.
 */
package io.freshet.search.index.records;
