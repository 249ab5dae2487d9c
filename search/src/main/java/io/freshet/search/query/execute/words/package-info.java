/** A search's words and phrases: where they occur, what they score, and bounds of those scores. */
package io.freshet.search.query.execute.words;
