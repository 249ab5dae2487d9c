/**
 * A node's search replicas: they apply the generations that assemblers publish, and hold the views
 * that queries read.
 *
 * <p>A generation is a fact about its shard, so one that comes late, twice or from a second
 * assembler does no harm. A replica opens a view only when all its records are as of one sequence.
 * It is recomputable: if its index fails, the index is dropped and built again from staging.
 *
 * <p>Calls arrive on the loop; each replica's index is used only by that replica's serial worker.
 */
package io.freshet.search.replica;
