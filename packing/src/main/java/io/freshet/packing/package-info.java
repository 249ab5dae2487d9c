/**
 * The one way in which large values are stored, by staging and by search. A replica numbers its
 * common words, and holds its strings as those numbers. That is a third of their size, and it is
 * what the inverted index takes, so text that is indexed again is neither expanded nor looked up
 * again.
 *
 * <p>Staging's stores hold these bytes, so every later release must read them.
 */
@NullMarked
package io.freshet.packing;

import org.jspecify.annotations.NullMarked;
