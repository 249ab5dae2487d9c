/** Finds the best hits by words, boosts, sort keys or a vector. */
package io.freshet.search.query.execute.rank;
