/**
 * Sets of one segment's docs, as words and filters give them, and their unions, intersections and
 * complements. A set is read a window of bits at a time, or asked about a batch of docs.
 */
package io.freshet.search.index.docs;
