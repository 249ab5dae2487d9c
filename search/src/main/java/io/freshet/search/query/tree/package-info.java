/**
 * The parts of a query tree that need no knowledge of how words are found: combining scores, score
 * functions, patterns, the nearness of a phrase's words, and distances on the earth.
 *
 * <p>A score is made of the item, the request and its statistics alone, in a fixed order and with
 * strict arithmetic, so every replica gives the same bits. Objects serve one thread.
 */
package io.freshet.search.query.tree;
