/**
 * Text as numbers. A shard numbers its common words, and holds its strings as those numbers. That
 * is a third of their size, and it is what the inverted index takes, so text that is indexed again
 * is neither expanded nor looked up again.
 */
@NullMarked
package io.freshet.search.index.words;

import org.jspecify.annotations.NullMarked;
