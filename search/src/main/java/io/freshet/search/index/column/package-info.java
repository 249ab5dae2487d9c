/**
 * Arrays of longs by item ordinal, which one thread changes in place while others read them as they
 * were at a {@link io.freshet.search.index.column.Snapshot}. A snapshot copies nothing: each write
 * leaves the value that it replaced in an undo log, for as long as a snapshot is older.
 */
package io.freshet.search.index.column;
