/**
 * Inverted indexes by item ordinal. New documents go to an overlay on the heap, which a view reads
 * at once, with no flush. A full overlay is drained into a segment on the disk in the background,
 * and segments are merged there too. Both leave out the documents that were replaced meanwhile.
 *
 * <p>A word has one list of docs for all text fields. Each posting has a one-byte code that bounds
 * its weight, and its positions, from which the exact weight follows.
 *
 * <p>An item's long texts are a document of their own, which searches join to its short ones. See
 * {@link io.freshet.search.index.terms.TextIndex}.
 *
 * <p>An overlay works on term ids: each distinct word of a coded text is analyzed once, and its ids
 * are remembered.
 *
 * <p>A checkpoint names only the segments. What the overlays held is indexed again from the
 * records.
 *
 * <p>The index's one writer adds documents, and any thread may read a view.
 */
package io.freshet.search.index.terms;
