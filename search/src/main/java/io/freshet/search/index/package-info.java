/**
 * One shard's records and indexes on a search node.
 *
 * <p>One worker at a time applies generations. Each {@link io.freshet.search.index.SearchView}
 * shows the shard exactly as it was when the view was opened, to any thread. Nothing here is the
 * only copy of anything: after a crash an index opens at its last checkpoint, and a damaged one
 * throws and is rebuilt from staging.
 */
package io.freshet.search.index;
