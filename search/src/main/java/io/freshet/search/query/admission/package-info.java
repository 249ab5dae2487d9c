/**
 * Keeps a gateway or a hub from starting more searches than the search nodes can answer promptly. The rest
 * wait briefly or are refused, before any node has worked on them. Reads by id do not pass here.
 *
 * <p>A refusal is decided on the caller's thread. Everything else runs on the loop.
 */
@NullMarked
package io.freshet.search.query.admission;

import org.jspecify.annotations.NullMarked;
