/** Finds the terms that complete a word or are a few edits from it. */
package io.freshet.search.query.execute.spelling;
