/**
 * Turns text into words and stems, in the same way for indexing and for queries.
 *
 * <p>Segments store these terms, so a change to them is a change of the index's format. A {@link
 * io.freshet.search.index.text.WordSplitter} belongs to one thread, and any thread may use a
 * stemmer.
 */
package io.freshet.search.index.text;
