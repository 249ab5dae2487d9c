/**
 * The word rarities and mean field lengths by which every node scores.
 *
 * <p>They come from numbered tables in the control group. The sum of a cut's sequences counts all
 * changes so far, and each table holds for one range of that sum, from where the one before it
 * ends. So the cut itself says which table applies, and a gateway that has the table asks nobody.
 * It puts the few numbers that a search needs into the search.
 *
 * <p>Whichever gateway first needs the next table makes it from a few shards, and stores it by
 * compare-and-set. Its counts need not be exact or repeatable, since only the stored table is used.
 */
package io.freshet.search.query.statistics;
